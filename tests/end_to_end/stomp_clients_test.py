"""Debian's STOMP clients for PHP, Ruby and Perl, against a running cluster.

Each program in stomp_clients/ takes HOST PORT NAME COUNT. It resumes the durable subscription `inbox` of the client-id
NAME, prints that many bodies in hexadecimal and acknowledges them, and then sends NAME to /topic/done. It uses TLS
unless WEIR_PASSCODE is empty.
"""

import os
import queue
import socket
import ssl
import subprocess
import threading
import time
import unittest
from pathlib import Path

import stomp

from harness import PATIENCE, connect, wait_until
from secure_harness import SecureTest
from stomp_socket import frame

PROGRAMS = Path(__file__).parent / "stomp_clients"
CLIENTS = [("php", "php", "client.php"), ("perl", "perl", "client.pl"), ("ruby", "ruby", "client.rb"),
           ("ruby11", "ruby", "client.rb", "1.1"), ("ruby12", "ruby", "client.rb", "1.2")]
MESSAGES = [(b"", b"plain"), (b"", b""), (b"", b"\0binary\xff\n\0"), (b"", b"\n\nline feeds\n"), (b"", b"x" * 100_000),
            (b"note:\n", b"empty value"), (b"note: \\r\n", b"blank value"), (b" :x\n", b"blank name"),
            (b"a\\cb:c\\cd\\n\\ne\\\\\n", b"escapes"), (b"caf\xe9:caf\xe9\n", b"not UTF-8"),
            (b"id:42\n", b"an attribute named as a header of ACK")]
MESSAGES += [(b"", b"%d" % n) for n in range(300)]
GOODBYE = frame("DISCONNECT", {"receipt": "bye"})


def unread_by(wire):
    return wire.transport.socket.recv(4096, socket.MSG_PEEK)


class StompClients(SecureTest):
    passcode = ""

    def dial(self):
        """With TLS, reading fails if the broker hangs up without close_notify."""
        address = self.brokers["a1"]["stomp"]
        if not self.passcode:
            return connect(address)
        context = self.tls()
        context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        return context.wrap_socket(connect(address), server_hostname=address.split(":")[0], suppress_ragged_eofs=False)

    def exchange(self, name, frames):
        greeting = frame("CONNECT", {"accept-version": "1.2", "client-id": name, "passcode": self.passcode})
        with self.dial() as line, line.makefile("rb") as replies:
            line.sendall(greeting + frames + GOODBYE)
            reply = replies.read()
        self.assertIn(b"RECEIPT\nreceipt-id:bye", reply)
        return reply

    def check_client(self, name, interpreter, program, *more):
        subscribe = frame("SUBSCRIBE", {"id": 1, "destination": f"/topic/{name}", "activemq.subscriptionName": "inbox",
                                        "receipt": "r"})
        self.exchange(name, subscribe)
        send = b"SEND\ndestination:/topic/%b\ncontent-length:%d\n%b\n%b\0"
        self.exchange("feed", b"".join(send % (name.encode(), len(body), headers, body) for headers, body in MESSAGES))
        command = [interpreter, PROGRAMS / program, *self.brokers["a1"]["stomp"].split(":"), name, str(len(MESSAGES)), *more]
        printed = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=PATIENCE,
                                 env=os.environ | {"WEIR_PASSCODE": self.passcode})
        self.assertEqual(len(printed.stdout.splitlines()), len(MESSAGES), printed.stdout[-200:])
        self.assertEqual([bytes.fromhex(line) for line in printed.stdout.splitlines()], [body for _, body in MESSAGES])
        self.assertEqual(printed.returncode, 0)

    def check_clients(self, clients):
        done = self.subscribe("a1", "done", "destination = '/topic/done'")
        for name, *command in clients:
            with self.subTest(name):
                self.check_client(name, *command)
                self.assertEqual(done.events(1)[0]["$payload"], name)

    def test_each_reads_a_backlog_of_awkward_messages_and_publishes(self):
        self.up("--brokers", 2)
        self.check_clients(CLIENTS)

    def test_each_does_so_over_tls_too(self):
        self.up_secure()
        self.passcode = self.operator
        self.check_clients(CLIENTS[1:])  # Debian builds PHP's client without TLS.

    def test_pythons_client_gets_the_message_after_heartbeats_that_gather_while_its_handler_runs(self):
        wire, bodies, may_return = self.gather_two_heartbeats()
        wire.send("/topic/a", "next")
        wire.send("/topic/a", "last")
        may_return.set()
        self.assertEqual(bodies.get(timeout=PATIENCE), "next")
        self.assertEqual(bodies.get(timeout=PATIENCE), "last")

    def test_pythons_client_counts_heartbeats_after_two_have_gathered(self):
        wire, _, may_return = self.gather_two_heartbeats()
        reads, heartbeats, receive = [], [], wire.transport.receive
        wire.transport.receive = lambda: (reads.append(None), receive())[1]
        wire.get_listener("").on_heartbeat = lambda: heartbeats.append(None)
        may_return.set()
        wait_until(lambda: len(reads) > 10, "ten more reads")
        self.assertGreater(len(heartbeats), 5)

    def test_pythons_client_gets_its_first_message_after_a_slow_start(self):
        self.assertEqual(self.first_after_a_slow_start(subscribes=True), "next")

    def test_pythons_client_gets_its_first_receipt_after_a_slow_start(self):
        self.assertEqual(self.first_after_a_slow_start(subscribes=False), "next")

    def test_pythons_client_gets_the_receipt_of_a_send_without_a_body(self):
        self.assertEqual(self.first_after_a_slow_start(subscribes=False, has_body=False), "next")

    def test_pythons_client_gets_its_first_message_with_connect(self):
        self.assertEqual(self.first_after_a_slow_start(subscribes=True, heartbeats="0,0", with_connect_command=True), "next")

    def test_pythons_client_gets_its_first_receipt_with_connect(self):
        self.assertEqual(self.first_after_a_slow_start(subscribes=False, heartbeats="0,0", with_connect_command=True), "next")

    def test_pythons_client_can_ask_for_safe_heartbeats_with_connect(self):
        first = self.first_after_a_slow_start(subscribes=True, with_connect_command=True, headers={"heart-beat-as": "nul"})
        self.assertEqual(first, "next")

    def test_an_option_of_connect_that_cannot_be_honoured_is_refused(self):
        self.up("--brokers", 2)
        for name, value in ("heart-beat-as", "crlf"), ("strings", "a,,b"):
            with self.dial() as line, line.makefile("rb") as replies:
                line.sendall(frame("CONNECT", {"accept-version": "1.2", name: value}))
                self.assertRegex(replies.read().decode(), f"(?s)^ERROR.*invalid_request.*{name} must be")

    def connect_pythons_client(self, listener, **options):
        self.up("--brokers", 2)
        host, port = self.brokers["a1"]["stomp"].split(":")
        wire = stomp.Connection12([(host, int(port))], heartbeats=(0, 100), heart_beat_receive_scale=10 * PATIENCE)
        wire.set_listener("", listener)
        wire.connect(wait=True, **options)
        self.addCleanup(wire.transport.disconnect_socket)
        return wire

    def gather_two_heartbeats(self):
        """They wait in the socket of Python's client, whose handler runs until the event that is returned is set."""
        bodies, may_return = queue.Queue(), threading.Event()
        listener = stomp.ConnectionListener()
        listener.on_message = lambda message: (bodies.put(message.body), may_return.wait(PATIENCE))
        wire = self.connect_pythons_client(listener)
        wire.subscribe("/topic/a", id="1")
        wire.send("/topic/a", "slow")
        self.assertEqual(bodies.get(timeout=PATIENCE), "slow")
        wait_until(lambda: unread_by(wire).count(b"\n") >= 2, "two heartbeats")
        return wire, bodies, may_return

    def first_after_a_slow_start(self, subscribes, heartbeats="100,0", has_body=True, **options):
        """The agreed heartbeats gather during `on_connected`, and then come two messages, or else two receipts."""
        seen, may_return = queue.Queue(), threading.Event()
        listener = stomp.ConnectionListener()
        listener.on_connected = lambda greeting: (seen.put(greeting.headers["heart-beat"]), may_return.wait(PATIENCE))
        listener.on_message = lambda message: seen.put(message.body)
        listener.on_receipt = lambda receipt: seen.put(receipt.headers["receipt-id"])
        wire = self.connect_pythons_client(listener, **options)
        self.assertEqual(seen.get(timeout=PATIENCE), heartbeats)
        if heartbeats == "0,0":
            time.sleep(0.5)  # Five would have gathered.
        else:
            wait_until(lambda: unread_by(wire).count(b"\n") >= 2, "two heartbeats")
        if subscribes:
            wire.subscribe("/topic/a", id="1")
        for word in "next", "last":
            wire.send("/topic/a", word * has_body, headers={} if subscribes else {"receipt": word})
        wait_until(lambda: b"last" in unread_by(wire), "both frames")
        may_return.set()
        return seen.get(timeout=PATIENCE)

    def test_tls_ends_with_close_notify_after_a_receipt_or_an_error(self):
        self.up_secure()
        self.passcode = self.operator
        for passcode, last in (self.operator, b"RECEIPT"), ("wrong", b"ERROR"):
            with self.dial() as line, line.makefile("rb") as replies:
                line.sendall(frame("CONNECT", {"passcode": f" {passcode}"}) + GOODBYE)
                self.assertIn(last, replies.read())


if __name__ == "__main__":
    unittest.main()
