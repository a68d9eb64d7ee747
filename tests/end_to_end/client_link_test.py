"""A client cannot reach the broker that has its session or stream. The client is a gateway, the console or a program."""

import json
import socket
import struct
import subprocess
import urllib.request

import network_faults
from harness import PATIENCE, WEIR, connect, wait_until, weir
from network_faults import BrokenLink
from secure_harness import SecureTest
from stomp_socket import frame

ELSEWHERE = "127.0.0.1"  # Where a program on this machine calls from, unless it says otherwise.
DURABLE = {"id": 0, "destination": "/topic/>", "activemq.subscriptionName": "desk"}


class Stomp:
    """A STOMP client on a socket, either bare or inside a WebSocket."""

    def __init__(self, wire, is_websocket, headers):
        self.wire, self.input, self.is_websocket, self.unread = wire, wire.makefile("rb"), is_websocket, b""
        if is_websocket:
            wire.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                         b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n")
            while self.input.readline().strip():
                pass
        self.send("CONNECT", {"accept-version": "1.2"} | headers)
        self.expect("CONNECTED")

    def send(self, command, headers):
        data = frame(command, headers)
        if self.is_websocket:  # One binary frame, with a mask of zeros.
            size = bytes([0x80 | len(data)]) if len(data) < 126 else struct.pack("!BH", 0x80 | 126, len(data))
            data = b"\x82" + size + bytes(4) + data
        self.wire.sendall(data)

    def receive(self):
        if not self.is_websocket:
            return self.input.read1()
        size = self.input.read(2)[1]
        return self.input.read(size if size < 126 else int.from_bytes(self.input.read(2), "big"))

    def expect(self, command):
        """Returns the next frame's headers."""
        while b"\0" not in self.unread:
            more = self.receive()
            assert more, "the gateway hung up"
            self.unread += more
        text, self.unread = self.unread.split(b"\0", 1)
        first, *lines = text.decode().lstrip("\n").split("\n\n")[0].split("\n")
        assert first == command, text
        return dict(line.split(":", 1) for line in lines)

    def request(self, command, headers):
        self.send(command, headers | {"receipt": "r"})
        self.expect("RECEIPT")


class ClientLink(SecureTest):
    """Names are first used at b1, so they live in site b. Then their clients come to a2."""

    passcode = None

    def start(self, is_secure=False):
        if is_secure:
            self.up_secure(6, 2, "--streams", 2)
            self.passcode = self.tenant("add", "acme", "--rights", "publish,subscribe")
        else:
            self.up("--brokers", 6, "--sites", 2, "--streams", 2)
        self.await_logs_at_home()

    def dial(self, address):
        wire = connect(address)
        if self.passcode:
            wire = self.tls().wrap_socket(wire, server_hostname=address.split(":")[0])
        return self.enterContext(wire)

    def stomp(self, broker, name, is_websocket=False):
        headers = {"client-id": name, "passcode": self.passcode or ""}
        return Stomp(self.dial(self.brokers[broker]["stomp"]), is_websocket, headers)

    def report(self, broker):
        """Asks over HTTP, which the broken links of these tests leave alone."""
        return self.http(broker, "/status")

    def http(self, broker, path, **body):
        address, data = self.brokers[broker]["http"], json.dumps(body).encode() if path != "/status" else None
        if self.passcode:
            return json.loads(self.https(address, path, f"Bearer {self.operator}", body=data)[1])
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}{path}", data, PATIENCE) as reply:
            return json.load(reply)

    def forwarded(self):
        return sum(self.report(name)["gauges"].get("proxied_clients", 0) for name in self.brokers)

    def status(self):
        result = weir("status", "--json", "--server", self.brokers["a1"]["client"])
        return result.returncode, json.loads(result.stdout)

    def assert_problem(self, cause):
        code, status = self.status()
        self.assertEqual(code, 1)
        self.assertIn(cause, status["problems"])

    def only_broker_with(self, gauge):
        [name] = [name for name in self.brokers if self.report(name)["gauges"][gauge]]
        return name

    def break_link(self, far, **how):
        """Cuts a2 from `far`. The test does not rely on the address that a2's own clients call from."""
        target = self.brokers[far]
        return BrokenLink(self.brokers["a2"]["host"], target["host"], also=[(ELSEWHERE, target["client"])], **how)

    def far_publisher_and_subscriber(self, is_websocket=False):
        for broker in ("b1", "a2"):
            publisher = self.stomp(broker, "feed", is_websocket)
            publisher.request("SEND", {"destination": "/topic/first"})
        for broker in ("b1", "a2"):
            subscriber = self.stomp(broker, "web", is_websocket)
            subscriber.request("SUBSCRIBE", DURABLE)
        self.assertEqual([self.only_broker_with(gauge) for gauge in ("publishers", "subscriptions")], ["b1", "b1"])
        return publisher, subscriber

    def check_stomp(self, is_secure, is_websocket, **how):
        self.start(is_secure)
        publisher, subscriber = self.far_publisher_and_subscriber(is_websocket)
        latecomer = self.stomp("b1", "late")  # It stays away until the link is broken.
        latecomer.request("SUBSCRIBE", DURABLE)
        latecomer.request("DISCONNECT", {})
        sent = received = 0

        def send_some():
            nonlocal sent
            for n in range(sent, sent + 20):
                publisher.send("SEND", {"destination": "/topic/n", "n": n, "receipt": n})
            sent += 20

        def expect_all():
            nonlocal received
            for n in range(received, sent):
                self.assertEqual(publisher.expect("RECEIPT")["receipt-id"], str(n))
                self.assertEqual(subscriber.expect("MESSAGE")["n"], str(n))
            received = sent

        def is_direct_again():
            expect_all()
            send_some()
            return self.forwarded() == 0

        # Messages are on their way as the link breaks, and as the connections move back to it.
        send_some()
        with self.break_link("b1", **how):
            send_some()
            expect_all()
            self.assertGreaterEqual(self.forwarded(), 2)
            latecomer = self.stomp("a2", "late", is_websocket)
            latecomer.send("SUBSCRIBE", DURABLE)
            self.assertEqual([latecomer.expect("MESSAGE")["n"] for _ in range(sent)], [str(n) for n in range(sent)])
            send_some()
        wait_until(is_direct_again, "the direct link to be used again")
        expect_all()
        publisher.request("SEND", {"destination": "/topic/n", "n": "last"})
        self.assertEqual(subscriber.expect("MESSAGE")["n"], "last")

    def test_stomp_when_packets_are_dropped(self):
        self.check_stomp(is_secure=False, is_websocket=False)

    def test_stomp_under_tls_when_calls_are_refused(self):
        self.check_stomp(is_secure=True, is_websocket=False, action=BrokenLink.REFUSE)

    def test_a_websocket_when_calls_are_refused(self):
        self.check_stomp(is_secure=False, is_websocket=True, action=BrokenLink.REFUSE)

    def test_a_websocket_under_tls_when_packets_are_dropped_one_way(self):
        self.check_stomp(is_secure=True, is_websocket=True, both_ways=False)

    def test_a_tenant_at_its_quota_is_not_kept_out_by_its_own_lost_connections(self):
        self.start(is_secure=True)
        publisher, subscriber = self.far_publisher_and_subscriber()

        def in_use():
            listed = json.loads(weir("tenant", "list", "--json", "--server", self.server).stdout)
            return next(tenant for tenant in listed["tenants"] if tenant["name"] == "acme")["used"]["connections"]

        wait_until(lambda: in_use() == 2, "the connections that are not needed to close")
        self.tenant("set", "acme", "--max-connections", 3)
        with self.break_link("b1"):
            publisher.request("SEND", {"destination": "/topic/n", "n": 1})
            self.assertEqual(subscriber.expect("MESSAGE")["n"], "1")

    def test_native_clients(self):
        self.start(is_secure=True)
        self.publish("b1", [{"n": 0}])
        subscriber = self.subscribe("b1", "desk", "n > 0")
        self.assertEqual(self.only_broker_with("subscriptions"), "b1")
        with self.break_link("b1"):
            self.publish("a2", [{"n": n} for n in range(1, 500)])
            self.assertEqual([event["n"] for event in subscriber.events(499)], list(range(1, 500)))
            self.assertEqual(subscriber.change("modify", 1, "n > 1")["type"], "ack")
            self.assertGreater(self.forwarded(), 0)

    def test_the_console(self):
        self.start()
        key = self.http("a2", "/api/trial/open")["key"]

        def await_line(kind):
            wait_until(lambda: any(line["type"] == kind for line in self.http("a2", "/api/trial/read", key=key)["lines"]), kind)

        self.http("a2", "/api/trial/filter", key=key, filter="n = 1")
        await_line("subscribe")
        # The filter box has its session on its own broker, until that is drained.
        drain = self.spawn(WEIR, "drain", "a2", "--server", self.brokers["a2"]["client"])
        wait_until(lambda: self.http("a2", "/api/trial/read", key=key) and drain.poll() == 0, "the drain")
        edge = self.only_broker_with("subscriptions")
        with self.break_link(edge):
            self.http("a2", "/api/trial/filter", key=key, filter="n = 2")
            await_line("modify")
            self.publish("b2", [{"n": 2}])
            await_line("event")
            wait_until(lambda: all(broker["state"] != "down" for broker in self.http("a2", "/api/overview")["brokers"]), f"news of {edge}")

    def test_status_names_the_cause_when_there_is_no_way_round(self):
        self.start()
        publisher, subscriber = self.far_publisher_and_subscriber()
        a2, b1 = self.brokers["a2"], self.brokers["b1"]
        with BrokenLink(a2["host"], b1["host"]):
            publisher.request("SEND", {"destination": "/topic/n", "n": 1})
            self.assertEqual(subscriber.expect("MESSAGE")["n"], "1")
            self.await_health()
            self.assertIn("proxies connections for clients that cannot reach b1", str(self.status()[1]["warnings"]))

        # The brokers' own links are all sound, and so is the operator's, but no broker can call b1 as a client.
        with BrokenLink("127.9.9.8", "127.9.9.9", also=[(broker["host"], b1["client"]) for broker in self.brokers.values()]):
            publisher.send("SEND", {"destination": "/topic/n", "n": 2})
            self.assert_problem(f"a2: its STOMP clients are waiting for the broker at {b1['client']}")
        self.assertEqual(subscriber.expect("MESSAGE")["n"], "2")
        self.await_health()

    def test_status_names_the_cause_when_a_gateway_cannot_call_even_its_own_broker(self):
        self.start()
        publisher, subscriber = self.far_publisher_and_subscriber()
        a2 = self.brokers["a2"]
        with BrokenLink("127.9.9.8", "127.9.9.9", also=[(a2["host"], broker["client"]) for broker in self.brokers.values()]):
            publisher.send("SEND", {"destination": "/topic/n", "n": 1})
            self.assert_problem(f"a2: its STOMP clients are waiting for the broker at {a2['client']}")
        self.assertEqual(subscriber.expect("MESSAGE")["n"], "1")
        self.await_health()

    def test_status_sees_one_stalled_session_among_sound_ones(self):
        self.start()
        publisher, subscriber = self.far_publisher_and_subscriber()
        a2, b1 = self.brokers["a2"], self.brokers["b1"]

        def ports():
            listed = subprocess.check_output(["ss", "-Htn", "state", "established", "src", a2["host"], "dst", b1["client"]], text=True)
            return {line.split()[2].split(":")[1] for line in listed.splitlines()}

        sound = ports()
        for broker in "b1", "a2":
            stalled = self.stomp(broker, "stalled")
            stalled.request("SUBSCRIBE", DURABLE)
        fault = BrokenLink("127.9.9.8", "127.9.9.9", also=[(broker["host"], b1["client"]) for broker in self.brokers.values()])
        fault.rules.insert(0, f"ip saddr {a2['host']} tcp sport {{ {', '.join(sound)} }} accept")
        with fault:
            self.assert_problem(f"a2: its STOMP clients are waiting for the broker at {b1['client']}")
            publisher.request("SEND", {"destination": "/topic/n", "n": 1})
            self.assertEqual(subscriber.expect("MESSAGE")["n"], "1")
        self.assertEqual(stalled.expect("MESSAGE")["n"], "1")
        self.await_health()

    def test_only_a_tenant_is_forwarded_and_only_to_a_broker(self):
        self.start(is_secure=True)
        welcome, ended = 32, 39

        def forward(credential, address):
            """Returns the connection, and the first frame that comes back."""
            sized = lambda text: bytes([len(text)]) + text.encode()
            body = b"\x08" + sized("weir") + b"\x02" + sized(credential) + sized(address)
            wire = self.dial(self.brokers["a2"]["client"])
            wire.sendall(struct.pack("<I", len(body)) + body)
            frames = wire.makefile("rb")
            return frames, frames.read(struct.unpack("<I", frames.read(4))[0])

        b1 = self.brokers["b1"]
        with socket.create_server((ELSEWHERE, 0)) as bystander:
            for address in ("%s:%d" % bystander.getsockname(), b1["http"], "%s:%d#nobody" % bystander.getsockname()):
                self.assertIn(b"no other broker at that address", forward(self.passcode, address)[1])
            # A broker serves a client that wants it by any address, and dials nothing for it.
            for address in (self.brokers["a2"]["client"], "%s:%d#a2" % bystander.getsockname()):
                self.assertEqual(forward(self.passcode, address)[1][:4], bytes([welcome, 2]) + b"a2")
            bystander.setblocking(False)
            self.assertRaises(BlockingIOError, bystander.accept)
        # A stranger is told the same whether or not the address is a broker's.
        refusals = {forward("acme.wrong", address)[1] for address in (b1["client"], b1["http"])}
        self.assertEqual([refusal[0] for refusal in refusals], [ended])
        self.assertEqual(self.forwarded(), 0)

        frames, first = forward(self.passcode, b1["client"])
        self.assertEqual(first[:4], bytes([welcome, 2]) + b"b1")
        self.tenant("revoke", "acme")
        self.assertIn(b"revoked", frames.read())
        wait_until(lambda: self.forwarded() == 0, "the connection to be forgotten")


if __name__ == "__main__":
    network_faults.main()
