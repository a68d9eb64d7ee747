"""The procedure in docs/operations.md takes a loaded cluster to a later build, and back."""

import json
import os
import signal
import subprocess
import unittest
from pathlib import Path

from harness import PATIENCE, WEIR, WeirTest, is_running, stop, wait_until

LATER = Path(WEIR).with_name("weir_later")


class RollingUpgrade(WeirTest):
    def start_load(self):
        return self.spawn(WEIR, "bench", "--cluster", self.folder / "cluster" / "cluster.json", "--scale", 0.002,
                          "--seconds", 6, "--json", "--quiet", stdout=subprocess.PIPE)

    def roll(self, program):
        load = self.start_load()
        lookout = self.subscribe("a1", f"lookout-{program.name}", "price > 0")
        lookout.events(1)
        stop(lookout.process)
        for name, broker in self.brokers.items():
            os.kill(broker["pid"], signal.SIGTERM)
            wait_until(lambda broker=broker: not is_running(broker["pid"]), f"{name} to stop")
            broker["pid"] = self.spawn(program, *broker["command"][1:]).pid
            self.await_health()
        report = json.loads(load.communicate(timeout=PATIENCE)[0].splitlines()[-1])
        self.assertEqual((load.returncode, sum(report["wrong"].values()), report["refused"]), (0, 0, 0), report["wrong"])
        self.assertGreater(report["deliveries"], 0)

    def test_nothing_is_lost_on_the_way_there_or_back(self):
        self.up("--brokers", 3, "--sites", 3)
        self.await_health()
        stop(self.subscribe("a1", "away", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        self.roll(LATER)
        self.publish("a1", [{"n": 2}])
        stored = (file.read_bytes() for file in Path(self.brokers["a1"]["data"]).rglob("*") if file.is_file())
        self.assertTrue(any(b"\x9a\x06\x05later" in contents for contents in stored), "the later build stored no new field")
        self.roll(Path(WEIR))
        self.assertEqual(self.resume("a1", "away").events(2), [{"n": 1}, {"n": 2}])


if __name__ == "__main__":
    unittest.main()
