"""Listing sessions, deleting tenants, the right to monitor, and what is recorded for each tenant."""

import json
import re
import subprocess
import unittest

from harness import WEIR, is_listening, wait_until, weir
from secure_harness import SecureTest, weir_when_available


class Administration(SecureTest):
    def setUp(self):
        super().setUp()
        self.up_secure(3)
        self.acme = self.tenant("add", "acme", "--rights", "publish,subscribe")
        self.rival = self.tenant("add", "rival")

    def run_as(self, credential, *arguments):
        return weir_when_available(*arguments, "--server", self.server, "--credential", credential)

    def lines(self, credential, *arguments):
        result = self.run_as(credential, *arguments, "--json")
        self.assertEqual(result.returncode, 0, result.stderr)
        return [json.loads(line) for line in result.stdout.splitlines()]

    def names(self, credential, *options):
        return [session["name"] for session in self.lines(credential, "session", "list", *options)]

    def test_a_tenant_sees_its_own_sessions_and_nothing_of_others(self):
        desk = self.listen(self.acme, "desk", "price > 100")
        filters = {number: f"note = '{'x' * 900}{number}'" for number in range(-100, 0)} | {1: "price > 100"}
        for number in range(-100, 0):
            self.assertEqual(desk.change("subscribe", number, filters[number])["type"], "ack")
        self.listen(self.rival, "secret", "plan = 'takeover'", via="a2")

        [listed] = self.lines(self.acme, "session", "list")
        self.assertEqual((listed["name"], listed["state"], listed["subscriptions"]), ("desk", "live", 101))
        self.assertEqual(self.names(self.operator), ["acme/desk", "rival/secret"])
        self.assertEqual(self.names(self.operator, "--tenant", "rival"), ["secret"])
        [shown] = self.lines(self.acme, "session", "show", "desk")
        self.assertEqual([(one["id"], one["filter"]) for one in shown["subscriptions"]], sorted(filters.items()))

        self.assertEqual(self.lines(self.acme, "explain", "--session", "desk", '{"price": 101}')[0]["outcome"], "delivered")
        [missed] = self.lines(self.acme, "explain", "--session", "desk", '{"price": 99, "plan": "takeover"}')
        self.assertEqual(missed["outcome"], "stopped")
        self.assertNotIn("takeover", json.dumps(missed))
        for name in "secret", "rival/secret", "../rival/secret":
            for question in ("session", "show", name), ("explain", "--session", name, "{}"):
                self.assertIn("there is no session", self.run_as(self.acme, *question).stderr)
        self.assertIn("the right to monitor", self.run_as(self.acme, "session", "list", "--tenant", "rival").stderr)

    def test_a_deleted_tenant_leaves_no_session_and_its_name_starts_afresh(self):
        self.listen(self.acme, "").change("subscribe", 2, "n = 1")
        self.listen(self.acme, "absent", via="a2").process.kill()
        self.listen(self.rival, "absent")
        self.assertIn("is deleted, with its", self.tenant("delete", "acme"))
        self.assertEqual(self.names(self.operator), ["rival/absent"])
        self.assertNotIn("acme", self.tenant("list"))
        self.assertIn("no tenant named acme", self.run_as(self.operator, "tenant", "issue", "acme").stderr)
        self.assertEqual(self.run_as(self.operator, "tenant", "delete", "operator").returncode, 1)

        successor = self.tenant("add", "acme")
        self.assertIn("revoked", self.run_as(self.acme, "session", "list").stderr)
        self.assertEqual(self.answers(successor, [{"n": 1}])[0]["code"], "forbidden")
        self.listen(successor, "absent")

    def test_a_monitor_reads_each_tenants_figures_and_changes_nothing(self):
        monitor = self.tenant("add", "prometheus", "--rights", "monitor")
        desks = [self.listen(self.acme, name, "n > 1") for name in ("one", "two")]
        self.answers(self.acme, [{"n": n} for n in range(5)])
        for desk in desks:
            desk.events(3)
        pages = "".join(self.https(broker["http"], "/metrics", f"Bearer {monitor}")[1] for broker in self.brokers.values())
        for metric, total in ("deliveries_total", 6), ("sessions", 2), ("subscriptions", 2):
            self.assertEqual(sum(map(float, re.findall(rf'^weir_tenant_{metric}{{tenant="acme"}} (\S+)', pages, re.M))), total)
        self.assertIn('\nweir_tenant_lag_seconds{tenant="acme"}', pages)
        self.assertNotIn('tenant="rival"', pages)
        version = weir("--version").stdout.split()[1]
        self.assertIn(f'weir_build_info{{version="{version}"}} 1', pages)
        wait_until(lambda: f"Version {version}\n" in self.run_as(monitor, "status").stdout, "the status")
        self.assertEqual(self.names(monitor), ["acme/one", "acme/two"])

        for order in ("drain", "a1"), ("tenant", "set", "acme", "--max-lag", 1), ("tenant", "list"), ("session", "clear-names-lost"):
            self.assertRegex(self.run_as(monitor, *order).stderr, "the right to administer$", order)
        for question in ("session", "delete", "acme/one"), ("session", "show", "acme/one"), ("explain", "--session", "acme/one", "{}"):
            self.assertEqual(self.run_as(monitor, *question).returncode, 1, question)

    def test_only_a_tenant_that_may_subscribe_asks_about_its_sessions(self):
        self.listen(self.acme, "desk")
        self.tenant("set", "acme", "--rights", "publish,public-names")
        for question in ("session", "list"), ("session", "show", "desk"), ("explain", "--session", "desk", "{}"):
            self.assert_refused(self.run_as(self.acme, *question), "the right to subscribe")

    def test_a_broker_that_cannot_write_its_log_takes_no_order(self):
        self.kill("a3")
        wait_until(lambda: not is_listening(self.brokers["a3"]["client"]), "a3's port to close")
        with open("/dev/full", "w") as full:
            self.brokers["a3"]["pid"] = self.spawn(*self.brokers["a3"]["command"], stderr=full).pid
        self.await_health()
        order = self.spawn(WEIR, "tenant", "add", "boss", "--server", self.brokers["a3"]["client"], stderr=subprocess.PIPE)
        with order.stderr:
            self.assertTrue(any("audit line" in line for line in order.stderr))
            order.kill()
        self.assertNotIn("boss", self.tenant("list"))

    def test_a_forbidden_order_is_logged(self):
        self.assert_refused(self.run_as(self.acme, "tenant", "revoke", "operator"), "the right to administer")
        self.tenant("add", "later")  # Its line is written before it is answered, and after any earlier one.
        self.assertRegex("".join(file.read_text() for file in (self.plan / "logs").glob("a*.log")), r"audit.*acme \(credential")

    def test_a_forbidden_recovery_or_rebuild_is_logged_too(self):
        for name, order in ("one", ("recover", "stream-0", "--on", "a1", "--empty")), ("two", ("rebuild-etcd",)):
            self.assert_refused(self.run_as(self.tenant("add", name, "--rights", "monitor"), *order), "the right to administer")
        self.tenant("add", "later")
        self.assertRegex((self.plan / "logs" / "a1.log").read_text(), r"(?s)audit one \(credential.*audit two \(credential")

    def test_each_order_is_logged_with_who_gave_it_and_no_secret(self):
        [deputy] = self.lines(self.operator, "tenant", "add", "deputy", "--rights", "administer")
        self.listen(self.acme, "desk")
        for order in ("tenant", "set", "acme", "--max-changes", 77), ("session", "delete", "acme/desk"), ("drain", "a3", "--undo"):
            self.lines(deputy["credential"], *order)
        who = rf'deputy \(credential {deputy["id"]}\)'

        def log():
            return "".join(file.read_text() for file in (self.plan / "logs").glob("a*.log")).replace('\\"', '"')

        for line in rf'{who} orders .*"changes_per_second":77', f"{who} deletes acme/desk", rf'{who} orders .*"drain".*"a3"':
            wait_until(lambda: re.search(line, log()), line)
        self.assertNotRegex(log(), "audit.*[0-9a-f]{64}")


if __name__ == "__main__":
    unittest.main()
