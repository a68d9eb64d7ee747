"""Runs only the etcd members of a plan, each by the command that cluster.json gives for it."""

import base64
import http.client
import json
import shutil
import socket
import time
from pathlib import Path

from harness import WeirTest, wait_until, weir

ALL = ["etcd-1", "etcd-2", "etcd-3"]


def encode(text):
    return base64.b64encode(text.encode()).decode()


class EtcdTest(WeirTest):
    secure = False
    source = None  # The address from which ask() calls.
    hosts = ["127.8.0.{1..3}"]

    def setUp(self):
        super().setUp()
        self.plan()
        self.processes, self.written = {}, {}

    def plan(self, more_of_the_site=""):
        (self.folder / "sites.toml").write_text(f'site = [{{name = "a", brokers = {json.dumps(self.hosts)}{more_of_the_site}}}]')
        result = weir("plan", self.folder / "sites.toml", "--out", self.folder / "plan", "--base-port", self.port,
                      "--data", self.folder / "data", *([] if self.secure else ["--insecure"]))
        self.assertEqual(result.returncode, 0, result.stderr)
        self.adopt(self.folder / "plan" / "cluster.json")
        self.members = {member["name"]: member for member in self.etcd}
        # A peer port takes only a certificate that names the caller's address, as a member's does.
        files = self.folder / "plan" / "hosts" / self.etcd[0]["host"] / "tls"
        if self.etcd_tls:
            self.etcd_tls.load_cert_chain(files / "etcd-1.pem", files / "etcd-1.key")

    # ---- Processes and disks ----

    def start(self, *names):
        for name in names:
            # Not a .log file, which the harness would search for the words that etcd uses when its data is damaged.
            with open(self.folder / f"{name}.txt", "a") as output:
                self.processes[name] = self.spawn(*self.members[name]["command"], stdout=output, stderr=output)
            self.addCleanup(self.processes[name].kill)

    def crash(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def await_trial(self, name):
        """Returns the process ID of the etcd that the launcher runs as its child."""
        pid = self.processes[name].pid
        children = Path(f"/proc/{pid}/task/{pid}/children")
        wait_until(children.read_text, f"the trial of {name}")
        return int(children.read_text().split()[0])

    def start_while_its_port_is_held(self, name):
        """As it is for a while by a predecessor that has been killed."""
        host, port = self.members[name]["client"].split(":")
        with socket.create_server((host, int(port))):
            self.start(name)
            time.sleep(3)

    def output(self, name):
        return (self.folder / f"{name}.txt").read_text(errors="replace")

    def await_output(self, name, words):
        wait_until(lambda: words in self.output(name), f"{name} to say '{words}'")

    def disk(self, name):
        return self.folder / "data" / name

    def back_up(self, name):
        shutil.copytree(self.disk(name), self.folder / "backups" / name)

    def restore(self, name):
        shutil.rmtree(self.disk(name))
        shutil.copytree(self.folder / "backups" / name, self.disk(name))

    # ---- etcd's API ----

    def ask(self, name, call, **request):
        """None if the member does not answer, or refuses."""
        host, port = self.members[name]["client"].split(":")
        if self.etcd_tls:
            connection = http.client.HTTPSConnection(host, port, timeout=2, context=self.etcd_tls, source_address=self.source)
        else:
            connection = http.client.HTTPConnection(host, port, timeout=2)
        try:
            connection.request("POST", f"/v3/{call}", json.dumps(request))
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def await_answer(self, name, call, field, **request):
        """Returns the first reply that has that field."""
        replies = []
        wait_until(lambda: replies.append(self.ask(name, call, **request)) or field in (replies[-1] or {}), f"{name} to give its {field}")
        return replies[-1]

    def write(self, via, prefix, count=20):
        for number in range(count):
            key, value = f"{prefix}-{number}", f"the value of {prefix}-{number}"
            wait_until(lambda: self.ask(via, "kv/put", key=encode(key), value=encode(value)), f"a write at {via}")
            self.written[encode(key)] = encode(value)

    def keys_at(self, name):
        """All but the launchers' own records of where members have moved."""
        reply = self.ask(name, "kv/range", key="AA==", range_end="AA==")
        homes = [encode(f"/weir-etcd/homes/{member}") for member in ALL]
        return reply and {pair["key"]: pair["value"] for pair in reply.get("kvs", []) if pair["key"] not in homes}

    def await_serving(self, *names):
        """The first answer that each gives must have all that was written, and nothing else."""
        for name in names:
            answers = [None]

            def has_answered():
                self.assertIsNone(self.processes[name].poll(), self.output(name)[-3000:])
                answers.append(self.keys_at(name))
                return answers[-1] is not None

            wait_until(has_answered, f"{name} to serve")
            self.assertEqual(answers[-1], self.written, name)

    def ids(self):
        """A member lists the others as it has heard of them, so a read first brings it up to date."""
        self.await_answer("etcd-1", "kv/range", "header", key="AA==")
        return {member["name"]: member["ID"] for member in self.await_answer("etcd-1", "cluster/member/list", "members")["members"]}

    def leader(self):
        """There is none during an election, which a pause of 400 ms is enough to cause."""
        status = self.await_answer("etcd-1", "maintenance/status", "leader")
        return next(name for name, number in self.ids().items() if number == status["leader"])

    def follower(self):
        leader = self.leader()
        return next(name for name in reversed(ALL) if name != leader)

    def found(self):
        self.start(*ALL)
        self.await_serving(*ALL)
        self.write("etcd-1", "first")

    def assert_is_back(self, name):
        """Checks that the member's process is etcd itself by now, has every key, and makes a majority with one other
        member."""
        self.await_serving(name)
        self.assertEqual(Path(f"/proc/{self.processes[name].pid}/comm").read_text(), "etcd\n")
        other = next(member for member in ALL if member != name)
        self.crash(other)
        self.write(name, f"without-{other}", 1)
        self.start(other)
        self.await_serving(*ALL)
