"""The commands and files that the documents show do what they say when pasted.

They use the default ports, so this runs in a network namespace of its own. Only folders, host names, a load's size and seed,
and the patience of brokers are changed. Every block of code in the documents must be listed here, so a new one cannot be forgotten.
"""

import json
import os
import re
import select
import shlex
import signal
import subprocess
import sys
import textwrap
import unittest
from pathlib import Path

import network_faults
from harness import PATIENCE, WEIR, WeirTest, connect, http_get, wait_until, weir

ROOT = Path(__file__).resolve().parents[2]
READMES = [ROOT / folder / "README.md" for folder in (".", "clients/python", "bench/generator", "src/gateway", "src/matching/filter",
                                                      "src/protocol/client")]
DOCUMENTS = [path.read_text() for path in (*READMES, ROOT / "src/protocol/schema/stored.md", *ROOT.glob("docs/**/*.md"))]
FENCED_OR_INDENTED = re.compile(r"^```(?!mermaid)\w+\n([\s\S]*?)^```|^```mermaid[\s\S]*?^```|(?<=\n\n)((?: {4}.*\n)+)", re.MULTILINE)


def blocks_of(text):
    return [textwrap.dedent(fenced or indented) for fenced, indented in FENCED_OR_INDENTED.findall(text) if fenced or indented]


BLOCKS = [found for text in DOCUMENTS for found in blocks_of(text)]
TUTORIAL = blocks_of((ROOT / "docs/tutorial.md").read_text())  # It is pasted whole.

# Each block is known by how it begins.
PASTED = {
    "demo": "make demo", "up": "build/weir up", "sub": "$ build/weir sub", "pub": "$ build/weir pub", "stomp": "import stomp",
    "explain": "$ weir explain --session alarms", "queries": "histogram_quantile", "selector": "symbol IN", "selectors": "room IN",
    "bench": "weir up --dir demo", "shards": "weir bench --cluster cluster.json --shard",
    "secure": "weir up --secure", "tenants": "weir tenant add TENANT", "security": "[security]",
    "standby": "weir pub --name exchange",
    "screen": "weir pub --name quotes", "snapshot": '{"type": "snapshot"', "left": '{"type": "left"',
    "outside": "advertise = ",
    "inventory": "[[site]]", "machine": "[[machine]]", "plan": "weir plan", "broker": 'name = "east-4"', "member": 'name = "etcd-1"',
}
ELSEWHERE = [
    "weir::Client client",  # snippets_test.py
    "make packages", "import weir\n", "import asyncio",  # python_client_test.py
    "make\ncmake --install", "find_package(weir",  # The test installed_package
    "weir rebuild-etcd",  # etcd_loss_test.py
    "weir backup --out",  # backup_command_test.py
    "weir restore --plan",  # restore_command_test.py
    "weir recover --site",  # sites_test.py
    "bench/field/machine", "net.core.somaxconn",  # These need real machines.
]
NOT_TO_BE_RUN = ["weir up --dir DIR", "clients.tsv", "disjunction =", "Published now", "pass  stream-0", "client    ",
                 'Open{1, "desk"', "source    "]
# A stream that moves makes its IDs jump, and the transcripts show IDs. So only a broker that is killed may lose its logs.
PATIENT = " --set heartbeat_timeout=10s --set slow_disk=1h"


def block(name):
    [found] = [text for text in BLOCKS if text.startswith(PASTED[name])]
    return found.replace("/tmp/weir", "$PWD/weir")


class Listed(unittest.TestCase):
    def test_every_block_is_accounted_for(self):
        known = (*PASTED.values(), *ELSEWHERE, *NOT_TO_BE_RUN)
        self.assertEqual([text for text in BLOCKS if not text.startswith(known) and text not in TUTORIAL], [])

    def test_every_command_and_option_that_is_mentioned_exists(self):
        mentions = re.findall(r"(?:`|^ {4}(?:\$ )?|^\$ )(?:build/)?weir ([a-z][a-z-]*)([^`#|\n]*)", "\n".join(DOCUMENTS), re.MULTILINE)
        self.assertGreater(len(mentions), 50)
        helps = {}
        for command, rest in mentions:
            words = (command, *re.findall(r"^ ([a-z]+)\b", rest)) if command == "tenant" else (command,)
            if words not in helps:
                helps[words] = weir(*words, "--help").stdout
            for text in (f"Usage: weir {' '.join(words)}", *re.findall(r"--[a-z-]+", rest)):
                self.assertIn(text, helps[words], f"weir {command}{rest}")


@unittest.skipIf(b"san.so" in subprocess.run(["ldd", WEIR], capture_output=True).stdout,
                 "other tests run the same commands under the sanitizers")
class Pasted(WeirTest):
    def setUp(self):
        super().setUp()
        (self.folder / "build").symlink_to(Path(WEIR).resolve().parent)

    def start(self, commands):
        """Pastes commands into a shell, which stops at the first that fails. Returns it, and the file of its output."""
        output = self.folder / f"shell-{len(list(self.folder.glob('shell-*')))}.log"
        variables = os.environ | {"PATH": f"{self.folder / 'build'}:{os.environ['PATH']}"}
        script = f"trap 'status=$?; kill $(jobs -p) 2>/dev/null || :; wait; exit $status' EXIT\n{commands}"
        lifeline, inherited = os.pipe()
        with open(output, "w") as file:
            shell = subprocess.Popen(["bash", "-ec", script], cwd=self.folder, env=variables, stdin=subprocess.PIPE,
                                     stdout=file, stderr=file, pass_fds=[inherited], process_group=0)
        os.close(inherited)
        self.addCleanup(self.end, shell, lifeline)
        return shell, output

    def end(self, shell, lifeline):
        """The next test needs the same ports. So this waits for the end of a pipe, which all that the shell started has."""
        if shell.poll() is None:
            os.killpg(shell.pid, signal.SIGTERM)
        shell.stdin.close()
        shell.wait(PATIENCE)
        has_ended = select.select([lifeline], [], [], PATIENCE)[0]
        os.close(lifeline)
        self.assertTrue(has_ended)

    def paste(self, commands):
        shell, output = self.start(commands)
        self.assertEqual(shell.wait(2 * PATIENCE), 0, f"{commands}\n{output.read_text()}")
        return output.read_text()

    def await_listener(self, started, address):
        shell, output = started

        def listens():
            self.assertIsNone(shell.poll(), output.read_text())
            try:
                connect(address).close()
            except OSError:
                return False
            return True

        wait_until(listens, address)

    def await_output(self, started, text, meanwhile=lambda: None):
        shell, output = started

        def has_come():
            self.assertIsNone(shell.poll(), output.read_text())
            meanwhile()
            return text in output.read_text()

        wait_until(has_come, text)

    def follow(self, transcript):
        """Runs each command that follows a `$ `, and compares all its output with the lines below it, where `...` is any lines.

        One whose output ends with `^C` runs in another terminal, from when its filter is in force until the next has ended.
        """
        running = None
        for command, shown in re.findall(r"^\$ (.*)\n((?:[^$].*\n)*)", transcript, re.MULTILINE):
            if shown.endswith("^C\n"):
                # The shell gives way, since it would pass the signal on, and a second one ends `weir sub` before it has closed.
                running = self.start(f"exec {command}"), shown.removesuffix("^C\n")
                self.await_output(running[0], "is complete" if "--snapshot" in command else "is in force")
                continue
            self.assert_shown(self.paste(command), shown)
            if running:
                (shell, output), shown = running
                self.await_output((shell, output), shown.splitlines()[-1])
                shell.send_signal(signal.SIGINT)
                self.assertEqual(shell.wait(PATIENCE), 0, output.read_text())
                self.assert_shown(output.read_text(), shown)
                running = None

    def assert_shown(self, output, shown):
        """A client rightly adds two lines if a broker takes half a second to greet it."""
        output = re.sub(r"weir: \S+: no answer yet; still trying\nweir: connected to \w+ at \S+\n", "", output)
        self.assertRegex(output, r"\A" + re.escape(shown).replace(re.escape("...\n"), r"(.*\n)*") + r"\Z")

    def test_the_tutorial(self):
        up, *steps = (text.replace("/tmp/tutorial", "$PWD/weir") for text in TUTORIAL)
        self.await_output(self.start(up.strip() + PATIENT), "ready")
        self.follow("".join(steps))

    def test_a_standby(self):
        self.await_output(self.start(block("up")), "ready")
        feed = f"""echo '{{"tick": 1}}' | {block("standby").strip()} --json"""
        self.assertNotIn('"duplicate": true', self.paste(feed))
        self.assertIn('"duplicate": true', self.paste(feed))

    def test_the_screen_of_last_values(self):
        self.start(block("up"))
        wait_until((self.folder / "weir/cluster.json").exists, "cluster.json")
        publish, subscribe = block("screen").splitlines()
        (self.folder / "quotes.jsonl").write_text('{"symbol": "AAB", "price": 101.25}\n')
        self.paste(publish)
        screen = self.start(f"{subscribe} --json")
        self.await_output(screen, "snapshot_end")
        (self.folder / "quotes.jsonl").write_text('{"symbol": "AAB", "price": 99}\n')
        self.paste(publish)
        self.await_output(screen, '"key": {"symbol": "AAB"}}\n')

        def fields(text):
            return [list(json.loads(line)) for line in text.splitlines()]

        self.assertEqual(fields(screen[1].read_text())[-3:], fields(block("snapshot") + block("left")))

    def test_the_readme_and_what_needs_its_cluster(self):
        up, said = self.start(block("up").strip() + PATIENT)
        wait_until(lambda: (self.folder / "weir/cluster.json").exists() or up.poll() is not None, "cluster.json")
        self.assertIsNone(up.poll(), said.read_text())
        self.adopt(self.folder / "weir/cluster.json")
        self.follow(block("sub") + block("pub"))

        self.paste(block("plan").splitlines()[-1].replace("--plan plan", "--plan weir"))

        (self.folder / "snippet.py").write_text(block("stomp"))
        self.await_output(self.start(f"{sys.executable} -u snippet.py"), "any body")

        alarms = self.subscribe("a1", "alarms", "room = 'lab' AND celsius >= 30")
        shell, said = self.start(block("explain").splitlines()[0].removeprefix("$ "))
        shell.wait(PATIENCE)
        self.assertIn("Published now, the event would not be delivered.", said.read_text())
        for selector in (block("selector") + block("selectors")).splitlines():
            self.assertEqual(alarms.change("modify", 1, selector)["type"], "ack", selector)

        metrics = http_get(self.brokers["a1"]["http"], "/metrics")[1]
        rules = "".join(f"  - record: query{number}\n    expr: {query}\n" for number, query in enumerate(block("queries").splitlines()))
        (self.folder / "rules.yml").write_text(f"groups:\n- name: pasted\n  rules:\n{rules}")
        self.paste("promtool check rules rules.yml")
        for name in re.findall(r"weir_\w+", block("queries")):
            self.assertIn(name, metrics)

    def test_the_demo(self):
        self.assertIn("scripts/demo $(BUILD)/weir", (ROOT / "Makefile").read_text())
        self.paste(f"DEMO_SECONDS=1 DEMO_SCALE=0.001 {shlex.quote(str(ROOT / 'scripts/demo'))} build/weir --seed 1")

    def test_the_benchmark(self):
        alone = block("bench").replace("--scale 0.1 --seconds 30", "--scale 0.001 --seconds 1 --seed 1")
        first, second, _, merge = block("shards").replace("/12 ", "/2 ").replace("load0", "127.0.0.1").splitlines()
        first = first.replace("--seconds 180", "--scale 0.001 --seconds 1 --seed 2")
        self.paste(f"{alone}\ncd demo\n{first} & first=$!\n{second}\nwait $first\n{merge}")

    def test_a_secure_cluster(self):
        secure = self.start(block("secure"))
        operator = "export WEIR_CA=weir/tls/ca.pem WEIR_CREDENTIAL=@weir/private/operator.credential\n"
        credential = self.folder / "acme.credential"
        wait_until(lambda: credential.exists() and credential.read_text() or secure[0].poll() is not None, "the credential")
        publish = """echo '{"venue": "north", "price": 101}' | weir pub --credential @acme.credential"""
        self.await_output(secure, "price=101", meanwhile=lambda: self.paste(operator + publish))
        self.paste(operator + re.sub(r"\[.*?\]|\.\.\.", "", block("tenants").replace("TENANT ...", "TENANT --rights publish"))
                   .replace("TENANT", "zenith"))

    def test_a_plan_and_its_files(self):
        (self.folder / "sites.toml").write_text(f'data = "{self.folder}/data"\n{block("inventory")}')
        plan, node, _ = block("plan").splitlines()  # `weir init` is pasted beside the README's cluster.
        self.paste(f"{plan}\ncp -r plan/hosts/10.1.0.4 etc")
        self.paste("for host in 10.1.0.1 10.1.0.4; do PATH=$PATH:/usr/sbin ip address add $host/32 dev lo; done")
        self.await_listener(self.start(node.replace("/etc/weir", "etc")), "10.1.0.4:7402")

        (self.folder / "etc/brokers/pasted.txt").write_text(block("broker") + block("security").replace('"..."', f'"{"0" * 64}"'))
        self.paste("weir broker --config etc/brokers/pasted.txt --check")
        member = self.folder / "plan/hosts/10.1.0.1/etcd/pasted.txt"
        member.write_text(block("member").replace("/var/lib/weir", str(self.folder / "data")))
        self.await_output(self.start(f"weir etcd --config {member}"), "etcd_waiting")  # For the other members.

        (self.folder / "sites.toml").write_text(block("inventory") + block("machine"))
        self.paste("weir plan sites.toml --out machines && test -d machines/hosts/rack3")
        (self.folder / "sites.toml").write_text(block("outside") + block("inventory"))
        self.paste("weir plan sites.toml --out outside && grep -qr md.example.org:7400 outside/hosts")


if __name__ == "__main__":
    network_faults.main()
