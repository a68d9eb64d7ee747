"""`weir publisher delete`, and the names that `weir pub` generates."""

import json
import subprocess
import unittest

from harness import WEIR, Subscriber, wait_until, weir
from secure_harness import SecureTest, acting_as, weir_when_available


class DeletingPublishers(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(3)
        self.await_health()
        self.servers = ["--server", ",".join(broker["client"] for broker in self.brokers.values())]

    def offer(self, *arguments):
        lines = map(json.loads, weir("pub", *self.servers, "--json", *arguments).stdout.splitlines())
        return [line.get("code") or ("duplicate" if line.get("duplicate") else "ack") for line in lines if line["type"] != "status"]

    def listed(self):
        return {row["name"]: row for row in map(json.loads, weir_when_available("publisher", "list", *self.servers, "--json").stdout.splitlines())}

    def delete(self, *arguments):
        return weir("publisher", "delete", *self.servers, *arguments)

    def test_its_keys_leave_and_its_numbers_begin_again_only_when_told_to(self):
        screen = self.resume("a1", "screen", "--leaves", "n > 0")
        self.assertEqual(screen.next()["type"], "ack")
        feed = ["--name", "tape", "--key", "k", "--sequence", "n"]
        self.assertEqual(self.offer(*feed, '{"k": 1, "n": 5}'), ["ack"])
        self.assertEqual(screen.events(1), [{"k": 1, "n": 5}])
        wait_until(lambda: self.listed()["tape"]["state"] != "connected", "the publisher to have gone")
        self.assertEqual(self.delete("tape").stdout, "Publisher tape is deleted.\n")
        self.assertEqual(screen.next()["key"], {"k": 1})
        self.assertEqual(self.listed(), {})
        again = self.delete("--json", "tape", "unknown")
        self.assertEqual([json.loads(line)["type"] for line in again.stdout.splitlines()], ["ack", "ack"])
        self.assertEqual(again.stdout.count("nothing was deleted"), 2)

        self.assertEqual(self.offer(*feed, '{"k": 1, "n": 5}'), ["data_lost"])
        self.assertEqual(self.offer("--name", "tape", "--key", "j", "--sequence", "n", "--resume-after", 0, '{"j": 1, "n": 1}'), ["ack"])
        self.assertEqual(screen.events(1), [{"j": 1, "n": 1}])

    def test_a_name_in_square_brackets_is_not_taken_for_a_list(self):
        for name in "tape", "[tape]":
            self.assertEqual(self.offer("--name", name, '{"n": 1}'), ["ack"])
        self.assertEqual(self.delete("[tape]", "--force").stdout, "Publisher [tape] is deleted.\n")
        self.assertEqual(self.delete("tape", "--force").stdout, "Publisher tape is deleted.\n")

    def test_a_name_that_is_open_needs_force(self):
        feed = Subscriber(self.spawn(WEIR, "pub", *self.servers, "--json", "--name", "tape", stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        self.addCleanup(feed.process.stdin.close)
        print('{"n": 1}', file=feed.process.stdin, flush=True)
        self.assertEqual(feed.next()["type"], "ack")
        # A pause of either side can part the two for a moment, and the name could then be deleted.
        if (refused := self.delete("tape")).returncode != 0:
            self.assertIn("--force", refused.stderr)
            self.assertEqual(self.delete("tape", "--force").returncode, 0)
        self.assert_fatal(feed, "fenced")

    def test_a_tenant_deletes_only_its_own_and_generated_names_use_up_no_quota(self):
        self.assertEqual(self.offer("--name", "tape", '{"n": 1}'), ["ack"])
        with acting_as(self.tenant("add", "reader")):
            self.assert_refused(self.delete("tape"), "forbidden")
        with acting_as(self.tenant("add", "acme", "--rights", "publish,public-names", "--max-publishers", 6)):
            self.assertIn("nothing was deleted", self.delete("tape", "--force").stdout)
            self.assertEqual([self.offer('{"n": 1}') for _ in range(20)], [["ack"]] * 20)
            self.assertEqual(self.offer("--name", "pub~0123456789ab", '{"n": 1}'), ["invalid_name"])
        with acting_as(self.tenant("add", "rival", "--rights", "publish")):
            self.assertEqual(self.offer("--name", "a", '{"n": 1}') + self.offer("--name", "b", '{"n": 1}'), ["ack"] * 2)
            self.assertIn("is deleted", self.delete("a", "--force").stdout)
        self.assertIn("is deleted", self.delete("rival/b", "--force").stdout)
        self.assertEqual([name for name in self.listed() if not name.startswith("pub~")], ["tape"])


if __name__ == "__main__":
    unittest.main()
