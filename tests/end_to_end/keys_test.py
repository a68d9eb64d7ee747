"""Snapshots, leaves, conflation and replay, from the command line and through failovers."""

import json
import unittest
from datetime import UTC, datetime

from harness import PATIENCE, Subscriber, WeirTest, connect, stop, wait_until, weir
from secure_harness import SecureTest
from stomp_socket import StompSocket, frame


class Keys(WeirTest):
    def start(self, *options: object) -> None:
        self.up("--brokers", 4, "--sites", 1, *options)
        self.servers = ",".join(broker["client"] for broker in self.brokers.values())

    def quote(self, *events: dict, key: str = "symbol") -> list[dict]:
        result = weir("pub", "--server", self.servers, "--name", "feed", "--json", *(["--key", key] if key else []),
                      stdin="".join(json.dumps(event) + "\n" for event in events))
        return [json.loads(line) for line in result.stdout.splitlines()]

    def edge_of(self, subscriber: Subscriber) -> str:
        while (line := subscriber.lines.get(timeout=PATIENCE)).get("state") != "connected":
            self.assertEqual(line["type"], "status")
        return line["broker"]

    def snapshot(self, subscriber: Subscriber, number: int) -> dict[str, dict]:
        self.assertEqual(subscriber.next()["type"], "ack")
        rows = {}
        while (line := subscriber.next())["type"] == "snapshot":
            self.assertEqual(line["id"], number)
            rows[line["event"]] = line["attributes"]
        self.assertEqual(line, {"type": "snapshot_end", "id": number})
        return rows

    def test_a_band_gets_a_snapshot_and_then_events_and_leaves(self) -> None:
        self.start()
        quotes = [{"symbol": "AAB", "price": 101}, {"symbol": "ZZZ", "price": 150}, {"price": 102, "symbol": "AAB"}, {"symbol": "ZZZ", "price": 5}]
        ids = [answer["id"] for answer in self.quote(*quotes)]
        desk = self.resume("a4", "desk", "--snapshot", "--leaves", "price > 100")
        edge = self.edge_of(desk)
        self.assertEqual(self.snapshot(desk, 1), {ids[2]: quotes[2]})
        self.kill(edge)
        fall, rise, deletion = self.quote({"symbol": "AAB", "price": 99}, {"symbol": "ZZZ", "price": 200}, {"symbol": "ZZZ", "$delete": True})
        self.assertEqual(desk.next(), {"type": "left", "id": fall["id"], "subscriptions": [1], "key": {"symbol": "AAB"}})
        self.assertEqual(desk.next()["id"], rise["id"])
        self.assertEqual(desk.next(), {"type": "left", "id": deletion["id"], "subscriptions": [1], "key": {"symbol": "ZZZ"}})
        stop(desk.process)
        desk = self.resume(next(name for name in self.brokers if name != edge), "desk")
        self.quote({"symbol": "MMM", "price": 101}, {"symbol": "MMM", "price": 1})
        self.assertEqual([desk.next()["type"] for _ in range(2)], ["event", "left"])
        print(json.dumps({"op": "modify", "id": 1, "filter": "symbol IN ('AAB', 'ZZZ')", "snapshot": True}), file=desk.process.stdin, flush=True)
        self.assertEqual(self.snapshot(desk, 1), {fall["id"]: {"symbol": "AAB", "price": 99}})

    def test_a_key_is_the_same_from_a_table_and_from_json(self) -> None:
        self.start()
        desk = self.resume("a4", "desk", "--leaves", "price > 100")
        self.assertEqual(desk.next()["type"], "ack")
        table = "symbol,price\n" + "".join(f"{symbol},101\n" for symbol in ("700", "8.0", "TRUE", "7203", "007"))
        weir("pub", "--server", self.servers, "--name", "feed", "--key", "symbol", "--csv", stdin=table)
        self.quote({"symbol": 9, "price": 101}, {"symbol": "9", "price": 101})
        ambiguous = weir("pub", "--server", self.servers, "--name", "feed", "--csv", "--json", stdin="symbol,price\n9,5\n")
        self.assertEqual(json.loads(ambiguous.stdout).get("code"), "invalid_event")
        answers = self.quote({"symbol": 700, "$delete": True}, *({"symbol": symbol, "price": 5} for symbol in (8, True, "7203", 7)))
        leaves = [desk.next() for _ in range(7 + 4)][7:]
        self.assertEqual([(line["type"], line["id"]) for line in leaves], [("left", answer["id"]) for answer in answers[:4]])
        rows = self.snapshot(self.resume("a4", "later", "--snapshot", "price > 0"), 1)
        self.assertCountEqual([(row["symbol"], row["price"]) for row in rows.values()],
                              [(8, 5), (True, 5), ("7203", 5), (7, 5), ("007", 101), (9, 101), ("9", 101)])

    def load(self, table: str, *options: str) -> list[str | None]:
        """Returns the code of each row's refusal, or None."""
        result = weir("pub", "--server", self.servers, "--name", "feed", "--key", "venue,symbol", "--csv", "--json", *options, stdin=table)
        return [json.loads(line).get("code") for line in result.stdout.splitlines()]

    def keys_shown(self) -> list[str]:
        rows = self.snapshot(self.resume("a4", "screen", "--snapshot", "TRUE"), 1)
        return [json.dumps([row["venue"], row["symbol"]]) for row in rows.values()]

    def test_a_key_that_would_look_like_another_is_refused(self) -> None:
        self.start()
        for first, second in ("x,1.1", "x,1.10"), ("x,2.0", "x,2"), ("x,TRUE", "x,true"), ("1.5,7", "1.50,7"):
            self.assertEqual(self.load(f"venue,symbol\n{first}\n{second}\n{first}\n"), [None, "invalid_event", None], second)
            self.assertEqual(self.load(f"venue,symbol,$delete\n{second},true\n"), ["invalid_event"], second)
        self.assertEqual(self.load("venue,symbol\ny,1.10\nx,01.1\n"), [None, None])
        self.assertEqual(self.load("venue,symbol,$delete\nx,2.0,true\nx,2,false\n"), [None, None])
        self.assertCountEqual(self.keys_shown(), ['["x", 1.1]', '["x", 2]', '["x", true]', "[1.5, 7]", '["y", 1.1]', '["x", "01.1"]'])

    def test_such_keys_can_be_given_as_strings(self) -> None:
        self.start()
        self.assertEqual(self.load("venue,symbol\nx,1.1\n"), [None])
        self.assertEqual(self.load("venue,symbol\nx,1.10\nx,1.1\n", "--types", "symbol:string"), [None, None])
        self.assertEqual(self.load("venue,symbol\nx,1.1\nx,1.10\n"), [None, "invalid_event"], "nor may it replace a string")
        with connect(self.brokers["a1"]["stomp"]) as line, line.makefile("rb") as replies:
            line.sendall(frame("CONNECT", {"client-id": "feed", "key": "venue,symbol", "strings": "note, symbol"}))
            for symbol in "2", "2.0":
                line.sendall(frame("SEND", {"destination": "/topic/a", "venue": 7, "symbol": symbol}))
            line.sendall(frame("DISCONNECT", {"receipt": "bye"}))
            self.assertIn(b"RECEIPT", replies.read())
        self.assertCountEqual(self.keys_shown(), ['["x", 1.1]', '["x", "1.10"]', '[7, "2"]', '[7, "2.0"]'])

    def test_a_conflating_session_gets_the_last_of_each_key_and_all_that_have_none(self) -> None:
        self.start()
        screen = self.resume("a4", "screen", "--conflate", "1h", "price >= 0")
        edge = self.edge_of(screen)
        self.assertEqual(screen.next()["type"], "ack")
        self.quote({"symbol": "FIRST", "price": 0})
        screen.events(1)
        self.quote(*({"symbol": symbol, "price": price} for price in range(500) for symbol in "AB"))
        self.quote({"price": 1}, {"price": 2}, key="")
        self.assertEqual(screen.change("subscribe", 2, "FALSE")["attributes"], {"symbol": "A", "price": 499})
        self.assertEqual(screen.events(3), [{"symbol": "B", "price": 499}, {"price": 1}, {"price": 2}])
        self.assertEqual(screen.next()["type"], "ack")
        self.quote({"symbol": "A", "price": 500})
        self.kill(edge)
        self.assertEqual(screen.change("unsubscribe", 2)["attributes"], {"symbol": "A", "price": 500})

    def test_a_plain_process_gets_no_older_value_that_a_conflating_one_was_spared(self) -> None:
        self.start()
        stop(self.subscribe("a1", "screen", "price >= 0").process)
        self.quote({"symbol": "A", "price": 1})
        stop(self.process)
        self.start()  # The feed's next IDs are of another series.
        self.quote({"symbol": "A", "price": 2}, {"symbol": "B", "price": 3})
        for options, price in (["--conflate", "100ms"], 2), ([], 3):
            result = weir("sub", "--server", self.servers, "--session", "screen", "--json", "--count", 1, *options)
            lines = map(json.loads, result.stdout.splitlines())
            self.assertEqual([line["attributes"]["price"] for line in lines if line["type"] == "event"], [price])

    def test_a_replay_begins_at_a_time_or_an_id_and_goes_on_live(self) -> None:
        self.start("--set", "keep=24h")
        self.quote({"n": 0}, key="")
        start = datetime.now(UTC)
        ids = [answer["id"] for answer in self.quote(*({"n": n} for n in range(1, 101)), key="")]
        self.kill("a1")
        self.assertEqual(self.resume("a3", "by-id", "--from", "feed:99999999999", "n >= 0").next()["code"], "data_lost")
        self.assertEqual(self.resume("a3", "by-id", "--resume").next()["code"], "no_such_session")
        by_time = self.resume("a2", "by-time", "--from", start.isoformat(), "n < 50", "n >= 50")
        by_id = self.resume("a3", "by-id", "--from", ids[89], "n >= 0")
        self.assertEqual([subscriber.next()["type"] for subscriber in (by_time, by_time, by_id)], ["ack"] * 3)
        self.quote({"n": 101}, key="")
        self.assertTrue(start <= datetime.fromisoformat(by_time.next()["time"]) <= datetime.now(UTC))
        self.assertEqual([event["n"] for event in by_time.events(100)], list(range(2, 102)))
        self.assertEqual([event["n"] for event in by_id.events(12)], list(range(90, 102)))
        self.assertEqual(self.resume("a3", "by-id", "--from", ids[0], "n >= 0").next()["code"], "session_exists")
        self.assertEqual(self.resume("a3", "by-id", "--from", "feed:99999999999", "n >= 0").next()["code"], "session_exists")
        self.quote({"n": 102}, key="")
        self.assertEqual(by_id.events(1), [{"n": 102}])

    def test_a_replay_with_a_refused_filter_leaves_no_session_and_can_be_tried_again(self) -> None:
        self.start("--set", "keep=24h")
        start = self.quote({"n": 1}, {"n": 2}, key="")[0]["id"]
        for filters in ["n =="], ["n = 1", "n =="], ["n ==", "n = 2"]:
            refused = self.resume("a1", "desk", "--from", start, *filters)
            for kind in ["error"] * len(filters) + ["fatal"]:
                line = refused.next()
                self.assertEqual((line["type"], line.get("code")), (kind, "invalid_filter"), filters)
            self.assertEqual(self.resume("a1", "desk", "--resume").next().get("code"), "no_such_session")
        desk = self.resume("a1", "desk", "--from", start, "n = 1", "n = 2")
        self.assertEqual([desk.next()["type"] for _ in range(2)], ["ack"] * 2)
        self.assertEqual(desk.events(2), [{"n": 1}, {"n": 2}])

    def replay_with_filters_of(self, size: int) -> Subscriber:
        return self.resume("a1", f"of-{size}", "--from", self.quote({"n": 0}, key="")[0]["id"], *(f"n = {n}" + " " * size for n in range(250)))

    def test_a_replay_may_have_many_long_filters(self) -> None:
        self.start("--set", "keep=24h")
        replay = self.replay_with_filters_of(5000)
        for kind in ["ack"] * 250 + ["event"]:
            self.assertEqual(replay.next()["type"], kind)

    def test_a_small_disk_answers_a_replay_with_long_filters(self) -> None:
        settings = "keep=24h", "retention_bytes=4MiB", "disk_reserve_bytes=4MiB", "segment_bytes=256KiB", "unsaved_bytes=256KiB"
        self.start(*(word for setting in settings for word in ("--set", setting)))
        self.assertEqual(self.replay_with_filters_of(2000).next()["type"], "ack")
        self.assertIn("too large", self.replay_with_filters_of(5000).next()["message"])

    def test_a_known_key_may_grow_a_little_in_a_table_beyond_a_lowered_limit(self) -> None:
        self.start()
        self.quote(*({"symbol": n, "text": "x" * 100_000} for n in range(50)))
        stop(self.process)
        self.start("--set", "retention_bytes=16MiB", "--set", "segment_bytes=1MiB")
        answers = self.quote({"symbol": 0, "text": "x" * 100_001}, {"symbol": 99})
        self.assertEqual([answer.get("code") for answer in answers], [None, "quota_exceeded"])

    def test_each_mistake_is_refused_clearly(self) -> None:
        self.start("--set", "last_value_bytes=2KiB")
        self.assertIn("'symbol' is in the key, but is missing", self.quote({"price": 1})[0]["message"])
        self.assertIn("table of keys is full", self.quote(*({"symbol": n} for n in range(20)))[-1]["message"])
        self.assertIn("this name's key is 'symbol'", self.quote({"venue": 1}, key="venue")[0]["message"])
        self.assertIn("different attributes", self.quote({"venue": 1}, key="venue,venue")[0]["message"])
        for options, words in [(["--from", "2027-01-08T09:30:00"], "with a zone"), (["--conflate", "200"], "such as 200ms"),
                               (["--from", "feed:1", "--snapshot"], "exclude each other"), (["--from", "2020-01-01T00:00:00Z"], "no longer kept")]:
            result = weir("sub", "--server", self.servers, *options, "TRUE")
            self.assertIn(words, result.stderr)


class OverStomp(SecureTest):
    def setUp(self) -> None:
        super().setUp()
        self.up_secure(3, 1, "--set", "keep=1h")
        self.feed = self.call(self.operator, {"client-id": "feed", "key": "symbol"})

    def call(self, credential: str, headers: dict[str, object]) -> StompSocket:
        return StompSocket(self, self.brokers["a1"]["stomp"], credential, headers)

    def quote(self, symbol: str, price: int, **more: str) -> None:
        self.feed.request("SEND", {"destination": "/topic/quotes", "symbol": symbol, "price": price} | more)

    def test_a_snapshot_and_a_leave_show_nothing_beyond_the_entitlement(self) -> None:
        screen = self.call(self.tenant("add", "firm", "--rights", "subscribe", "--entitlement", "price < 200"), {"conflate": 10})
        self.quote("007", 101)
        self.quote("008", 300)
        screen.request("SUBSCRIBE", {"id": 1, "destination": "/topic/quotes", "selector": "symbol IN (7, 8)", "snapshot": "true", "leaves": "true"})
        self.quote("007", 250, secret="x")
        row, end, left = (screen.next() for _ in range(3))
        self.assertEqual([row["weir-type"], row["symbol"], row["price"]], ["snapshot", "007", "101"])
        self.assertEqual([end["weir-type"], end.get("incomplete")], ["snapshot-end", None])
        self.assertEqual([left["weir-type"], left["symbol"], left.get("price"), left.get("secret")], ["left", "007", None, None])

    def test_a_plain_connection_gets_no_older_value_that_a_conflating_one_was_spared(self) -> None:
        headers = {"id": 1, "destination": "/topic/quotes", "durable": "true", "ack": "client"}
        screen = self.call(self.operator, {"client-id": "screen"})
        screen.request("SUBSCRIBE", headers)
        screen.request("DISCONNECT", {})
        self.quote("A", 1)
        stop(self.process)
        self.up_secure(3, 1)  # The feed's next IDs are of another series.
        self.feed = self.call(self.operator, {"client-id": "feed", "key": "symbol"})
        self.quote("A", 2)
        self.quote("B", 3)
        for conflate, price in (100, "2"), (0, "3"):
            screen = self.call(self.operator, {"client-id": "screen", "conflate": conflate})
            screen.send("SUBSCRIBE", headers)
            message = screen.next()
            self.assertEqual(message["price"], price)
            self.assertEqual(screen.request("ACK", {"id": message["ack"]})[""], "RECEIPT")
            screen.socket.close()

    def test_only_a_deleted_tenants_values_are_dropped(self) -> None:
        def symbols() -> list[str]:
            screen = self.call(self.operator, {})
            screen.request("SUBSCRIBE", {"id": 1, "destination": "/topic/quotes", "snapshot": "true"})
            return sorted(iter(lambda: screen.next().get("symbol"), None))

        def publish_as_new_firm(symbol: str) -> None:
            self.feed = self.call(self.tenant("add", "firm", "--rights", "publish"), {"client-id": symbol, "key": "symbol"})
            self.quote(symbol, 1)

        self.quote("OTHER", 1)
        publish_as_new_firm("OLD")
        self.assertEqual(symbols(), ["OLD", "OTHER"])
        self.tenant("delete", "firm")
        publish_as_new_firm("NEW")
        wait_until(lambda: "OLD" not in symbols(), "the old values to be dropped")
        self.assertEqual(symbols(), ["NEW", "OTHER"])

    def test_snapshots_that_are_asked_for_together_each_have_the_whole_limit(self) -> None:
        for number in range(20):
            self.feed.request("SEND", {"destination": "/topic/quotes", "symbol": number}, "x" * 100_000)
        screen = self.call(self.operator, {})
        screen.socket.sendall(b"".join(frame("SUBSCRIBE", {"id": number, "destination": "/topic/quotes", "snapshot": "true"}) for number in range(8)))
        for _ in range(8):
            self.assertEqual(list(iter(lambda: screen.next()["weir-type"], "snapshot-end")), ["snapshot"] * 20)

    def test_a_durable_subscription_is_resumed_with_the_start_that_it_was_made_with(self) -> None:
        headers = {"id": 1, "destination": "/topic/quotes", "durable": "true", "from": int(datetime.now(UTC).timestamp() * 1000)}
        for mode, resumed in (("create", "false"), ("resume", "true")):
            reader = self.call(self.operator, {"client-id": "back-test"})
            self.assertEqual(reader.request("SUBSCRIBE", headers | {"open": mode}).get("resumed"), resumed)
            self.assertEqual(reader.request("DISCONNECT", {})[""], "RECEIPT")

    def test_nothing_is_sent_behind_a_replay_whose_selector_is_refused(self) -> None:
        headers = {"id": 1, "destination": "/topic/quotes", "durable": "true", "from": int(datetime.now(UTC).timestamp() * 1000)}
        firm = self.tenant("add", "firm", "--rights", "publish,subscribe", "--max-filter-bytes", 1)
        reader = self.call(firm, {"client-id": "back-test"})
        reader.socket.sendall(frame("SUBSCRIBE", headers | {"receipt": "r"}) + frame("SEND", {"destination": "/topic/quotes", "symbol": "LATE"}))
        error = reader.next()
        self.assertEqual((error[""], error["code"], error["receipt-id"]), ("ERROR", "quota_exceeded", "r"))
        self.quote("AAB", 1)
        reader = self.call(self.operator, {"client-id": "back-test"})
        reader.request("SUBSCRIBE", headers)
        self.quote("END", 1)
        self.assertEqual([reader.next()["symbol"] for _ in range(2)], ["AAB", "END"])

    def test_a_new_durable_subscription_replays_the_past(self) -> None:
        start = int(datetime.now(UTC).timestamp() * 1000)
        self.quote("AAB", 1)
        headers = {"id": 1, "destination": "/topic/quotes", "from": start}
        self.assertIn("durable", self.call(self.operator, {}).request("SUBSCRIBE", headers)["message"])
        reader = self.call(self.operator, {"client-id": "back-test"})
        reader.request("SUBSCRIBE", headers | {"durable": "true"})
        self.quote("AAB", 2)
        self.assertEqual([reader.next()["price"] for _ in range(2)], ["1", "2"])
        self.assertEqual(reader.request("DISCONNECT", {})[""], "RECEIPT")
        self.quote("AAB", 3)
        reader = self.call(self.operator, {"client-id": "back-test"})
        reader.send("SUBSCRIBE", headers | {"durable": "true", "receipt": "r"})
        self.assertEqual([reader.next().get("price"), reader.next()[""]], ["3", "RECEIPT"])
        self.quote("AAB", 4)
        self.assertEqual(reader.next()["price"], "4")


if __name__ == "__main__":
    unittest.main()
