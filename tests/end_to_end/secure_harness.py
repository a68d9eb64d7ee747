"""A secure cluster, and ways to act as each of its tenants."""

import json
import os
import ssl
import subprocess
import urllib.error
import urllib.request
from unittest import mock

from harness import PATIENCE, WEIR, Launcher, Subscriber, WeirTest, wait_until, weir


def acting_as(credential):
    """Every `weir` started within this has that credential."""
    return mock.patch.dict(os.environ, WEIR_CREDENTIAL=credential)


def weir_when_available(*arguments):
    """For a command that may be repeated, and that fails if it meets a failover."""
    results = []
    wait_until(lambda: results.append(weir(*arguments)) or "unavailable" not in results[-1].stderr or results[-1].returncode == 0, "an answer")
    return results[-1]


def openssl(*arguments, stdin=b""):
    return subprocess.run(["openssl", *map(str, arguments)], input=stdin, check=True, capture_output=True).stdout


class SecureTest(WeirTest):
    def trust(self, plan):
        """Makes this test the operator of the cluster that was planned in that folder."""
        operator = Launcher(WEIR, plan).operator()
        self.plan, self.ca, self.operator = plan, operator["WEIR_CA"], operator["WEIR_CREDENTIAL"]
        self.enterContext(mock.patch.dict(os.environ, operator))

    def up_secure(self, brokers=2, sites=1, *options):
        self.up("--secure", "--brokers", brokers, "--sites", sites, *options)
        self.trust(self.folder / "cluster")
        self.server = self.brokers["a1"]["client"]

    def tenant(self, *arguments):
        """Runs `weir tenant`, which must succeed, and returns what it printed."""
        result = weir("tenant", *arguments, "--server", self.server)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return result.stdout.strip()

    def session(self, credential, name, via="a1"):
        process = self.spawn(WEIR, "sub", "--server", self.brokers[via]["client"], *["--session", name] * bool(name), "--json", "--stdin",
                             "--credential", credential, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        return Subscriber(process)

    def listen(self, credential, name, selector="TRUE", via="a1"):
        subscriber = self.session(credential, name, via)
        answer = subscriber.change("subscribe", 1, selector)
        self.assertEqual(answer["type"], "ack", answer)
        return subscriber

    def answers(self, credential, events, name="feed", via="a1"):
        """What `weir pub` prints for those events."""
        result = weir("pub", "--server", self.brokers[via]["client"], "--name", name, "--json", "--credential", credential,
                      stdin="".join(json.dumps(event) + "\n" for event in events))
        return [json.loads(line) for line in result.stdout.splitlines()]

    def assert_fatal(self, subscriber, code):
        line = subscriber.next()
        self.assertEqual((line["type"], line.get("code")), ("fatal", code), line)

    def assert_refused(self, result, words):
        self.assertNotEqual(result.returncode, 0, result.stdout)
        self.assertIn(words, result.stdout + result.stderr)

    def tls(self, identity=None):
        """`identity` is the path of a certificate and key, without the suffix."""
        context = ssl.create_default_context(cafile=self.ca)
        if identity:
            context.load_cert_chain(f"{identity}.pem", f"{identity}.key")
        return context

    def https(self, address, path, authorization=None, identity=None, body=None):
        """Returns the status and the body."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=self.tls(identity)))
        headers = {"Authorization": authorization} if authorization else {}
        try:
            with opener.open(urllib.request.Request(f"https://{address}{path}", body, headers), timeout=PATIENCE) as reply:
                return reply.status, reply.read().decode(errors="replace")
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()


class TenantTest(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=3)

    def home_of(self, session):
        """The broker that has that session open."""
        while (line := session.lines.get(timeout=90)).get("state") != "connected":
            pass
        return line["broker"]
