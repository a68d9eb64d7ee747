"""A header is a string to tests on strings, and also a number or a boolean if it reads as one, whoever subscribes."""

import json
import operator
import random
import re
import unittest

from harness import stop, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket

NUMBERS = ["7203", "72", "7", "007", "+7", "1.1", "1.10", "1e3", "1000", "-0", "0", ".5", "72030000.25"]
TEXTS = NUMBERS * 2 + ["true", "false", "True", "AAB", "72x", "a rather long word"]
COMPARISONS = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, ">=": operator.ge}
FALSE, UNKNOWN, TRUE = range(3)  # AND is the lesser of two, and OR the greater.


def as_number(text):
    return float(text) if text in NUMBERS else None


def as_boolean(text):
    return {"true": True, "false": False}.get(text.lower())


def random_test(dice):
    """Returns a selector, and a function that evaluates it on the text of the headers."""
    name = dice.choice("abc")
    read, literals, quote = dice.choice([(str, TEXTS, "'"), (str, TEXTS, "'"), (as_number, NUMBERS, ""),
                                         (as_boolean, ["true", "false"], "")])
    one, other, sign = dice.choice(literals), dice.choice(literals), dice.choice(["=", "<>"] if read is as_boolean
                                                                                 else list(COMPARISONS))
    pattern = dice.choice(["72%", "%0", "%20%", "_", "tr%"])
    tests = [(f"{sign} {quote}{one}{quote}", lambda value: COMPARISONS[sign](value, read(one))),
             (f"NOT IN ({quote}{one}{quote}, {quote}{other}{quote})", lambda value: value not in (read(one), read(other)))]
    if read is str:
        tests.append((f"LIKE '{pattern}'", lambda value: re.fullmatch(pattern.replace("_", ".").replace("%", ".*"), value)))
    words, holds = dice.choice(tests)

    def evaluate(headers):
        value = read(headers[name]) if name in headers else None
        return UNKNOWN if value is None else TRUE if holds(value) else FALSE

    return f"{name} {words}", evaluate


def random_condition(dice, depth=2):
    if depth == 0 or dice.random() < 0.3:
        return random_test(dice)
    (left, of_left), (right, of_right) = random_condition(dice, depth - 1), random_condition(dice, depth - 1)
    return dice.choice([(f"NOT ({left})", lambda headers: TRUE - of_left(headers)),
                        (f"({left} AND {right})", lambda headers: min(of_left(headers), of_right(headers))),
                        (f"({left} OR {right})", lambda headers: max(of_left(headers), of_right(headers)))])


class Headers(SecureTest):
    def call(self, via, credential=None):
        return StompSocket(self, self.brokers[via]["stomp"], credential or self.operator)

    def subscribe_over_stomp(self, caller, selectors):
        for number, selector in enumerate(selectors):
            headers = {"id": number, "destination": "/topic/>", "selector": selector}
            self.assertEqual(caller.request("SUBSCRIBE", headers)[""], "RECEIPT", selector)

    def test_random_selectors_agree_with_the_text_live_replayed_and_under_an_entitlement(self):
        self.up_secure(3, 3)
        dice = random.Random(11)
        conditions = [("a <> 'AAB'", lambda headers: TRUE * (headers.get("a", "AAB") != "AAB")),
                      ("b = '1.10'", lambda headers: TRUE * (headers.get("b") == "1.10"))]
        conditions += [random_condition(dice) for _ in range(60)]
        conditions.append(("n = 'last'", lambda headers: TRUE * (headers["n"] == "last")))
        selectors = [selector for selector, _ in conditions]
        events = [{name: dice.choice(TEXTS) for name in "abc" if dice.random() < 0.9} | {"n": f"e{n}"} for n in range(300)]
        events.append({"n": "last", "c": "7203"})
        expected = [(event["n"], number) for event in events for number, (_, evaluate) in enumerate(conditions)
                    if evaluate(event) == TRUE]
        by_name = {event["n"]: event for event in events}

        def open_session(name, credential, via):
            session = self.session(credential, name, via)
            for number, selector in enumerate(selectors):
                self.assertEqual(session.change("subscribe", number, selector)["type"], "ack", selector)
            return session

        def read_session(session):
            seen = []
            while not seen or seen[-1][0] != "last":
                line = session.next()
                seen += [(line["attributes"]["n"], number) for number in line["subscriptions"]]
            return seen

        reader = self.call("b1")
        self.subscribe_over_stomp(reader, selectors)
        live = open_session("live", self.operator, "b1")
        stop(open_session("away", self.operator, "b1").process)
        # Nobody else is in this site, so its summary is as narrow as the entitlement.
        entitled = open_session("s", self.tenant("add", "acme", "--entitlement", "c LIKE '72%' AND c > 100"), "c1")

        writer = self.call("a1")
        for event in events:
            writer.send("SEND", {"destination": "/topic/t"} | event)
        self.assertEqual(writer.request("DISCONNECT", {})[""], "RECEIPT")

        messages = [reader.next()]
        while messages[-1]["subscription"] != str(len(selectors) - 1):
            messages.append(reader.next())
        self.assertEqual([(message["n"], int(message["subscription"])) for message in messages], expected)
        for message in messages:
            self.assertEqual({name: message[name] for name in "abcn" if name in message}, by_name[message["n"]])
        self.assertEqual(read_session(live), expected)
        self.assertEqual(read_session(self.session(self.operator, "away", "b1")), expected)
        self.assertEqual(read_session(entitled),
                         [pair for pair in expected if by_name[pair[0]].get("c") in ("7203", "72030000.25")])

    def test_explain_jms_names_and_typed_events(self):
        self.up_secure()
        session = self.listen(self.operator, "desk", "symbol LIKE '72%' AND symbol > 7000")

        def outcome(*arguments):
            result = weir("explain", "--server", self.server, "--session", "operator/desk", "--json", *arguments)
            self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
            return json.loads(result.stdout)["outcome"]

        reader, writer = self.call("a2"), self.call("a1")
        self.subscribe_over_stomp(reader, ["JMSPriority > 4 AND JMSType = 'order' AND JMSCorrelationID = '0042'",
                                           "JMSPriority = 4 AND symbol = 7203", "symbol = '7203'"])
        writer.request("SEND", {"destination": "t", "priority": 7, "type": "order", "correlation-id": "0042"})
        self.assertEqual(reader.next()["subscription"], "0")

        # A number that was published as a number is not a string to anyone.
        self.answers(self.operator, [{"symbol": 7203, "from": "native"}])
        writer.request("SEND", {"destination": "t", "symbol": "7203", "from": "stomp"})
        self.assertEqual([(message["from"], message["subscription"]) for message in (reader.next() for _ in range(3))],
                         [("native", "1"), ("stomp", "1"), ("stomp", "2")])
        self.assertEqual(session.events(1), [{"destination": "t", "symbol": 7203, "from": "stomp"}])
        self.assertEqual(outcome("--stomp", '{"symbol": "7203"}'), "delivered")
        self.assertNotEqual(outcome('{"symbol": 7203}'), "delivered")


if __name__ == "__main__":
    unittest.main()
