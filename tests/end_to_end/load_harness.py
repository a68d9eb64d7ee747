"""What the tests of costly filters and of shedding share."""

import json
import re
import threading

from harness import PATIENCE, wait_until
from secure_harness import SecureTest


def members(count, first=0):
    return f"x IN ({','.join(map(str, range(first, first + count)))})"


def change_all(subscriber, changes):
    """Sends (op, id, selector) without waiting for each, and returns the answers."""
    def write():
        subscriber.process.stdin.writelines(
            json.dumps({"op": op, "id": number, "filter": selector}) + "\n" for op, number, selector in changes)
        subscriber.process.stdin.flush()

    writer = threading.Thread(target=write)
    writer.start()
    answers = [subscriber.next() for _ in changes]
    writer.join()
    return answers


def subscribe_all(subscriber, selectors, first_id=1):
    return change_all(subscriber, [("subscribe", number, text) for number, text in enumerate(selectors, first_id)])


def next_status(subscriber, state):
    """Skips to the next line that gives that state, or that ends the session."""
    while (line := subscriber.lines.get(timeout=PATIENCE)).get("state") != state and line["type"] != "fatal":
        pass
    return line


class LoadTest(SecureTest):
    def notices(self, what):
        """The details of every broker's notices of that kind."""
        logs = "".join(log.read_text() for log in self.folder.glob("cluster/logs/*.log"))
        return re.findall(rf"^\S+ {what} (.*)$", logs, re.M)

    def await_notices(self, what, about=""):
        """The same, once there is one. Another thread writes the log, perhaps after a client has seen the effect."""
        wait_until(lambda: any(detail.startswith(about) for detail in self.notices(what)), f"a notice {what} {about}")
        return self.notices(what)

    def report(self, broker):
        return json.loads(self.https(self.brokers[broker]["http"], "/status", f"Bearer {self.operator}")[1])

    def assert_all_acknowledged(self, answers):
        self.assertEqual([answer for answer in answers if answer["type"] != "ack"][:1], [])

    def assert_over_quota(self, answer, words):
        self.assertEqual(answer.get("code"), "quota_exceeded", answer)
        self.assertIn(words, answer["message"])
