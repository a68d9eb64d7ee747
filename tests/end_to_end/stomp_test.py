"""Debian's python3-stomp, and bare sockets, against a running cluster."""

import contextlib
import queue
import re
import select
import socket
import ssl
import threading
import time
import unittest

import stomp

from harness import PATIENCE, WeirTest, connect
from secure_harness import SecureTest


class SharedTlsSocket(ssl.SSLSocket):
    """stomp.py reads on one thread while it writes and closes on another, which OpenSSL does not survive."""

    lock = threading.RLock()

    def recv(self, count):
        while True:
            with self.lock:
                descriptor, timeout = self.fileno(), self.gettimeout()
                if descriptor < 0:
                    return b""
                self.settimeout(0)
                try:
                    return super().recv(count)
                except (ssl.SSLWantReadError, BlockingIOError):
                    pass
                finally:
                    self.settimeout(timeout)
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll(50)

    def sendall(self, data):
        with self.lock:
            return super().sendall(data)

    def unwrap(self):
        with self.lock:
            return super().unwrap()

    def close(self):
        with self.lock:
            return super().close()


ssl.SSLContext.sslsocket_class = SharedTlsSocket


class Caller(stomp.ConnectionListener):
    """A stomp.py connection whose frames are read in the order in which they came."""

    def __init__(self, address, kind=stomp.Connection12, headers=None, passcode=None, prepare=None, **options):
        host, port = address.rsplit(":", 1)
        self.frames, self.beats, self.is_leaving = queue.Queue(), 0, False
        self.wire = kind([(host, int(port))], **options)
        self.wire.set_listener("", self)
        if prepare:
            prepare(self.wire)
        self.wire.connect(passcode=passcode, headers=headers or {})
        self.greeting = self.next()

    def on_connected(self, frame):
        self.frames.put(frame)

    on_message = on_receipt = on_error = on_connected

    def on_disconnected(self):
        if not self.is_leaving:  # stomp.py hangs up on seeing the last receipt, before it passes that on.
            self.frames.put(stomp.utils.Frame("closed"))

    def on_heartbeat(self):
        self.beats += 1

    def next(self):
        return self.frames.get(timeout=PATIENCE)

    def until_receipt(self):
        """The messages that come before the next receipt."""
        messages = []
        while (frame := self.next()).cmd == "MESSAGE":
            messages.append(frame)
        assert frame.cmd == "RECEIPT", frame
        return messages

    def messages(self, count):
        frames = [self.next() for _ in range(count)]
        assert all(frame.cmd == "MESSAGE" for frame in frames), [str(frame) for frame in frames]
        return frames

    def subscribe(self, destination, selector="", id="1", ack="auto", **headers):
        self.wire.subscribe(destination, id, ack, headers={"selector": selector, "receipt": "r"} | headers)
        return self.until_receipt()

    def send(self, destination, body="", **headers):
        self.wire.send(destination, body, headers={"receipt": "r"} | headers)
        return self.until_receipt()

    def send_numbers(self, numbers):
        for n in numbers:
            self.wire.send("/topic/n", "", n=str(n), receipt="r")
        for _ in numbers:
            self.until_receipt()

    def disconnect(self):
        self.is_leaving = True
        self.wire.disconnect()
        return self.until_receipt()


def numbers(messages):
    return [int(message.headers["n"]) for message in messages]


DURABLE = {"activemq.subscriptionName": "my feed"}


class StompTest(WeirTest):
    def call(self, via, *arguments, **options):
        caller = Caller(self.brokers[via]["stomp"], *arguments, **options)
        self.addCleanup(caller.wire.transport.disconnect_socket)
        return caller

    def exchange(self, frames):
        """All that a broker says to these bytes, up to its closing the connection."""
        with connect(self.brokers["a1"]["stomp"]) as line:
            line.sendall(frames)
            return line.makefile("rb").read()


class OneCluster(StompTest):
    """These share a cluster, to save starting one each. They keep apart by their destinations."""

    def test_stomp(self):
        self.up()
        for name in dir(self):
            if name.startswith("check_that_"):
                with self.subTest(name):
                    getattr(self, name)()

    def check_that_headers_come_through_unchanged_and_numbers_compare_as_numbers(self):
        reader, writer = self.call("b1", auto_decode=False), self.call("c2")
        reader.subscribe("/topic/quotes", "price > 100 AND account = '007' AND order = '42' AND tenant = TRUE")
        headers = {"price": "101.50", "account": "007", "order": "42", "tenant": "true", "odd": "a:b\nc\\ é"}
        writer.send("/topic/quotes", "too low", **headers | {"price": "99.75"})
        writer.send("/topic/quotes", "another account", **headers | {"account": "7"})
        writer.send("/topic/other", "elsewhere", **headers)
        writer.send("/topic/quotes", b"\x00binary\xff", **headers)
        [message] = reader.messages(1)
        self.assertEqual(message.body, b"\x00binary\xff")
        self.assertRegex(message.headers.pop("message-id"), r":\d+$")
        self.assertEqual(message.headers,
                         headers | {"destination": "/topic/quotes", "subscription": "1", "content-length": "8"})

    def check_that_stomp_and_native_clients_reach_each_other(self):
        native, caller = self.subscribe("c1", "native", "destination = '/topic/out' AND size >= 2.5"), self.call("a2")
        caller.subscribe("/topic/>", "room = 'lab'", id="any")
        caller.subscribe("/topic/site.*.heat", id="heat")
        caller.send("/topic/out", "hello", size="3", ratio="0.5", name="x")
        self.assertEqual(native.events(1),
                         [{"destination": "/topic/out", "size": 3, "ratio": 0.5, "name": "x", "$payload": "hello"}])
        self.publish("b2", [{"room": "lab", "celsius": 21.0, "$payload": "warm"},
                            {"destination": "/topic/site.a.b.heat"}, {"destination": "/topic/site.a.heat"}])
        first, second = caller.messages(2)
        self.assertEqual((first.headers["subscription"], first.headers["celsius"], first.body), ("any", "21.0", "warm"))
        self.assertEqual((second.headers["subscription"], second.headers["destination"]), ("heat", "/topic/site.a.heat"))

    def check_that_a_send_comes_after_the_subscribe_before_it_in_every_version(self):
        for kind, version in (stomp.Connection10, "1.0"), (stomp.Connection11, "1.1"), (stomp.Connection12, "1.2"):
            caller = self.call("a1", kind, passcode="guest")
            self.assertEqual(caller.greeting.headers["version"], version)
            caller.wire.subscribe("/topic/echo" + version, id="1")
            caller.wire.send("/topic/echo" + version, "at once")
            self.assertEqual(caller.messages(1)[0].body, "at once")

    def check_that_the_receipt_of_a_replace_is_where_one_filter_gives_way_to_the_other(self):
        reader, writer = self.call("b2"), self.call("a1")
        reader.subscribe("/topic/flips", "side IN ('both', 'old')")
        sent = [("both", "old", "new")[n % 3] for n in range(3000)] + ["both"]
        for n, side in enumerate(sent[:-1]):
            writer.wire.send("/topic/flips", "", n=str(n), side=side)
            if n == 1000:
                reader.wire.subscribe("/topic/flips", "1", selector="side IN ('both', 'new')", replace="true", receipt="r")
        before, after = numbers(reader.until_receipt()), []
        writer.send("/topic/flips", n="3000", side="both")
        while after[-1:] != [3000]:
            after += numbers(reader.messages(1))
        seam = before[-1] + 1 if before else 0
        self.assertIn(before + after, [[n for n, side in enumerate(sent) if side != ("new" if n < cut else "old")]
                                       for cut in range(seam, after[0] + 1)])

        reader.wire.unsubscribe("1", receipt="r")
        self.assertEqual(reader.until_receipt(), [])
        writer.send("/topic/flips", n="0", side="both")
        self.assertEqual(reader.subscribe("/topic/nothing"), [])

    def check_that_a_reader_that_stalls_misses_nothing(self):
        writer = self.call("c1")
        with connect(self.brokers["a2"]["stomp"]) as line, line.makefile("rb") as lines:
            line.sendall(b"CONNECT\n\n\0SUBSCRIBE\ndestination:/topic/big\nreceipt:r\n\n\0")
            while lines.readline() != b"receipt-id:r\n":
                pass
            for n in range(80):  # More than the gateway would ever hold for one connection.
                writer.wire.send("/topic/big", b"x" * (1 << 20) + b"\n", n=str(n))
            writer.disconnect()
            seen = (int(text[2:]) for text in lines if text.startswith(b"n:"))
            self.assertEqual([next(seen) for _ in range(80)], list(range(80)))

    def check_that_what_was_sent_just_before_hanging_up_is_still_saved(self):
        reader = self.call("b1")
        reader.subscribe("/topic/hasty")
        with connect(self.brokers["a1"]["stomp"]) as line:
            line.sendall(b"CONNECT\n\n\0" + b"".join(b"SEND\ndestination:/topic/hasty\nn:%d\n\n\0" % n for n in range(50)))
        self.assertEqual(numbers(reader.messages(50)), list(range(50)))

    def check_that_heart_beats_go_both_ways(self):
        lively = self.call("a1", heartbeats=(100, 100), heart_beat_receive_scale=100)
        self.assertEqual(lively.greeting.headers["heart-beat"], "100,100")
        reply = self.exchange(b"CONNECT\naccept-version:1.2\nheart-beat:200,100\nheart-beat-as:eol\n\n\0")
        self.assertRegex(reply, rb"(?s)^CONNECTED.*\0\n+ERROR.*heart-beats have stopped")
        self.assertGreater(lively.beats, 1)
        lively.send("/topic/alive")  # It has outlived one that was allowed a longer silence.

    def check_that_what_is_not_supported_gets_a_clear_error(self):
        for frame, code, words in [
            ("BEGIN\ntransaction:t", "invalid_request", "transactions are not supported"),
            ("NACK\nid:1", "invalid_request", "NACK is not supported"),
            ("SEND\ndestination:/queue/jobs", "invalid_request", "queues are not supported"),
            ("SEND", "invalid_request", "needs a destination"),
            ("SEND\ndestination:x\n" + "n" * 300 + ":1", "invalid_event", "name"),
            ("SEND\ndestination:x\ncontent-length:99999999", "event_too_large", "at most"),
            ("SEND\ndestination:x\nbad:\\t", "protocol_error", "backslash"),
            ("SUBSCRIBE\nid:1\ndestination:x\nselector:a = 1) OR (b = 2", "invalid_filter", "     ^"),
            ("SUBSCRIBE\nid:1\ndestination:x\nactivemq.subscriptionName:s", "invalid_request", "client-id"),
            ("SUBSCRIBE\nid:live\ndestination:x", "duplicate_subscription", "replace:true"),
            ("UNSUBSCRIBE\nid:9", "unknown_subscription", "no subscription"),
            ("DANCE", "protocol_error", "not a STOMP command"),
        ]:
            command, _, headers = (frame + "\n").partition("\n")
            reply = self.exchange(b"STOMP\naccept-version:1.2\n\n\0SUBSCRIBE\nid:live\ndestination:y\n\n\0"
                                  + f"{command}\nreceipt:77\n{headers}\n\0".encode()).decode()
            self.assertRegex(reply, f"(?s)\0\nERROR\n.*code:{code}\n.*receipt-id:77\n.*\0\n$", frame)
            self.assertIn(words, reply)
        self.assertIn(b"must be CONNECT", self.exchange(b"SEND\ndestination:x\n\n\0"))
        self.assertIn(b"version:1.0,1.1,1.2", self.exchange(b"CONNECT\naccept-version:2.0\n\n\0"))
        self.assertIn(b" 426 ", self.exchange(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n"))

    def check_that_a_durable_subscription_resumes_at_any_broker_until_it_is_deleted(self):
        writer, identity = self.call("a1"), {"client-id": "desk:1"}
        first = self.call("b1", headers=identity)
        first.subscribe("/topic/n", "n < 100", **DURABLE)
        writer.send_numbers(range(5))
        self.assertEqual(numbers(first.messages(5) + first.disconnect()), list(range(5)))
        writer.send_numbers([5, 6, 100])

        second = self.call("c1", headers=identity)
        self.assertEqual(numbers(second.subscribe("/topic/n", "n < 100", **DURABLE)), [5, 6])
        third = self.call("a2", headers=identity)
        third.subscribe("/topic/n", "n < 100", **DURABLE)
        self.assertEqual(second.next().headers["code"], "fenced")

        third.wire.unsubscribe("1", headers=DURABLE | {"receipt": "r"})
        third.until_receipt()
        writer.send_numbers([7])
        self.assertEqual(third.subscribe("/topic/n", "n < 100", **DURABLE), [])

    def check_that_a_subscription_is_made_resumed_and_deleted_in_the_words_of_rabbitmq(self):
        writer, identity, words = self.call("a1"), {"client-id": "rabbit"}, {"durable": "true", "auto-delete": "false"}
        first = self.call("b1", headers=identity)
        first.subscribe("/topic/n.#", **words)
        first.disconnect()
        writer.send_numbers([1, 2])
        second = self.call("c1", headers=identity)
        self.assertEqual(numbers(second.subscribe("/topic/n.#", **words)), [1, 2])
        second.wire.unsubscribe("1", headers=words | {"receipt": "r"})
        second.until_receipt()
        writer.send_numbers([3])
        self.assertEqual(second.subscribe("/topic/n.#", **words), [])

    def check_that_a_selector_may_have_the_most_bytes_levels_and_comparisons(self):
        caller = self.call("a1", headers={"client-id": "large"})
        selector = "(" * 64 + "JMSPriority = 4 OR " + "n = 1 OR " * 4094 + "s = '{}'" + ")" * 64
        caller.subscribe("/topic/large.*", selector.format("x" * ((512 << 10) + 2 - len(selector))), **DURABLE)
        self.call("b1").send("/topic/large.a", "taken")
        self.assertEqual(caller.messages(1)[0].body, "taken")

    def check_that_clean_disconnections_in_mid_flow_lose_and_repeat_nothing(self):
        writer, identity, seen, sent = self.call("a1"), {"client-id": "restless"}, [], 0
        for via in "b1", "c1", "a2", "b1":
            reader = self.call(via, headers=identity)
            seen += reader.subscribe("/topic/flow", **DURABLE)
            for sent in range(sent + 1, sent + 1001):
                writer.wire.send("/topic/flow", "", n=str(sent))
                if sent % 1000 == 500:
                    reader.is_leaving = True
                    reader.wire.disconnect()
            seen += reader.until_receipt()
        writer.disconnect()
        seen += self.call("c2", headers=identity).subscribe("/topic/flow", **DURABLE)
        self.assertEqual(numbers(seen), list(range(1, 4001)))

    def check_that_what_was_not_acknowledged_comes_again(self):
        writer, identity = self.call("a1"), {"client-id": "careful"}
        first = self.call("b1", headers=identity)
        first.subscribe("/topic/n", ack="client-individual", **DURABLE)
        writer.send_numbers(range(3))
        for message in first.messages(3):
            first.wire.ack(message.headers["ack"])
        first.subscribe("/topic/n", ack="client-individual", replace="true")  # A change logs how far it has got.
        writer.send_numbers(range(3, 6))
        unfinished = first.messages(3)
        first.wire.ack(unfinished[2].headers["ack"])
        first.wire.subscribe("/topic/n", "1", "client-individual", replace="true", receipt="never")
        for id in range(10):  # Meanwhile other changes come and go, even on this connection.
            first.wire.subscribe("/topic/other", f"other {id}", receipt="r")
            self.assertEqual(first.next().headers["receipt-id"], "r")
        first.disconnect()

        second = self.call("c2", headers=identity)
        second.wire.subscribe("/topic/n", "1", "client", headers=DURABLE | {"receipt": "r"})
        again = second.messages(3)
        self.assertEqual([m.headers["message-id"] for m in again], [m.headers["message-id"] for m in unfinished])
        second.wire.ack(again[2].headers["ack"])
        self.assertEqual(second.until_receipt() + second.disconnect(), [])
        self.assertEqual(self.call("a2", headers=identity).subscribe("/topic/n", **DURABLE), [])

    def check_that_a_reset_is_noticed_while_a_send_waits_behind_a_subscription(self):
        owner, watcher = self.call("a1", headers={"client-id": "reset"}), self.call("a1")
        owner.subscribe("/topic/unread", **DURABLE)
        owner.disconnect()
        watcher.subscribe("/topic/after-reset")
        watcher.send("/topic/unread", "x" * 20_000)
        host, port = self.brokers["a1"]["stomp"].rsplit(":", 1)
        with socket.socket() as line:
            line.settimeout(PATIENCE)
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)  # So the message cannot all reach this side.
            line.connect((host, int(port)))
            line.sendall(b"CONNECT\nclient-id:reset\n\n\0"
                         b"SUBSCRIBE\ndestination:/topic/unread\nactivemq.subscriptionName:my feed\n\n\0"
                         b"SEND\ndestination:/topic/after-reset\n\nlast words\0")
            self.assertTrue(line.recv(300))
            time.sleep(0.5)  # If the gateway still has something to write, that shows it the reset. Either way must work.
        self.assertEqual(watcher.messages(1)[0].body, "last words")


class Failover(StompTest):
    def test_a_durable_subscriber_whose_broker_is_killed_misses_nothing(self):
        self.up()
        writer, identity = self.call("a1"), {"client-id": "desk"}
        victim, founder = self.call("b1", headers=identity), self.call("b1", headers={"client-id": "far"})
        founder.subscribe("/topic/n", **DURABLE)
        founder.disconnect()
        bystander = self.call("c1", headers={"client-id": "far"})  # Its session is at b1, though its connection is not.
        bystander.subscribe("/topic/n", **DURABLE)
        victim.subscribe("/topic/n", ack="client", **DURABLE)
        writer.send_numbers(range(100))
        seen = victim.messages(100)
        victim.wire.ack(seen[49].headers["ack"])
        self.kill("b1")
        writer.send_numbers(range(100, 200))

        resumed = numbers(self.call("b2", headers=identity).subscribe("/topic/n", **DURABLE))
        self.assertLessEqual(resumed[0], 50)
        self.assertEqual(resumed, list(range(resumed[0], 200)))
        self.assertEqual(numbers(bystander.messages(200)), list(range(200)))

    def test_what_was_acknowledged_before_a_disconnect_does_not_come_again_at_any_broker(self):
        self.up()
        identity = {"client-id": "worker"}
        founder = self.call("b1", headers=identity)
        founder.subscribe("/topic/n", **DURABLE)
        founder.disconnect()
        self.call("a1").send_numbers(range(100))
        for turn, via in enumerate(["b1", "c1", "b2", "a2"]):
            if turn == 2:
                self.kill("b1")  # The session is there.
            worker = self.call(via, headers=identity)
            worker.wire.subscribe("/topic/n", "1", "client", headers=DURABLE)
            backlog = worker.messages(100 - 10 * turn)
            self.assertEqual(numbers(backlog), list(range(10 * turn, 100)))
            worker.wire.ack(backlog[9].headers["ack"])
            worker.disconnect()
        self.assertEqual(numbers(self.call("c2", headers=identity).subscribe("/topic/n", **DURABLE)), list(range(40, 100)))

    def test_what_was_acknowledged_does_not_come_again_though_it_is_from_many_publishers(self):
        self.up("--brokers", 2, "--sites", 1)
        identity = {"client-id": "worker"}
        founder = self.call("a1", headers=identity)
        founder.subscribe("/topic/n", **DURABLE)
        founder.disconnect()
        for n in range(181):
            self.publish("a1", [{"destination": "/topic/n", "n": n}], name=f"{n:0120}")
        worker = self.call("a1", headers=identity)
        worker.wire.subscribe("/topic/n", "1", "client", headers=DURABLE)
        backlog = worker.messages(181)
        worker.wire.ack(backlog[179].headers["ack"])
        worker.disconnect()
        self.assertEqual(numbers(self.call("a2", headers=identity).subscribe("/topic/n", **DURABLE)), numbers(backlog[180:]))

    def test_a_connection_that_was_given_up_cannot_undo_what_its_successor_did(self):
        self.up()
        identity = {"client-id": "desk"}
        sender, subscriber = self.call("a1", headers=identity), self.call("a1", headers=identity)
        successor = self.call("b1", headers=identity)
        successor.subscribe("/topic/n", "n < 10", **DURABLE)
        seen = successor.send("/topic/n", n="1")
        sender.wire.send("/topic/n", "", n="0", receipt="r")  # As if these two frames had been held up on their way.
        subscriber.wire.subscribe("/topic/n", "1", headers=DURABLE | {"selector": "n > 10", "receipt": "r"})
        self.assertEqual([late.next().headers.get("code") for late in (sender, subscriber)], ["fenced", "fenced"])
        seen += successor.send("/topic/n", n="2")
        self.assertEqual(numbers(seen + successor.messages(2 - len(seen))), [1, 2])

    def test_a_connection_that_was_given_up_cannot_bring_back_what_its_successor_deleted(self):
        self.up("--brokers", 2, "--sites", 1)
        late, successor = (self.call(via, headers={"client-id": "desk"}) for via in ("a1", "a2"))
        successor.subscribe("/topic/n", **DURABLE)
        successor.wire.unsubscribe("1", headers=DURABLE | {"receipt": "r"})
        successor.until_receipt()
        late.wire.subscribe("/topic/n", "1", headers=DURABLE | {"receipt": "r"})
        self.assertEqual(late.next().headers.get("code"), "fenced")

    def test_what_was_still_in_a_killed_brokers_socket_comes_again(self):
        self.up()
        with connect(self.brokers["b1"]["stomp"]) as line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
            line.sendall(b"CONNECT\nclient-id:desk\n\n\0"
                         b"SUBSCRIBE\ndestination:/topic/n\nactivemq.subscriptionName:my feed\nreceipt:r\n\n\0")
            received = b""
            while b"receipt-id:r" not in received:
                received += line.recv(4096)
            for first in range(0, 600, 100):  # Checkpoints come between these, and the client reads nothing.
                self.publish("a1", [{"destination": "/topic/n", "n": n, "$payload": "x" * 1000}
                                    for n in range(first, first + 100)])
                time.sleep(0.2)
            self.kill("b1")
            with contextlib.suppress(ConnectionError):
                line.sendall(b"\n")  # A heart-beat makes the dead broker's kernel discard what it still has.
            with contextlib.suppress(ConnectionError):
                while more := line.recv(1 << 16):
                    received += more
        before = [int(n) for n in re.findall(rb"\nn:(\d+)\n[^\0]*\0", received)]
        after = numbers(self.call("c1", headers={"client-id": "desk"}).subscribe("/topic/n", **DURABLE))
        self.assertEqual(sorted({*before, *after}), list(range(600)))


class Secure(SecureTest, StompTest):
    def call_as(self, credential, **options):
        def use_tls(wire):
            wire.set_ssl([(self.brokers["a1"]["host"], self.port + 1)], ca_certs=self.ca)

        return self.call("a1", passcode=credential, prepare=use_tls, **options)

    def test_the_port_needs_tls_and_the_passcode_is_the_credential_of_a_tenant(self):
        self.up_secure()
        acme = self.tenant("add", "acme", "--rights", "subscribe", "--entitlement", "venue = 'X'")
        self.assertIn(b"this port needs TLS", self.exchange(b"CONNECT\n\n\0"))
        for wrong in None, acme + "0":
            self.assertEqual(self.call_as(wrong).greeting.headers.get("code"), "unauthenticated")

        idle, reader, writer = self.call_as(acme), self.call_as(acme), self.call_as(self.operator)
        reader.subscribe("/topic/>")
        writer.send("/topic/q", "not for acme", venue="Y")
        writer.send("/topic/q", "long " * 200_000, venue="X")
        self.assertEqual(reader.messages(1)[0].body, "long " * 200_000)

        trespasser = self.call_as(acme)
        trespasser.wire.send("/topic/q", "", venue="X")
        self.assertEqual(trespasser.next().headers["code"], "forbidden")
        self.tenant("revoke", "acme")
        self.assertEqual(reader.next().headers["code"], "unauthenticated")
        self.assertEqual(idle.next().headers["code"], "unauthenticated")


if __name__ == "__main__":
    unittest.main()
