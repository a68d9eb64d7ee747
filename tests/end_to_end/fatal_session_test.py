"""A session that brings one broker down brings down no other, and no other session pays for it."""

import json
import os
import re
import resource
import signal
import subprocess
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

from harness import WEIR, is_running, wait_until, weir
from load_harness import LoadTest, members, next_status, subscribe_all


class Cluster(LoadTest):
    def neighbours(self):
        """Opens the session acme/fatal, and one of another tenant at the same broker."""
        self.acme = self.tenant("add", "acme")
        self.await_health()
        fatal = self.session(self.acme, "fatal")
        self.home = next_status(fatal, "connected")["broker"]
        self.other = next(name for name in self.brokers if name != self.home)
        self.server = self.brokers[self.other]["client"]
        return fatal, self.listen(self.tenant("add", "rival"), "innocent", via=self.home)

    def restart(self, name, *wrapper):
        if is_running(self.brokers[name]["pid"]):
            self.kill(name)
        self.launcher.start(name, [*wrapper, *self.brokers[name]["command"]])

    def dead(self):
        return {name for name, broker in self.brokers.items() if not is_running(broker["pid"])}

    def status(self):
        return weir("status", "--server", self.server).stdout


class Bugs(Cluster):
    def check_logs(self):
        """A sanitizer rightly reports the bad pointer that is planted here, but it must find nothing else."""
        for log in self.folder.rglob("*.log"):
            if "SEGV on unknown address 0x000000000008" in (text := log.read_text(errors="replace")):
                log.write_text(re.sub(r"Sanitizer(:DEADLYSIGNAL|: SEGV|: nested bug| can not provide)", "", text))
        super().check_logs()

    def up_with_bug(self, *options, brokers=4):
        library, self.switch = self.folder / "fatal_filter.so", self.folder / "switch"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("fatal_filter.c")], check=True)
        self.addCleanup(resource.setrlimit, resource.RLIMIT_CORE, limits := resource.getrlimit(resource.RLIMIT_CORE))
        resource.setrlimit(resource.RLIMIT_CORE, (0, limits[1]))
        # AddressSanitizer objects to any library that is loaded before its own.
        self.bug = {"LD_PRELOAD": str(library), "FATAL_FILTER_SWITCH": str(self.switch),
                    "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"}
        with mock.patch.dict(os.environ, self.bug):
            self.up("--secure", "--brokers", brokers, "--sites", 1, "--set", "failback_delay=1s", *options)
        self.trust(self.folder / "cluster")
        self.server = self.brokers["a1"]["client"]
        self.addCleanup(self.kill_brokers)

    def kill_brokers(self):
        """One that has hung would be slow to stop."""
        for name in set(self.brokers) - self.dead():
            self.kill(name)

    def assert_kept_out(self, fatal, may_die):
        """Waits for the session to be refused, and fails as soon as a second broker is lost."""
        def is_refused():
            self.assertLessEqual(self.dead(), may_die, "the session was handed on")
            while not fatal.lines.empty():
                if (line := fatal.lines.get())["type"] == "fatal":
                    self.assert_over_quota(line, "crashed or hung in one of its filters")
                    return True
            return False

        wait_until(is_refused, "the session to be refused")

    def bring_down(self, when, how):
        self.up_with_bug()
        fatal, innocent = self.neighbours()
        sibling = self.listen(self.acme, "sibling", "s LIKE '%b%'", via=self.home)
        self.switch.touch()
        print(json.dumps({"op": "subscribe", "id": 1, "filter": f"s LIKE '%fatal:{when}:{how}%'"}),
              file=fatal.process.stdin, flush=True)
        if when == "match":
            self.assertEqual(fatal.next()["type"], "ack")
        else:
            self.assert_kept_out(fatal, {self.home})
        events = [{"s": f"abc fatal:{when}:{how}"}]
        self.publish(self.other, events)
        if when == "match":
            self.assert_kept_out(fatal, {self.home})
        self.assertEqual((innocent.events(1), sibling.events(1)), (events, events))
        last_words = "hung_in_session" if how == "hang" else "crashed_in_session"
        self.assertEqual(self.await_notices(last_words), ["acme/fatal"])
        self.assertLessEqual(self.dead(), {self.home})
        self.assertIn("acme/fatal is in quarantine", self.status())

    def test_an_abort_while_loading(self):
        self.bring_down("load", "abort")

    def test_a_second_session_with_the_same_filter_costs_no_further_broker(self):
        self.bring_down("load", "abort")
        twin, dead = self.session(self.acme, "twin", via=self.other), self.dead()
        print(json.dumps({"op": "subscribe", "id": 1, "filter": "s LIKE '%fatal:load:abort%'"}), file=twin.process.stdin, flush=True)
        with self.expected_to_fail("the session was handed on|acme/twin"):
            self.assert_kept_out(twin, dead)
            self.assertEqual(self.await_notices("crashed_in_session"), ["acme/fatal"])

    def test_after_two_fatal_sessions_no_more_of_their_tenants_are_served_until_one_is_deleted(self):
        self.up_with_bug(brokers=6)
        subscribe = json.dumps({"op": "subscribe", "id": 1, "filter": "s LIKE '%fatal:load:abort%'"})
        self.acme, rival = self.tenant("add", "acme"), self.tenant("add", "rival")
        self.await_health()
        self.switch.touch()
        for count, name in enumerate(("first", "second"), 1):
            self.server = self.brokers[max(set(self.brokers) - self.dead())]["client"]
            fatal = self.session(self.acme, name, via=min(set(self.brokers) - self.dead()))
            print(subscribe, file=fatal.process.stdin, flush=True)
            wait_until(lambda: len(self.notices("crash_reported")) == count and len(self.dead()) == count, "a crash")
            wait_until(lambda: f"acme/{name} is in quarantine" in self.status() or self.notices("tenant_quarantined"), "its quarantine")
        dead, via = self.dead(), min(set(self.brokers) - self.dead())
        innocent = self.listen(rival, "innocent", via=via)
        time.sleep(2)  # Every broker has heard by then.
        third = self.session(self.acme, "third", via=via)
        print(subscribe, file=third.process.stdin, flush=True)
        self.assertIn("several of this tenant's sessions", next_status(third, "disconnected")["reason"])
        self.publish(via, [{"s": "abc"}])
        self.assertEqual(innocent.events(1), [{"s": "abc"}])
        self.assertEqual(self.dead(), dead)

        self.switch.unlink()
        self.assertEqual(weir("session", "delete", "acme/first", "--server", self.server).returncode, 0)
        self.assertEqual(third.next()["type"], "ack")

    def test_a_hang_while_loading(self):
        self.bring_down("load", "hang")

    def test_a_hang_while_matching(self):
        self.bring_down("match", "hang")

    def test_a_bad_pointer_while_matching_and_the_same_broker_is_safe_when_it_is_back(self):
        self.bring_down("match", "segv")
        with mock.patch.dict(os.environ, self.bug):
            self.restart(self.home)
        wait_until(lambda: f"{self.home}: the session acme/fatal is in quarantine" in self.status(), "its return home")
        self.assert_kept_out(self.session(self.acme, "fatal", via=self.home), set())
        self.assertEqual(weir("session", "delete", "acme/fatal", "--server", self.server).returncode, 0)
        self.await_health()

    def test_an_abort_while_a_backup_indexes_the_filter(self) -> None:
        self.up_with_bug("--set", "warm_backup_bytes=0")
        fatal, innocent = self.neighbours()
        events = [{"s": "abc"}]
        # The backup compiles a new selector only once it has lasted for a while.
        self.assertEqual(fatal.change("subscribe", 1, "s = 'none'")["type"], "ack")
        time.sleep(1)
        self.assertEqual(fatal.change("modify", 1, "s LIKE '%fatal:load:abort%'")["type"], "ack")
        self.switch.touch()
        self.assertEqual(self.await_notices("crashed_in_session"), ["acme/fatal"])
        wait_until(self.dead, "the backup to die")
        (backup,) = self.dead()
        self.assertNotEqual(backup, self.home)
        self.assert_kept_out(fatal, {backup})
        self.publish(self.home, events)
        self.assertEqual(innocent.events(1), events)
        self.assertEqual(self.dead(), {backup})

    def test_a_filter_that_was_only_slow_is_let_back_in_and_has_lost_nothing(self):
        self.up_with_bug()
        fatal, _ = self.neighbours()
        self.assertEqual(fatal.change("subscribe", 1, "s LIKE '%fatal:match:slow%'")["type"], "ack")
        self.switch.touch()
        events = [{"s": "a fatal:match:slow"}]
        self.publish(self.other, events)
        self.assert_kept_out(fatal, set())
        self.switch.unlink()
        self.await_health()
        self.assertEqual(self.session(self.acme, "fatal").events(1), events)

    def test_an_abort_that_another_process_sends_is_put_down_to_nobody(self):
        self.up_with_bug("--set", "heartbeat_timeout=60s")
        fatal, _ = self.neighbours()
        self.switch.touch()
        print(json.dumps({"op": "subscribe", "id": 1, "filter": "s LIKE '%fatal:load:slow%'"}),
              file=fatal.process.stdin, flush=True)
        pid = self.brokers[self.home]["pid"]

        def ticks_used():
            """By thread, since the loop or any worker may compile the filter."""
            return {stat: sum(map(int, stat.read_text().rpartition(") ")[2].split()[11:13])) for stat in Path(f"/proc/{pid}/task").glob("*/stat")}

        before = ticks_used()
        wait_until(lambda: any(ticks > before.get(thread, 0) + 50 for thread, ticks in ticks_used().items()), "the broker to be in the filter")
        os.kill(pid, signal.SIGSTOP)
        self.switch.unlink()
        os.kill(pid, signal.SIGABRT)
        os.kill(pid, signal.SIGCONT)
        self.assertEqual(fatal.next()["type"], "ack")
        wait_until(lambda: self.dead() == {self.home}, "the broker to die")
        self.assertEqual(self.notices("crash_reported"), [])


@unittest.skipIf(b"san.so" in subprocess.run(["ldd", WEIR], capture_output=True).stdout,
                 "under a sanitizer, resident memory is mostly the sanitizer's own")
class Memory(Cluster):
    LIMIT = 768 << 20  # The least that docs/deploying.md asks for.

    def kill_beyond_limit(self, is_over):
        """Does as the kernel would for a control group, which a test has no right to make."""
        while not is_over.wait(0.01):
            for broker in self.brokers.values():
                try:
                    pages = int(Path(f"/proc/{broker['pid']}/statm").read_text().split()[1])
                    if pages * resource.getpagesize() > self.LIMIT:
                        os.kill(broker["pid"], signal.SIGKILL)
                except (FileNotFoundError, ProcessLookupError):
                    pass

    def test_a_session_that_outgrew_one_broker_is_left_unloaded_by_the_next(self):
        self.up_secure(4, 1, "--set", "memory_limit=64GiB", "--set", "failback_delay=1s")
        fatal, innocent = self.neighbours()
        self.tenant("set", "acme", "--max-filter-work", 0, "--max-filter-bytes", 0)
        # Only the first broker does not know what it may have.
        for name in sorted(set(self.brokers) - {self.home}):
            self.restart(name, "prlimit", f"--rss={self.LIMIT}")
            self.await_health()
        self.assert_all_acknowledged(subscribe_all(fatal, [members(30_000, n * 30_000) for n in range(150)]))

        killer = threading.Thread(target=self.kill_beyond_limit, args=(is_over := threading.Event(),))
        killer.start()
        self.addCleanup(killer.join)
        self.addCleanup(is_over.set)

        def has_been_unloaded_twice():
            self.assertLessEqual(self.dead(), {self.home}, "the session was handed on")
            return len(self.notices("tenant_unloaded")) >= 2

        wait_until(has_been_unloaded_twice, "the tenant to be unloaded, come back, and be unloaded again")
        while "short of memory" not in next_status(fatal, "disconnected")["reason"]:
            pass
        wait_until(lambda: "disconnected the sessions of the tenant acme" in self.status(), "a finding")
        self.publish(self.other, [{"x": 7}])
        self.assertEqual(innocent.events(1), [{"x": 7}])
        self.assertEqual({detail.split(":")[0] for detail in self.notices("tenant_unloaded")}, {"acme"})
        self.assertEqual(self.dead(), {self.home})


if __name__ == "__main__":
    unittest.main()
