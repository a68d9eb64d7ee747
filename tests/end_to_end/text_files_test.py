"""A byte order mark, CRLF and blank lines change nothing in any file or input."""

import json
import os
import unittest

from harness import stop, weir
from secure_harness import SecureTest


def as_an_editor_saves(text):
    return "\ufeff" + text.replace("\n", "\r\n") + "\r\n"


class TextFiles(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=3)

    def test_every_line_of_input_that_is_not_blank_gets_one_answer(self):
        subscriber = self.session(self.operator, "desk")
        subscriber.process.stdin.write(as_an_editor_saves('{"op": "subscribe", "id": 1, "filter": "n > 0"}\n'))
        self.assertEqual(subscriber.change("subscribe", 2, "n < 0"), {"type": "ack", "op": "subscribe", "id": 1})
        self.assertEqual(subscriber.next(), {"type": "ack", "op": "subscribe", "id": 2})

        joined = as_an_editor_saves('{"n": 1}\n \n') + as_an_editor_saves('{"n": 2}\n') + '{"n": 3}'
        published = weir("pub", "--server", self.server, "--json", stdin=joined)
        self.assertEqual([json.loads(line)["type"] for line in published.stdout.splitlines()], ["ack"] * 3)
        self.assertEqual(published.returncode, 0)
        self.assertEqual([subscriber.next()["attributes"] for _ in range(3)], [{"n": 1}, {"n": 2}, {"n": 3}])
        self.assertIn("line 3", weir("pub", "--server", self.server, stdin="\n\nnonsense\n").stdout)

    def test_brokers_start_after_an_editor_has_saved_all_its_files(self):
        description = json.loads((self.plan / "cluster.json").read_text())
        stop(self.process)
        files = [file for file in self.plan.rglob("*") if file.suffix in (".toml", ".pem", ".key", ".credential")]
        self.assertGreater(len(files), 10)
        for file in files:
            file.write_bytes(as_an_editor_saves(file.read_text()).encode())
        processes = [self.spawn(*process["command"]) for process in description["etcd"] + description["brokers"]]
        os.environ["WEIR_CREDENTIAL"] = f"@{self.plan}/private/operator.credential"
        self.await_health()
        for process in reversed(processes):
            stop(process)
        self.up("--secure", "--brokers", 3, "--sites", 1)
        self.await_health()

    def test_a_credential_in_another_encoding_is_named(self):
        file = self.folder / "wide.credential"
        file.write_text(self.operator, encoding="utf-16")
        self.assert_refused(weir("pub", "--server", self.server, "--credential", f"@{file}", "{}"), "is not UTF-8")


if __name__ == "__main__":
    unittest.main()
