"""`weir backup` of a running cluster, and what `weir restore` makes of it."""

import itertools
import json
import shutil
import subprocess
import threading
import unittest

from harness import WEIR, Subscriber, stop, wait_until, weir
from secure_harness import SecureTest, acting_as


class BackupCommand(SecureTest):
    def setUp(self):
        super().setUp()
        self.backup = self.folder / "backup"
        self.start()
        self.await_health()

    def start(self):
        self.up_secure(4, 1, "--set", "segment_bytes=256KiB")

    def back_up(self, *options):
        return weir("backup", "--server", self.server, "--out", self.backup, "--json", *options)

    def back_up_well(self, *options):
        result = self.back_up(*options)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return json.loads(result.stdout)

    def restore(self):
        return weir("restore", "--plan", self.plan, "--from", self.backup)

    def files(self):
        return {path: path.read_bytes() for path in self.backup.rglob("*") if path.is_file()}

    def start_feed(self):
        """It publishes rising numbers, a hundred at a time, until the function that this returns is called."""
        process = self.spawn(WEIR, "pub", "--server", self.server, "--name", "feed", "--key", "k", "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        feed, is_over, self.acknowledged = Subscriber(process), threading.Event(), 0

        def publish():
            for first in itertools.count(1, 100):
                process.stdin.write("".join(json.dumps({"n": n, "k": n % 7, "$payload": "x" * 500}) + "\n" for n in range(first, first + 100)))
                process.stdin.flush()
                if any(feed.next()["type"] != "ack" for _ in range(100)):
                    return
                self.acknowledged = first + 99
                if is_over.wait(0.02):
                    return

        thread = threading.Thread(target=publish, daemon=True)
        thread.start()
        wait_until(lambda: self.acknowledged >= 1000, "some segments to fill")
        return lambda: (is_over.set(), thread.join(), stop(process))

    def go_back(self):
        self.assertEqual(stop(self.process), 0)
        result = self.restore()
        self.assertEqual(result.returncode, 0, result.stderr)
        self.start()

    def read_all_of_desk(self):
        """The numbers that it is owed, before and after it is told of the restore. Its second process may repeat some."""
        numbers, desk, last = [], self.resume("a2", "desk", "--resume"), 1 << 41
        self.publish("a1", [{"n": last}])
        while (line := desk.next())["type"] == "event":
            numbers.append(line["attributes"]["n"])
        self.assertEqual(line["code"], "data_lost")
        desk = self.resume("a2", "desk", "--accept-gap", "n > 0")
        while (line := desk.next())["type"] == "ack" or line["attributes"]["n"] != last:
            numbers += [line["attributes"]["n"]] if line["type"] == "event" else []
        return list(dict.fromkeys(numbers))

    def test_it_has_all_that_was_acknowledged_while_a_feed_runs_and_fetches_no_segment_twice(self):
        stop(self.subscribe("a2", "desk", "n > 0").process)
        acme = self.tenant("add", "acme")
        stop_feed = self.start_feed()
        self.back_up_well()
        owed = self.acknowledged
        second = self.back_up_well()
        self.assertLess(second["bytes_fetched"], second["bytes"])
        stop_feed()
        self.publish("a1", [{"n": 1 << 40}], name="later")
        self.go_back()

        numbers = self.read_all_of_desk()
        self.assertEqual(numbers, list(range(1, max(owed, len(numbers)) + 1)))
        self.tenant("confirm", "--all")
        self.assertEqual(self.session(acme, "").change("subscribe", 1, "TRUE")["type"], "ack")

    def test_what_is_trimmed_while_it_is_copied_is_still_in_the_backup(self):
        stop(self.subscribe("a2", "desk", "n > 0").process)
        events = [{"n": n, "$payload": "x" * 1000} for n in range(1, 2001)]
        self.publish("a1", events)
        backup = self.spawn(WEIR, "backup", "--server", self.server, "--out", self.backup, "--rate", 0.5)
        wait_until(lambda: backup.poll() is not None or any(self.folder.glob("backup.backing-up/*/*.segment")), "the copying to begin")
        self.assertEqual(weir("session", "delete", "desk", "--server", self.server).returncode, 0)
        self.publish("a1", events)
        wait_until(lambda: backup.poll() is not None, "the backup to end")
        self.assertEqual(backup.returncode, 0)
        self.go_back()
        self.assertEqual(self.read_all_of_desk()[:len(events)], [event["n"] for event in events])

    def test_a_failure_keeps_the_earlier_backup_and_a_damaged_one_is_not_restored(self):
        stop(self.subscribe("a2", "desk", "n > 0").process)
        self.publish("a1", [{"n": n, "$payload": "x" * 1000} for n in range(1, 1001)])
        self.back_up_well()
        while True:  # A broker that has stalled may give up its logs, and that segment with them.
            closed = min(max((sorted(folder.glob("*.segment")) for folder in self.backup.iterdir()), key=len))
            intact = closed.read_bytes()
            closed.write_bytes(bytes(len(intact)))
            self.back_up_well()
            if closed.exists():
                break
        self.assertEqual(closed.read_bytes(), intact, "what has rotted is fetched again")

        before = self.files()
        with acting_as(self.tenant("add", "watcher", "--rights", "monitor")):
            self.assert_refused(self.back_up(), "forbidden")
        (self.backup / "notes.txt").write_text("mine")
        self.assert_refused(self.back_up(), "notes.txt was not made by weir backup")
        (self.backup / "notes.txt").unlink()
        self.kill("a3")
        self.assert_refused(self.back_up(), "needs every broker")
        self.assertEqual(self.files(), before)
        self.assertEqual([path.name for path in self.folder.glob("backup*")], ["backup"])

        self.assertEqual(stop(self.process), 0)
        shutil.move(closed, self.folder / "aside")
        self.assert_refused(self.restore(), f"lacks {closed.name}")


if __name__ == "__main__":
    unittest.main()
