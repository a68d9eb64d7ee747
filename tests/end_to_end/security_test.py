"""Strangers are kept out of every port of a secure cluster."""

import base64
import json
import os
import ssl
import subprocess
import unittest
from unittest import mock

from harness import WEIR, connect, http_get, wait_until, weir
from secure_harness import SecureTest, acting_as

INVENTORY = """site = [{name = "east", brokers = ["127.7.1.{1..2}"]}, {name = "west", brokers = ["127.7.2.1"]},
                       {name = "home", brokers = ["localhost"]}]"""


def masked(text):
    """One WebSocket frame, whose mask of zeros changes nothing."""
    length = bytes([0x80 | len(text)]) if len(text) < 126 else b"\xfe" + len(text).to_bytes(2, "big")
    return b"\x81" + length + bytes(4) + text


class PlanningTest(SecureTest):
    def make_plan(self, name, *options):
        (self.folder / "sites.toml").write_text(INVENTORY)
        return weir("plan", self.folder / "sites.toml", "--out", self.folder / name, "--base-port", self.port, *options)


class Strangers(PlanningTest):
    def setUp(self):
        super().setUp()
        self.up_secure()

    def other_cluster(self):
        self.make_plan("other")
        return self.folder / "other" / "hosts" / "127.7.1.1" / "tls"

    def test_a_client_needs_tls_and_a_good_credential(self):
        acme = self.tenant("add", "acme")
        for credential in (acme[:-4] + "0000", "nobody" + acme[4:], "operator" + acme[4:], "nonsense"):
            self.assert_fatal(self.session(credential, "s"), "unauthenticated")
        with acting_as(""):
            self.assert_refused(weir("sub", "--server", self.server, "TRUE"), "needs a credential")
        with mock.patch.dict(os.environ, WEIR_CA="", WEIR_CREDENTIAL=""):
            self.assert_refused(weir("sub", "--server", self.server, "TRUE"), "needs TLS")
        self.listen(acme, "s")

    def test_a_client_keeps_its_credential_from_a_broker_that_it_cannot_trust(self):
        attempt = ("sub", "--server", self.server, "TRUE")
        self.assert_refused(weir(*attempt, "--ca", self.other_cluster() / "ca.pem"), "TLS with the broker failed")
        self.assert_refused(weir(*attempt, "--ca", self.folder / "nowhere.pem"), "nowhere.pem")
        with mock.patch.dict(os.environ, WEIR_CA=""):
            self.assert_refused(weir(*attempt), "only over TLS")

    def test_a_stranger_cannot_start_with_a_large_frame(self):
        with self.tls().wrap_socket(connect(self.server), server_hostname=self.server.split(":")[0]) as stranger:
            stranger.sendall((1 << 20).to_bytes(4, "little"))
            self.assertEqual(stranger.recv(100), b"")
        status = self.https(self.brokers["a1"]["http"], "/status", f"Bearer {self.operator}")[1]
        self.assertEqual(json.loads(status)["runtime"]["dropped_for_bad_input"], 1)

    def test_websockets_need_tls_and_a_credential_too(self):
        address = self.brokers["a1"]["stomp"]
        upgrade = (b"GET / HTTP/1.1\r\nHost: weir\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                   b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " + base64.b64encode(bytes(16)) + b"\r\n\r\n")

        def greet(passcode):
            frame = f"CONNECT\naccept-version:1.2\npasscode:{passcode}\n\n\0".encode()
            with self.tls().wrap_socket(connect(address), server_hostname=address.split(":")[0]) as caller:
                caller.sendall(upgrade + masked(frame))
                heard = b""
                while b"\n\n" not in heard and (more := caller.recv(4096)):
                    heard += more
                return heard

        self.assertIn(b"CONNECTED", greet(self.tenant("add", "acme")))
        for passcode in ("", "acme." + "0" * 32, "@" + str(self.plan / "private" / "operator.credential")):
            self.assertIn(b"code:unauthenticated", greet(passcode))
        with connect(address) as plain:
            plain.sendall(upgrade)
            self.assertNotIn(b" 101 ", plain.recv(4096))

    def test_a_tenants_nameless_stomp_publishers_use_up_no_more_names_than_it_has_had_at_once(self):
        address = self.brokers["a1"]["stomp"]

        def say(caller, frame):
            caller.sendall(frame.encode() + b"\n\n\0")
            return caller.recv(4096)

        def publish(credential):
            caller = self.enterContext(self.tls().wrap_socket(connect(address), server_hostname=address.split(":")[0]))
            self.assertIn(b"CONNECTED", say(caller, f"CONNECT\naccept-version:1.2\npasscode:{credential}"))
            self.assertIn(b"RECEIPT", say(caller, "SEND\ndestination:/topic/t\nreceipt:r"))
            return caller

        for caller in [publish(self.operator) for _ in range(3)]:
            say(caller, "DISCONNECT\nreceipt:r")
        acme = self.tenant("add", "acme", "--rights", "publish", "--max-publishers", 1)
        for _ in range(3):
            say(publish(acme), "DISCONNECT\nreceipt:r")

    def test_the_peer_port_needs_a_certificate_of_this_cluster(self):
        address = self.brokers["a1"]["peer"]

        def call(identity):
            with self.tls(identity).wrap_socket(connect(address), server_hostname=address.split(":")[0]) as peer:
                peer.sendall(b"\1\0\0\0\0")  # No greeting, so one that was let in is simply hung up on.
                return peer.recv(100)

        self.assertEqual(call(self.plan / "tls" / "a2"), b"")
        self.assertRaisesRegex(ssl.SSLError, "certificate required|EOF", call, None)
        self.assertRaisesRegex(ssl.SSLError, "unknown ca|EOF", call, self.other_cluster() / "east-1")
        with connect(address) as plain:
            plain.sendall(b"\1\0\0\0\0")
            self.assertEqual(plain.recv(100), b"")
        status = self.https(self.brokers["a1"]["http"], "/status", f"Bearer {self.operator}")[1]
        self.assertEqual(json.loads(status)["runtime"]["tls_failures"], 3)

    def test_etcd_needs_a_certificate_of_this_cluster_and_holds_no_secret(self):
        acme = self.tenant("add", "acme")
        host, port = self.etcd[0]["client"].split(":")
        stranger, member = self.other_cluster() / "east-1", self.plan / "tls" / "a1"
        for address in (f"{host}:{port}", f"{host}:{int(port) + 1}"):
            self.assertRaises(OSError, self.https, address, "/version")
            self.assertRaises(OSError, self.https, address, "/version", identity=stranger)
        everything = json.dumps({"key": "AA==", "range_end": "AA=="}).encode()
        reply = json.loads(self.https(f"{host}:{port}", "/v3/kv/range", identity=member, body=everything)[1])
        stored = b"".join(base64.b64decode(pair["key"]) + base64.b64decode(pair.get("value", "")) for pair in reply["kvs"])
        self.assertIn(b"tenants/acme", stored)
        self.assertNotIn(acme.partition(".")[2].encode(), stored)

    def test_http_tells_only_administrators_more_than_health(self):
        acme = self.tenant("add", "acme", "--rights", "publish,subscribe")
        address = self.brokers["a1"]["http"]
        self.assertRaises(Exception, http_get, address, "/healthz")
        self.assertEqual(self.https(address, "/healthz"), (200, "ok\n"))
        for path in ("/status", "/metrics", "/healthz/../status"):
            self.assertEqual(self.https(address, path)[0], 401)
            self.assertEqual(self.https(address, path, f"Bearer {self.operator[:-4]}0000")[0], 401)
            self.assertEqual(self.https(address, path, f"Bearer {acme}")[0], 403)
        self.assertEqual(self.https(address, "/status", f"Bearer {self.operator}")[0], 200)
        basic = base64.b64encode(f"anyone:{self.operator}".encode()).decode()
        self.assertEqual(self.https(address, "/status", f"Basic {basic}")[0], 200)


class Deployment(PlanningTest):
    def test_a_plan_is_secure_and_stays_so_when_it_is_made_again(self):
        self.assertEqual(self.make_plan("plan").returncode, 0)
        plan = self.folder / "plan"
        self.trust(plan)
        self.adopt(plan / "cluster.json")
        keys = list(plan.rglob("tls/*.key"))
        self.assertEqual(len(keys), len(self.brokers) + len(self.etcd))
        for secret in [*plan.glob("private/*"), *keys]:
            self.assertEqual(secret.stat().st_mode & 0o077, 0, secret)
        self.assert_refused(self.make_plan("plan", "--insecure"), "would have no security")

        for host in ("localhost", "127.7.2.1", "127.7.1.1", "127.7.1.2"):
            self.spawn(WEIR, "node", "--plan", plan, "--host", host, "--data", self.folder / host)
        self.init(plan)
        self.await_health()
        subscriber = self.subscribe("home-1", "watcher", "n > 0")
        events = [{"n": n, "$payload": "x" * 50_000} for n in range(1, 400)]  # More than sockets hold.
        self.publish("west-1", events)
        self.assertEqual(subscriber.events(len(events)), events)

        west = plan / "hosts" / "127.7.2.1" / "tls"
        certificate = (west / "west-1.pem").read_text()
        self.assertEqual(self.make_plan("plan").returncode, 0)
        self.assertNotEqual((west / "west-1.pem").read_text(), certificate)
        self.assertEqual(self.https(self.etcd[0]["client"], "/version", identity=west / "west-1")[0], 200)
        self.assertEqual((plan / "private" / "operator.credential").read_text().strip(), self.operator)

    def test_status_warns_of_an_etcd_members_certificate(self):
        self.assertEqual(self.make_plan("plan").returncode, 0)
        plan = self.folder / "plan"
        self.trust(plan)
        self.adopt(plan / "cluster.json")
        certificate = next(plan.glob("hosts/*/tls/etcd-1.pem"))
        request = subprocess.check_output(["openssl", "x509", "-in", certificate, "-x509toreq", "-copy_extensions", "copy",
                                           "-key", certificate.with_suffix(".key")])
        sign_again = ["openssl", "x509", "-req", "-copy_extensions", "copy", "-days", "10",
                      "-CA", plan / "private" / "ca.pem", "-CAkey", plan / "private" / "ca.key"]
        certificate.write_bytes(subprocess.check_output(sign_again, input=request))
        for host in ("localhost", "127.7.2.1", "127.7.1.1", "127.7.1.2"):
            self.spawn(WEIR, "node", "--plan", plan, "--host", host, "--data", self.folder / host)
        self.init(plan)
        self.await_health()
        server = self.brokers["west-1"]["client"]
        wait_until(lambda: "has a certificate that expires" in weir("status", "--server", server).stdout, "a warning")

    def test_a_broker_without_security_stays_on_loopback_unless_told(self):
        config = self.folder / "a1.toml"
        lines = f'name = "a1"\nport = {self.port}\ndata = "data"\netcd = ["127.0.0.1:{self.port + 4}"]\n'
        config.write_text(lines)
        self.assertEqual(weir("broker", "--config", config, "--check").returncode, 0)
        config.write_text(lines + 'listen = "0.0.0.0"\n')
        self.assert_refused(weir("broker", "--config", config), "--insecure")
        self.assertEqual(weir("broker", "--config", config, "--check", "--insecure").returncode, 0)
        self.make_plan("open", "--insecure")
        config = self.folder / "open/hosts/localhost/brokers/home-1.toml"
        self.assertEqual(weir("broker", "--config", config, "--check").returncode, 0)


if __name__ == "__main__":
    unittest.main()
