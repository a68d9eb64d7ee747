"""Certificates are renewed while the cluster runs, and a bad one costs only its own broker."""

import contextlib
import json
import signal
import ssl
import unittest

from harness import WEIR, connect, is_listening, stop, wait_until, weir
from secure_harness import SecureTest, openssl

HOSTS = ["127.5.0.1", "127.5.0.2", "127.5.0.3"]


class Certificates(SecureTest):
    def setUp(self):
        super().setUp()
        (self.folder / "sites.toml").write_text(f'site = [{{name = "a", brokers = {HOSTS}}}]')
        self.make_plan()
        self.trust(self.folder / "plan")
        self.adopt(self.plan / "cluster.json")
        self.files = self.plan / "hosts" / HOSTS[0] / "tls"

    def make_plan(self):
        result = weir("plan", self.folder / "sites.toml", "--out", self.folder / "plan", "--base-port", self.port, "--data", self.folder / "data")
        self.assertEqual(result.returncode, 0, result.stderr)

    def start(self):
        self.nodes = [self.spawn(WEIR, "node", "--plan", self.plan, "--host", host) for host in HOSTS]
        self.init(self.plan)
        self.await_health()

    def reload(self, outcome):
        def count():
            return (self.folder / "processes.log").read_text().count(outcome)
        before = count()
        self.nodes[0].send_signal(signal.SIGHUP)
        wait_until(lambda: count() > before, outcome)

    def shown_at(self, address):
        context = ssl.create_default_context(cafile=self.ca)
        context.load_cert_chain(self.files / "etcd-1.pem", self.files / "etcd-1.key")
        with context.wrap_socket(connect(address), server_hostname=HOSTS[0]) as wire:
            return wire.getpeercert(binary_form=True)

    def await_shown_by_etcd(self, certificate):
        def is_shown():
            with contextlib.suppress(OSError):  # It may not listen yet, or read its two files across the renewal.
                return self.shown_at(self.etcd[0]["client"]) == certificate
        wait_until(is_shown, "etcd to show its renewed certificate")

    def stored(self, name):
        return ssl.PEM_cert_to_DER_cert((self.files / f"{name}.pem").read_text())

    def sign_again(self, certificate, days, authority=None):
        authority = authority or self.plan / "private" / "ca"
        request = openssl("x509", "-in", certificate, "-x509toreq", "-copy_extensions", "copy", "-key", certificate.with_suffix(".key"))
        certificate.write_bytes(openssl("x509", "-req", "-copy_extensions", "copy", "-days", days, "-CA", f"{authority}.pem",
                                        "-CAkey", f"{authority}.key", stdin=request))

    def test_sighup_takes_up_renewed_certificates_and_ends_nothing(self):
        self.start()
        subscriber = self.subscribe("a1", "desk", "n > 0")
        old = self.stored("a1")
        self.make_plan()
        self.assertEqual(self.shown_at(self.brokers["a1"]["client"]), old)
        self.reload("certificates_reloaded")
        self.assertNotEqual(self.stored("a1"), old)
        for port in ("client", "http", "stomp"):
            self.assertEqual(self.shown_at(self.brokers["a1"][port]), self.stored("a1"))
        self.await_shown_by_etcd(self.stored("etcd-1"))
        self.publish("a1", [{"n": 1}])
        self.assertEqual(subscriber.events(1), [{"n": 1}])
        self.assertNotIn(" ended ", (self.folder / "processes.log").read_text())

    def test_etcd_takes_up_renewed_certificates_however_the_files_were_saved(self):
        file = self.files / "etcd-1.pem"
        file.write_bytes(file.read_bytes().replace(b"\n", b"\r\n"))
        self.start()
        for as_saved in (bytes.rstrip, lambda text: "\ufeff".encode() + text):
            self.make_plan()
            renewed = self.stored("etcd-1")
            file.write_bytes(as_saved(file.read_bytes()))
            self.await_shown_by_etcd(renewed)

    def test_a_member_that_waits_with_an_expired_certificate_takes_up_its_renewal(self):
        self.start()
        stop(self.nodes[0])
        self.sign_again(self.files / "etcd-1.pem", -1)
        log = self.folder / "processes.log"
        before = log.read_text().count("etcd-1 waits")
        self.spawn(WEIR, "node", "--plan", self.plan, "--host", HOSTS[0])
        wait_until(lambda: log.read_text().count("etcd-1 waits") > before, "the member to wait")
        self.make_plan()
        self.await_shown_by_etcd(self.stored("etcd-1"))

    def test_the_end_of_the_signing_authority_is_watched_beside_a_later_one(self):
        private = self.plan / "private"
        short = openssl("x509", "-in", private / "ca.pem", "-key", private / "ca.key", "-days", 3)
        successor = openssl("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", self.folder / "next.key", "-subj", "/CN=next", "-days", 900)
        for file in self.plan.glob("**/tls/ca.pem"):
            file.write_bytes(short + successor)
        self.start()
        status = json.loads(weir("status", "--json", "--server", self.brokers["a1"]["client"]).stdout)
        self.assertLessEqual(status["brokers"][0]["report"]["certificates"]["seconds_left"], 3 * 86400)

    def test_a_new_authority_is_brought_in_one_machine_at_a_time(self):
        self.start()
        weir("plan", self.folder / "sites.toml", "--out", self.folder / "scratch")
        private, scratch = self.plan / "private", self.folder / "scratch" / "private"
        old, new = (private / "ca.pem").read_text(), (scratch / "ca.pem").read_text()
        for authorities, signer in (old + new, private), (new + old, scratch), (new, scratch):
            (private / "ca.pem").write_text(authorities)
            (private / "ca.key").write_text((signer / "ca.key").read_text())
            self.make_plan()
            for index, host in enumerate(HOSTS):
                stop(self.nodes[index])
                self.nodes[index] = self.spawn(WEIR, "node", "--plan", self.plan, "--host", host)
                self.await_health()

    def await_restarts_of_etcd(self, count):
        wait_until(lambda: (self.folder / "processes.log").read_text().count("etcd_authority_changed") == count, "etcd to restart")
        self.await_health()

    def test_a_new_authority_is_brought_in_without_a_restart_by_hand_and_a_running_client_follows(self):
        self.start()
        subscriber = self.subscribe("a1", "desk", "n > 0")
        weir("plan", self.folder / "sites.toml", "--out", self.folder / "scratch")
        private, scratch = self.plan / "private", self.folder / "scratch" / "private"
        old, new = (private / "ca.pem").read_text(), (scratch / "ca.pem").read_text()
        for step, (authorities, signer) in enumerate([(old + new, private), (new + old, scratch), (new, scratch)], 1):
            (private / "ca.pem").write_text(authorities)
            (private / "ca.key").write_text((signer / "ca.key").read_text())
            self.make_plan()
            for node in self.nodes:
                node.send_signal(signal.SIGHUP)
            self.await_restarts_of_etcd(3 * step)
        # Both the broker and the subscriber must connect anew.
        stop(self.nodes[0])
        self.spawn(WEIR, "node", "--plan", self.plan, "--host", HOSTS[0])
        self.await_health()
        self.publish("a1", [{"n": 1}])
        self.assertEqual(subscriber.events(1), [{"n": 1}])

    def test_etcd_takes_up_a_renewed_authority_one_member_at_a_time(self):
        self.start()
        private = self.plan / "private"
        (private / "ca.pem").write_bytes(openssl("x509", "-in", private / "ca.pem", "-key", private / "ca.key", "-days", 3650))
        self.make_plan()

        def have_all_restarted():
            restarts = (self.folder / "processes.log").read_text().count("etcd_authority_changed")
            self.assertLessEqual(sum(not is_listening(member["client"]) for member in self.etcd), 1)
            return restarts == 3
        wait_until(have_all_restarted, "etcd to restart")
        self.await_restarts_of_etcd(3)

    def test_etcd_takes_up_a_renewed_authority_though_a_member_is_down(self):
        self.start()
        stop(self.nodes[2])
        private = self.plan / "private"
        (private / "ca.pem").write_bytes(openssl("x509", "-in", private / "ca.pem", "-key", private / "ca.key", "-days", 3650))
        self.make_plan()
        wait_until(lambda: (self.folder / "processes.log").read_text().count("etcd_authority_changed") == 2, "etcd to restart")
        wait_until(lambda: weir("tenant", "add", "later", "--server", self.brokers["a1"]["client"]).returncode == 0, "a write to etcd")

    def test_a_key_that_does_not_fit_is_refused_at_a_check_and_at_a_reload(self):
        self.start()
        openssl("genrsa", "-out", self.files / "a1.key", 2048)
        self.assert_refused(weir("broker", "--config", self.files.parent / "brokers" / "a1.toml", "--check"), "is not the key of")
        self.reload("certificates_not_reloaded")
        self.assertEqual(self.shown_at(self.brokers["a1"]["client"]), self.stored("a1"))

    def test_a_new_client_passes_over_a_broker_whose_certificate_has_expired(self):
        self.start()
        self.publish("a2", [{"n": 1}], name="feed")
        self.sign_again(self.files / "a1.pem", -1)
        self.reload("certificates_reloaded")
        result = weir("tenant", "list", "--server", ",".join(broker["client"] for broker in self.brokers.values()))
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_an_intermediate_may_be_the_authority_and_its_end_is_watched(self):
        middle = self.folder / "middle"
        request = openssl("req", "-new", "-newkey", "rsa:2048", "-nodes", "-keyout", f"{middle}.key", "-subj", "/CN=middle",
                          "-addext", "basicConstraints=CA:TRUE")
        certificate = openssl("x509", "-req", "-copy_extensions", "copy", "-days", 3, "-CA", self.plan / "private" / "ca.pem",
                              "-CAkey", self.plan / "private" / "ca.key", stdin=request)
        middle.with_suffix(".pem").write_bytes(certificate)
        for file in self.plan.glob("**/tls/*.pem"):
            if file.name == "ca.pem":
                file.write_bytes(certificate)
            else:
                self.sign_again(file, 100, middle)
        self.start()
        status = json.loads(weir("status", "--json", "--server", self.brokers["a1"]["client"]).stdout)
        self.assertLessEqual(status["brokers"][0]["report"]["certificates"]["seconds_left"], 3 * 86400)


if __name__ == "__main__":
    unittest.main()
