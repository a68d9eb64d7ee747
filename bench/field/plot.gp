# Draws docs/plots/field-*.svg from bench/results/field. Run it from the top of the repository: gnuplot bench/field/plot.gp
series(run, name) = sprintf("< jq '.delivery_%s_ms_by_second[]' bench/results/field/%s.json", name, run)

set terminal svg size 900,340 font "sans,12" background "white"
set grid ytics
set logscale y
set key below
set xlabel "Second in which the event was due"
set ylabel "Delivery, ms"

set output "docs/plots/field-full.svg"
set title "Each second's p99 at full load, on 80 two-core virtual machines"
set yrange [10:200]
set ytics (10, 15, 25, 50, 100, 200)
plot for [run = 1:3] series(sprintf("full-%d", run), "p99") with lines title sprintf("Run %d", run), \
     series("floor-2", "p99") with lines linecolor "gray60" title "Nearly idle", \
     25 dashtype 2 linecolor "gray30" title "Target"
set ytics autofreq

set output "docs/plots/field-power.svg"
set title "Power loss on every broker and etcd member at 10 s, with the load running throughout"
set yrange [10:100000]
plot series("power-everywhere", "max") with lines title "Longest", series("power-everywhere", "p99") with lines title "p99"

set output "docs/plots/field-headroom.svg"
set title "Each second's p99, with more events and changes over the same subscriptions"
set yrange [10:1000]
plot series("growth-80", "p99") with lines title "1x", \
     for [times = 2:4] series(sprintf("headroom-%dx", times), "p99") with lines title sprintf("%dx", times), \
     25 dashtype 2 linecolor "gray30" title "Target"

set output "docs/plots/field-faults.svg"
set title "Each second's longest delivery, when a broker loses power at 11 s and returns at 32 s"
set yrange [30:3000]
runs = "power-primary-2 power-backup power-relay-2 power-edge"
roles = "Primary Backup Relay Edge"
plot for [i = 1:4] series(word(runs, i), "max") with lines title word(roles, i), \
     1500 dashtype 2 linecolor "gray30" title "Target"
