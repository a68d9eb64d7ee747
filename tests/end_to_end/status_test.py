"""`weir status` exits 1, and names the cause, whenever work is stalled or one more failure would not be safe."""

import json
import os
import signal
import subprocess
import unittest
from pathlib import Path

from harness import WeirTest, http_get, is_running, wait_until, weir

# Holds back a broker's writes while the file FLAG exists, with `flush_on_thread`, and lets it do all else.
HUNG_DISK = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
long pwritev(int file, const void* pieces, int count, long offset) {
  while (access(FLAG, F_OK) == 0) usleep(5000);
  return syscall(SYS_pwritev, file, pieces, count, offset, 0);
}
"""


def name_of(member):
    return "the etcd member at " + member["client"]


class StatusTest(WeirTest):
    def status(self, via="a1"):
        result = weir("status", "--json", "--server", self.brokers[via]["client"])
        status = json.loads(result.stdout)
        self.assertEqual((result.returncode, status["healthy"]), (1, False) if status["problems"] else (0, True))
        return status

    def assert_problem(self, status, words):
        self.assertTrue(any(words in problem for problem in status["problems"]), f"{words!r} in {status['problems']}")

    def await_problem(self, *phrases):
        """One look must give them all. Status may not say healthy even once meanwhile."""
        def is_named():
            problems = self.status()["problems"]
            self.assertTrue(problems)
            return all(any(words in problem for problem in problems) for words in phrases)
        wait_until(is_named, phrases)

    def metric(self, broker, name):
        lines = http_get(self.brokers[broker]["http"], "/metrics")[1].splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(name + " "))

    def kill_member(self, member):
        os.kill(member["pid"], signal.SIGKILL)
        wait_until(lambda: not is_running(member["pid"]), "the etcd member to die")

    def restart(self, name, change_command=list):
        self.kill(name)
        self.brokers[name]["pid"] = self.spawn(*change_command(self.brokers[name]["command"])).pid


class EtcdMembers(StatusTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 3)
        self.await_health()

    def test_a_dead_member_is_named_at_the_first_look_and_by_top_and_the_metrics(self):
        self.kill_member(self.etcd[2])
        self.assert_problem(self.status(), name_of(self.etcd[2]) + " does not answer")
        self.assertGreater(self.metric("a1", "weir_risks"), 0)
        top = weir("top", "-n", 1, "--json", "--server", self.brokers["b1"]["client"])
        self.assert_problem(json.loads(top.stdout), name_of(self.etcd[2]))

        self.spawn(*self.etcd[2]["command"])
        wait_until(lambda: self.metric("a1", "weir_risks") == 0, "the metric to recover")
        self.await_health()

    def test_a_paused_member_is_named(self):
        os.kill(self.etcd[0]["pid"], signal.SIGSTOP)
        self.await_problem(name_of(self.etcd[0]) + " does not answer")
        os.kill(self.etcd[0]["pid"], signal.SIGCONT)
        self.await_health()

    def test_without_a_majority_each_member_and_the_consequence_are_named(self):
        self.kill_member(self.etcd[0])
        self.kill_member(self.etcd[1])
        self.await_problem(name_of(self.etcd[2]) + " has no leader", name_of(self.etcd[0]) + " does not answer",
                           "c1: it gets no answer from this cluster's etcd")

    def test_an_alarm_is_named(self):
        # The member is not really full, so its watchdog would rightly withdraw the alarm.
        watchdog = int(Path("/proc/{pid}/task/{pid}/children".format(**self.etcd[0])).read_text())
        os.kill(watchdog, signal.SIGSTOP)
        member = self.ask_etcd(self.etcd[0], "/v3/maintenance/status", {})["header"]["member_id"]
        self.ask_etcd(self.etcd[0], "/v3/maintenance/alarm", {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"})
        self.await_problem("reports the alarm NOSPACE")
        self.ask_etcd(self.etcd[0], "/v3/maintenance/alarm", {"action": "DEACTIVATE", "memberID": member, "alarm": "NOSPACE"})
        os.kill(watchdog, signal.SIGCONT)
        self.await_health()

    def test_the_alarm_of_a_member_that_has_been_replaced_is_withdrawn(self):
        self.ask_etcd(self.etcd[0], "/v3/maintenance/alarm", {"action": "ACTIVATE", "memberID": "12345", "alarm": "NOSPACE"})
        wait_until(lambda: "errors" not in self.ask_etcd(self.etcd[0], "/v3/maintenance/status", {}), "the alarm to go")

    def test_a_look_goes_through_the_log_of_etcd_but_adds_no_revision(self):
        def progress():
            status = self.ask_etcd(self.etcd[0], "/v3/maintenance/status", {})
            return status["header"]["revision"], int(status["raftIndex"])

        def a_look_only_commits():  # Logs may still be moving to their places at first.
            revision, index = progress()
            is_healthy = self.status()["healthy"]
            later_revision, later_index = progress()
            return is_healthy and later_revision == revision and later_index > index
        wait_until(a_look_only_commits, "a look that changes nothing")

    def test_a_machine_that_died_with_its_etcd_member_can_still_be_retired(self):
        self.kill_member(self.etcd[2])
        self.kill("c1")
        retired = weir("drain", "c1", "--retire", "--server", self.brokers["a1"]["client"])
        self.assertEqual(retired.returncode, 0, retired.stderr)
        self.assert_problem(self.status(), name_of(self.etcd[2]))


class Stalls(StatusTest):
    def test_a_disk_that_hangs_in_an_idle_cluster_is_named_at_the_first_look(self):
        flag, library = self.folder / "hung", self.folder / "hung_disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-xc", "-", "-o", library], input=HUNG_DISK,
                       text=True, check=True)
        self.up("--brokers", 3, "--set", "flush_on_thread=true")
        sanitizer = "ASAN_OPTIONS=verify_asan_link_order=0:" + os.environ.get("ASAN_OPTIONS", "")
        self.restart("b1", lambda command: ["env", sanitizer, f"LD_PRELOAD={library}", *command])
        self.addCleanup(flag.unlink, missing_ok=True)
        self.await_health()

        flag.touch()
        self.assert_problem(self.status(), "b1: its disk does not finish a write")
        wait_until(lambda: self.metric("b1", "weir_problems") > 0, "the metric to agree")
        flag.unlink()
        self.await_health()
        self.assertEqual(self.metric("b1", "weir_problems"), 0)

    def test_the_others_say_what_a_frozen_broker_holds_up(self):
        self.up("--brokers", 3, "--set", "heartbeat_timeout=10min")  # So it is never given up.
        self.await_health()
        os.kill(self.brokers["b1"]["pid"], signal.SIGSTOP)
        status = self.status()
        self.assert_problem(status, "b1 is down")
        self.assert_problem(status, "are waiting for an answer from the backup b1")
        self.assert_problem(status, "c1: deliveries and changes are waiting for stream-")
        os.kill(self.brokers["b1"]["pid"], signal.SIGCONT)
        self.await_health()

    def test_refused_publishes_are_named(self):
        self.up("--brokers", 3, "--set", "disk_reserve_bytes=900000GiB")
        self.await_problem("stream-0 refuses publishes, because the disk of")


class NoFalseAlarms(StatusTest):
    def test_a_cluster_that_is_small_on_purpose_is_only_warned(self):
        self.up("--brokers", 2, "--sites", 1)
        self.await_health()
        warnings = " ".join(self.status()["warnings"])
        self.assertIn("no third broker", warnings)
        self.assertIn("fewer than three etcd members", warnings)


if __name__ == "__main__":
    unittest.main()
