"""What the tests that run earlier releases share. scripts/build-released builds those."""

import json
import sys
import unittest
from pathlib import Path
from unittest import mock

import harness
from harness import stop, weir
from secure_harness import SecureTest, acting_as

FIRST_RELEASE = Path(__file__).resolve().parents[2] / "build-released" / "weir"  # Its folders have format 4.
SECOND_RELEASE = FIRST_RELEASE.with_name("weir-0.2.0")  # Format 5.
THIRD_RELEASE = FIRST_RELEASE.with_name("weir-0.3.0")  # Format 6.
SKIPPED = 77
FEEDS = ["feed-1", "feed-2", "feed-3"]


class UpgradeTest(SecureTest):
    credential = ""
    release = FIRST_RELEASE

    def released(self):
        """Every `weir` started within this is that release."""
        return mock.patch.object(harness, "WEIR", str(self.release))

    def add_tenant(self):
        self.server = self.brokers["a1"]["client"]
        self.credential = self.tenant("add", "acme", "--rights", "publish,subscribe")

    def send(self, feed, *values):
        """Returns the events' IDs."""
        with acting_as(self.credential):
            result = weir("pub", "--server", self.brokers["a1"]["client"], "--name", feed, "--json",
                          stdin="".join(json.dumps({"n": value}) + "\n" for value in values))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return [json.loads(line)["id"] for line in result.stdout.splitlines()]

    def publish_keys(self, name, *venues, payload=""):
        result = weir("pub", "--server", self.brokers["a1"]["client"], "--name", name, "--key", "venue",
                      stdin="".join(json.dumps({"venue": venue, "$payload": payload}) + "\n" for venue in venues))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def leave_sessions_that_are_owed_events(self):
        """Each broker gets one, whose filter has been changed."""
        with acting_as(self.credential):
            for name in self.brokers:
                desk = self.subscribe(name, f"desk-{name}", "n < 0")
                self.assertEqual(desk.change("modify", 1, "n > 0")["type"], "ack")
                stop(desk.process)
        self.owed = {feed: self.send(feed, -1, *range(1, 21))[1:] for feed in FEEDS}

    def check_sessions(self):
        """Each gets just what it was owed, and then a new event from each publisher, under rising IDs."""
        for feed, ids in self.owed.items():
            ids += self.send(feed, -1, 21)[1:]
            numbers = [int(event_id.rpartition(":")[2]) for event_id in ids]
            self.assertEqual(numbers, sorted(set(numbers)))
        expected = {ids[0].rpartition(":")[0]: list(enumerate(ids, 1)) for ids in self.owed.values()}
        for name in self.brokers:
            with acting_as(self.credential):
                desk = self.resume("a1", f"desk-{name}")
            got = {publisher: [] for publisher in expected}
            for _ in range(sum(map(len, expected.values()))):
                line = desk.next()
                self.assertEqual((line["type"], line.get("subscriptions")), ("event", [1]), line)
                got[line["id"].rpartition(":")[0]].append((line["attributes"]["n"], line["id"]))
            self.assertEqual(got, expected)
            self.assertEqual(desk.change("unsubscribe", 1)["type"], "ack")

    def store(self, is_secure):
        self.await_health()
        if is_secure:
            self.add_tenant()
            self.revoked = self.tenant("add", "gone")
            self.tenant("revoke", "gone")
        self.leave_sessions_that_are_owed_events()

    def check(self, is_secure):
        self.await_health()
        self.check_sessions()
        if is_secure:
            self.assert_fatal(self.session(self.revoked, "desk"), "unauthenticated")
        # The brokers could have made up for an etcd whose data did not open.
        self.assertNotIn("etcd_rebuilding", self.logs())

    def logs(self):
        return "".join(log.read_text(errors="replace") for log in self.folder.rglob("*.log"))

    def start(self, is_secure=False, sites=1):
        self.up("--brokers", 3 if sites == 1 else 2 * sites, "--sites", sites, *["--secure"] * is_secure)
        if is_secure:
            self.trust(self.folder / "cluster")


def main():
    if not all(release.exists() for release in (FIRST_RELEASE, SECOND_RELEASE, THIRD_RELEASE)):
        print(f"Skipped, because {FIRST_RELEASE.parent} lacks a release. Run scripts/build-released in a git clone.")
        sys.exit(SKIPPED)
    unittest.main()
