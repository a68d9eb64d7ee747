"""etcd is emptied and rebuilt while STOMP connections stay open."""

import unittest

from etcd_loss_test import EtcdDisks
from harness import weir
from stomp_test import DURABLE, StompTest


class AnOlderConnection(EtcdDisks, StompTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 4, "--sites", 1)
        self.older = self.call("a1", headers={"client-id": "desk"})

    def subscribe_after_a_rebuild(self):
        """Returns the broker's answer."""
        self.wipe_etcd()
        self.start(self.etcd)
        self.await_health()
        self.older.wire.subscribe("/topic/n", "1", headers=DURABLE | {"receipt": "r"})
        return self.older.next()

    def test_creates_a_subscription(self):
        self.assertEqual(self.subscribe_after_a_rebuild().cmd, "RECEIPT")

    def test_does_not_bring_back_a_subscription_that_a_later_one_deleted(self):
        later = self.call("a2", headers={"client-id": "desk"})
        later.subscribe("/topic/n", **DURABLE)
        later.wire.unsubscribe("1", headers=DURABLE | {"receipt": "r"})
        later.until_receipt()
        self.assertIn("fenced", str(self.subscribe_after_a_rebuild()))

    def test_does_not_bring_back_one_whose_broker_has_been_retired_since(self):
        later = self.call("a4", headers={"client-id": "desk"})
        later.subscribe("/topic/n", **DURABLE)
        later.wire.unsubscribe("1", headers=DURABLE | {"receipt": "r"})
        later.until_receipt()
        weir("drain", "a4", "--retire", "--server", self.brokers["a1"]["client"]).check_returncode()
        self.kill("a4")
        del self.brokers["a4"]
        self.assertIn("fenced", str(self.subscribe_after_a_rebuild()))

    def test_creates_a_subscription_if_a_broker_is_retired(self):
        weir("drain", "a4", "--retire", "--server", self.brokers["a1"]["client"]).check_returncode()
        self.assertEqual(self.subscribe_after_a_rebuild().cmd, "RECEIPT")


if __name__ == "__main__":
    unittest.main()
