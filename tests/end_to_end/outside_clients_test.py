"""Clients outside the cluster's network, which come through a balancer or a NAT and may trust another authority."""

import contextlib
import itertools
import json
import os
import signal
import socket
import subprocess
import threading
import unittest
from unittest import mock

from harness import PATIENCE, WEIR, Subscriber, connect, is_healthy, wait_until, weir
from secure_harness import SecureTest, acting_as, openssl, weir_when_available
from stomp_socket import StompSocket

HOSTS = ["127.5.0.1", "127.5.0.2", "127.5.0.3", "127.5.0.4"]


class Balancer:
    """Passes each connection to the next of its targets that takes it."""

    def __init__(self, test, port, targets):
        self.listener, self.targets = test.enterContext(socket.create_server(("127.0.0.1", port))), itertools.cycle(targets)
        self.tries = len(targets)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=[self.listener.accept()[0]], daemon=True).start()

    def serve(self, caller):
        with caller:
            for _ in range(self.tries):
                with contextlib.suppress(ConnectionError), connect(next(self.targets)) as target:
                    target.settimeout(None)
                    back = threading.Thread(target=self.copy, args=[target, caller], daemon=True)
                    back.start()
                    self.copy(caller, target)
                    return back.join()

    @staticmethod
    def copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class OutsideClients(SecureTest):
    def make_plan(self, top, site=""):
        (self.folder / "sites.toml").write_text(f'{top}\n[[site]]\nname = "a"\nbrokers = {HOSTS}\n{site}')
        return weir("plan", self.folder / "sites.toml", "--out", self.folder / "plan", "--base-port", self.port, "--data", self.folder / "data")

    def start(self, top, site=""):
        result = self.make_plan(top, site)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.trust(self.folder / "plan")
        self.adopt(self.plan / "cluster.json")
        for member in self.etcd:
            self.spawn(*member["command"])
        self.processes = {name: self.spawn(*broker["command"]) for name, broker in self.brokers.items()}
        self.init(self.plan)
        self.await_health()

    def await_advertised(self, server, count):
        def is_known_at_every_broker():
            views = [json.loads(weir("status", "--json", "--server", server).stdout).get("brokers", []) for _ in range(count)]
            return all(view and all("#" in broker["client"] for broker in view) for view in views)
        wait_until(is_known_at_every_broker, "the advertised addresses to be known")

    def certify(self, name, days=100):
        """Writes public.pem and its key, as a public authority would issue them."""
        authority, key = self.folder / "public-ca", ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        if not authority.with_suffix(".pem").exists():
            openssl("req", "-x509", *key, "-subj", "/CN=Public", "-days", 200, "-keyout", f"{authority}.key", "-out", f"{authority}.pem")
        request = openssl("req", *key, "-subj", f"/CN={name}", "-addext", f"subjectAltName=DNS:{name}", "-keyout", self.folder / "public.key")
        openssl("x509", "-req", "-copy_extensions", "copy", "-days", days, "-CA", f"{authority}.pem", "-CAkey", f"{authority}.key",
                "-out", self.folder / "public.pem", stdin=request)
        return f'client_tls = {{certificate = "{self.folder}/public.pem", key = "{self.folder}/public.key"}}'

    def start_behind_a_balancer(self):
        self.server = f"localhost:{self.port + 10}"
        self.start(f'advertise = "{self.server}"\n{self.certify("localhost")}')
        for offset, service in enumerate(("client", "stomp", "http")):
            Balancer(self, self.port + 10 + offset, [broker[service] for broker in self.brokers.values()])
        # With this authority alone, no broker can be used at its own address.
        self.ca = str(self.folder / "public-ca.pem")
        self.enterContext(mock.patch.dict(os.environ, WEIR_CA=self.ca))
        self.await_advertised(self.server, len(HOSTS))

    def run_well(self, *command):
        result = weir_when_available(*command, "--server", self.server)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return result.stdout

    def start_client(self, *command):
        process = self.spawn(WEIR, *command, "--server", self.server, "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        return Subscriber(process)

    def assert_flows_through_a_crash(self):
        desk, feed = self.start_client("sub", "--session", "desk", "n > 0"), self.start_client("pub", "--name", "feed")
        self.assertEqual(desk.next()["type"], "ack")
        for n in 1, 2:
            print(json.dumps({"n": n}), file=feed.process.stdin, flush=True)
            self.assertEqual(feed.next()["type"], "ack")
            self.assertEqual(desk.events(1), [{"n": n}])
            if n == 1:
                self.processes[json.loads(self.run_well("publisher", "list", "--json"))["broker"]].kill()

    def test_the_commands_the_console_and_stomp_work_through_one_address(self):
        self.start_behind_a_balancer()
        wait_until(lambda: is_healthy(WEIR, self.server, PATIENCE), "health through the balancer")
        acme = self.tenant("add", "acme", "--rights", "publish,subscribe")
        self.tenant("set", "acme", "--max-sessions", 5)
        with acting_as(acme):
            desk = self.start_client("sub", "--session", "desk", "n > 0")
            self.assertEqual(desk.next()["type"], "ack")
            self.run_well("pub", "--name", "feed", '{"n": 1}')
            sender = StompSocket(self, f"localhost:{self.port + 11}", acme, {})
            sender.request("SEND", {"destination": "t", "n": 2})
            self.assertEqual([str(event["n"]) for event in desk.events(2)], ["1", "2"])
            self.assertIn("desk", self.run_well("session", "list"))
            self.assertIn("n > 0", self.run_well("session", "show", "desk"))
            self.assertIn("is deleted", self.run_well("publisher", "delete", "feed", "--force"))
            self.assertIn("is deleted", self.run_well("session", "delete", "desk"))
        self.assertIn("verified backup", self.run_well("backup", "--out", self.folder / "backup"))
        self.run_well("drain", "a4")
        self.run_well("drain", "a4", "--undo")
        status, overview = self.https(f"localhost:{self.port + 12}", "/api/overview", f"Bearer {self.operator}", body=b"{}")
        self.assertEqual(status, 200, overview)
        self.assertEqual(len(json.loads(overview)["brokers"]), len(HOSTS))

    def test_events_flow_through_a_balancer_and_a_crash(self):
        self.start_behind_a_balancer()
        self.assert_flows_through_a_crash()

    def test_each_broker_may_have_a_port_of_its_own_and_clients_inside_keep_the_hosts(self):
        first = self.port + 10
        self.start('extra_names = ["localhost"]', f'advertise = ["127.0.0.1:{{{first}..{first + len(HOSTS) - 1}}}"]')
        for offset, broker in enumerate(self.brokers.values()):
            Balancer(self, first + offset, [broker["client"]])
        self.server = f"localhost:{first}"
        self.await_advertised(self.server, 1)
        for server, expected in ((self.server, [f"127.0.0.1:{first + offset}#{name}" for offset, name in enumerate(self.brokers)]),
                                 (self.brokers["a2"]["client"], [broker["client"] for broker in self.brokers.values()])):
            status = json.loads(weir("status", "--json", "--server", server).stdout)
            self.assertEqual([broker["client"] for broker in status["brokers"]], expected)
        self.server = f"localhost:{first},localhost:{first + 1}"
        self.assert_flows_through_a_crash()

    def test_the_public_certificate_is_renewed_by_sighup_and_must_have_the_advertised_name(self):
        self.start_behind_a_balancer()
        log, broker = self.folder / "processes.log", self.brokers["a1"]

        def shown():
            with self.tls().wrap_socket(connect(broker["client"]), server_hostname="localhost") as wire:
                return wire.getpeercert(binary_form=True)

        old = shown()
        self.certify("elsewhere.example.org")
        self.processes["a1"].send_signal(signal.SIGHUP)
        wait_until(lambda: "is not a certificate for localhost" in log.read_text(), "the refusal")
        self.assertEqual(shown(), old)
        self.certify("localhost", days=5)
        self.processes["a1"].send_signal(signal.SIGHUP)
        wait_until(lambda: shown() != old, "the new certificate")
        wait_until(lambda: "expires in 4 days" in weir("status", "--server", self.server).stdout, "a warning")

    def test_a_plan_that_cannot_work_is_refused(self):
        tls = self.certify("localhost")
        for top, site, words in (('advertise = "md.example.org"', "", "HOST:PORT"),
                                 ('advertise = "md.example.org,DNS:x:1"', "", "HOST:PORT"),
                                 ("", 'advertise = ["md.example.org:1"]', "1 addresses for 4 brokers"),
                                 ('extra_names = ["md.example.org:7400"]', "", "no port"),
                                 (f'advertise = "10.0.0.1:7400"\n{tls}', "", "dial a name"),
                                 (f'security = "none"\n{tls}', "", "only for a secure cluster"),
                                 ('client_tls = {certificate = "a.pem", key = "/a.key"}', "", "absolute path")):
            with self.subTest(top + site):
                self.assert_refused(self.make_plan(top, site), words)
                self.assertFalse((self.folder / "plan").exists())


if __name__ == "__main__":
    unittest.main()
