"""Runs `weir` as its users do. Nothing here waits a fixed time or asserts a speed."""

import contextlib
import http
import json
import os
import queue
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import unittest
import urllib.error
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from real_cluster import CRASH_SIGNS, Launcher, holders, is_healthy, is_running, poll  # noqa: E402, F401 (the tests import is_running from here)

WEIR = os.environ.get("WEIR", str(Path(__file__).resolve().parents[2] / "build" / "weir"))
PATIENCE = 90  # Seconds. Only a failing test waits this long.
# A broker that takes two seconds to stop exits on the spot, perhaps between the end of a thread and its join.
os.environ["TSAN_OPTIONS"] = os.environ.get("TSAN_OPTIONS", "") + ":report_thread_leaks=0"


def wait_until(condition, what):
    if not poll(condition, PATIENCE, 0.05):
        raise AssertionError(f"gave up waiting for {what}")


def weir(*arguments, stdin=""):
    return subprocess.run([WEIR, *map(str, arguments)], input=stdin, capture_output=True, text=True, timeout=PATIENCE)


def connect(address):
    host, port = address.rsplit(":", 1)
    return socket.create_connection((host, int(port)), timeout=PATIENCE)


def is_listening(address):
    try:
        connect(address).close()
        return True
    except ConnectionError:
        return False


def http_get(address, path, tls=None, body=None):
    """Returns the status and the body. With a body of its own the request is a POST."""
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    try:
        with direct.open(f"{'https' if tls else 'http'}://{address}{path}", body, timeout=PATIENCE) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def stop(process):
    """Returns the exit status."""
    process.terminate()
    try:
        return process.wait(PATIENCE)
    finally:
        process.kill()


class Subscriber:
    """A `weir sub` whose lines are read as they come."""

    def __init__(self, process):
        self.process, self.lines = process, queue.Queue()
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        with self.process.stdout as output:
            for line in output:
                if line.endswith("\n") or self.process.wait() != -signal.SIGKILL:  # A kill can cut the last line short.
                    self.lines.put(json.loads(line))
        self.lines.put({"type": "ended"})

    def next(self):
        while (line := self.lines.get(timeout=PATIENCE))["type"] == "status":
            pass
        return line

    def change(self, op, number, selector=None):
        """Returns the next line, which is the answer unless events were waiting."""
        print(json.dumps({"op": op, "id": number} | ({"filter": selector} if selector else {})),
              file=self.process.stdin, flush=True)
        return self.next()

    def events(self, count):
        """The attributes of the next events."""
        lines = [self.next() for _ in range(count)]
        assert all(line["type"] == "event" for line in lines), lines
        return [line["attributes"] for line in lines]


class WeirTest(unittest.TestCase):
    """Gives each test a folder and ports of its own, and ends all that it started."""

    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="weir-test-")))
        self.port = self.reserve_ports()
        self.addCleanup(self.keep_logs)
        self.addCleanup(self.check_logs)

    def reserve_ports(self):
        """Twenty ports below those that the kernel hands out. Holding the last keeps other tests off them all."""
        while True:
            port = random.randrange(10_000, 30_000, 20)
            try:
                self.enterContext(socket.create_server(("127.0.0.1", port + 19)))
                return port
            except OSError:
                continue

    @contextlib.contextmanager
    def expected_to_fail(self, message):
        """Marks the check that shows a bug in docs/known-issues.md. It must fail, and with a message that matches."""
        try:
            yield
        except AssertionError as failure:
            if not re.search(message, str(failure)):
                raise
        else:
            self.fail("This known issue did not show. If it is fixed, make its check an ordinary one.")

    def pass_for_a_power_cut(self):
        """Reseals the copied folders of a stopped `weir up`, so that only its clients can reveal a loss, as after a rollback of blocks."""
        result = weir("restore", "--plan", self.folder / "cluster", "--moved")
        self.assertEqual(result.returncode, 0, result.stderr)

    def keep_logs(self):
        """Copies the logs to the folder that WEIR_TEST_LOGS names. CI keeps that if the case fails."""
        if "WEIR_TEST_LOGS" in os.environ:
            for log in [*self.folder.rglob("*.log"), *self.folder.glob("etcd-*.txt")]:
                copy = Path(os.environ["WEIR_TEST_LOGS"]) / self._testMethodName / log.relative_to(self.folder)
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copyfile(log, copy)

    def check_logs(self):
        for log in self.folder.rglob("*.log"):
            text = log.read_text(errors="replace")
            for sign in CRASH_SIGNS:
                self.assertFalse(sign in text, f"{log.name}: {text[max(0, text.find(sign) - 500):][:5000]}")

    def spawn(self, *command, **streams):
        with open(self.folder / "processes.log", "a") as log:
            defaults = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            process = subprocess.Popen(list(map(str, command)), text=True, **defaults | streams)
        self.addCleanup(stop, process)
        return process

    def up(self, *options):
        """Starts a cluster in this test's folder, or resumes it. Sets `launcher`, `process`, `brokers` and `etcd`."""
        launcher = Launcher(WEIR, self.folder / "cluster", spawn=self.spawn)
        try:
            launcher.up("--base-port", self.port, *options, limit=PATIENCE)
        except RuntimeError as failure:
            self.fail(f"{failure}: {(self.folder / 'processes.log').read_text()}")
        self.process = launcher.supervisor
        self._use(launcher)

    def adopt(self, description):
        """Makes the cluster of that cluster.json this test's own."""
        launcher = Launcher(WEIR, description.parent, spawn=self.spawn)
        launcher.describe()
        self._use(launcher)

    def _use(self, launcher):
        self.launcher, self.brokers = launcher, launcher.brokers
        self.etcd, self.etcd_tls = list(launcher.etcd.values()), launcher.etcd_tls()

    def ask_etcd(self, member, path, question):
        """The question must bear repeating, since it is asked again if it meets an election."""
        replies = []

        def is_available():
            replies.append(http_get(member["client"], path, self.etcd_tls, json.dumps(question).encode()))
            return replies[-1][0] != http.HTTPStatus.SERVICE_UNAVAILABLE

        poll(is_available, PATIENCE, 0.05)
        status, answer = replies[-1]
        self.assertEqual(status, 200, answer)
        return json.loads(answer)

    def init(self, plan):
        """Founds a planned cluster, whose machines have been started."""
        self.assertIn("is founded", Launcher(WEIR, plan).init(limit=PATIENCE))

    def await_health(self):
        for name, broker in self.brokers.items():
            if not poll(lambda: is_healthy(WEIR, broker["client"], PATIENCE), PATIENCE, 0.05):
                status = weir("status", "--server", broker["client"])
                self.fail(f"gave up waiting for health at {name}: {status.stdout}{status.stderr}")

    def await_logs_at_home(self):
        """A broker that is held up as the cluster starts loses its logs for some seconds, and the cluster is healthy meanwhile."""
        def are_home():
            placed = holders(json.loads(weir("status", "--json", "--server", self.brokers["a1"]["client"]).stdout))
            groups = {log: primary for log, (primary, _) in placed.items() if log.startswith("sessions-")}
            return placed.get("stream-0") == ("a1", "a2") and all(log.startswith(f"sessions-{groups[log]}-") for log in groups)

        self.await_health()
        wait_until(are_home, "the first stream and the session groups to be at home")

    def kill(self, name):
        os.kill(self.brokers[name]["pid"], 0)  # Fails the test if it has gone by itself.
        self.assertTrue(self.launcher.kill(name, limit=PATIENCE, step=0.05), f"gave up waiting for {name} to die")

    def resume(self, via, session, *options):
        process = self.spawn(WEIR, "sub", "--server", self.brokers[via]["client"], "--session", session, "--json",
                             "--stdin", *options, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        return Subscriber(process)

    def subscribe(self, via, session, selector):
        subscriber = self.resume(via, session)
        self.assertEqual(subscriber.change("subscribe", 1, selector), {"type": "ack", "op": "subscribe", "id": 1})
        return subscriber

    def publish(self, via, events, name="feed"):
        result = weir("pub", "--server", self.brokers[via]["client"], "--name", name, "--json",
                      stdin="".join(json.dumps(event) + "\n" for event in events))
        self.assertEqual(result.returncode, 0, result.stdout[-500:] + result.stderr[-500:])
        self.assertEqual([json.loads(line)["type"] for line in result.stdout.splitlines()], ["ack"] * len(events))
