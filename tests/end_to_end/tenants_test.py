"""A tenant learns nothing from its frames about another's filters, and cannot keep etcd from doing its work."""

import base64
import json
import struct
import time
import unittest

from harness import PATIENCE, connect, wait_until
from hostile_client_test import (ANSWERED, CHANGE, CHECKPOINT, CONFIRM, EMPTY_EVENT, ENDED, HELLO, NO_LOG, OPEN, OPENED,
                                 PUBLISH, PUBLISHER, REDIRECT, SUBSCRIBER, accepting, frame, numbers_in, opening, varint)
from secure_harness import SecureTest


class Connection:
    """Speaks the wire protocol by hand, as one tenant."""

    def __init__(self, test, credential, via="a1"):
        address = test.brokers[via]["client"]
        self.socket = test.enterContext(test.tls().wrap_socket(connect(address), server_hostname=address.split(":")[0]))
        self.input = test.enterContext(self.socket.makefile("rb"))
        self.send(frame(HELLO, b"weir", 2, credential.encode()))

    def send(self, frames):
        self.socket.sendall(frames)

    def next(self, wanted):
        """The body of the next frame of that type."""
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            length, kind = struct.unpack("<IB", self.input.read(5))
            body = self.input.read(length - 1)
            if kind == wanted:
                return body
        raise AssertionError(f"no frame of type {wanted} came")


def deletions(first, count):
    return b"".join(frame(OPEN, n, SUBSCRIBER, b"nobody-%d" % n, 1, 0, NO_LOG, 0, b"", 1, 1) for n in range(first, first + count))


class Tenants(SecureTest):
    def setUp(self):
        super().setUp()
        # A Connection follows no redirect to another broker.
        self.up_secure(3, 1, "--streams", 1, "--set", "session_imbalance=1000000")
        self.await_logs_at_home()

    def count_writes_apart_from_moves(self):
        """etcd's revision rises with every write. A move of a log accounts for one at most."""
        everything = b'{"key": "AA==", "range_end": "AA==", "keys_only": true}'
        reply = json.loads(self.https(self.etcd[0]["client"], "/v3/kv/range", identity=self.plan / "tls" / "a1", body=everything)[1])
        placements = b"/weir/weir/streams/", b"/weir/weir/groups/"
        moves = sum(int(pair["version"]) for pair in reply["kvs"] if base64.b64decode(pair["key"]).startswith(placements))
        return int(reply["header"]["revision"]) - moves

    def count_saved_marks(self):
        first, end = (base64.b64encode(key).decode() for key in (b"/weir/weir/saved/", b"/weir/weir/saved0"))
        question = json.dumps({"key": first, "range_end": end, "count_only": True}).encode()
        _, body = self.https(self.etcd[0]["client"], "/v3/kv/range", identity=self.plan / "tls" / "a1", body=question)
        return int(json.loads(body).get("count", 0))

    def test_checkpoints_are_numbered_without_gaps_whatever_a_rival_is_sent(self):
        rival = self.listen(self.tenant("add", "rival"), "algo", "price BETWEEN 3 AND 5")
        spy = Connection(self, self.tenant("add", "spy"))
        spy.send(opening(1, SUBSCRIBER, b"spy"))
        spy.send(accepting(2, b"spy", spy.next(REDIRECT)))
        spy.next(OPENED)
        spy.send(frame(CHANGE, 2, 1, 0, 0, 0, b"price > 0"))
        spy.next(ANSWERED)
        numbers = []
        for price in range(1, 9):
            self.publish("a1", [{"price": price}])
            if 3 <= price <= 5:
                rival.events(1)
                rival.change("modify", 1, "price BETWEEN 3 AND 5")  # It is answered only after a checkpoint.
            numbers.append(spy.next(CHECKPOINT)[0])
            spy.send(frame(CONFIRM, numbers[-1]))
        self.assertEqual(numbers, list(range(1, 9)))

    def test_deleting_sessions_that_do_not_exist_writes_nothing(self):
        mallory = Connection(self, self.tenant("add", "mallory"))
        wait_until(lambda: self.count_saved_marks() == 3, "each broker's only routine write")
        before = self.count_writes_apart_from_moves()
        mallory.send(deletions(1, 500))
        for _ in range(500):
            self.assertIn(b"no session", mallory.next(ENDED))
        self.assertLessEqual(self.count_writes_apart_from_moves(), before)

    def test_a_flood_is_refused_with_its_reason_and_a_failover_goes_ahead_of_what_is_waiting(self):
        honest = self.listen(self.tenant("add", "honest"), "desk")
        mallory = Connection(self, self.tenant("add", "mallory"), via="a2")
        mallory.send(deletions(1, 30_000))
        self.assertTrue(any(b"at most 200 names a second" in mallory.next(ENDED) for _ in range(30_000)))
        self.tenant("set", "mallory", "--max-lookups", 1)  # Now its backlog outlasts this test.
        self.kill("a1")
        self.publish("a2", [{"n": 1}], name="a-new-name")
        self.assertEqual(honest.events(1), [{"n": 1}])
        report = json.loads(self.https(self.brokers["a2"]["http"], "/status", f"Bearer {self.operator}")[1])
        self.assertGreater(report["gauges"]["lookups_waiting"], 0)

    def test_a_new_tenant_opens_all_its_sessions_at_once(self):
        acme = Connection(self, self.tenant("add", "acme"))
        acme.send(b"".join(opening(n, SUBSCRIBER, b"algo-%d" % n) for n in range(1, 1001)))
        invitations = {numbers_in(body)[0]: body for body in [acme.next(REDIRECT) for _ in range(1000)]}
        acme.send(b"".join(accepting(1000 + n, b"algo-%d" % n, invitations[n]) for n in range(1, 1001)))
        for _ in range(1000):
            acme.next(OPENED)

    def test_a_slowed_publisher_does_not_hold_up_a_session_on_its_connection(self):
        acme = Connection(self, self.tenant("add", "acme", "--rights", "publish,subscribe", "--max-events", 1))
        acme.send(opening(1, PUBLISHER, b"both"))
        acme.next(OPENED)
        acme.send(opening(2, SUBSCRIBER, b"both"))
        acme.send(accepting(3, b"both", acme.next(REDIRECT)))
        acme.next(OPENED)
        acme.send(frame(PUBLISH, 1, 1, 0, 0, EMPTY_EVENT * 1000))  # The tenant now owes 1,000 seconds.
        self.assertEqual(acme.next(ANSWERED), varint(1) + varint(1000))
        acme.send(frame(PUBLISH, 1, 1001, 0, 0, EMPTY_EVENT) + frame(CHANGE, 3, 1, 0, 0, 0, b"n > 0"))
        self.assertEqual(acme.next(ANSWERED), varint(3) + varint(1))
        self.tenant("set", "acme", "--max-events", 0)
        self.assertEqual(acme.next(ANSWERED), varint(1) + varint(1001))


if __name__ == "__main__":
    unittest.main()
