"""What a starting etcd member does when the others have no majority, or have one that has gone back in time."""

import os
import re
import shutil
import signal
import unittest

from etcd_harness import ALL, EtcdTest, encode
from harness import WEIR, wait_until, weir

THIRDS_HOME = encode("/weir-etcd/homes/etcd-3")


class WithoutAMajority(EtcdTest):
    def test_an_empty_member_does_not_elect_one_that_is_behind(self):
        self.found()
        self.crash("etcd-3")
        self.write("etcd-1", "missed")
        self.crash("etcd-1", "etcd-2")
        shutil.rmtree(self.disk("etcd-2"))
        self.start("etcd-2", "etcd-3")
        wait_until(lambda: self.output("etcd-2").count("waits with no data") > 1 or self.keys_at("etcd-3"), "a verdict")
        self.assertIsNone(self.keys_at("etcd-3"))
        self.start("etcd-1")
        self.await_serving(*ALL)

    def test_two_empty_members_found_nothing_beside_one_with_data_but_three_do(self):
        self.found()
        self.crash("etcd-2", "etcd-3")
        for name in ("etcd-2", "etcd-3"):
            shutil.rmtree(self.disk(name))
        self.start("etcd-2", "etcd-3")
        wait_until(lambda: self.output("etcd-2").count("waits with no data") > 1 or self.keys_at("etcd-2") == {}, "a verdict")
        self.assertFalse((self.disk("etcd-2") / "member").exists())

        self.crash("etcd-1")
        shutil.rmtree(self.disk("etcd-1"))
        self.written = {}
        self.start("etcd-1")
        self.await_serving(*ALL)

    def test_a_member_of_an_earlier_etcd_is_refused_and_rejoins_by_itself(self):
        self.found()
        self.processes["etcd-3"].send_signal(signal.SIGSTOP)
        self.crash("etcd-1", "etcd-2")
        for name in ("etcd-1", "etcd-2"):
            shutil.rmtree(self.disk(name))
        self.written = {}
        self.start("etcd-1", "etcd-2")
        self.write("etcd-1", "second")
        self.processes["etcd-3"].send_signal(signal.SIGCONT)
        self.await_output("etcd-3", "etcd_shut_out")
        member = self.processes["etcd-3"]
        wait_until(lambda: "etcd_data_unfit" in self.output("etcd-3") or member.poll() is not None, "the launcher to run again")
        if "etcd_not_relaunched" in self.output("etcd-3") and re.search("not permitted|x86-64", self.output("etcd-3")):
            self.start("etcd-3")  # This machine does not allow more.
        else:
            self.assertIsNone(member.poll())
        self.assert_is_back("etcd-3")

    def test_a_member_moves_to_a_new_address(self):
        self.found()
        self.crash("etcd-3")
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.4"]')
        self.start("etcd-3")
        self.await_serving("etcd-3")
        self.assertIn("127.8.0.4", self.members["etcd-3"]["client"])
        self.assertEqual(sorted(self.ids()), ALL)
        self.assert_is_back("etcd-3")

    def move_a_member_and_stop_it(self):
        """Returns the members' IDs, and the configuration of the former machine, whose data is in `former-disk`."""
        self.found()
        self.crash("etcd-3")
        former = self.folder / "former"
        shutil.copytree(self.folder / "plan", former)
        self.disk("etcd-3").rename(self.folder / "former-disk")
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.4"]')
        self.start("etcd-3")
        self.await_serving(*ALL)
        ids = self.ids()
        self.crash("etcd-3")
        self.write("etcd-1", "second", 1)
        config = former / "hosts" / "127.8.0.3" / "etcd" / "etcd-3.toml"
        config.write_text(config.read_text().replace(str(self.disk("etcd-3")), str(self.folder / "former-disk")))
        return ids, config

    def test_the_machine_that_a_member_has_left_does_not_take_its_place_back(self):
        ids, config = self.move_a_member_and_stop_it()
        self.assertIn("has been moved to", weir("etcd", "--config", config).stderr)
        self.assertEqual(self.ids(), ids)

    def assert_is_kept_out(self, config):
        self.members["former"] = {"command": [WEIR, "etcd", "--config", config]}
        self.start("former")
        wait_until(lambda: self.processes["former"].poll() is not None or "etcd_rejoining" in self.output("former"), "its choice")
        self.assertNotIn("etcd_rejoining", self.output("former"))
        self.assertIn("has been moved to", self.output("former"))

    def test_a_former_machine_that_was_wiped_is_kept_out_until_a_new_plan_moves_the_member_back(self):
        ids, config = self.move_a_member_and_stop_it()
        shutil.rmtree(self.folder / "former-disk")
        self.assert_is_kept_out(config)
        self.assertEqual(self.ids(), ids)

        shutil.copytree(self.folder / "plan", self.folder / "second")
        shutil.rmtree(self.disk("etcd-3"))
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.3"]')
        self.start("etcd-3")
        self.await_serving(*ALL)
        self.crash("etcd-3")
        shutil.rmtree(self.disk("etcd-3"))
        (self.folder / "former.txt").unlink()
        self.assert_is_kept_out(self.folder / "second" / "hosts" / "127.8.0.4" / "etcd" / "etcd-3.toml")

    def test_a_former_machine_is_kept_out_while_the_member_has_no_entry(self):
        """As it has none for a moment in the course of a move."""
        ids, config = self.move_a_member_and_stop_it()
        wait_until(lambda: self.ask("etcd-1", "cluster/member/remove", ID=ids["etcd-3"]) or "etcd-3" not in self.ids(), "its removal")
        self.assert_is_kept_out(config)

    def found_after_two_moves(self):
        """As after a loss of all data. Returns the configuration of the machine to which the first move led."""
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.4"]')
        shutil.copytree(self.folder / "plan", self.folder / "former")
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.5"]')
        self.found()
        self.crash("etcd-3")
        shutil.rmtree(self.disk("etcd-3"))
        wait_until(lambda: (self.ask("etcd-1", "kv/range", key=THIRDS_HOME) or {}).get("kvs"), "the record of its address")
        return self.folder / "former" / "hosts" / "127.8.0.4" / "etcd" / "etcd-3.toml"

    def test_a_former_machine_is_kept_out_of_an_etcd_that_was_founded_again(self):
        self.assert_is_kept_out(self.found_after_two_moves())
        self.start("etcd-3")
        self.await_serving(*ALL)

    def test_a_former_machine_is_kept_out_even_if_the_record_comes_late(self):
        self.members["former"] = {"command": [WEIR, "etcd", "--config", self.found_after_two_moves()]}
        self.await_serving(*ALL[:2])
        for name in ALL[:2]:  # A member's only child is its watchdog, which writes the records.
            os.kill(self.await_trial(name), signal.SIGKILL)
        wait_until(lambda: self.ask("etcd-1", "kv/deleterange", key=THIRDS_HOME), "the record to go")
        self.start("former")
        wait_until(lambda: self.processes["former"].poll() is not None or "etcd_rejoining" in self.output("former"), "its choice")
        self.assertNotIn("etcd_rejoining", self.output("former"))

    def test_a_move_that_no_plan_has_counted_is_made_by_following_the_advice(self):
        self.found()
        self.crash("etcd-3")
        keys = (self.folder / "plan" / "private").rename(self.folder / "private")
        shutil.rmtree(self.folder / "plan")
        shutil.copytree(keys, self.folder / "plan" / "private")
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.4"]')
        refusal = weir(*self.members["etcd-3"]["command"][1:]).stderr
        self.assertIn("`etcd_moves = 1`", refusal)
        sites = self.folder / "sites.toml"
        sites.write_text("etcd_moves = 1\n" + sites.read_text())
        self.assertEqual(weir("plan", sites, "--out", self.folder / "plan", "--insecure").returncode, 0)
        self.start("etcd-3")
        self.await_serving(*ALL)

    def test_a_move_that_failed_does_not_keep_out_the_next(self):
        self.found()
        self.crash("etcd-3")
        former = self.ids()["etcd-3"]
        wait_until(lambda: self.ask("etcd-1", "cluster/member/remove", ID=former) or "etcd-3" not in self.ids(), "its removal")
        learner = {"peerURLs": [f"https://127.8.0.9:{self.port}"], "isLearner": True}
        wait_until(lambda: self.ask("etcd-1", "cluster/member/add", **learner)
                   or len(self.await_answer("etcd-1", "cluster/member/list", "members")["members"]) == 3, "a learner that never runs")
        self.plan(', etcd = ["127.8.0.1", "127.8.0.2", "127.8.0.4"]')
        self.start("etcd-3")
        self.assert_is_back("etcd-3")

    def test_a_member_without_security_does_not_listen_beyond_loopback(self):
        (self.folder / "open.toml").write_text(f'name = "open"\nhost = "127.8.0.1"\nlisten = "192.0.2.1"\nport = {self.port}\ndata = "open"')
        self.assertIn("without security", weir("etcd", "--config", self.folder / "open.toml").stderr)

    def test_two_of_three_found_a_new_etcd_and_the_third_joins_later(self):
        self.start("etcd-3", "etcd-1")
        self.write("etcd-1", "first")
        self.start("etcd-2")
        self.assert_is_back("etcd-2")

    def go_back_without_the_first(self, writes_since):
        """The others return with old disks and go on from there. Then the first returns with what they have lost."""
        self.found()
        self.crash(*ALL)
        for name in ALL[1:]:
            self.back_up(name)
        kept = dict(self.written)
        self.start(*ALL)
        self.await_serving(*ALL)
        self.write("etcd-1", "lost")
        self.crash(*ALL)
        self.written = kept
        for name in ALL[1:]:
            self.restore(name)
        for _ in range(3):  # So that their term is beyond that of the first.
            self.crash(*ALL[1:])
            self.start(*ALL[1:])
            self.await_serving(*ALL[1:])
        self.write("etcd-2", "since", writes_since)
        self.start("etcd-1")
        self.assert_is_back("etcd-1")
        self.assertTrue((self.disk("etcd-1") / "set-aside" / "wal").exists())

    def test_a_member_with_a_longer_history_than_the_majoritys_rejoins(self):
        self.go_back_without_the_first(writes_since=1)

    def test_a_member_with_a_shorter_but_different_history_rejoins(self):
        self.go_back_without_the_first(writes_since=60)


if __name__ == "__main__":
    unittest.main()
