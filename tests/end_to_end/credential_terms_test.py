"""A credential's label, expiry and scope, and the filter on what a tenant may publish."""

import json
import unittest

from harness import wait_until
from secure_harness import TenantTest, acting_as, weir_when_available


class CredentialTerms(TenantTest):
    def terms_of(self, name):
        return next(tenant for tenant in json.loads(self.tenant("list", "--json"))["tenants"] if tenant["name"] == name)

    def ask(self, *command):
        return weir_when_available(*command, "--server", self.server)

    def test_a_scope_keeps_a_credential_from_everything_but_its_own_sessions(self):
        full = self.tenant("add", "acme", "--rights", "publish,subscribe,administer")
        gui = self.tenant("issue", "acme", "--label", "the wall", "--expires", "2100-01-01T00:00:00Z", "--sessions", "gui-*", "--sessions", "ticker")
        self.assertRegex(self.tenant("list"), r"credential \w{8}: the wall; expires 2100-01-01T00:00:00Z; only the sessions gui-\* ticker")
        algorithm, other = self.listen(full, "algorithm"), self.listen(self.tenant("add", "gui-x"), "theirs")
        screens = [self.listen(gui, name, via="a2") for name in ("gui-1", "ticker", "")]
        for name in "algorithm", "ticker2":
            self.assert_fatal(self.session(gui, name), "forbidden")
        self.assertEqual(self.answers(gui, [{"n": 1}])[-1]["code"], "forbidden")
        with acting_as(gui):
            self.assertEqual([json.loads(line)["name"] for line in self.ask("session", "list", "--json").stdout.splitlines()], ["gui-1", "ticker"])
            self.assertIn("TRUE", self.ask("session", "show", "gui-1").stdout)
            for command in (("session", "show", "algorithm"), ("session", "delete", "algorithm"), ("tenant", "issue", "acme"), ("status",),
                            ("explain", "--session", "algorithm", '{"n": 1}'), ("publisher", "list"), ("publisher", "delete", "feed")):
                with self.subTest(command):
                    self.assertRegex((result := self.ask(*command)).stdout + result.stderr, "forbidden|takes the right")
            self.assertIn("nothing was deleted", self.ask("session", "delete", "gui-x/theirs").stdout)
        self.assertEqual(self.https(self.brokers["a1"]["http"], "/metrics", f"Bearer {gui}")[0], 403)
        self.assertEqual(self.answers(full, [{"n": 2}])[0]["type"], "ack")
        for subscriber in algorithm, other, *screens:
            self.assertEqual(subscriber.events(1), [{"n": 2}])

    def test_an_expired_credential_works_nowhere_and_gives_up_its_place(self):
        self.tenant("add", "acme", "--rights", "subscribe,monitor")
        brief = []
        wait_until(lambda: brief.append(self.ask("tenant", "issue", "acme", "--expires", "3s").stdout.strip()) or brief[-1],
                   "a credential that is issued before it expires")
        self.assert_fatal(self.session(brief[-1], "desk", via="a2"), "unauthenticated")
        self.assertEqual(self.https(self.brokers["a2"]["http"], "/metrics", f"Bearer {brief[-1]}"), (401, "the credential has expired\n"))
        self.assertTrue(all(terms["expired"] for terms in self.terms_of("acme")["credential_terms"].values()))
        self.listen(self.tenant("issue", "acme"), "desk")
        self.assertEqual((len(self.terms_of("acme")["credentials"]), self.terms_of("acme")["credential_terms"]), (2, {}))

    def test_terms_that_cannot_be_honoured_are_refused(self):
        self.tenant("add", "acme")
        for option, value in (("--expires", "tomorrow"), ("--expires", "2001-01-01T00:00:00Z"), ("--expires", "2100-01-01T00:00:00"),
                              ("--sessions", "a*b"), ("--sessions", "~sub*"), ("--label", "a\x1bb"), ("--label", "x" * 65)):
            with self.subTest(value):
                self.assert_refused(self.ask("tenant", "issue", "acme", option, value), "invalid_request")
        self.assertEqual(len(self.terms_of("acme")["credentials"]), 1)
        [first] = self.terms_of("operator")["credentials"]
        self.tenant("issue", "operator", "--expires", "1h")
        self.tenant("issue", "operator", "--sessions", "*")
        self.assert_refused(self.ask("tenant", "revoke", "operator", first), "must keep a credential")

    def test_the_filter_on_publishing_takes_the_entitlements_place(self):
        def offer():
            return [answer.get("code", "ack") for answer in self.answers(acme, [{"venue": "north"}, {"venue": "own"}])]

        acme = self.tenant("add", "acme", "--rights", "publish,subscribe", "--entitlement", "venue = 'north'", "--may-publish", "venue = 'own'")
        desk = self.listen(acme, "desk")
        self.assertIn("may publish: venue = 'own'", self.tenant("list"))
        self.assertEqual(offer(), ["forbidden", "ack"])
        self.assert_refused(self.ask("tenant", "set", "acme", "--may-publish", "venue ="), "invalid_filter")
        self.tenant("set", "acme", "--no-may-publish")
        self.assertEqual(offer(), ["ack", "forbidden"])
        self.assertEqual(desk.events(1), [{"venue": "north"}])


if __name__ == "__main__":
    unittest.main()
