"""Only two of etcd's members run, and a call to either has a round trip of a second."""

import time

import network_faults
from etcd_harness import ALL, EtcdTest
from harness import wait_until
from network_faults import LongPath

FAR = "127.8.0.2/31"


class FarApart(EtcdTest):
    source = ("127.8.0.2", 0)

    def await_a_lasting_leader(self):
        seen = []

        def has_lasted():
            time.sleep(0.25)
            seen.append((self.ask("etcd-2", "maintenance/status") or {}).get("leader"))
            return seen[-1] and seen[-20:] == [seen[-1]] * 20

        for name in ALL[1:]:
            wait_until(lambda name=name: self.ask(name, "maintenance/status"), f"{name} to serve")
        wait_until(has_lasted, "a leader that lasts")


class FromTheStart(FarApart):
    def test_they_keep_a_leader(self):
        self.found()
        self.crash(*ALL)
        with LongPath(FAR, 1000):
            self.start(*ALL[1:])
            self.await_a_lasting_leader()


class WhileTheyRun(FarApart):
    def test_they_start_again_and_keep_a_leader(self):
        self.found()
        self.crash("etcd-1")
        with LongPath(FAR, 1000):
            wait_until(lambda: any("etcd_far_apart" in self.output(name) for name in ALL), "one to start again")
            self.await_a_lasting_leader()


if __name__ == "__main__":
    network_faults.main()
