"""Arrays are filtered by their members and positions, and come back as they were sent."""

import json
import random
import subprocess
import unittest

from harness import PATIENCE, WEIR, stop, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket

WORDS = ["halt", "late", "h", "ha", "odd lot", "a rather long word, with a comma", "%", ""]


def element(value, *path):
    try:
        for step in path:
            value = value[step]
    except (KeyError, IndexError):
        return None
    return value


def random_event(dice, n):
    event = {"tags": dice.sample(WORDS, dice.randrange(4)), "bids": [[dice.randrange(90, 110), 1.5] for _ in range(dice.randrange(4))],
             "data": [{"side": dice.choice("BS"), "sizes": dice.sample(range(6), 2)} for _ in range(dice.randrange(3))]}
    return {"n": n} | {name: value for name, value in event.items() if dice.random() < 0.9}


def random_filter(dice):
    word, at, price, size = dice.choice(WORDS), dice.randrange(3), dice.randrange(90, 110), dice.randrange(6)
    return dice.choice([
        (f"'{word}' IN tags", lambda event: word in event.get("tags", [])),
        (f"'{word}' NOT IN tags AND n % 5 = 0", lambda event: word not in event.get("tags", [word]) and event["n"] % 5 == 0),
        (f"bids[{at}][0] > {price}", lambda event: (element(event, "bids", at, 0) or 0) > price),
        (f"bids[0][0] - bids[1][0] = {size}", lambda event: len(bids := event.get("bids", [])) > 1 and bids[0][0] - bids[1][0] == size),
        (f"data[{at}].side = 'B' AND {size} IN data[{at}].sizes",
         lambda event: element(event, "data", at, "side") == "B" and size in event["data"][at]["sizes"]),
        (f"bids[{at}] IS NULL AND tags[0] = '{word}'", lambda event: not element(event, "bids", at) and element(event, "tags", 0) == word)])


class Arrays(SecureTest):
    def pub(self, text, *options):
        result = weir("pub", "--server", self.brokers["a1"]["client"], "--json", *options, stdin=text)
        return [answer.get("message", "ack") for answer in map(json.loads, result.stdout.splitlines())] or result.stderr

    def test_random_filters_agree_with_the_json_live_replayed_and_through_a_crash(self):
        self.up_secure(6, 2)
        self.await_health()
        dice = random.Random(5)
        filters = [random_filter(dice) for _ in range(80)] + [("n < 0", lambda event: event["n"] < 0)]
        events = [random_event(dice, n) for n in range(600)] + [{"n": -1, "tags": ["halt"]}]

        def opened(name, credential):
            session = self.session(credential, name, "b1")
            for number, (selector, _) in enumerate(filters):
                self.assertEqual(session.change("subscribe", number, selector)["type"], "ack", selector)
            return session

        def check(session, allowed):
            for event in filter(allowed, events):
                if matches := [number for number, (_, accepts) in enumerate(filters) if accepts(event)]:
                    line = session.next()
                    self.assertEqual((line["attributes"], sorted(line["subscriptions"])), (event, matches))

        live, entitled = opened("live", self.operator), opened("s", self.tenant("add", "acme", "--entitlement", "'halt' IN tags"))
        stop(opened("away", self.operator).process)
        self.publish("a1", events[:300])
        self.kill("b1")
        self.publish("a1", events[300:])
        check(live, lambda _: True)
        check(entitled, lambda event: "halt" in event.get("tags", []))
        check(self.session(self.operator, "away", "b2"), lambda _: True)

    def test_exchanges_messages_are_exploded_wrapped_and_labelled(self):
        self.up_secure(2, 1)
        desk = self.subscribe("a1", "desk", "venue = 'north'")
        lines = [{"topic": "trades", "data": [{"price": 1.5, "ids": [1, 2]}, {"note": '"],['}, [7], 8], "$payload": "p"},
                 {"topic": "trades", "data": []}, {"topic": "ping", "data": {"at": 3}}, [{"price": 9}]]
        text = "".join(json.dumps(line) + "\n" for line in lines)
        self.assertEqual(self.pub(text, "--explode", "data", "--wrap", "data", "--set", "venue=north", "--set", "day=7"), ["ack"] * 6)
        trade = {"topic": "trades", "$payload": "p"}
        expected = [trade | {"data.price": 1.5, "data.ids": [1, 2]}, trade | {"data.note": '"],['}, trade | {"data": [7]}, trade | {"data": 8},
                    {"topic": "ping", "data.at": 3}, {"data.price": 9}]
        self.assertEqual(desk.events(6), [event | {"venue": "north", "day": 7} for event in expected])

        as_argument = '[{"price": 1},{"price": 2}]'
        self.assertIn("give --wrap", self.pub("", "--set", "venue=north", as_argument)[0])
        self.assertEqual(self.pub("", "--wrap", "data", "--set", "venue=north", as_argument), ["ack"])
        self.assertEqual(desk.events(1), [{"data": [{"price": 1}, {"price": 2}], "venue": "north"}])

        self.assertIn("give --wrap", self.pub("[1]\n")[0])
        self.assertIn("more after the array", self.pub('[1], "venue": "north"\n', "--wrap", "data")[0])
        self.assertIn("'venue' is given twice", self.pub('{"venue": "south"}\n', "--set", "venue=north")[0])
        self.assertIn("--set takes NAME=VALUE", self.pub("{}\n", "--set", "venue"))
        self.assertIn("'data' is given twice", self.pub('{"data": [1, 2], "data": [3]}\n', "--explode", "data")[0])
        numbered = '{"n": 1, "data": [{"n": 1}, {"n": 2}]}\n', "--name", "tape", "--explode", "data", "--sequence"
        self.assertIn("a field of each element", self.pub(*numbered, "n"))
        self.assertEqual(self.pub(*numbered, "data.n"), ["ack"] * 2)
        self.assertIn("--sequence-epoch", self.pub(*numbered, "data.n", "--sequence-epoch", 2**64))
        many = json.dumps({"data": list(range(5000))}) + "\n"
        self.assertIn("more than 3500 elements", self.pub(many)[0])
        self.assertEqual(self.pub(many, "--explode", "data"), ["ack"] * 5000)

    def test_a_table_may_have_short_rows_and_comments(self):
        self.up_secure(2, 1)
        desk = self.subscribe("a1", "desk", "symbol IS NOT NULL")
        table = 'market,symbol,lot\n\n# Futures, by date\nnorth,AAB\nsouth,"A\n#B",5\n'
        self.assertEqual([answer == "ack" for answer in self.pub(table, "--csv")], [False, False, True])
        self.assertEqual(self.pub(table, "--csv", "--short-rows", "--comments"), ["ack"] * 2)
        self.assertEqual(desk.events(3)[1:], [{"market": "north", "symbol": "AAB"}, {"market": "south", "symbol": "A\n#B", "lot": 5}])

    def test_what_sub_formats_is_published_again(self):
        self.up_secure(2, 1)
        events = [{"n": 1, "price": 2.0, "note": '# a, "b"\nc', "ok": True, "$payload": "p"}, {"n": 2, "note": "é"},
                  {"n": 3, "tags": [None, {"k": [1.5]}], "raw": {"$hex": "ff"}}]
        for name in "events", "csv":
            stop(self.subscribe("a1", name, "n > 0").process)
        self.publish("a1", events)
        desk = self.subscribe("a1", "desk", "n > 0")

        def printed(name, *options):
            command = [WEIR, "sub", "--server", self.brokers["a1"]["client"], "--session", name, "--format", name, *options]
            return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)

        lines, table = printed("events", "--count", "3"), printed("csv")
        self.assertEqual((table.returncode, "name the columns" in table.stderr), (1, True))
        self.assertEqual(printed("csv", "--columns", "tags,n", "--count", "1").stdout, '"tags","n"\n"[null,{""k"":[1.5]}]",3\n')
        self.assertEqual(self.pub(lines.stdout), ["ack"] * 3)
        self.assertEqual(desk.events(3), events)
        self.assertEqual(self.pub(table.stdout, "--csv"), ["ack"] * 2)
        self.assertEqual(desk.events(2), events[:2])

    def test_a_stomp_body_is_filtered_if_the_operator_or_the_sender_asks(self):
        self.up_secure(2, 1, "--set", "stomp_json_bodies=true")
        desk = self.subscribe("a1", "desk", "price > 100 OR 'x' IN body OR last")
        body = '{"price": 101,\n "destination": "LHR", "$delete": true, "tags": ["a"]}'

        def send(connect, headers, body):
            sender = StompSocket(self, self.brokers["a1"]["stomp"], self.operator, connect)
            return sender.request("SEND", {"destination": "/topic/t"} | headers, body)

        for connect, headers in ({"json-bodies": "false"}, {}), ({}, {"content-type": "text/xml"}), ({}, {}):
            self.assertEqual(send(connect, headers, body)[""], "RECEIPT")
        as_json = {"content-type": "application/json"}
        self.assertEqual(send({}, as_json, '["x"]')[""], "RECEIPT")
        self.assertEqual(send({}, as_json, '{"price": 101')["code"], "invalid_event")
        self.assertEqual(send({"json-bodies": "yes"}, {}, "")[""], "closed")
        self.assertEqual(send({}, {"last": "true"}, "plain words")[""], "RECEIPT")
        first, second, third = desk.events(3)
        self.assertEqual(first, {"destination": "/topic/t", "price": 101, "body.destination": "LHR", "body.$delete": True, "tags": ["a"],
                                 "$payload": body})
        self.assertEqual((second["body"], third["last"]), (["x"], True))


if __name__ == "__main__":
    unittest.main()
