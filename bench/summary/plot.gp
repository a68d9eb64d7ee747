# Draws docs/plots/summary-policies.svg from bench/results/summary-policies.tsv. Run from the repository's root.
set terminal svg size 920,400 font "sans-serif,12" background "white"
set output "docs/plots/summary-policies.svg"
set datafile separator tab
results = "bench/results/summary-policies.tsv"

family(policy) = strstrt(policy, ",") == 0 ? policy : strstrt(policy.",", "boxes=0,") > 0 ? "one box" : \
    strstrt(policy, "period=") > 0 ? "paced" : "tuned"
pulled(level, name) = strcol("workload") eq "trace" && column("edges") == 27 && strcol("level") eq level && \
    family(strcol("policy")) eq name ? column("pulled_per_wanted") : NaN
# Flooding sends no updates, and is drawn at the left edge.
updates(least) = column("updates_per_change") < least ? least : column("updates_per_change")

array families = ["flood", "exact", "tuned", "one box", "merged", "paced"]
array titles = ["flood (no updates)", "exact covering", "merged, other settings", "merged, one box a key", "default, narrowed every 3 s", \
    "default, every 8 s or not at all"]
set style line 1 pt 2 ps 1 lw 2 lc "#555555"
set style line 2 pt 5 ps 0.9 lc "#d55e00"
set style line 3 pt 7 ps 0.6 lc "#8fbfe0"
set style line 4 pt 9 ps 0.9 lc "#009e73"
set style line 5 pt 7 ps 1.1 lc "#0050a0"
set style line 6 pt 6 ps 1.1 lw 2 lc "#0050a0"
set style arrow 1 nohead dt 3 lc "#777777"

set multiplot layout 1,2 title "Summary policies on the Tidewater workload: one site of an 80-broker network"
set border 3
set tics nomirror
unset mxtics
unset mytics
set logscale xy
set xlabel "summary updates for each change"
set ylabel "events pulled for each one wanted"

set title "Edge to relay (dotted: the target)"
set ytics (1, 1.5, 2, 2.5, 4, 6, 12)
set arrow 1 from 0.3,1 to 0.3,2.5 as 1
set arrow 2 from 0.01,2.5 to 0.3,2.5 as 1
set key top right box lc "#bbbbbb" spacing 1.1
plot [0.01:10] [1:12] for [i=1:6] results using (updates(0.01)):(pulled("edge", families[i])) ls i title titles[i]

set title "Between sites"
set ytics (1, 1.1, 1.25, 1.5, 2)
set arrow 1 from 0.05,1 to 0.05,2.2 as 1
unset arrow 2
unset key
plot [0.001:10] [1:2.2] for [i=1:6] results using (updates(0.001)):(pulled("relay", families[i])) ls i
unset multiplot
