"""Events reach exactly the subscribers that want them."""

import json
import shutil
import subprocess
import unittest

from harness import WEIR, WeirTest, stop, weir


def readings(first, last):
    return [{"n": n, "room": "hall" if n % 2 else "lab"} for n in range(first, last)]


class Delivery(WeirTest):
    def test_each_site_gets_exactly_what_it_asked_for_in_order(self):
        self.up()
        hall = self.subscribe("b1", "hall", "room = 'hall'")
        late = self.subscribe("c2", "late", "n >= 400")
        self.publish("a1", readings(0, 500))
        self.assertEqual(hall.events(250), readings(0, 500)[1::2])
        self.assertEqual(late.events(100), readings(400, 500))

        # Whatever was owed comes before a change's acknowledgement, so this also shows that nothing else came.
        self.assertEqual(hall.change("modify", 1, "room = 'lab'")["type"], "ack")
        self.assertEqual(late.change("unsubscribe", 1)["type"], "ack")
        self.publish("c1", readings(500, 510))
        self.assertEqual(hall.events(5), readings(500, 510)[0::2])
        self.assertEqual(late.change("subscribe", 2, "n < 0")["type"], "ack")

    def test_two_brokers_in_one_site_are_enough(self):
        self.check_small_cluster("a2", "--brokers", 2, "--sites", 1)

    def test_two_brokers_in_two_sites_are_enough(self):
        self.check_small_cluster("b1", "--brokers", 2)

    def check_small_cluster(self, other, *options):
        self.up(*options)
        everything = self.subscribe(other, "everything", "n >= 0")
        self.publish("a1", readings(0, 10))
        self.assertEqual(everything.events(10), readings(0, 10))

    def test_a_resumed_cluster_has_its_sessions_and_what_they_are_owed(self):
        self.up("--set", "segment_bytes=16KiB")
        stop(self.subscribe("b1", "away", "room = 'lab'").process)
        self.publish("a1", readings(0, 2000))
        self.assertEqual(stop(self.process), 0)

        self.up()
        self.publish("c1", readings(2000, 2010))
        self.assertEqual(self.resume("a2", "away").events(1005), readings(0, 2010)[0::2])

    def test_every_broker_in_turn_can_lose_its_disk(self):
        self.up("--brokers", 3, "--sites", 1)
        stop(self.subscribe("a1", "away", "n >= 0").process)
        for turn, (name, broker) in enumerate(self.brokers.items()):
            self.await_health()
            self.publish(name, readings(100 * turn, 100 * turn + 100))
            self.kill(name)
            shutil.rmtree(broker["data"])
            self.spawn(*broker["command"])
        self.assertEqual(self.resume("a1", "away").events(300), readings(0, 300))

    def test_the_benchmark_finds_nothing_wrong(self):
        # No fault is made here. Under ThreadSanitizer on a busy machine this load makes turns of over a second, and the
        # failovers that follow add more load. The other builds run it with the default time-out.
        is_slow = b"libtsan" in subprocess.run(["ldd", WEIR], capture_output=True).stdout
        self.up(*(["--set", "heartbeat_timeout=10s"] if is_slow else []))
        result = weir("bench", "--cluster", self.folder / "cluster" / "cluster.json", "--scale", 0.002, "--seconds", 3,
                      "--json")
        self.assertEqual(result.returncode, 0, result.stdout[-2000:] + result.stderr[-2000:])
        self.assertGreater(json.loads(result.stdout.splitlines()[-1])["deliveries"], 0)


if __name__ == "__main__":
    unittest.main()
