"""Quotas are charged for what filters really cost, and no turn of a broker is long or large whatever they match."""

import json
import unittest

from harness import stop, wait_until, weir
from load_harness import LoadTest, change_all, members, next_status, subscribe_all


class Quotas(LoadTest):
    def setUp(self):
        super().setUp()
        self.up_secure(brokers=3)

    def used(self, tenant, via):
        listing = weir("tenant", "list", "--json", "--server", self.brokers[via]["client"]).stdout
        return next((each["used"] for each in json.loads(listing or "{}").get("tenants", []) if each["name"] == tenant), {})

    def test_a_short_filter_that_compiles_large_is_charged_for_it_through_a_failover(self):
        acme = self.tenant("add", "acme", "--max-filter-bytes", 32 << 20)
        subscriber = self.session(acme, "s")
        home = next_status(subscriber, "connected")["broker"]
        alternatives = " AND ".join(f"(a{n} = 1 OR b{n} = 1)" for n in range(5))
        answers = subscribe_all(subscriber, [f"{alternatives} AND {members(1900)}"] * 40)  # Under 400 kB of text.
        self.assert_over_quota(answers[-1], "bytes of filters")
        admitted = [answer["id"] for answer in answers if answer["type"] == "ack"]
        self.assertGreater(len(admitted), 3)
        before = self.used("acme", home)["filter_bytes"]
        stop(subscriber.process)

        self.tenant("set", "acme", "--max-filter-bytes", 1000)
        self.await_health()
        self.kill(home)
        other = next(name for name in self.brokers if name != home)
        # Other brokers hear of it in whole 4 KiB. It has not been compiled again, since the session is away.
        wait_until(lambda: self.notices("took_over") and 0 <= before - self.used("acme", other).get("filter_bytes", 0) < 4096,
                   "the usage to be as it was")
        subscriber = self.session(acme, "s", other)
        self.publish(other, [{"x": 7} | {f"a{n}": 1 for n in range(5)}])
        self.assertEqual(subscriber.next()["subscriptions"], admitted)
        self.assert_over_quota(subscriber.change("subscribe", 100, "x = 1"), "bytes of filters")
        self.assertEqual(subscriber.change("modify", 1, "x = 1")["type"], "ack")

    def test_filters_that_every_event_must_be_run_against_are_limited(self):
        subscriber = self.session(self.tenant("add", "acme"), "s")
        patterns = lambda count: " OR ".join(f"s LIKE '%{'_' * (3 + n % 3)}%'" for n in range(count))
        self.assert_over_quota(subscriber.change("subscribe", 1, patterns(4000)), "for one event")
        answers = subscribe_all(subscriber, [patterns(200)] * 40)
        self.assertEqual(answers[0]["type"], "ack")
        self.assert_over_quota(answers[-1], "work for each event")
        self.assertEqual(subscriber.change("unsubscribe", 1)["type"], "ack")
        self.assertEqual(subscriber.change("subscribe", 100, patterns(200))["type"], "ack")

    def test_so_are_filters_that_each_have_a_form_of_their_own(self):
        subscriber = self.session(self.tenant("add", "acme"), "s")
        answers = subscribe_all(subscriber, [f"k = {n} AND a{n} > 0" for n in range(8193)])
        self.assert_all_acknowledged(answers[:-1])
        self.assert_over_quota(answers[-1], "forms")
        self.assertEqual(subscriber.change("subscribe", 9000, "k = 0 AND a7 > 100")["type"], "ack")

    def test_a_refused_modify_costs_no_more_in_a_large_session_than_in_a_small_one(self):
        def catch_ups():
            """The counters are up to date, and the logs may not be."""
            return sum(self.report(name)["counters"].get("catch_up_started", 0) for name in self.brokers)

        def processor_seconds(tenant, subscriptions):
            subscriber = self.session(self.tenant("add", tenant), "s")
            home = next_status(subscriber, "connected")["broker"]
            self.assert_all_acknowledged(subscribe_all(subscriber, [f"q = {n}" for n in range(subscriptions)]))
            self.tenant("set", tenant, "--max-filter-bytes", 1000)
            for _ in range(4):
                loads, before = catch_ups(), self.report(home)["runtime"]["processor_us"]
                answers = change_all(subscriber, [("modify", subscriptions, f"q = '{'x' * 150}'")] * 8000)
                self.assertEqual({answer.get("code") for answer in answers}, {"quota_exceeded"})
                seconds = (self.report(home)["runtime"]["processor_us"] - before) / 1e6
                # After a reconnection or a failover every filter is loaded again, which is not what is to be measured.
                if catch_ups() == loads:
                    break
            return seconds

        small = processor_seconds("small", 120)
        self.assertLess(processor_seconds("large", 120_000), 10 * max(small, 0.1))  # It has 1,000 times as many.


class Turns(LoadTest):
    """The operator has no quotas, so only the bounds on a turn apply."""

    def flood(self, *settings):
        self.up_secure(2, 1, *[f"--set={setting}" for setting in settings])
        greedy = self.session(self.operator, "greedy")
        ids = list(range(2**52, 2**52 + 1000))
        self.assert_all_acknowledged(subscribe_all(greedy, ["TRUE"] * len(ids), ids[0]))
        modest = self.listen(self.operator, "modest")
        events = [{"n": n} for n in range(1000)]
        self.publish("a1", events)
        self.assertEqual(modest.events(len(events)), events)
        for event in events:
            line = greedy.next()
            self.assertEqual((line["attributes"], line["subscriptions"]), (event, ids))
        self.assertEqual(greedy.change("unsubscribe", ids[0])["type"], "ack")

    def test_a_session_that_one_batch_would_write_too_much_for_falls_behind_and_loses_nothing(self):
        self.flood("edge_backlog_bytes=1MiB", "client_backlog_bytes=256KiB")
        overflowed = self.await_notices("output_overflowed", about="operator/greedy")
        self.assertEqual(set(overflowed) - {"operator/modest"}, {"operator/greedy"})

    def test_events_that_a_turn_has_no_time_to_match_are_caught_up_on(self):
        self.flood("matching_per_turn=1ms")
        self.await_notices("matching_budget_exceeded")


if __name__ == "__main__":
    unittest.main()
