#!/usr/bin/env python3
"""Prints the medians of what bench/index measured."""
import json
import sys
from collections import defaultdict
from statistics import median

cases = defaultdict(list)
for run in map(json.loads, open(sys.argv[1])):
    if run["case"] != "machine":
        cases[run["case"], run["shape"], run["batch"], run["lag"], run["filters"], run["kernels"]].append(run)


def middle(runs, field):
    return median(run[field] for run in runs)


# "Least" counts each operation at its quickest in any run, which leaves out most of what other processes did.
print("case    shape             kernels  batch  lag  filters  matches  ns/event (least)  ns/change (least)  slowest µs")
for (case, shape, batch, lag, filters, kernels), runs in cases.items():
    event, least, note = middle(runs, "event_ns"), runs[-1]["least_event_ns"], ""
    if "scan_event_ns" in runs[0]:
        note = f"{middle(runs, 'scan_event_ns') / event:.1f}x as fast as hash-then-scan"
    elif case == "pauses":
        note = f"{max(run['slowest_load_us'] for run in runs)} while loading"
    elif case == "growth" and filters > 20000:
        small = cases[case, shape, batch, lag, 20000, kernels]
        note = f"grew {event / middle(small, 'event_ns'):.1f}x ({least / small[-1]['least_event_ns']:.1f}x)"
    events = f"{event} ({least})"
    changes = f"{middle(runs, 'change_ns')} ({runs[-1]['least_change_ns']})"
    print(f"{case:8}{shape:18}{kernels:9}{batch:5}{lag:5}{filters:9}{runs[0]['matches']:9}{events:>18}{changes:>19}"
          f"{max(run['slowest_us'] for run in runs):12}  {note}")
