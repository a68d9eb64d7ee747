"""One etcd member misses some writes, and then forms a majority with a second while the third stays down."""

import json
import unittest

from etcd_loss_test import EtcdDisks
from harness import WeirTest, stop, weir


class Outvoted(EtcdDisks, WeirTest):
    def publish_numbers(self, via, numbers):
        """Returns the events' IDs."""
        result = weir("pub", "--server", self.brokers[via]["client"], "--name", "feed", "--json",
                      stdin="".join(json.dumps({"n": n}) + "\n" for n in numbers))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return [json.loads(line)["id"] for line in result.stdout.splitlines()]

    def play(self, second_has_old_disk):
        self.up("--brokers", 9, "--sites", 3)
        self.back_up_etcd()
        self.start(self.etcd[:2])
        watcher = self.subscribe("c1", "watcher", "n >= 0")
        stop(self.subscribe("a1", "away", "n >= 0").process)
        ids = self.publish_numbers("a1", range(100))

        self.stop_etcd()
        if second_has_old_disk:
            self.restore([self.etcd[1]])
        self.start(self.etcd[1:])

        # In another site, a name that was taken for a new one would get another log.
        ids += self.publish_numbers("b1", range(100, 200))
        self.assertEqual(len(set(ids)), 200)
        for subscriber in (watcher, self.resume("b1", "away")):
            self.assertEqual(subscriber.events(200), [{"n": n} for n in range(200)])

    def test_nothing_is_lost_if_the_second_has_an_old_disk(self):
        self.play(second_has_old_disk=True)

    def test_nothing_is_lost_if_every_disk_is_left_alone(self):
        self.play(second_has_old_disk=False)


if __name__ == "__main__":
    unittest.main()
