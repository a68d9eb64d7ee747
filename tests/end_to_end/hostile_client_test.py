"""A client that keeps to the framing, but asks for as much work or memory as it can, harms nobody else."""

import base64
import json
import struct
import time
import unittest

from harness import PATIENCE, WeirTest, connect, stop, wait_until, weir
from secure_harness import SecureTest

HELLO, OPEN, PUBLISH, CHANGE, CONFIRM, CLOSE = 1, 2, 3, 4, 5, 6
WELCOME, OPENED, REDIRECT, ANSWERED, REFUSED, DELIVERIES, CHECKPOINT, ENDED = 32, 33, 34, 35, 36, 37, 38, 39
PUBLISHER, SUBSCRIBER, NO_LOG, UNCLAIMED = 0, 1, 2**32 - 1, 1
EMPTY_EVENT, BAD_EVENT = b"\4\0\0\0\0", b"\0"  # Each with its length.
# These clients follow no redirect, so a pause or a slow flush must not take a1's logs from it.
NO_MOVES = "--set", "heartbeat_timeout=10s", "--set", "slow_disk=1h"


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def frame(kind, *fields):
    body = b"".join(varint(field) if isinstance(field, int) else varint(len(field)) + field for field in fields)
    return struct.pack("<IB", len(body) + 1, kind) + body


def numbers_in(body):
    """The fields of a frame that has only numbers and empty strings."""
    numbers, shift = [0], 0
    for byte in body:
        numbers[-1] |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            numbers.append(0)
            shift = 0
    return numbers[:-1]


def opening(channel, role, name, advertisement=b"", log=NO_LOG, claim=UNCLAIMED):
    return frame(OPEN, channel, role, name, 1, 0, log, 0, advertisement, 0, claim)


def accepting(channel, name, invitation):
    """The Open that creates a session, given the body of the Redirect that answered the first one."""
    _, log, _, claim = numbers_in(invitation)[:4]
    return opening(channel, SUBSCRIBER, name, log=log, claim=claim)


class RawClient(WeirTest):
    def up_and_greet(self, *settings):
        self.up("--brokers", 2, "--sites", 1, "--streams", 1, *NO_MOVES, *(f"--set={setting}" for setting in settings))
        self.await_health()
        self.wire = self.enterContext(connect(self.brokers["a1"]["client"]))
        self.input = self.enterContext(self.wire.makefile("rb"))
        self.wire.sendall(frame(HELLO, b"weir", 2, b""))

    def next(self, *kinds, source=None):
        """The next frame of one of those kinds, and its body."""
        source, deadline, passed_over = source or self.input, time.monotonic() + PATIENCE, {}
        while time.monotonic() < deadline:  # Heartbeats keep the socket from timing out.
            length, kind = struct.unpack("<IB", source.read(5))
            body = source.read(length - 1)
            if kind in kinds:
                return kind, body
            passed_over[kind] = body[:200]
        self.fail(f"gave up waiting for a frame of {kinds}; the last of each other kind: {passed_over}")

    def open(self, channel, role, name):
        is_session = role == SUBSCRIBER
        self.wire.sendall(accepting(channel, name, self.invitation(name)) if is_session else opening(channel, role, name))
        self.next(OPENED)

    def invitation(self, name):
        """Asks on another connection, so that no channel of the test's is used up."""
        with connect(self.brokers["a1"]["client"]) as link, link.makefile("rb") as replies:
            link.sendall(frame(HELLO, b"weir", 2, b"") + opening(1, SUBSCRIBER, name))
            return self.next(REDIRECT, source=replies)[1]


class FullDisk(RawClient):
    def await_health(self):
        """A cluster that refuses publishes is never healthy, so this waits until that is its only problem."""
        def only_refuses(broker):
            problems = json.loads(weir("status", "--json", "--server", broker["client"]).stdout)["problems"]
            return problems and all("refuses publishes" in problem for problem in problems)
        for name, broker in self.brokers.items():
            wait_until(lambda: only_refuses(broker), f"{name} to have no other problem")

    def test_calling_an_event_resent_does_not_get_it_into_the_reserve(self):
        self.up_and_greet("disk_reserve_bytes=900000GiB")
        self.open(1, PUBLISHER, b"pushy")
        self.wire.sendall(frame(PUBLISH, 1, 1, 0, 1, EMPTY_EVENT))
        self.assertIn(b"nearly full", self.next(ANSWERED, REFUSED)[1])


class Limits(RawClient):
    """There is no security, so clients have eight times `pending_bytes`."""

    def stall_changes(self):
        """Channel 1 has made one change, and no other is answered until it confirms."""
        self.open(1, SUBSCRIBER, b"hoarder")
        self.wire.sendall(frame(CHANGE, 1, 1, 0, 0, 0, b"m > 0"))
        self.next(ANSWERED)
        self.publish("a1", [{"m": 1}])
        self.next(DELIVERIES)

    def name_bindings(self):
        """How many sessions' names etcd holds."""
        keys = {"key": b"/weir/weir/sessions/", "range_end": b"/weir/weir/sessions0"}
        question = {name: base64.b64encode(key).decode() for name, key in keys.items()}
        return int(self.ask_etcd(self.etcd[0], "/v3/kv/range", question).get("count", 0))

    def test_changes_beyond_the_pending_bytes_are_refused_in_turn_and_others_go_on(self):
        self.up_and_greet("pending_bytes=128KiB")
        self.stall_changes()
        for number in range(2, 6):
            self.wire.sendall(frame(CHANGE, 1, number, 1, 1, 0, b"m > 0" + b" " * 500_000))
        self.wire.sendall(opening(2, SUBSCRIBER, b""))
        self.next(ENDED)
        self.subscribe("a1", "bystander", "n < 0")
        self.wire.sendall(frame(CONFIRM, 2**60))
        refusal = self.next(REFUSED)[1]
        self.assertEqual(refusal[:2], varint(1) + varint(4))
        self.assertIn(b"too many bytes", refusal)
        self.wire.sendall(frame(CHANGE, 1, 6, 1, 1, 0, b"m > 0" + b" " * 500_000))
        self.assertEqual(self.next(ANSWERED)[1], varint(1) + varint(6))

    def test_a_session_that_goes_on_asking_is_ended(self):
        self.up_and_greet("pending_bytes=8KiB")
        self.stall_changes()
        self.wire.sendall(b"".join(frame(CHANGE, 1, number, 1, 1, 0, b"m > 0") for number in range(2, 4000)))
        self.assertIn(b"too many bytes", self.next(ENDED)[1])

    def test_refusals_that_are_never_collected_end_the_publisher(self):
        self.up_and_greet("pending_bytes=8KiB")
        self.open(1, PUBLISHER, b"forgetful")
        self.wire.sendall(frame(PUBLISH, 1, 1, 0, 0, (BAD_EVENT + EMPTY_EVENT) * 1000))
        while self.next(ANSWERED)[1] != varint(1) + varint(2000):
            pass
        self.wire.sendall(frame(PUBLISH, 1, 2001, 0, 0, BAD_EVENT))
        self.assertIn(b"collected", self.next(ENDED, REFUSED)[1])
        self.publish("a1", [{"n": 1}])

    def test_but_publishers_that_close_properly_leave_no_refusals_behind(self):
        self.up_and_greet("pending_bytes=8KiB")
        for _ in range(5):  # Each has a new name, and 30 refusals of over 100 bytes each, where 8 KiB may be kept.
            result = weir("pub", "--server", self.brokers["a1"]["client"], "--advertise", "n = 1", "--json",
                          stdin='{"n": 1}\n{"n": 2}\n' * 30)
            self.assertEqual([json.loads(line).get("code") for line in result.stdout.splitlines()],
                             [None, "outside_advertisement"] * 30)

    def test_advertisements_count_as_pending_bytes_while_their_publishers_are_open(self):
        self.up_and_greet("pending_bytes=8KiB")
        large = b"m > 0" + b" " * 40_000
        for channel, answer in ((1, OPENED), (2, ENDED)):
            self.wire.sendall(opening(channel, PUBLISHER, b"p%d" % channel, large))
            self.assertEqual(self.next(OPENED, ENDED)[0], answer)
        self.wire.sendall(frame(CLOSE, 1, 0) + opening(3, PUBLISHER, b"p2", large))
        self.assertEqual(self.next(OPENED, ENDED)[0], OPENED)

    def test_a_full_broker_takes_no_new_sessions_but_resumes_old_ones(self):
        self.up_and_greet("max_sessions=1")
        stop(self.subscribe("a1", "old", "n > 0").process)
        self.assertIn("max_sessions", self.resume("a1", "new").next()["message"])
        self.assertEqual(self.name_bindings(), 1)
        self.publish("a1", [{"n": 1}])
        self.assertEqual(self.resume("a1", "old").events(1), [{"n": 1}])

    def test_a_full_stream_takes_no_new_names(self):
        self.up_and_greet("max_publishers=1")
        self.publish("a1", [{"n": 1}], name="old")
        for broker in self.brokers.values():
            self.assertIn("max_publishers", weir("pub", "-s", broker["client"], stdin='{"n": 1}\n').stderr)
        self.publish("a1", [{"n": 2}], name="old")

    def test_names_that_are_asked_for_and_abandoned_are_not_kept(self):
        self.up_and_greet()
        self.wire.sendall(b"".join(opening(n, SUBSCRIBER, b"s%d" % n) + frame(CLOSE, n, 0) for n in range(1, 50)))
        self.open(50, SUBSCRIBER, b"kept")
        wait_until(lambda: self.name_bindings() == 1, "the names to go")


class HostileTenant(RawClient, SecureTest):
    def greet(self, credential):
        self.wire = self.enterContext(self.tls().wrap_socket(connect(self.server), server_hostname=self.server.split(":")[0]))
        self.input = self.enterContext(self.wire.makefile("rb"))
        self.wire.sendall(frame(HELLO, b"weir", 2, credential.encode()))
        self.next(WELCOME)

    def test_the_largest_of_its_unfinished_frames_is_cut_off_once_together_they_are_too_much(self):
        self.up_secure(2, 1, "--set", "edge_backlog_bytes=1MiB")
        bystander, acme = self.listen(self.tenant("add", "rival"), "s"), self.tenant("add", "acme")
        for size in (700_000, 700_000, 900_000):
            self.greet(acme)
            self.wire.sendall(struct.pack("<I", 1_000_000) + bytes(size))
        self.assertIn(b"unread or unfinished", self.next(ENDED)[1])
        self.publish("a1", [{"n": 1}])
        self.assertEqual(bystander.events(1), [{"n": 1}])

    def test_publishers_names_that_it_abandons_count_too(self):
        self.up_secure(2, 1, "--streams", 1, *NO_MOVES)
        self.greet(self.tenant("add", "acme", "--rights", "publish", "--max-publishers", 5))
        self.wire.sendall(b"".join(opening(n, PUBLISHER, b"p%d" % n) + frame(CLOSE, n, 0) for n in range(1, 50)))
        self.wire.sendall(opening(50, PUBLISHER, b"last"))
        self.assertIn(b"at most 5 publishers", self.next(OPENED, ENDED)[1])


class HostileClient(RawClient):
    def setUp(self):
        super().setUp()
        self.up_and_greet()
        self.bystander = self.subscribe("a1", "bystander", "n > 0")
        self.publish("a1", [{"n": 1}])

    def assert_unharmed(self):
        self.publish("a1", [{"n": 2}])
        self.assertEqual(self.bystander.events(2), [{"n": 1}, {"n": 2}])
        self.await_health()
        for name in self.brokers:
            self.assertNotIn("peer_down", (self.folder / "cluster" / "logs" / f"{name}.log").read_text())

    def test_a_frame_of_very_many_tiny_events_does_not_make_an_entry_too_large_to_replicate(self):
        self.open(1, PUBLISHER, b"p" * 128)
        self.wire.sendall(frame(PUBLISH, 1, 1, 0, 0, EMPTY_EVENT * 800_000))
        self.next(ANSWERED, ENDED)
        self.assert_unharmed()

    def test_nor_do_many_large_filters_that_are_confirmed_at_once(self):
        self.open(1, SUBSCRIBER, b"hoarder")
        self.wire.sendall(frame(CHANGE, 1, 1, 0, 0, 0, b"m > 0"))
        self.next(ANSWERED)
        self.publish("a1", [{"m": 1}])
        self.next(DELIVERIES)
        _, checkpoint = self.next(CHECKPOINT)
        # While that is unconfirmed the changes pile up. The refusal on a second channel shows that all have been read.
        for number in range(2, 202):
            self.wire.sendall(frame(CHANGE, 1, number, 1, 1, 0, b"m > 0" + b" " * 500_000))
        self.wire.sendall(opening(2, SUBSCRIBER, b""))
        self.next(ENDED)
        self.subscribe("a1", "later", "n < 0")
        self.wire.sendall(frame(CONFIRM, 2**60))
        while self.next(ANSWERED)[1] != varint(1) + varint(201):
            pass
        self.assert_unharmed()

    def test_refusals_that_are_never_collected_do_not_slow_each_later_request(self):
        self.open(1, PUBLISHER, b"forgetful")
        for first in range(1, 800_001, 20_000):
            self.wire.sendall(frame(PUBLISH, 1, first, 0, 0, (BAD_EVENT + EMPTY_EVENT) * 10_000))
        self.wire.sendall(b"".join(frame(PUBLISH, 1, first, 0, 0, EMPTY_EVENT) for first in range(800_001, 900_001)))
        while self.next(ANSWERED)[1] != varint(1) + varint(900_000):
            pass
        self.assert_unharmed()

    def test_one_that_never_reads_its_answers_is_no_longer_read_either(self):
        self.wire.settimeout(5)
        with self.assertRaises(TimeoutError):
            for first in range(1, 4_000_000, 10_000):  # The answers would come to 280 MB.
                self.wire.sendall(b"".join(opening(first + step, SUBSCRIBER, b"") for step in range(10_000)))
        self.assert_unharmed()


if __name__ == "__main__":
    unittest.main()
