"""What editors add unseen changes no secret, and what users wrote never commands a terminal."""

import base64
import os
import unittest
from pathlib import Path
from unittest import mock

from harness import WeirTest, stop, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket

BOM = "\ufeff"


class Secrets(SecureTest):
    def test_a_credential_is_the_same_however_it_was_saved_and_however_it_arrives(self) -> None:
        self.up_secure()
        credential, broker = self.tenant("add", "acme", "--rights", "publish,monitor"), self.brokers["a1"]
        file = self.folder / "credential"
        file.write_text(credential)
        for given in (credential + "\n", f"{BOM}{credential}\r\n", f" {credential} ", f"@{file}\r"):
            self.assertEqual([line["type"] for line in self.answers(given, [{}])], ["ack"], repr(given))
        with mock.patch.dict(os.environ, WEIR_CA=self.ca + "\r"):
            self.assertEqual([line["type"] for line in self.answers(credential, [{}])], ["ack"])
        self.assertEqual(StompSocket(self, broker["stomp"], f"{BOM}{credential} ").greeting[""], "CONNECTED")
        basic = "Basic " + base64.b64encode(f"acme:{credential}\n".encode()).decode()
        self.assertEqual(self.https(broker["http"], "/metrics", basic)[0], 200)
        for given, words in ((f'"{credential}"', "quotes"), (credential[:-1], "cut short"), ("\n", "cannot read a credential")):
            self.assertIn(words, self.answers(given, [{}])[-1]["message"])

    def test_each_authority_of_a_joined_file_is_trusted(self) -> None:
        self.up_secure()
        (self.folder / "sites.toml").write_text('site = [{name = "east", brokers = ["127.7.1.{1..3}"]}]')
        self.assertEqual(weir("plan", self.folder / "sites.toml", "--out", self.folder / "other").returncode, 0)
        other, joined = next((self.folder / "other").rglob("ca.pem")), self.folder / "joined.pem"
        joined.write_bytes("".join(BOM + Path(file).read_text() for file in (other, self.ca)).replace("\n", "\r\n").encode())
        result = weir("tenant", "list", "--server", self.server, "--ca", joined)
        self.assertEqual(result.returncode, 0, result.stderr)
        joined.write_text(Path(self.ca).read_text(), encoding="utf-16")
        self.assert_refused(weir("tenant", "list", "--server", self.server, "--ca", joined), "it is not PEM")


class Printing(SecureTest):
    def test_no_command_prints_a_users_control_characters(self) -> None:
        self.up_secure()
        text = "one\nforged \x1b[31m\x7f"
        server = ("--server", self.server)
        credential = self.tenant("add", "acme", "--rights", "publish,subscribe", "--entitlement", f"note <> 'x{text}'")
        stop(self.listen(credential, "desk", f"note = '{text}'").process)
        self.answers(credential, [{"note": text, "other": "\x9b\u202e", text: 1}])
        as_acme = (*server, "--credential", credential)
        for command, lines in ((("sub", *as_acme, "--session", "desk", "--list", "--count", 1), ""),
                               (("session", "show", "desk", *as_acme), ""), (("tenant", "list", *server), ""),
                               (("sub", *as_acme, f"note = = '{text}'"), ""),
                               (("pub", *as_acme), '{"one\\nforged \\u001b": [1e400]}')):
            result = weir(*command, stdin=lines)
            said = result.stdout + result.stderr
            self.assertIn("forged", said, command[0])
            self.assertNotRegex(said, "\nforged|[\x1b\x9b\x7f\u202e]", command[0])


class Addresses(WeirTest):
    def test_a_server_that_could_never_be_reached_is_refused(self) -> None:
        for server, words in (("127.0.0.1", "has no port"), (f"tcp://127.0.0.1:{self.port}", "is a URL"), ("[::1]", "has no port"),
                              ("127.0.0.1:99999", "from 1 to 65535"), (f"127.0.0.1:{self.port} 127.0.0.2:{self.port}", "several")):
            for command in (["pub", "{}"], ["sub", "TRUE"], ["status"], ["session", "delete", "desk"]):
                result = weir(*command, "--server", server)
                self.assertNotEqual(result.returncode, 0)
                self.assertIn(words, result.stdout + result.stderr, command)

    def test_a_plan_refuses_the_address_of_no_one_machine(self) -> None:
        for host in ("0.0.0.0", "[::]:7400"):
            (self.folder / "sites.toml").write_text(f'site = [{{name = "east", brokers = ["127.7.1.1", "127.7.1.2", "{host}"]}}]')
            result = weir("plan", self.folder / "sites.toml", "--out", self.folder / "plan")
            self.assertEqual(result.returncode, 1)
            self.assertIn("no one machine", result.stderr)


if __name__ == "__main__":
    unittest.main()
