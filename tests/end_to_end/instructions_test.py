"""Input that is slightly wrong is honoured or refused, and never taken for something else."""

import json
import unittest

from harness import WeirTest, weir


class Instructions(WeirTest):
    def setUp(self) -> None:
        super().setUp()
        self.up("--brokers", 2, "--sites", 1)
        self.server = self.brokers["a1"]["client"]

    def codes(self, text: str, *options: object) -> list[str]:
        result = weir("pub", "--server", self.server, "--json", *options, stdin=text)
        codes = [json.loads(line).get("code", "ok") for line in result.stdout.splitlines()]
        self.assertEqual(result.returncode == 0, set(codes) == {"ok"}, result)
        return codes

    def test_a_deletion_that_is_acknowledged_has_deleted_its_key(self) -> None:
        named = ("--name", "quotes")
        keyed = (*named, "--key", "symbol")
        self.assertEqual(self.codes("symbol,price\nAAB,1\nKQ,2\nZZ,3\n", *keyed, "--csv"), ["ok"] * 3)
        for options, event in ((keyed, {"symbol": "KQ", "$delete": "true"}), (keyed, {"symbol": "KQ", "$delete": 1}),
                               (keyed, {"symbol": "KQ", "$Delete": True}), (named, {"Symbol": "KQ", "$delete": True}),
                               (("--name", "other"), {"symbol": "KQ", "$delete": True}), ((), {"symbol": "KQ", "$delete": True})):
            self.assertEqual(self.codes(json.dumps(event), *options), ["invalid_event"], (options, event))
        self.assertEqual(self.codes("symbol,price,$delete\nAAB,,1\nZZ,4,0\nKQ,,yes\n", *named, "--csv"), ["ok", "ok", "invalid_event"])
        desk = self.resume("a1", "desk", "--snapshot", "TRUE")
        self.assertEqual(desk.next()["type"], "ack")
        rows = []
        while (line := desk.next())["type"] == "snapshot":
            rows.append(line["attributes"])
        self.assertCountEqual(rows, [{"symbol": "KQ", "price": 2}, {"symbol": "ZZ", "price": 4, "$delete": False}])

    def test_a_table_arrives_with_its_columns_or_not_at_all(self) -> None:
        desk = self.subscribe("a1", "desk", "TRUE")
        titled = "Closing prices\nMarch\n\nsymbol;price\nAAB;1.5\n"
        self.assertEqual(self.codes(titled, "--csv"), ["invalid_event"])
        for table, options in ((titled, ["--skip", 2]), (titled, ["--skip", 4, "--columns", "symbol,price"]),
                               (",symbol,price\n0,AAB,1.5\n", []), ("0\tAAB\t1.5\n", ["--columns", ",symbol,price"])):
            self.assertEqual(self.codes(table, "--csv", *options), ["ok"], table)
            self.assertEqual(desk.events(1), [{"symbol": "AAB", "price": 1.5}], table)
        for option in ("--skip=1", "--columns=a"):
            self.assertIn("need --csv", weir("pub", "--server", self.server, option, stdin="{}").stderr)

    def test_a_table_is_not_skipped_whole(self) -> None:
        self.assertEqual(self.codes("symbol,price\nAAB,1.5\n", "--csv", "--skip", 3), ["invalid_event"])
        for text in ("", "symbol,price\n"):
            self.assertEqual(weir("pub", "--server", self.server, "--csv", "--skip=1", "--columns=a,b", stdin=text).returncode, 0)

    def test_a_count_is_not_negative(self) -> None:
        for arguments in (("pub", "--csv", "--skip=-1"), ("sub", "--count=-1", "--list")):
            result = weir(*arguments, "--server", self.server, stdin="a\n1\n")
            self.assertIn("must not be negative", result.stderr)
            self.assertEqual(result.returncode, 2)

    def test_a_wrong_argument_is_shown_without_its_control_characters(self) -> None:
        for arguments in (("\x1b[2J",), ("status", "a = '\x1b[2J'"), ("pub", "--skip", "\x1b[2J")):
            complaint = weir(*arguments).stderr
            self.assertIn("\\x1b[2J", complaint)
            self.assertNotIn("\x1b", complaint)


if __name__ == "__main__":
    unittest.main()
