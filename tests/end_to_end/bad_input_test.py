"""Bad input gets a clear error with a stable code, harms nobody else and loses nothing."""

import contextlib
import json
import random
import socket
import struct
import unittest

from harness import WeirTest, connect, http_get, is_running, weir


def garbage():
    dice = random.Random(1)
    yield from (b"", b"\0" * 100, b"\xff" * 100, b"GET / HTTP/1.1\r\n\r\n", b"GET /" + b"a" * 100_000)
    yield struct.pack("<I", 1000) + b"cut short"
    yield from (dice.randbytes(size) for size in (3, 1000, 1_000_000))
    for kind in range(256):  # Well framed, so that it gets as far as the decoders.
        body = bytes([kind]) + dice.randbytes(dice.randrange(40))
        yield (struct.pack("<I", len(body)) + body) * 3


class BadInput(WeirTest):
    def assert_refused(self, result, *phrases):
        self.assertEqual(result.returncode, 1, result.stderr)
        for phrase in phrases:
            self.assertIn(phrase, result.stderr)

    def run_broker(self, more):
        config = self.folder / "broker.toml"
        config.write_text(f"name = 'x'\ndata = 'data'\netcd = ['127.0.0.1:1']\nport = {self.port}\n{more}")
        return weir("broker", "--config", config)

    def test_a_bad_configuration_is_refused_with_its_place(self):
        self.assert_refused(weir("broker", "--config", self.folder / "absent"), "invalid_config", "absent")
        self.assert_refused(self.run_broker("colour = 'red'"), "invalid_config", "broker.toml:5", "'colour'")
        self.assert_refused(self.run_broker("[settings]\nheartbeat_timeout = 'long'"), "invalid_config", "broker.toml:6")
        self.assert_refused(weir("up", "--dir", self.folder, "--set", "slience=1s"), "invalid_config", "'slience'")
        self.assert_refused(weir("up", "--dir", self.folder, "--etcd", "/nowhere"), "invalid_config", "/nowhere")

    def test_a_wrong_subcommand_is_named(self):
        for words in ("stauts",), ("session", "lisst"):
            self.assertIn(f"Unknown subcommand or option: {words[-1]}", weir(*words).stderr)

    def test_a_port_in_use_is_named(self):
        for port in (self.port, self.port + 2, self.port + 3):
            with socket.create_server(("127.0.0.1", port)):
                self.assert_refused(self.run_broker(""), "address_in_use", f"127.0.0.1:{port}")
        with socket.create_server(("127.2.0.1", self.port)):
            self.assert_refused(weir("up", "--dir", self.folder, "--base-port", self.port), "address_in_use",
                                f"127.2.0.1:{self.port}")

    def test_a_folder_in_use_is_left_alone(self):
        self.up("--brokers", 2)
        self.assert_refused(weir("up", "--dir", self.folder / "cluster"), "another process")
        self.assertTrue((self.folder / "cluster" / "cluster.json").exists())
        self.assert_refused(weir(*self.brokers["a1"]["command"][1:]), "another process")

    def test_bad_requests_are_refused_one_by_one(self):
        self.up("--brokers", 2)
        subscriber = self.subscribe("b1", "careful", "n > 0")
        self.assertEqual(subscriber.change("modify", 1, "n >")["code"], "invalid_filter")
        self.assertEqual(subscriber.change("subscribe", 1, "n > 5")["code"], "duplicate_subscription")
        self.assertEqual(subscriber.change("unsubscribe", 2)["code"], "unknown_subscription")
        lines = ['{"n": 1}', '{"n": NaN}', json.dumps({"n": 2, "$payload": "x" * 10_000_000}), '{"n": 99}', '{"n": 3}']
        result = weir("pub", "--server", self.brokers["a1"]["client"], "--name", "feed", "--json", "--advertise",
                      "n < 10", stdin="\n".join(lines) + "\n")
        self.assertEqual(result.returncode, 1)
        self.assertEqual([json.loads(line).get("code") for line in result.stdout.splitlines()],
                         [None, "invalid_event", "event_too_large", "outside_advertisement", None])
        self.assertEqual(subscriber.events(2), [{"n": 1}, {"n": 3}])

    def test_garbage_on_every_port_harms_nobody(self):
        self.up("--brokers", 2)
        subscriber = self.subscribe("b1", "bystander", "n > 0")
        self.publish("a1", [{"n": 1}])
        for address in (broker[port] for broker in self.brokers.values() for port in ("client", "peer", "http")):
            self.enterContext(connect(address))  # This one says nothing, and stays.
            for junk in garbage():
                with connect(address) as vandal, contextlib.suppress(ConnectionError):
                    vandal.sendall(junk)
        self.publish("a1", [{"n": 2}])
        self.assertEqual(subscriber.events(2), [{"n": 1}, {"n": 2}])
        self.await_health()
        for broker in self.brokers.values():
            self.assertTrue(is_running(broker["pid"]))
            self.assertEqual(http_get(broker["http"], "/healthz")[0], 200)


if __name__ == "__main__":
    unittest.main()
