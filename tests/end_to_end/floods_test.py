"""Strangers who flood a secure broker's ports neither hold up its clients nor keep honest callers out."""

import contextlib
import resource
import socket
import ssl
import unittest
from pathlib import Path

from harness import PATIENCE, wait_until
from secure_harness import SecureTest
from stomp_socket import StompSocket, frame

PORTS = "client", "stomp", "http", "peer"
OPEN_FILES = 1024  # For each broker.


def hello_frame(credential):
    """docs/internals/wire.md: Hello."""
    body = b"\x01\x04weir\x02" + bytes([len(credential)]) + credential.encode()
    return len(body).to_bytes(4, "little") + body


def client_hello():
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="weir").do_handshake()
    return output.read()


def processor_ticks(pid):
    """Returns the processor time of each thread. The event loop is the one that has the name of the program."""
    ticks = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(") ")
        ticks[name] = ticks.get(name, 0) + sum(map(int, rest.split()[11:13]))
    return ticks


class Floods(SecureTest):
    def setUp(self):
        super().setUp()
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.up_secure()
        self.a1 = self.brokers["a1"]

    def spawn(self, *command, **streams):
        return super().spawn("prlimit", f"--nofile={OPEN_FILES}", *command, **streams)

    def dial(self, port, source="127.0.0.1"):
        host, number = self.a1[port].rsplit(":", 1)
        return socket.create_connection((host, int(number)), PATIENCE, source_address=(source, 0))

    def secure(self, plain):
        """Both sides' first flights are exchanged. A peer's certificate does no harm on the other ports."""
        return self.enterContext(self.tls(self.plan / "tls" / "a2").wrap_socket(plain, server_hostname=self.a1["host"]))

    def assert_let_in(self, port, caller):
        if port == "client":
            caller.sendall(hello_frame(self.operator))
            self.assertEqual(caller.recv(5)[4:], b"\x20", "no Welcome")
        elif port == "stomp":
            caller.sendall(frame("CONNECT", {"passcode": self.operator}))
            self.assertIn(b"CONNECTED", caller.recv(4096))
        elif port == "http":
            caller.sendall(b"GET /healthz HTTP/1.1\r\nHost: weir\r\n\r\n")
            self.assertIn(b" 200 ", caller.recv(4096))

    def test_idle_sockets_close_no_port(self):
        for port in PORTS:
            with self.subTest(port), contextlib.ExitStack() as idle:
                slow = self.secure(self.dial(port))  # It stands for a caller on a long path, who is not yet done.
                for n in range(2 * OPEN_FILES):
                    idle.enter_context(self.dial(port, f"127.9.0.{1 + n % 200}"))
                self.assert_let_in(port, slow)
                for other in PORTS:
                    for source in "127.0.0.1", "127.9.0.1":
                        self.assert_let_in(other, self.secure(self.dial(other, source)))

    def test_strangers_who_begin_to_speak_and_then_stall_close_no_port(self):
        for port, words in ("http", b"POST / HTTP/1.1\r\nContent-Length: 9999\r\n\r\n"), ("stomp", b"CONNECT\n"):
            with self.subTest(port):
                for _ in range(300):
                    self.secure(self.dial(port, "127.9.0.1")).sendall(words)
                self.assert_let_in(port, self.secure(self.dial(port)))

    def test_handshakes_are_not_done_by_the_threads_that_serve_clients(self):
        hello, session = client_hello(), self.listen(self.operator, "desk")
        for port, thread in ("client", "weir"), ("peer", "weir"), ("stomp", "weir-stomp"), ("http", "weir-http"):
            with self.subTest(port):
                before = processor_ticks(self.a1["pid"])
                for _ in range(20):
                    calls = [self.dial(port, f"127.9.0.{1 + n}") for n in range(100)]
                    for call in calls:
                        call.sendall(hello)
                    for call in calls:
                        with call, contextlib.suppress(ConnectionError):
                            call.recv(1)
                spent = {name: ticks - before.get(name, 0) for name, ticks in processor_ticks(self.a1["pid"]).items()}
                self.assertLess(spent[thread], sum(spent.values()) / 2, spent)
        self.answers(self.operator, [{"n": 1}])
        self.assertEqual(session.events(1), [{"n": 1}])

    def test_wrong_passcodes_are_all_counted_but_few_are_logged(self):
        wrong, count = "operator." + "0" * 32, 150
        for _ in range(count):
            stranger = StompSocket(self, self.a1["stomp"], wrong)
            self.assertEqual(stranger.greeting.get("code"), "unauthenticated")
            stranger.socket.close()
        metrics = self.https(self.a1["http"], "/metrics", f"Bearer {self.operator}")[1]
        self.assertRegex(metrics, rf"(?m)^weir_stomp_errors_total\S* {count}$")
        log = self.plan / "logs" / "a1.log"
        wait_until(lambda: "client_refused" in log.read_text(), "a refusal to be logged")
        self.assertLess(log.read_text().count("client_refused"), count / 2)


if __name__ == "__main__":
    unittest.main()
