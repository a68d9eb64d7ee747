"""Which orders `weir recover` gives, and what it says when they are not needed or cannot be given."""

import json
import os
import shutil
import signal
import subprocess
import time
import unittest

from harness import PATIENCE, WEIR, Subscriber, stop, wait_until, weir
from secure_harness import SecureTest


def brokers_in_status(*options: str) -> list[dict]:
    return json.loads(weir("status", "--json", *options).stdout or "{}").get("brokers", [])


class Recover(SecureTest):
    def test_all_succeeds_if_a_log_goes_on_by_itself_meanwhile(self) -> None:
        def are_groups_recovered() -> bool:
            """Of the eight orders that are under way at once, only the stream's must wait for a lease to end."""
            copies = [copy for broker in brokers_in_status(*server) if broker["up"] for copy in broker["report"]["logs"]]
            return sum(copy["log"].startswith("sessions-a") and copy["role"] == "primary" for copy in copies) >= 7

        self.up("--brokers", 6, "--streams", 1)
        self.await_health()
        server = ("--server", self.brokers["b1"]["client"])
        holders = [self.brokers[name]["pid"] for name in ("a1", "a2")]
        try:
            for pid in holders:
                os.kill(pid, signal.SIGSTOP)
            command = self.spawn(WEIR, "recover", "--all", "--empty", *server, stderr=subprocess.PIPE)
            wait_until(are_groups_recovered, "the session groups")
        finally:
            for pid in holders:
                os.kill(pid, signal.SIGCONT)
        _, errors = command.communicate(timeout=PATIENCE)
        self.assertEqual(command.returncode, 0, errors)

    def test_all_keeps_the_sessions_of_older_copies(self) -> None:
        shape = ("--brokers", 3, "--sites", 1)
        self.up(*shape)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        self.assertEqual(stop(self.process), 0)
        shutil.copytree(self.folder / "cluster", self.folder / "backup")
        self.up(*shape)
        self.await_health()
        self.publish("a1", [{"n": 2}])
        self.assertEqual(stop(self.process), 0)

        for name, broker in self.brokers.items():
            shutil.rmtree(broker["data"])
            shutil.copytree(self.folder / "backup" / name, broker["data"])
        for name in self.launcher.nodes:
            self.launcher.start(name)
        server = ("--server", self.brokers["a1"]["client"])
        wait_until(lambda: sum(broker["up"] for broker in brokers_in_status(*server)) == 3, "every broker")
        wait_until(lambda: weir("recover", "--all", *server).returncode == 0, "the recovery")
        self.await_health()
        desk = self.resume("a1", "desk")
        events = []
        while (line := desk.next())["type"] == "event":
            events.append(line["attributes"])
        self.assertEqual(line["code"], "data_lost")
        self.assertEqual(events or self.resume("a1", "desk", "--accept-gap").events(1), [{"n": 1}])

    def test_all_empty_keeps_the_sessions_of_older_copies(self) -> None:
        shape = ("--brokers", 3, "--sites", 1)
        self.up(*shape)
        self.await_health()
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.publish("a1", [{"n": 1}])
        self.assertEqual(stop(self.process), 0)
        shutil.copytree(self.folder / "cluster", self.folder / "backup")
        self.up(*shape)
        self.await_health()
        self.publish("a1", [{"n": 2}])
        self.assertEqual(stop(self.process), 0)

        for name, broker in self.brokers.items():
            shutil.rmtree(broker["data"])
            shutil.copytree(self.folder / "backup" / name, broker["data"])
        for name in self.launcher.nodes:
            self.launcher.start(name)
        server = ("--server", self.brokers["a1"]["client"])
        wait_until(lambda: sum(broker["up"] for broker in brokers_in_status(*server)) == 3, "every broker")
        wait_until(lambda: weir("recover", "--all", "--empty", *server).returncode == 0, "the recovery")
        self.await_health()
        self.publish("a1", [{"n": 3}, {"n": 4}])
        events = []

        def last_line(*options: str) -> dict:
            desk = self.resume("a1", "desk", "--caught-up", *options)
            while (line := desk.next())["type"] in ("event", "ack"):
                events.extend([line["attributes"]["n"]] if line["type"] == "event" else [])
            return line

        self.assertEqual(last_line().get("code"), "data_lost")
        self.assertIn("recovered from an older copy with --empty", last_line("--accept-gap").get("message", ""))
        self.assertEqual((last_line("--accept-gap", "n IN (1, 4)")["type"], events), ("caught_up", [1, 4]))

    def test_all_empty_keeps_the_last_values_of_a_streams_older_copy(self) -> None:
        shape = ("--brokers", 3, "--sites", 1)

        def quote(key: str) -> None:
            line = json.dumps({"k": key}) + "\n"
            self.assertEqual(weir("pub", "--name", "feed", "--key", "k", "--server", self.brokers["a1"]["client"], stdin=line).returncode, 0)

        self.up(*shape)
        self.await_health()
        quote("kept")
        self.assertEqual(stop(self.process), 0)
        shutil.copytree(self.folder / "cluster", self.folder / "backup")
        self.up(*shape)
        self.await_health()
        quote("lost")
        self.assertEqual(stop(self.process), 0)

        for name, broker in self.brokers.items():
            shutil.rmtree(broker["data"])
            shutil.copytree(self.folder / "backup" / name, broker["data"])
        for name in self.launcher.nodes:
            self.launcher.start(name)
        server = ("--server", self.brokers["a1"]["client"])
        wait_until(lambda: sum(broker["up"] for broker in brokers_in_status(*server)) == 3, "every broker")
        wait_until(lambda: weir("recover", "--all", "--empty", *server).returncode == 0, "the recovery")
        self.await_health()
        screen = Subscriber(self.spawn(WEIR, "sub", "--snapshot", "--json", *server, "k IS NOT NULL", stdout=subprocess.PIPE))
        rows = []
        while (line := screen.next())["type"] not in ("snapshot_end", "error", "ended"):
            if line["type"] == "snapshot":
                rows.append(line["attributes"])
        self.assertEqual(rows, [{"k": "kept"}])

    def test_all_keeps_the_last_values_of_a_backup_that_was_taken_under_load(self) -> None:
        shape = ("--brokers", 3, "--sites", 1)
        self.up(*shape)
        self.await_health()
        server = ("--server", self.brokers["a1"]["client"])
        self.assertEqual(weir("pub", "--name", "quiet", "--key", "k", *server, stdin='{"k": "kept"}\n').returncode, 0)
        lines = self.spawn("yes", '{"n": 1}', stdout=subprocess.PIPE)
        busy = self.spawn(WEIR, "pub", "--name", "busy", "--json", *server, stdin=lines.stdout, stdout=subprocess.PIPE)
        for process in lines, busy:
            self.addCleanup(process.stdout.close)
        busy.stdout.readline()
        for process in [*self.brokers.values(), {"pid": busy.pid}]:
            os.kill(process["pid"], signal.SIGKILL)
        stop(self.process)
        shutil.copytree(self.folder / "cluster", self.folder / "backup")
        for _ in range(3):
            self.up(*shape)
            self.await_health()
            self.publish("a1", [{"n": 2}], name="busy")
            time.sleep(3)  # The stream is trimmed, and then forgets where the backup's epoch ended.
            self.assertEqual(stop(self.process), 0)

        for name, broker in self.brokers.items():
            shutil.rmtree(broker["data"])
            shutil.copytree(self.folder / "backup" / name, broker["data"])
        for name in self.launcher.nodes:
            self.launcher.start(name)
        wait_until(lambda: sum(broker["up"] for broker in brokers_in_status(*server)) == 3, "every broker")
        wait_until(lambda: weir("recover", "--all", *server).returncode == 0, "the recovery")
        self.await_health()
        screen = Subscriber(self.spawn(WEIR, "sub", "--snapshot", "--json", *server, "k IS NOT NULL", stdout=subprocess.PIPE))
        while (line := screen.next())["type"] not in ("snapshot", "snapshot_end", "error", "ended"):
            pass
        self.assertEqual(line.get("attributes"), {"k": "kept"})

    def test_site_names_the_way_past_secure_brokers_that_admit_nobody(self) -> None:
        self.up_secure(4, 2)
        self.await_health()
        self.assertEqual(stop(self.process), 0)
        for name in self.launcher.nodes.keys() - {"b1", "b2"}:
            self.launcher.start(name)
        give_up = ("recover", "--site", "b", "--server", self.server)
        self.assert_refused(weir(*give_up), "weir rebuild-etcd --plan DIR")
        rebuilt = weir("rebuild-etcd", "--plan", self.plan, "--without", "b1", "--without", "b2")
        self.assertEqual(rebuilt.returncode, 0, rebuilt.stderr)
        wait_until(lambda: "Site b is given up" in weir(*give_up).stdout, "the site to be given up")


if __name__ == "__main__":
    unittest.main()
