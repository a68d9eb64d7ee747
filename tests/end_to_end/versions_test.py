"""Real brokers meet a peer, a client, a journal record and an etcd value of a version that does not exist yet."""

import base64
import ctypes
import json
import socket
import struct
import subprocess
import threading
import unittest
from pathlib import Path

from harness import PATIENCE, WeirTest, connect, wait_until, weir
from hostile_client_test import frame, varint

HELLO, WELCOME, ENDED, GREETING = 1, 32, 39, 64
MAGIC, OLDEST_VERSION, NEWEST_VERSION, FROM, TO, CLUSTER = 1, 2, 3, 4, 5, 11


def read_frame(wire):
    with wire.makefile("rb") as frames:
        header = frames.read(4)
        return header and frames.read(struct.unpack("<I", header)[0])


def protobuf(fields):
    return b"".join(varint(number << 3) + varint(value) if isinstance(value, int)
                    else varint(number << 3 | 2) + varint(len(value)) + value for number, value in fields.items())


def fields_of(message):
    rest = iter(message)

    def number(byte):
        return byte if byte < 128 else byte & 127 | number(next(rest)) << 7

    fields = {}
    for first in rest:
        key, value = number(first), number(next(rest))
        fields[key >> 3] = bytes(next(rest) for _ in range(value)) if key & 7 == 2 else value
    return fields


def answer_as_a_later_version(listener):
    """Answers each Greeting as the broker that it is for, until the listener is shut down."""
    while True:
        try:
            wire, _ = listener.accept()
        except OSError:
            return
        with wire:
            try:
                if not (received := read_frame(wire)):
                    continue
                theirs = fields_of(received[1:])
                body = protobuf({MAGIC: b"weir-peer", OLDEST_VERSION: 7, NEWEST_VERSION: 9, FROM: theirs.get(TO, 0),
                                 TO: theirs.get(FROM, 0), CLUSTER: theirs[CLUSTER], 99: b"a later field"})
                wire.sendall(struct.pack("<IB", len(body) + 1, GREETING) + body)
            except OSError:
                pass


class VersionsTest(WeirTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 3, "--sites", 1)
        self.await_health()

    def await_problem(self, words):
        def is_named():
            result = weir("status", "--json", "--server", self.brokers["a1"]["client"])
            return result.returncode == 1 and any(words in problem for problem in json.loads(result.stdout)["problems"])
        wait_until(is_named, f"status to say {words!r}")

    def logs(self):
        return "".join(log.read_text(errors="replace") for log in self.folder.rglob("*.log"))

    def stored(self, key):
        answer = self.ask_etcd(self.etcd[0], "/v3/kv/range", {"key": base64.b64encode(b"/weir/weir/" + key).decode()})
        return base64.b64decode(answer["kvs"][0]["value"])

    def store(self, key, value):
        self.ask_etcd(self.etcd[0], "/v3/kv/put",
                      {"key": base64.b64encode(b"/weir/weir/" + key).decode(), "value": base64.b64encode(value).decode()})

    def test_a_peer_with_no_version_in_common_is_refused_and_named_until_it_is_replaced(self):
        # The last member in the stored membership is a3, and its third field is its address for peers.
        member = fields_of(fields_of(self.stored(b"membership")[2:])[2])
        self.assertEqual(member[1], b"a3")
        host, port = member[3].decode().rsplit(":", 1)
        self.kill("a3")
        listeners = []

        def takes_the_address():
            try:
                listeners.append(socket.create_server((host, int(port))))
            except OSError:
                pass
            return listeners
        wait_until(takes_the_address, "a3's address to be free")
        with listeners[0] as listener:
            threading.Thread(target=answer_as_a_later_version, args=[listener], daemon=True).start()
            refusal = "a3 speaks versions 7 to 9 of the peer protocol and this broker version "
            self.await_problem(refusal)
            wait_until(lambda: refusal in self.logs(), "the refusal to be logged")
            listener.shutdown(socket.SHUT_RDWR)
        self.spawn(*self.brokers["a3"]["command"])
        self.await_health()

    def test_a_client_is_welcomed_only_if_it_has_a_version_in_common(self):
        def answer_to(*versions):
            with connect(self.brokers["a1"]["client"]) as wire:
                wire.sendall(frame(HELLO, b"weir", versions[0], b"", *versions[1:]))
                return read_frame(wire)
        self.assertEqual(answer_to(2)[0], WELCOME)
        self.assertEqual(answer_to(1, 4), answer_to(2))
        for versions, advice in ([1], b"version 1; upgrade the client"), ([3, 3], b"versions 3 to 6; upgrade the brokers"):
            refusal = answer_to(*versions)
            self.assertEqual(refusal[0], ENDED)
            self.assertIn(b"this broker speaks version 2 of Weir's client protocol, and this client " + advice, refusal)

    def test_a_sound_record_of_an_unknown_kind_stops_the_broker_and_is_kept(self):
        self.kill("a3")
        data, number, record = Path(self.brokers["a3"]["data"]), 9999, protobuf({1: 50})
        checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
        checksum.argtypes, checksum.restype = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64], ctypes.c_uint64
        segment = data / f"{number:016x}.segment"
        segment.write_bytes(struct.pack("<IQ", len(record), checksum(record, len(record), number << 32)) + record)
        before = segment.read_bytes()
        result = subprocess.run(self.brokers["a3"]["command"], capture_output=True, text=True, timeout=PATIENCE)
        self.assertGreater(result.returncode, 0)
        self.assertIn(f"cannot read the record at byte 0 of journal segment {number}", result.stderr)
        self.assertEqual(segment.read_bytes(), before)
        # With a wrong checksum the same record is only damage.
        segment.write_bytes(before[:-1] + b"\x33")
        self.spawn(*self.brokers["a3"]["command"])
        self.await_health()

    def test_an_unknown_field_of_the_membership_survives_a_change(self):
        added = protobuf({99: b"a later field"})
        self.store(b"membership", before := self.stored(b"membership") + added)
        self.assertEqual(weir("drain", "--server", self.brokers["a1"]["client"], "a3").returncode, 0)
        self.assertNotEqual(self.stored(b"membership"), before)
        self.assertTrue(self.stored(b"membership").endswith(added))

    def test_an_etcd_value_of_an_unknown_format_is_reported_and_not_overwritten(self):
        sound = self.stored(b"membership")
        self.store(b"membership", unreadable := b"\0\2" + sound[2:])
        self.await_problem("cannot read what etcd holds under membership")
        self.assertNotEqual(weir("drain", "--server", self.brokers["a1"]["client"], "a3").returncode, 0)
        self.assertEqual(self.stored(b"membership"), unreadable)
        self.store(b"membership", sound)
        self.await_health()


if __name__ == "__main__":
    unittest.main()
