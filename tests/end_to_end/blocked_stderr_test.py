"""A broker does not wait for whatever reads its log."""

import fcntl
import os
import signal
import unittest

from harness import WeirTest, wait_until, weir


class BlockedStderr(WeirTest):
    def test_a_broker_starts_again_within_its_process_though_nobody_reads_its_log(self):
        self.up("--brokers", 3, "--sites", 1)
        reading, writing = os.pipe()
        self.addCleanup(os.close, reading)
        os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
        self.kill("a3")
        broker = self.spawn(*self.brokers["a3"]["command"], stderr=writing)
        self.addCleanup(broker.kill)
        os.close(writing)
        self.await_health()

        broker.send_signal(signal.SIGSTOP)
        rebuild = ("rebuild-etcd", "--server", self.brokers["a1"]["client"], "--without", "a3")
        wait_until(lambda: weir(*rebuild).returncode == 0, "etcd to be rebuilt without a3")
        broker.send_signal(signal.SIGCONT)
        self.await_health()
        with open(reading, closefd=False) as log:
            self.assertTrue(any("broker_restarting" in line for line in log))


if __name__ == "__main__":
    unittest.main()
