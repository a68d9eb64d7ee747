"""Feed handlers number their events, and a standby takes over with no gap and no repeat."""

import json
import os
import signal
import subprocess
import unittest
from collections.abc import Iterable
from contextlib import suppress

from harness import PATIENCE, WEIR, Subscriber, WeirTest, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket


class Standby(WeirTest):
    def setUp(self) -> None:
        super().setUp()
        self.up("--brokers", 4, "--sites", 1)
        self.servers = ",".join(broker["client"] for broker in self.brokers.values())
        self.desk = self.subscribe("a4", "desk", "tick > 0")

    def handler(self) -> Subscriber:
        process = self.spawn(WEIR, "pub", "--server", self.servers, "--name", "exchange", "--sequence", "tick", "--standby", "--json",
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        return Subscriber(process)

    def status(self, handler: Subscriber, state: str) -> dict:
        while (line := handler.lines.get(timeout=PATIENCE)).get("state") != state:
            self.assertNotIn(line["type"], ("fatal", "ended"))
        return line

    def send(self, ticks: Iterable[int], *handlers: Subscriber) -> None:
        for handler in handlers:
            print("\n".join(json.dumps({"tick": tick}) for tick in ticks), file=handler.process.stdin, flush=True)

    def expect(self, ticks: range) -> None:
        self.assertEqual([event["tick"] for event in self.desk.events(len(ticks))], list(ticks))

    def test_a_standby_takes_over_from_a_handler_that_dies_with_its_broker(self) -> None:
        live = self.handler()
        primary = self.status(live, "connected")["broker"]
        standby = self.handler()
        self.status(standby, "standby")
        self.send(range(1, 501), live, standby)
        self.assertEqual([standby.next() for _ in range(500)], [{"type": "ack", "duplicate": True}] * 500)
        self.assertTrue(all("id" in live.next() for _ in range(500)))

        self.send(range(501, 2001), live, standby)
        live.process.kill()
        self.kill(primary)
        self.send(range(2001, 2101), standby)
        self.assertGreaterEqual(self.status(standby, "connected")["last_sequence"], 500)
        self.expect(range(1, 2101))

    def test_a_standby_takes_over_from_a_frozen_handler_but_not_from_an_idle_one(self) -> None:
        live = self.handler()
        self.status(live, "connected")
        standby = self.handler()
        self.status(standby, "standby")
        with self.assertRaises(subprocess.TimeoutExpired):
            live.process.wait(3)
        self.send([1], live)
        self.assertIn("id", live.next())

        live.process.send_signal(signal.SIGSTOP)
        self.addCleanup(live.process.send_signal, signal.SIGCONT)
        self.assertEqual(self.status(standby, "connected")["last_sequence"], 1)
        self.send([1, 2], standby)
        self.expect(range(1, 3))
        live.process.send_signal(signal.SIGCONT)
        self.assertEqual(live.next()["code"], "fenced")

    def test_a_later_process_repeats_nothing_and_bad_numbers_are_refused(self) -> None:
        def answers(*events: dict) -> list:
            result = weir("pub", "--server", self.servers, "--name", "exchange", "--sequence", "tick", "--json", "--advertise", "x IS NULL",
                          stdin="".join(json.dumps(event) + "\n" for event in events))
            return [line.get("message", line.get("duplicate", False)) for line in map(json.loads, result.stdout.splitlines())]

        self.assertEqual(answers({"tick": 1}, {"tick": 2}), [False, False])
        self.assertEqual(answers({"tick": 2}, {"tick": 1, "x": 1}, {}, {"tick": 9.5}, {"tick": 3}, {"tick": 3}),
                         [True, "line 2: the event does not satisfy the publisher's advertisement",
                          "line 3: attribute 'tick' is the sequence number, but is missing",
                          "line 4: attribute 'tick' is the sequence number, but is not an integer", False, True])
        self.expect(range(1, 4))


class OfATenant(SecureTest):
    def handler(self, credential: str, name: str, state: str) -> Subscriber:
        process = self.spawn(WEIR, "pub", "--server", self.server, "--credential", credential, "--name", name, "--sequence", "tick",
                             "--standby", "--json", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(process.stdin.close)
        handler = Subscriber(process)
        while handler.lines.get(timeout=PATIENCE)["state"] != state:
            pass
        return handler

    def test_a_standby_refuses_what_the_entitlement_forbids_as_the_holder_does(self) -> None:
        self.up_secure()
        acme = self.tenant("add", "acme", "--rights", "publish", "--entitlement", "venue = 'north'")
        for state in "connected", "standby":
            handler = self.handler(acme, "exchange", state)
            print('{"tick": 1, "venue": "south"}\n{"tick": 2, "venue": "north"}', file=handler.process.stdin, flush=True)
            self.assertEqual([handler.next().get("code", "ok") for _ in range(2)], ["forbidden", "ok"], state)

    def test_a_change_of_public_names_ends_a_standby_as_it_does_the_holder(self) -> None:
        self.up_secure()
        acme = self.tenant("add", "acme", "--rights", "publish")
        for rights in "publish,public-names", "publish":
            handlers = [self.handler(acme, f"before-{len(rights)}", state) for state in ("connected", "standby")]
            self.tenant("set", "acme", "--rights", rights)
            for handler in handlers:
                with suppress(BrokenPipeError):
                    os.write(handler.process.stdin.fileno(), b'{"tick": 1}\n')
                self.assertEqual(handler.next().get("code"), "forbidden", rights)


class OverStomp(SecureTest):
    def test_a_later_connection_repeats_nothing(self) -> None:
        def call(via: str, headers: dict[str, str]) -> StompSocket:
            return StompSocket(self, self.brokers[via]["stomp"], self.operator, headers)

        def send(caller: StompSocket, tick: object) -> dict[str, str]:
            return caller.request("SEND", {"destination": "/topic/ticks", "tick": tick})

        self.up_secure(3, 1)
        reader, handler = call("a3", {}), {"client-id": "exchange", "sequence": "tick"}
        reader.request("SUBSCRIBE", {"id": 1, "destination": "/topic/ticks"})
        first = call("a1", handler)
        self.assertEqual([send(first, tick).get("duplicate") for tick in (1, 2)], [None, None])
        first.request("DISCONNECT", {})
        second = call("a2", handler)
        self.assertEqual([send(second, tick).get("duplicate") for tick in ("002", 3)], ["true", None])
        self.assertEqual([reader.next()["tick"] for _ in range(3)], ["1", "2", "3"])
        self.assertIn("is not an integer", send(second, "4th")["message"])
        self.assertIn("client-id", call("a1", {"sequence": "tick"}).greeting["message"])


if __name__ == "__main__":
    unittest.main()
