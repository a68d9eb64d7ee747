"""One link between two healthy brokers breaks, and stays broken."""

import json

import network_faults
from harness import wait_until, weir
from network_faults import BrokenLink
from secure_harness import SecureTest


class OneBrokenLink(SecureTest):
    def status(self):
        return json.loads(weir("status", "--json", "--server", self.brokers["a1"]["client"]).stdout)

    def reports(self):
        return {broker["name"]: broker["report"] or {} for broker in self.status()["brokers"]}

    def copies_of(self, log):
        return {name: copy for name, report in self.reports().items() for copy in report.get("logs", []) if copy["log"] == log}

    def holder(self, log, role):
        return next(name for name, copy in self.copies_of(log).items() if copy["role"] == role)

    def break_link(self, one, other, **how):
        return BrokenLink(self.brokers[one]["host"], self.brokers[other]["host"], **how)

    def start_subscribers(self):
        self.await_health()
        self.subscribers = [self.subscribe(name, f"desk-{name}", "n >= 0") for name in self.brokers]

    def assert_everyone_is_served(self):
        for site in sorted({name[0] for name in self.brokers}):
            self.publish(site + "1", [{"n": n} for n in range(20)], name=f"feed-{site}")
            for subscriber in self.subscribers:
                self.assertEqual([event["n"] for event in subscriber.events(20)], list(range(20)))
        for subscriber in self.subscribers:
            self.assertEqual(subscriber.change("modify", 1, "n > -1")["type"], "ack")

    def await_finding(self, kind, one, other):
        sentences = (f"{one}: its link to {other} is broken", f"{other}: its link to {one} is broken")
        wait_until(lambda: any(line.startswith(sentences) for line in self.status().get(kind, [])), f"{kind} to name the link")

    def primary_and_far_relay(self):
        primary = self.holder("stream-0", "primary")
        links = self.reports()[primary]["links"]
        return primary, next(link["peer"] for link in links if link["role"] == "stream" and link["peer"][0] == "b")

    def test_from_a_primary_to_a_relay(self):
        self.up("--brokers", 6, "--sites", 2, "--streams", 2)
        self.start_subscribers()
        primary, relay = self.primary_and_far_relay()
        for how in ({}, {"both_ways": False}, {"action": BrokenLink.REFUSE}):
            with self.break_link(primary, relay, **how):
                self.assert_everyone_is_served()
                self.await_finding("warnings", primary, relay)
                self.await_health()
                wait_until(lambda: not any(copy["entries_kept"] for copy in self.copies_of("stream-0").values()), "trimming")
            wait_until(lambda: self.reports()[relay]["gauges"]["proxied_links"] == 0, "the direct link to be used again")
            # Two sites have only one etcd member, which is always warned of.
            self.assertEqual([line for line in self.status()["warnings"] if "fewer than three etcd" not in line], [])

    def test_from_a_primary_to_its_backup_without_relays(self):
        self.up("--brokers", 4, "--sites", 1, "--streams", 1, "--set", "relay_fanout=0")
        self.start_subscribers()
        pair = {self.holder("stream-0", "primary"), self.holder("stream-0", "backup")}
        with self.break_link(*pair):
            self.assert_everyone_is_served()
            self.await_health()
            wait_until(lambda: len(self.copies_of("stream-0")) == 2, "the former holder to let its copy go")
            self.assertNotEqual(set(self.copies_of("stream-0")), pair)

    def test_among_three_brokers_it_is_a_problem_because_a_failover_would_need_it(self):
        self.up("--brokers", 3, "--sites", 1)
        self.start_subscribers()
        with self.break_link("a1", "a2"):
            self.assert_everyone_is_served()
            self.await_finding("problems", "a1", "a2")
        self.await_health()

    def test_quotas_are_still_added_up_under_tls(self):
        self.up_secure(6, 2, "--streams", 2)
        self.await_health()
        with self.break_link(*self.primary_and_far_relay()):
            acme = self.tenant("add", "acme", "--max-subscriptions", 1)
            self.listen(acme, "first", via="a2")
            second = self.session(acme, "second", via="b2")

            def known_at_b2():
                listed = json.loads(weir("tenant", "list", "--json", "--server", self.brokers["b2"]["client"]).stdout)
                return next(tenant for tenant in listed["tenants"] if tenant["name"] == "acme")["used"]["subscriptions"]

            wait_until(lambda: known_at_b2() == 1, "site b to hear of the subscription")
            self.assertEqual(second.change("subscribe", 1, "TRUE").get("code"), "quota_exceeded")


if __name__ == "__main__":
    network_faults.main()
