"""A cluster that loses the streams of one site."""

import json
import os
import shutil
import signal

from harness import wait_until, weir
from real_cluster import holders
from secure_harness import SecureTest


def are_logs_at_home(server):
    """A pause of one broker leaves copies in other sites for some seconds, and those would outlive their own."""
    status = json.loads(weir("status", "--json", "--server", server).stdout)
    return status["healthy"] and all(primary[0] == backup[0] for primary, backup in holders(status).values())


class GapTest(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=6, sites=3)

    def lose_event_1_and_publish_2(self):
        """The sessions of sites b and c keep their own logs."""
        wait_until(lambda: are_logs_at_home(self.brokers["b1"]["client"]), "every log to be at home")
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
