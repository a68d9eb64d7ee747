"""A setting beyond what the code can hold is refused at start, and the extremes that are accepted work."""

import re
import unittest

from harness import WeirTest, stop, weir

SIZES = ["segment_bytes", "cache_bytes", "unsaved_bytes", "chunk_bytes", "link_backlog_bytes", "client_backlog_bytes",
         "edge_backlog_bytes", "hold_bytes", "catch_up_buffer_bytes", "replay_cache_bytes", "pending_bytes"]
PACES = ["linger", "relay_fanout", "checkpoint", "watermark_interval"]
LEAST, MOST = 0, 1


class Settings(WeirTest):
    def complaint(self, *options):
        result = weir("up", "--dir", self.folder / "refused", "--etcd", "/nowhere", *options)
        self.assertNotEqual(result.returncode, 0)
        return result.stderr

    def range_of(self, name):
        return re.search(r"from (\S+) to (\S+)", self.complaint("--set", f"{name}=-1")).groups()

    def assert_survives_a_restart(self, settings):
        options = [f"--set={name}={value}" for name, value in settings.items()]
        self.up("--brokers", 3, "--sites", 1, *options)
        stop(self.subscribe("a2", "desk", "n >= 0").process)
        self.publish("a1", [{"n": n, "$payload": "x" * (1_000_000 if n % 50 == 0 else 100)} for n in range(300)])
        for name in self.brokers:
            self.kill(name)
        stop(self.process)

        self.up(*options)
        self.assertEqual([event["n"] for event in self.resume("a3", "desk").events(300)], list(range(300)))

    def test_sizes_that_would_lose_data_or_fit_no_frame_are_refused_with_the_range(self):
        self.assertRegex(self.complaint("--set", "segment_bytes=8GiB"), "'segment_bytes' must be .* from 1KiB to 1GiB")
        self.assertRegex(self.complaint("--set", "chunk_bytes=1GiB"), "'chunk_bytes' must be .* from 1KiB to 4MiB")
        self.assertRegex(self.complaint("--set", "heartbeat=1min"), "'heartbeat' must be .* from 1ms to 1s")
        self.assertRegex(self.complaint("--lanes", "65"), "--lanes.*64")

    def test_no_setting_gives_up_a_flush_or_ends_sessions_for_room(self):
        for name, value in [("flushes_before_delivery", 1), ("acknowledge_before_flush", "true"), ("when_full", "end-sessions")]:
            self.assertIn(f"'{name}' is not a setting", self.complaint("--set", f"{name}={value}"))

    def test_the_least_values_work(self):
        self.assert_survives_a_restart({name: self.range_of(name)[LEAST] for name in SIZES + PACES})

    def test_the_greatest_values_work(self):
        names = SIZES + PACES + ["heartbeat", "heartbeat_timeout", "slow_disk", "max_sessions", "max_publishers"]
        self.assert_survives_a_restart({name: self.range_of(name)[MOST] for name in names})


if __name__ == "__main__":
    unittest.main()
