"""Usage: reader.py SESSION COUNT single|batches. Reads a session's backlog, and one attribute of each event. Prints the rate."""

import sys
import time

import weir

count, in_batches = int(sys.argv[2]), sys.argv[3] == "batches"
with weir.Session(name=sys.argv[1]) as session:
    prices = [session.next_event()["price"]]
    first = time.monotonic()
    while len(prices) < count:
        prices += [event.attributes["price"] for event in (session.next_events() if in_batches else (session.next_event(),))]
    print(round(count / (time.monotonic() - first)))
