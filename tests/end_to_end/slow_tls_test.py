"""A subscriber with TLS behind a link on which one record takes longer than a broker may be silent."""

import contextlib
import socket
import threading
import time
import unittest
from subprocess import PIPE

from harness import PATIENCE, WEIR, Subscriber, connect
from secure_harness import SecureTest


def copy(source, sink, pause):
    with contextlib.suppress(OSError):
        while data := source.recv(100):
            sink.sendall(data)
            time.sleep(pause)


class SlowTls(SecureTest):
    def slow_way_to(self, address):
        """An address on the same host, since the broker's certificate is for that. It carries 5 kB a second."""
        listener = self.enterContext(socket.create_server((address.rsplit(":", 1)[0], 0)))

        def carry(near):
            with contextlib.suppress(OSError), near, connect(address) as far:
                near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy, args=(near, far, 0), daemon=True).start()
                copy(far, near, 0.02)

        def serve():
            with contextlib.suppress(OSError):
                while True:
                    threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        return "%s:%d" % listener.getsockname()

    def gets_a_large_event_without_reconnecting(self, number):
        process = self.spawn(WEIR, "sub", "--json", "--server", self.slow_way_to(self.server), f"n = {number}", stdout=PIPE)
        subscriber, states = Subscriber(process), []
        while (line := subscriber.lines.get(timeout=PATIENCE))["type"] != "event":
            if line["type"] == "ack":
                self.answers(self.operator, [{"n": number, "$payload": "x" * 15000}])
            elif line["type"] == "status":
                states.append(line["state"])
        return states[states.index("connected"):] == ["connected"]

    def test_part_of_a_record_is_a_sign_of_life(self):
        self.up_secure()
        # A starved machine can stall the link itself. Were a part no sign of life, no attempt could succeed.
        self.assertTrue(any(self.gets_a_large_event_without_reconnecting(number) for number in range(8)))


if __name__ == "__main__":
    unittest.main()
