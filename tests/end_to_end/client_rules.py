"""The rules that every client keeps, each written once. packages_test.py runs them with the packages that it has built.

Each client has a program in drivers/, which is given STEP NAME NUMBER, and prints the code of any error.

    raise    Opens a publisher with that `resume_after`, and closes it.
    resume   Resumes a session, and waits for success.
    take     Prints and confirms the `n` of at least so many of a session's events, and closes it cleanly.
    accept   Does the same, having accepted its gap with the filter `n < 0`.
    relay    Publishes so many of a session's events again, under the session's name.
    enrich   For each of so many of a session's events, its handler publishes the `n` as `copy`, with 16 kB.
    exit     Exits from a handler, while an exit handler waits for the session to be closed.
    send     Publishes the events of its input, which drivers/event_lines.py describes.
    flush    Publishes an event, and waits for all answers. Only Java has it, since Python's close does the same.
    show     Prints so many of a session's events in that form.
    abandon  Opens a session and asks for its filters. Abandons it at the first line of input, and exits at the second.
    greet    Publishes an event, and another from an exit handler.
"""

import importlib
import os
import random
import socket
import struct
import subprocess
import sys
import zipfile
from contextlib import suppress
from pathlib import Path

from drivers.event_lines import event_of, line_of, text_of
import gap_harness
from harness import PATIENCE, WEIR, stop
from random_events import events_for, is_same

DRIVERS = Path(__file__).resolve().parent / "drivers"
LIBRARIES = "cpp", "c", "java", "blocking", "asyncio"
GATEWAYS = "stomp:client:s", "stomp:client-individual:s"
HELLO, OPEN, WELCOME, NO_ROOM = 1, 2, 32, 62


def random_events(library, count):
    draw = random.Random(1)

    def real():
        number = struct.unpack("d", draw.randbytes(8))[0]
        return number if number == number else -0.0

    def text():
        return "".join(chr(draw.randrange(*draw.choice([(128,), (0xD800,), (0xE000, 0x110000)]))) for _ in range(draw.randrange(20)))

    edges = [-2**63, 2**63 - 1, 2**53 + 1, 0, 1, 1.0, -0.0, 5e-324, float("inf"), True, False, "", "007", "true", "\0"]
    kinds = real, text, lambda: draw.randrange(-2**63, 2**63), lambda: draw.choice(edges)
    for number in range(count):
        attributes = {f"{index}{text()}": draw.choice(kinds)() for index in range(draw.randrange(8))}
        if number % 10 == 0:
            attributes["raw"] = library.Undecodable()
            attributes["raw"].raw = b"\xff" + draw.randbytes(12)
        yield attributes, draw.randbytes(draw.randrange(40))


def exactly(attributes, payload):
    return repr({name: getattr(value, "raw", value) for name, value in attributes.items()}), payload


def read_until_hang_up(connection):
    connection.settimeout(PATIENCE)
    received = b""
    with suppress(ConnectionResetError):
        while more := connection.recv(4096):
            received += more
    return received


class ClientRules:
    @classmethod
    def build_drivers(cls, root, jar, wheel):
        """The Debian packages have been unpacked in `root`."""
        usr = root / "usr"
        for command in (["c++", "-std=c++20", f"-I{usr}/include", DRIVERS / "driver.cpp", *usr.rglob("libweir.a"), "-lssl", "-lcrypto", "-o", root / "driver"],
                        ["cmake", "-GNinja", "-S", DRIVERS / "in_c", "-B", root / "in_c", f"-DCMAKE_PREFIX_PATH={usr}"],
                        ["cmake", "--build", root / "in_c"],
                        ["javac", "-cp", jar, "-d", root, DRIVERS / "Driver.java"]):
            subprocess.run(command, check=True)
        with zipfile.ZipFile(wheel) as archive:
            archive.extractall(root / "python")
        sys.path.insert(0, str(root / "python"))
        cls.library = importlib.import_module("weir")
        python = "env", f"PYTHONPATH={root}/python", sys.executable, DRIVERS / "driver.py"
        cls.drivers = {"cpp": [root / "driver"], "c": [root / "in_c" / "driver"], "java": ["java", "-cp", f"{jar}:{root}", "Driver"],
                       "blocking": [*python, "blocking"], "asyncio": [*python, "asyncio"],
                       "commands": [sys.executable, DRIVERS / "commands.py", WEIR]}
        cls.drivers |= dict.fromkeys(GATEWAYS, [sys.executable, DRIVERS / "gateway.py"])

    def use_plain_cluster(self):
        self.up("--brokers", 2, "--sites", 1)
        self.server = self.brokers["a1"]["client"]

    def play_the_broker(self):
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(PATIENCE)
        self.server = "127.0.0.1:%d" % listener.getsockname()[1]
        return listener

    def begin(self, client, step, number=0):
        program = self.drivers["commands" if client == "csv" else client]
        return self.spawn(*program, step, client, number, env=os.environ | {"WEIR_SERVER": self.server},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def output_of(self, driver, text=None):
        output = driver.communicate(text, timeout=PATIENCE)[0]
        self.assertEqual(driver.returncode, 0, (self.folder / "processes.log").read_text()[-2000:])
        return output

    def words_of(self, driver):
        return self.output_of(driver).split()

    def drive(self, client, step, number=0):
        return self.words_of(self.begin(client, step, number))

    def test_success_is_reported_only_for_what_a_broker_has_stored(self):
        self.use_plain_cluster()
        for client in self.drivers:
            with self.subTest(client):
                self.assertEqual(self.drive(client, "resume"), ["no_such_session"])
                self.assertEqual(self.drive(client, "raise", 41), [])
                with self.library.Publisher(self.server, client.removesuffix(":s"), sequence="n") as successor:
                    self.assertEqual(successor.wait_for_name(timeout=PATIENCE), 41)
                    successor.publish({"n": 42})
                self.assertEqual(self.drive(client, "raise", 41), [])
                if client not in GATEWAYS:  # STOMP has no such option, so its driver publishes the number.
                    self.assertEqual(self.drive(client, "raise", 40), ["invalid_request"])

    def test_filters_that_are_given_with_accept_gap_apply_from_the_gap(self):
        self.up_secure(brokers=6, sites=3)
        self.server = self.brokers["b1"]["client"]
        for client in LIBRARIES:
            stop(self.subscribe("b1", client, "n > 0").process)
        gap_harness.GapTest.lose_event_1_and_publish_2(self)
        self.publish("a1", [{"n": -3}])
        for client in LIBRARIES:
            with self.subTest(client):
                self.assert_fatal(self.resume("b1", client), "data_lost")
                self.assertEqual(self.drive(client, "accept", 2), ["-1", "-3"])

    def test_after_a_clean_close_the_next_process_gets_exactly_the_rest(self):
        self.use_plain_cluster()
        for client in self.drivers:
            stop(self.subscribe("a1", client, "n >= 0").process)
        for first in 0, 1:
            self.publish("a1", [{"n": n, "padding": "x" * 3000} for n in range(first, 28, 2)], name=f"feed-{first}")
        for client in self.drivers:
            with self.subTest(client):
                taken = []
                while len(taken) < 28:
                    taken += map(int, self.drive(client, "take", min(7, 28 - len(taken))))
                self.assertEqual(sorted(taken, key=lambda n: n % 2), [*range(0, 28, 2), *range(1, 28, 2)])

    def test_what_is_abandoned_does_nothing_more(self):
        for client in LIBRARIES:
            with self.subTest(client):
                listener, driver = self.play_the_broker(), self.begin(client, "abandon")
                with listener.accept()[0] as connection:
                    self.welcome(connection, version=2)
                    print(file=driver.stdin, flush=True)
                    read_until_hang_up(connection)
                self.assertIsNone(driver.poll())
                self.assertEqual(self.words_of(driver), [])

    def test_an_exit_handler_may_publish(self):
        self.up_secure()
        listener = self.listen(self.operator, "")
        for client in "cpp", "c":
            with self.subTest(client):
                self.assertEqual(self.drive(client, "greet"), [])
                self.assertEqual(listener.events(2), [{"state": "the feed handler is here for a moment"}] * 2)

    def test_a_handler_may_publish_more_than_a_window_holds(self):
        self.use_plain_cluster()
        count = 4000
        for client in LIBRARIES:
            stop(self.subscribe("a1", client, "n >= 0").process)
        self.publish("a1", [{"n": n} for n in range(count)])
        for client in LIBRARIES:
            with self.subTest(client), self.library.Session(self.server) as sink:
                sink.subscribe(1, "copy >= 0")
                sink.flush(self.fail, timeout=PATIENCE)
                self.assertEqual(self.drive(client, "enrich", count), [])
                for n in range(count):
                    self.assertEqual(sink.next_event(timeout=PATIENCE)["copy"], n)

    def test_a_handler_may_exit_while_an_exit_handler_closes(self):
        self.use_plain_cluster()
        for client in LIBRARIES:
            stop(self.subscribe("a1", client, "n >= 0").process)
        self.publish("a1", [{"n": 7}])
        for client in LIBRARIES:
            with self.subTest(client):
                self.output_of(self.begin(client, "exit"))
                self.assertEqual(self.drive(client, "take", 1), ["7"])

    def test_values_go_through_unaltered(self):
        self.use_plain_cluster()
        events = list(random_events(self.library, 200))
        for client in LIBRARIES:
            with self.subTest(client):
                stop(self.subscribe("a1", client, "TRUE").process)
                with self.library.Publisher(self.server) as source:
                    for event in events:
                        source.publish(*event)
                with self.library.Session(self.server) as sink:
                    sink.subscribe(1, "TRUE")
                    sink.flush(self.fail, timeout=PATIENCE)
                    self.assertEqual(self.drive(client, "relay", len(events)), [])
                    for event in events:
                        relayed = sink.next_event(timeout=PATIENCE)
                        self.assertEqual((relayed.publisher, exactly(relayed.attributes, relayed.payload)), (client, exactly(*event)))

    def test_what_goes_in_by_any_door_comes_out_of_every_other(self):
        self.use_plain_cluster()
        for client in self.drivers:
            stop(self.subscribe("a1", client, "TRUE").process)
        sent = {}
        for door in *self.drivers, "csv":
            events = list(events_for(door, 200))
            self.assertEqual(self.output_of(self.begin(door, "send"), "".join(line_of(*event) + "\n" for event in events)), "", door)
            sent |= {attributes[0][1]: (door, dict(attributes), payload) for attributes, payload in events}
        for client in self.drivers:
            with self.subTest(client):
                owed = dict(sent)
                for line in self.output_of(self.begin(client, "show", len(sent))).splitlines():
                    attributes, payload = event_of(line)
                    door, sent_attributes, sent_payload = owed.pop(dict(attributes)[b"destination"])
                    self.assertEqual((sorted(name for name, _ in attributes), payload), (sorted(sent_attributes), sent_payload), door)
                    for name, value in attributes:
                        through_stomp = door in GATEWAYS or client in GATEWAYS
                        expected = text_of(sent_attributes[name]) if door in GATEWAYS else sent_attributes[name]
                        self.assertTrue(is_same(value, expected, through_stomp), (door, name, value, expected))
                self.assertEqual(len(owed), 0)

    def test_a_broker_of_protocol_1_is_refused_and_is_offered_only_what_it_refuses(self):
        for client in *LIBRARIES, "commands":
            for step in "raise", "resume":
                with self.subTest((client, step)):
                    listener, driver = self.play_the_broker(), self.begin(client, step)
                    with listener.accept()[0] as connection:
                        self.welcome(connection, version=1)
                        self.assertEqual(self.words_of(driver), ["protocol_error"])
                        sent = read_until_hang_up(connection)
                    self.assertEqual(sent[4:11], bytes([HELLO, 4, *b"weir", 2]))

    def test_a_new_publisher_is_told_that_its_stream_is_full(self):
        """C has no call that waits, and tells of each refusal by `on_answer`."""
        for client, step in ("cpp", "send"), ("blocking", "send"), ("asyncio", "send"), ("java", "send"), ("java", "flush"):
            with self.subTest((client, step)):
                listener, driver = self.play_the_broker(), self.begin(client, step)
                print(line_of([(b"n", 1)], b""), file=driver.stdin, flush=True)
                with listener.accept()[0] as connection, connection.makefile("rb") as frames:
                    self.welcome(connection, version=2)
                    while (body := frames.read(struct.unpack("<I", frames.read(4))[0]))[0] != OPEN:
                        pass
                    connection.sendall(struct.pack("<IBB", 2, NO_ROOM, body[1]))
                    self.assertEqual(self.words_of(driver), ["disk_full"])

    @staticmethod
    def welcome(connection, version):
        """The broker "a" says that it may be silent for half an hour."""
        body = bytes([WELCOME, 1, ord("a"), 0, 0xFF, 0xFF, 0x7F, 0, version])
        connection.sendall(struct.pack("<I", len(body)) + body)
