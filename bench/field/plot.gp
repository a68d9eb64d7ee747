# Draws docs/plots/field-*.svg from bench/results/field. Run it from the top of the repository: gnuplot bench/field/plot.gp
series(run, name) = sprintf("< jq '.delivery_%s_ms_by_second[]' bench/results/field/%s.json", name, run)

set terminal svg size 900,340 font "sans,12" background "white"
set grid ytics
set logscale y
set key below
set xlabel "Second in which the event was due"
set ylabel "Delivery, ms"

set output "docs/plots/field-full.svg"
set title "Full load on 80 two-core virtual machines"
set yrange [10:1000]
plot series("full-1", "p99") with lines title "p99", \
     series("first-round/full-1", "p99") with lines linecolor "gray70" title "p99 in the earlier round", \
     series("floor", "p99") with lines title "p99 at a five-hundredth of the load", \
     25 dashtype 2 linecolor "gray30" title "Target"

set output "docs/plots/field-faults.svg"
set title "One fault after another, at full load"
set yrange [30:10000]
array at[6] = [7, 27, 45, 65, 83, 105]
array fault[6] = ["primary", "backup", "relay", "edge", "pause", "etcd"]
do for [i = 1:6] {
  set arrow from at[i], graph 0 to at[i], graph 1 nohead dashtype 3 linecolor "gray40"
  set label fault[i] at at[i] + 0.5, graph 0.95 font ",10"
}
plot series("faults-1", "max") with lines title "Longest", series("faults-1", "p99") with lines title "p99", \
     1500 dashtype 2 linecolor "gray30" title "Target for the longest"
unset arrow
unset label

set output "docs/plots/field-power.svg"
set title "Power loss on every broker and etcd member at 10 s, with the load running throughout"
set yrange [30:100000]
plot series("power-everywhere", "max") with lines title "Longest", series("power-everywhere", "p99") with lines title "p99"

set output "docs/plots/field-headroom.svg"
set title "More events and changes over the same subscriptions"
set xrange [0:9]
set yrange [10:10000]
plot series("full-1", "p99") with lines title "1x", \
     for [times = 2:4] series(sprintf("headroom-%dx", times), "p99") with lines title sprintf("%dx", times), \
     25 dashtype 2 linecolor "gray30" title "Target"
