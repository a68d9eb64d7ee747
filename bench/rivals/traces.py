"""Plays one trace at different speeds, and says what it owes to its standing subscriptions."""
import functools
import shutil
import sqlite3
import subprocess

# Scales the times by `factor`, and stops at `end`. Standing subscriptions keep their time of -1.
RETIME = r'BEGIN {FS = OFS = "\t"} NR > 1 && $1 >= 0 {$1 = int($1 * factor); if ($1 >= end) exit} {print}'


def rows(file):
    with open(file) as lines:
        next(lines)
        yield from (line.rstrip("\n").split("\t") for line in lines if line.strip())


class Trace:
    def __init__(self, folder, scratch, seconds):
        self.folder, self.scratch, self.seconds = folder, scratch, seconds
        count, last = subprocess.check_output(["awk", "END {print NR - 1, $1}", folder / "events.tsv"]).split()
        self.events, self.own_rate = int(count), int(count) / int(last) * 1e6

    @functools.cache
    def at(self, rate):
        """The folder of a copy that is slowed or hastened to `rate` events a second, changes included."""
        if rate * self.seconds > self.events:
            raise SystemExit(f"the trace is too short for {rate} events a second")
        copy = self.scratch / f"trace-{rate}"
        copy.mkdir()
        shutil.copy(self.folder / "clients.tsv", copy)
        for name in "events.tsv", "changes.tsv":
            with open(copy / name, "w") as file:
                subprocess.run(["awk", "-v", f"factor={self.own_rate / rate}", "-v", f"end={self.seconds * 10**6}",
                                RETIME, self.folder / name], stdout=file, check=True)
        return copy


@functools.lru_cache(8)
def owed(folder):
    """The number of events, and every (subscriber, subscription, event). A selector is SQL, so SQLite is the judge."""
    database = sqlite3.connect(":memory:")
    database.execute("CREATE TABLE events (symbol TEXT, price REAL, volume INTEGER, venue TEXT)")
    count = database.executemany("INSERT INTO events VALUES (?, ?, ?, ?)",
                                 (event[2:6] for event in rows(folder / "events.tsv"))).rowcount
    database.executescript("CREATE INDEX a ON events (symbol, volume); CREATE INDEX b ON events (volume)")
    return count, {(int(subscriber), int(subscription), event)
                   for due, subscriber, subscription, _, selector in rows(folder / "changes.tsv") if due == "-1"
                   for event, in database.execute(f"SELECT rowid - 1 FROM events WHERE {selector}")}


def audit(folder, deliveries_file):
    events, expected = owed(folder)
    arrived, delays = [], []
    with open(deliveries_file) as lines:
        for line in lines:
            subscriber, subscription, event, delay = map(int, line.split())
            arrived.append((subscriber, subscription, event))
            delays.append(delay / 1000)
    distinct = set(arrived)
    delays = sorted(delays) or [0]
    return {"events": events, "changes": 0, "deliveries": len(arrived), "p50_ms": delays[len(delays) // 2],
            "p99_ms": delays[len(delays) * 99 // 100], "max_ms": delays[-1],
            "wrong": {"missing": len(expected - distinct), "unwanted": len(distinct - expected),
                      "duplicate": len(arrived) - len(distinct)}}
