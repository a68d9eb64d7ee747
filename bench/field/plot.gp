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
     series("floor-1", "p99") with lines title "p99 at a five-hundredth of the load", \
     25 dashtype 2 linecolor "gray30" title "Target"

set output "docs/plots/field-faults.svg"
set title "One fault after another, at full load"
set yrange [50:60000]
array at[7] = [12, 42, 67, 102, 127, 147, 157]
array fault[7] = ["primary", "backup", "relay", "edge", "pause", "etcd", "destroyed"]
do for [i = 1:7] {
  set arrow from at[i], graph 0 to at[i], graph 1 nohead dashtype 3 linecolor "gray40"
  set label fault[i] at at[i] + 0.5, graph 0.95 font ",10"
}
plot series("faults-1", "max") with lines title "Longest", series("faults-1", "p99") with lines title "p99", \
     1500 dashtype 2 linecolor "gray30" title "Target for the longest"
