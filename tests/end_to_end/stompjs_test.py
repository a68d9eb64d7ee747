"""npm's @stomp/stompjs against a running cluster. The tests themselves are in stompjs/."""

import os
import re
import shutil
import subprocess
import unittest
from pathlib import Path

from harness import PATIENCE, WEIR, wait_until
from secure_harness import SecureTest


def installed():
    """A copy of stompjs/ beside the program, with its packages. They are fetched only when the lock file has changed."""
    source, copy = Path(__file__).parent / "stompjs", Path(WEIR).parent / "stompjs"
    wanted, stamp = (source / "package-lock.json").read_text(), copy / "node_modules" / "installed-from"
    shutil.copytree(source, copy, dirs_exist_ok=True)
    if not stamp.exists() or stamp.read_text() != wanted:
        subprocess.run(["npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit"], cwd=copy, check=True)
        stamp.write_text(wanted)
    return copy


class StompJs(SecureTest):
    @classmethod
    def setUpClass(cls):
        cls.package = installed()

    def run_node(self, scheme, **variables):
        urls = {"WEIR_READER": f"{scheme}://{self.brokers['a1']['stomp']}/",
                "WEIR_WRITER": f"{scheme}://{self.brokers['b1']['stomp']}/ws"}
        subprocess.run(["node", "websocket.test.js"], cwd=self.package, env=os.environ | urls | variables, check=True,
                       timeout=PATIENCE)

    def metric(self, name):
        pages = [self.https(broker["http"], "/metrics", f"Bearer {self.operator}")[1] for broker in self.brokers.values()]
        return sum(float(re.search(rf"^weir_stomp_{name} (.+)$", page, re.M)[1]) for page in pages)

    def test_over_websocket(self):
        self.up("--brokers", 2)
        self.run_node("ws")

    def test_over_secure_websocket_and_the_metrics_count_it(self):
        self.up_secure(brokers=2, sites=2)
        self.run_node("wss", NODE_EXTRA_CA_CERTS=self.ca, WEIR_PASSCODE=self.tenant("add", "acme", "--rights", "publish,subscribe"))
        wait_until(lambda: self.metric("connections") == 0, "the connections to end")
        expected = {"connections_accepted_total": 10, "connections_refused_total": 0, "sends_total": 7, "messages_total": 5,
                    "errors_total": 2}
        self.assertEqual({name: self.metric(name) for name in expected}, expected)


if __name__ == "__main__":
    unittest.main()
