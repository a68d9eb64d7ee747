"""This build's commands accept brokers of 0.3.0. Whatever they ask of one is honoured, or is refused with nothing done."""

import json
import re
import subprocess

import harness
from harness import stop, weir
from release_harness import THIRD_RELEASE, UpgradeTest, main

# The options that the release lacks. Add a new one here, and if a broker must know of it, give it a test below.
NO_BROKER_SEES = {"pub": "--columns --comments --explode --set --short-rows --skip --wrap", "sub": "--columns --format",
                  "tenant delete": "--keep-ownerless"}
TESTED = {"pub": "--key-ttl --sequence-epoch",
          "sub": "--gap-lines",  # In released_clients_test.py, with --accept-gap.
          "tenant delete": "--drop-ownerless",
          "tenant add": "--expires --label --may-publish --sessions", "tenant issue": "--expires --label --sessions",
          "tenant set": "--may-publish --no-may-publish"}
COMMANDS = ["pub", "sub", "explain", "drain", "recover", "rebuild-etcd", "session list", "session show", "session delete",
            "tenant add", "tenant set", "tenant issue", "tenant revoke", "tenant delete", "tenant list"]


def options_of(command):
    return set(re.findall(r"^  (?:-\w,)?(--[a-z-]+)", weir(*command.split(), "--help").stdout, re.MULTILINE))


class BrokersOfTheLastRelease(UpgradeTest):
    release = THIRD_RELEASE

    def start_the_release(self, *options):
        with self.released():
            self.up("--brokers", 2, *options)
        self.server = self.brokers["a1"]["client"]

    def ask(self, *command, events=()):
        """Returns the lines that it prints, but for those of its status."""
        result = weir(*command, "--json", "--server", self.server, stdin="".join(json.dumps(event) + "\n" for event in events))
        lines = [line for line in map(json.loads, result.stdout.splitlines()) if line["type"] != "status"]
        self.assertEqual(result.returncode, int(any("code" in line for line in lines)), result.stdout + result.stderr)
        return lines

    def start_publisher(self, *options):
        process = self.spawn(harness.WEIR, "pub", "--server", self.server, "--name", "feed", "--json", *options,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        return harness.Subscriber(process)

    def assert_published(self, publisher, number):
        print(json.dumps({"n": number}), file=publisher.process.stdin, flush=True)
        self.assertIn("id", publisher.next())

    def test_every_new_option_is_accounted_for(self):
        for command in COMMANDS:
            with self.released():
                known = options_of(command)
            listed = f"{NO_BROKER_SEES.get(command, '')} {TESTED.get(command, '')}".split()
            self.assertEqual(options_of(command) - known, set(listed), f"weir {command}")

    def test_they_honour_a_sequence_and_a_standby(self):
        self.start_the_release()
        desk, holder = self.subscribe("a1", "desk", "n > 0"), self.start_publisher("--sequence", "n")
        self.assert_published(holder, 1)
        standby = self.start_publisher("--sequence", "n", "--standby")
        print('{"n": 1}', file=standby.process.stdin, flush=True)
        self.assertEqual(standby.next(), {"type": "ack", "duplicate": True})
        stop(holder.process)
        self.assert_published(standby, 2)
        self.assertEqual(desk.events(2), [{"n": 1}, {"n": 2}])

    def test_they_honour_how_a_session_is_opened(self):
        self.start_the_release("--set", "keep=1h")
        desk = self.subscribe("a1", "desk", "n > 0")
        self.assertEqual(self.ask("sub", "--session", "desk", "--create")[-1]["code"], "session_exists")
        self.assertEqual(self.ask("sub", "--session", "never-made", "--resume")[-1]["code"], "no_such_session")
        ids = [line["id"] for line in self.ask("pub", "--name", "feed", events=[{"n": 1}, {"n": 2}])]
        self.assertEqual(desk.events(2), [{"n": 1}, {"n": 2}], "nobody has been fenced")
        self.assertEqual([line["id"] for line in self.ask("sub", "--from", ids[0], "--count", 2, "n > 0") if line["type"] == "event"], ids)

    def test_an_epoch_or_a_time_to_live_is_refused(self):
        self.start_the_release()
        desk = self.subscribe("a1", "desk", "n > 0")
        for options in (["--sequence", "n", "--sequence-epoch", 2], ["--sequence", "n", "--sequence-epoch", 2, "--standby"],
                        ["--key", "n", "--key-ttl", "1h"]):
            with self.subTest(options):
                [ending] = self.ask("pub", "--name", "feed", *options, events=[{"n": 1}])
                self.assertIn("upgrade the brokers", ending["message"])
        self.publish("a1", [{"n": 2}])
        self.assertEqual(desk.events(1), [{"n": 2}])

    def test_that_refusal_fences_nobody_and_raises_no_number(self):
        self.start_the_release()
        holder = self.start_publisher("--sequence", "n")
        self.assert_published(holder, 1)
        for number, options in enumerate((["--sequence-epoch", 2, "--resume-after", 100], ["--key", "n", "--key-ttl", "1h"]), 2):
            [ending] = self.ask("pub", "--name", "feed", "--sequence", "n", *options)
            self.assertIn("upgrade the brokers", ending["message"])
            self.assert_published(holder, number)

    def test_arrays_are_refused(self):
        self.start_the_release()
        self.assertEqual([line["code"] for line in self.ask("pub", events=[{"tags": ["halt"]}])], ["invalid_event"])
        desk = self.subscribe("a1", "desk", "n > 0")
        for selector in "'halt' IN tags", "tags[0] = 'halt'":
            self.assertEqual(desk.change("modify", 1, selector).get("code"), "invalid_filter")

    def test_no_tenant_is_said_to_be_kept_out(self):
        with self.released():
            self.up_secure()
            self.tenant("add", "acme")
        self.assertNotIn("kept out", self.tenant("list"))

    def test_terms_that_they_would_ignore_are_refused(self):
        with self.released():
            self.up_secure()
            self.tenant("add", "acme")
        before = self.tenant("list")
        for command in (("add", "rival", "--may-publish", "n = 1"), ("add", "rival", "--label", "x"), ("issue", "acme", "--expires", "1h"),
                        ("issue", "acme", "--sessions", "gui"), ("set", "acme", "--may-publish", "n = 1"), ("set", "acme", "--no-may-publish")):
            self.assert_refused(weir("tenant", *command, "--server", self.server), "earlier release")
        self.assertEqual(re.findall("credentials: .*", self.tenant("list")), re.findall("credentials: .*", before))
        self.assertEqual(self.ask("pub", events=[{"n": 1}])[0]["type"], "ack", "a generated name is a public one like any other")

    def test_a_tenant_is_not_deleted_without_the_last_values_that_are_to_go(self):
        with self.released():
            self.up_secure()
            self.tenant("add", "acme")
        self.assert_refused(weir("tenant", "delete", "acme", "--drop-ownerless", "feed", "--server", self.server), "not yet deleted")
        self.assertIn("acme", self.tenant("list"))


if __name__ == "__main__":
    main()
