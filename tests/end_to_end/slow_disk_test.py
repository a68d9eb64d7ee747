"""A broker whose disk hangs or crawls loses its logs, says why, and gets them back when the disk is well."""

import json
import os
import subprocess
import unittest
from pathlib import Path
from unittest import mock

from harness import http_get, is_running, stop, wait_until, weir
from secure_harness import SecureTest

FOR_EVER_MS = 10**8


class WithSlowDisks(SecureTest):
    def up_with_slow_disks(self, *options):
        library = self.folder / "slow_disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")], check=True)
        # AddressSanitizer objects to any library that is loaded before its own.
        preloaded = {"LD_PRELOAD": str(library), "SLOW_DISK_FOLDER": str(self.folder),
                     "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
        with mock.patch.dict(os.environ, preloaded):
            self.up("--brokers", 3, "--sites", 1, "--streams", 1, "--set", "failback_delay=1s", *options)

    def slow_down(self, name, kind, milliseconds):
        """Returns a function that ends the disk's fault."""
        control = self.folder / f"{self.brokers[name]['pid']}.{kind}"
        with open(control, "w") as file:
            file.truncate(milliseconds)
        self.addCleanup(control.unlink, missing_ok=True)
        return control.unlink


class Revoking(WithSlowDisks):
    def test_revoking_the_credential_in_use_waits_for_the_disks(self):
        self.up_with_slow_disks("--secure")
        self.trust(self.folder / "cluster")
        self.server = self.brokers["a1"]["client"]
        staff = self.tenant("add", "staff", "--rights", "administer")
        self.await_health()
        self.slow_down("a3", "writes", FOR_EVER_MS)
        result = weir("tenant", "revoke", "staff", "--json", "--server", self.server, "--credential", staff)
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn("a3", json.loads(result.stdout)["unconfirmed"])


class SlowDisk(WithSlowDisks):
    def setUp(self):
        super().setUp()
        self.up_with_slow_disks()
        self.await_health()
        wait_until(lambda: self.roles_of("a1").get("stream-0") == "primary", "a1 to lead the stream")

    def roles_of(self, name):
        report = json.loads(http_get(self.brokers[name]["http"], "/status")[1])
        return {log["log"]: log["role"] for log in report["logs"] if log["role"] != "spare"}

    def assert_loses_its_logs(self, name):
        wait_until(lambda: not self.roles_of(name), f"{name} to lose its logs")
        self.assertTrue(is_running(self.brokers[name]["pid"]))
        status = weir("status", "--server", self.brokers["a3"]["client"])
        self.assertEqual(status.returncode, 1)
        self.assertRegex(status.stdout + status.stderr, f"{name}.*its disk hangs or is very slow")
        self.assertIn("\nweir_disk_slow 1\n", http_get(self.brokers[name]["http"], "/metrics")[1])
        log = self.folder / "cluster" / "logs" / f"{name}.log"
        wait_until(lambda: "disk_became_slow" in log.read_text(), "the notice")

    def test_clients_carry_on_while_writes_hang_and_the_logs_return_afterwards(self):
        for number, (name, role) in enumerate([("a1", "primary"), ("a2", "backup")]):
            subscriber = self.subscribe(name, f"desk-{name}", f"n = {number}")
            mend = self.slow_down(name, "writes", FOR_EVER_MS)
            self.publish(name, [{"n": number}])
            self.assertEqual(subscriber.events(1), [{"n": number}])
            self.assertEqual(subscriber.change("modify", 1, "n < 0")["type"], "ack")
            self.assert_loses_its_logs(name)
            self.subscribe(name, f"newcomer-{name}", "n < 0")

            mend()
            wait_until(lambda: self.roles_of(name).get("stream-0") == role, f"{name} to get the stream back")
            self.await_health()

    def test_a_disk_whose_every_write_takes_a_second_loses_its_logs(self):
        subscriber = self.subscribe("a2", "desk", "n > 0")
        self.slow_down("a2", "writes", 1000)
        self.assert_loses_its_logs("a2")
        self.publish("a2", [{"n": 1}])
        self.assertEqual(subscriber.events(1), [{"n": 1}])

    def test_a_replay_comes_from_the_other_copy_while_reads_hang(self):
        stop(self.subscribe("a3", "desk", "n < 3").process)
        # This is more than a broker keeps in memory of what it has written.
        self.publish("a1", [{"n": n, "$payload": "x" * 500_000} for n in range(100)])
        self.slow_down("a1", "reads", FOR_EVER_MS)
        self.assertEqual([event["n"] for event in self.resume("a3", "desk").events(3)], [0, 1, 2])
        self.assert_loses_its_logs("a1")


if __name__ == "__main__":
    unittest.main()
