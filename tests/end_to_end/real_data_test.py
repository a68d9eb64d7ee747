"""Tables and JSON as other programs write them are published whole, or refused with the place of the fault."""

import json
import unittest
from pathlib import Path

from harness import WeirTest, weir

QUOTES = (Path(__file__).resolve().parents[2] / "examples" / "quotes.csv").read_text()


class RealData(WeirTest):
    def setUp(self):
        super().setUp()
        self.up("--brokers", 2, "--sites", 1)

    def answers(self, text, *options):
        result = weir("pub", "--server", self.brokers["a1"]["client"], "--json", *options, stdin=text)
        answers = [json.loads(line) for line in result.stdout.splitlines()]
        self.assertEqual(result.returncode, int(any(answer["type"] != "ack" for answer in answers)), result.stderr)
        return [answer.get("message", "ack") for answer in answers]

    def test_a_tables_cells_are_matched_by_their_types(self):
        subscriber = self.subscribe("a1", "desk", "bid > 100 AND ask IS NULL OR venue = 'north, dark'")
        for text in QUOTES, "\ufeff" + QUOTES.replace("\n", "\r\n") + ",,,,,,\r\n":
            self.assertEqual(self.answers(text, "--csv", "--types", "at:time"), ["ack"] * 3)
            first, second = subscriber.events(2)
            self.assertEqual((first["symbol"], first["at"]), ("AAC", 1_799_400_600_250_000_000))
            self.assertEqual(second, {"symbol": "AAD", "venue": "west", "bid": 1250.5, "size": 40, "halted": True, "at": 1_799_400_601_000_000_000})

    def test_a_refusal_names_the_line_and_the_attribute(self):
        answers = self.answers('note,size\n"two\n\nlines",1\nx,"1,300"\ny,2\n"open,3\n', "--csv")
        self.assertEqual(answers[::2], ["ack", "ack"])
        self.assertIn('line 5: the value of "size", "1,300", is not a plain number', answers[1])
        self.assertEqual(answers[3:], ["line 7: a quote is not closed"])
        self.assertEqual(self.answers('\n{"leg": {"sizes": [1e400]}}\n'), ['line 2: an element of "leg.sizes" does not fit a double'])

    def test_nested_objects_can_be_filtered_on(self):
        subscriber = self.subscribe("a1", "desk", "leg.size > 4 AND note IS NULL")
        self.assertEqual(self.answers('{"leg": {"size": 5}, "note": null}\n'), ["ack"])
        self.assertEqual(subscriber.events(1), [{"leg.size": 5}])

    def test_no_part_of_a_json_array_is_published(self):
        for text in '[\n{"n": 1},\n{"n": 2}\n]\n', '[{"n": 1},\n{"n": 2}\n]\n':
            self.assertTrue(all("one JSON array" in answer for answer in self.answers(text)), text)


if __name__ == "__main__":
    unittest.main()
