#!/usr/bin/env python3
"""Prints the medians of what bench/index measured."""
import json
import sys
from collections import defaultdict
from statistics import median

cases = defaultdict(list)
for run in map(json.loads, open(sys.argv[1])):
    if run["case"] != "machine":
        cases[run["case"], run["shape"], run["batch"], run["lag"], run["filters"]].append(run)


def middle(runs, field):
    return median(run[field] for run in runs)


print("case    shape         batch  lag  filters  matches  ns/event (range)     ns/change  slowest µs (repeatable)")
for (case, shape, batch, lag, filters), runs in cases.items():
    times = [run["event_ns"] for run in runs]
    note = ""
    if "scan_event_ns" in runs[0]:
        note = f"{middle(runs, 'scan_event_ns') / median(times):.1f}x as fast as hash-then-scan"
    elif case == "growth" and filters > 20000:
        note = f"grew {median(times) / middle(cases[case, shape, batch, lag, 20000], 'event_ns'):.1f}x"
    spread = f"({min(times)}-{max(times)})"
    slowest = f"{max(run['slowest_us'] for run in runs)} ({runs[-1]['slowest_repeatable_us']})"
    print(f"{case:8}{shape:14}{batch:5}{lag:5}{filters:9}{runs[0]['matches']:9}{median(times):10} {spread:14}"
          f"{middle(runs, 'change_ns'):6}  {slowest:14}{note}")
