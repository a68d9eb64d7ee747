"""STOMP headers that read as numbers: selectors, what docs/selectors.md says that they take, and clients to try them."""

import json
import os
import queue
import re
import socket
import ssl
import subprocess
import threading
from fractions import Fraction

from record import PATIENCE, Stuck
from stomp_client import frame, frames

TEXTS = ["7203", "7203.0", "72030", "007", "7", "1.10", "1.1", "1e3", "1000", "-0", "0", "+44", ".5", "0.5", "AAB",
         "true", "True", "false", "1,000", "0x10", "9007199254740993", "9007199254740992", "NaN"]
LAST = "finished = 'yes'"


def number(text):
    if re.fullmatch(r"[-+]?\d+", text):
        return int(text)
    if re.fullmatch(r"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?", text):
        return Fraction(float(text))
    return None


def as_number(test):
    return lambda text: number(text) is not None and test(number(text))


# Each is a test of the text of one header, and every event has that text in all of these headers.
HEADERS = ["code", "priority", "type", "correlation-id"]
FOR_ANY_CLIENT = {
    "code <> 'AAB'": lambda text: text != "AAB",
    "code NOT IN ('AAB', '7')": lambda text: text not in ("AAB", "7"),
    "code IN ('007', '1e3', 'true')": lambda text: text in ("007", "1e3", "true"),
    "code LIKE '72%'": lambda text: text.startswith("72"),
    "code NOT LIKE '%0'": lambda text: not text.endswith("0"),
    "code = '1.10'": lambda text: text == "1.10",
    "code = '1.1'": lambda text: text == "1.1",
    "code BETWEEN '1' AND '72'": lambda text: "1" <= text <= "72",
    "code = 1.1": as_number(lambda value: value == Fraction(1.1)),
    "code = 0": as_number(lambda value: value == 0),
    "code > 7000": as_number(lambda value: value > 7000),
    "code <> 7": as_number(lambda value: value != 7),
    "NOT (code < 44)": as_number(lambda value: value >= 44),
    "code IN (7, 1000, 0.5)": as_number(lambda value: value in (7, 1000, Fraction(1, 2))),
    "code > 9007199254740992": as_number(lambda value: value > 9007199254740992),
    "code = TRUE": lambda text: text.lower() == "true",
    "code = 7203 AND code <> '7203'": lambda text: number(text) == 7203 and text != "7203",
    "code LIKE '1%' AND code < 2": lambda text: text.startswith("1") and as_number(lambda value: value < 2)(text),
    "code = 'AAB' OR code = 7": lambda text: text == "AAB" or number(text) == 7,
}
FOR_STOMP = {
    "JMSPriority = 7": as_number(lambda value: value == 7),
    "JMSType = '1.10'": lambda text: text == "1.10",
    "JMSCorrelationID LIKE '00%'": lambda text: text.startswith("00"),
}
MEANINGS = FOR_ANY_CLIENT | FOR_STOMP


class StompConnection:
    def __init__(self, cluster, broker, credential):
        host, port = cluster.nodes[broker]["stomp"].split(":")
        self.wire = socket.create_connection((host, int(port)), timeout=PATIENCE)
        if credential:
            self.wire = ssl.create_default_context(cafile=cluster.ca).wrap_socket(self.wire, server_hostname=host)
        self.frames = frames(self.wire)
        self.ask("CONNECT", {"accept-version": "1.2", "host": "weir", "passcode": credential or ""}, "CONNECTED")

    def next(self, expected):
        try:
            command, headers, body = next(self.frames)
        except (OSError, StopIteration) as failure:
            raise Stuck(f"a STOMP client got no {expected}: {failure!r}")
        if command != expected:
            raise Stuck(f"a STOMP client got {command} {headers} {body} in place of {expected}")
        return headers

    def ask(self, command, headers, answer="RECEIPT"):
        self.wire.sendall(frame(command, headers | ({"receipt": "r"} if answer == "RECEIPT" else {})))
        self.next(answer)


class StompListener(StompConnection):
    def __init__(self, cluster, broker, credential, selectors):
        super().__init__(cluster, broker, credential)
        self.selectors = selectors
        for index, selector in enumerate([*selectors, LAST]):
            self.ask("SUBSCRIBE", {"id": index, "destination": "/topic/codes", "selector": selector})

    def collect(self):
        """The turns of the events that each selector took."""
        taken = {selector: [] for selector in self.selectors}
        while "finished" not in (headers := self.next("MESSAGE")):
            taken[self.selectors[int(headers["subscription"])]].append(int(headers["turn"]))
        self.wire.close()
        return taken


class NativeListener:
    """It subscribes and leaves, so that its events come from a replay, unless it is told to stay."""

    def __init__(self, cluster, broker, name, selectors, stays):
        self.selectors = selectors
        self.command = [cluster.program, "sub", "--json", "--server", cluster.servers(broker), "--session", name.name]
        self.environment = os.environ | ({"WEIR_CREDENTIAL": name.credential} if name.credential else {})
        self.start([*selectors, LAST])
        for _ in range(len(selectors) + 1):
            self.next("ack")
        if not stays:
            self.stop()

    def start(self, selectors):
        self.process = subprocess.Popen(self.command + selectors, stdout=subprocess.PIPE, env=self.environment)
        self.lines = queue.SimpleQueue()
        read = lambda lines=self.lines, output=self.process.stdout: [lines.put(json.loads(line)) for line in output]
        threading.Thread(target=read, daemon=True).start()

    def stop(self):
        self.process.kill()
        self.process.wait()

    def next(self, expected):
        try:
            while (line := self.lines.get(timeout=PATIENCE))["type"] == "status":
                pass
        except queue.Empty:
            line = {"type": "nothing"}
        if line["type"] != expected:
            self.stop()
            raise Stuck(f"a subscriber to STOMP's events got {line} in place of an {expected}")
        return line

    def collect(self):
        if self.process.poll() is not None:
            self.start([])
        taken = {selector: [] for selector in self.selectors}
        while "finished" not in (line := self.next("event"))["attributes"]:
            for subscription in line["subscriptions"]:
                taken[self.selectors[subscription - 1]].append(line["attributes"]["turn"])
        self.stop()
        return taken
