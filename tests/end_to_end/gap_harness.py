"""A cluster that loses the streams of one site."""

import os
import shutil
import signal

from harness import wait_until, weir
from secure_harness import SecureTest


class GapTest(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=6, sites=3)

    def lose_event_1_and_publish_2(self):
        """The sessions of sites b and c keep their own logs."""
        self.publish("a1", [{"n": 1}])
        site = [self.brokers["a1"], self.brokers["a2"]]
        for broker in site:
            os.kill(broker["pid"], signal.SIGSTOP)
        for broker in site:
            self.kill(broker["name"])
            shutil.rmtree(broker["data"])
        for broker in site:
            self.spawn(*broker["command"])
        server = self.brokers["b1"]["client"]

        def recover():
            weir("recover", "--all", "--empty", "--server", server)
            return weir("status", "--server", server).returncode == 0

        wait_until(recover, "the recovery")
        self.publish("a1", [{"n": -1}, {"n": 2}])
