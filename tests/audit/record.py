"""The record of a run: every line that a client sent or got, and all that was done to it and to the cluster."""

import json
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from real_cluster import poll  # noqa: E402

PATIENCE = 60  # Seconds. Only a failing run waits this long.


class Stuck(Exception):
    """Something that is promised to happen did not."""


def wait_until(condition, what, patience=PATIENCE):
    if not (result := poll(condition, patience, 0.05)):
        raise Stuck(f"gave up waiting for {what}")
    return result


class Record:
    """Lines of time, actor, verb and JSON. A request is timed before it is written and an answer after it is read, so
    that lag in this process can only make the checker more lenient."""

    def __init__(self, path):
        self.file, self.lock, self.began = open(path, "w"), threading.Lock(), time.monotonic()

    def now(self):
        return time.monotonic() - self.began

    def write(self, actor, verb, content):
        self.write_lines(actor, verb, [content if isinstance(content, str) else json.dumps(content)])

    def write_lines(self, actor, verb, texts):
        """Takes the lock once for them all. Threads that queue for it line by line cannot keep up with a crowd of clients."""
        with self.lock:
            if not self.file.closed:
                head = f"{self.now():.6f}\t{actor}\t{verb}\t"
                self.file.write("".join(f"{head}{text}\n" for text in texts))

    def note(self, what, **details):
        self.write("-", what, details)

    def close(self):
        with self.lock:
            self.file.close()


def read(path):
    with open(path) as lines:
        for line in lines:
            at, actor, verb, text = line.split("\t", 3)
            yield float(at), actor, verb, json.loads(text)
