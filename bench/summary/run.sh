#!/bin/bash
# Measures the summary policies in simulated time, writes bench/results/summary-*.tsv and draws the plot.
#   bench/summary/run.sh TRACE
# TRACE is a folder with at least 24 s of the Tidewater workload at full scale. JOBS runs go side by side (default 4),
# each in up to 2 GB. Counts are the same on every run; times are not.
set -euo pipefail
trace=$(realpath "${1:?usage: bench/summary/run.sh TRACE}")
cd "$(dirname "$0")/../.."
cmake -GNinja -B build >/dev/null && ninja -C build summary_bench
mkdir -p bench/results docs/plots

# Runs summary_bench with each line of standard input as its arguments.
table() {
  local file=bench/results/summary-$1.tsv
  shift
  (IFS=$'\t' && echo "$*") >"$file"
  xargs -P "${JOBS:-4}" -L1 build/bench/summary/summary_bench | LC_ALL=C sort >>"$file"
}

{
  for policy in exact flood merged merged,width=0,bound=0,threshold=0 merged,width={0.5,1,4} \
    merged,least=1,most=1,width={0.5,1,2.5} merged,boxes=0{,\,width=0\,bound=0\,threshold=0} merged,period={8,100}; do
    echo "$trace $policy"
  done
  for policy in exact "flood merged merged,boxes=0"; do echo "$trace --edges 3 $policy"; done
  echo "telemetry flood merged merged,tile=0"
  echo "ranges --edges 3 --subscriptions 75000 merged,tile=0"
  for shape in ranges sparse logic unique; do
    echo "$shape --edges 3 --subscriptions 75000 flood merged merged,boxes=0 exact"
  done
} | table policies workload edges policy level entries wanted pulled pulled_per_wanted updates_per_change missed \
  ns_per_change narrowing_cores

for policy in exact merged; do
  echo "$trace --uncover 'volume > 0' $policy"
  echo "$trace --uncover 'volume > 0' --holders 27 $policy"
  echo "$trace --uncover 'volume > 0' --edges 3 --holders 3 $policy"
  echo "bands --uncover \"item = 'hot'\" --edges 1 --subscriptions 50000 $policy"
done | table uncovering broad edges holders policy edge_updates edge_burst relay_burst edge_stall_ms relay_stall_ms \
  edge_pulled_before edge_pulled_after relay_pulled_before relay_pulled_after edge_tight_s relay_tight_s

for edges in 27 3; do echo "$trace --alone --edges $edges merged merged,boxes=0"; done |
  JOBS=1 table alone policy members entries ns_per_add ns_per_change slice_us longest_slice_us bytes_per_member

gnuplot bench/summary/plot.gp
