"""The web console, in a real browser."""

import json
import os
import signal
import subprocess
import unittest

from browser import ENTER, Browser
from harness import WEIR, WeirTest, connect, stop, wait_until, weir
from secure_harness import SecureTest

FILTER = "#trial input"


class Console(WeirTest):
    def visit(self, broker):
        self.page = Browser(self)
        self.page.open(f"http://{self.brokers[broker]['http']}/")
        self.page.await_text("#health", "Healthy")
        return self.page

    def test_a_filter_is_tried_modified_in_place_explained_and_cleared_away(self):
        self.up("--brokers", 3)
        page = self.visit("a1")
        self.assertEqual(page.texts(".caption.name"), ["Site a", "Site b", "Site c"])
        page.enter(FILTER, "n < 2")
        page.await_text("#trial li", "subscribed")
        self.publish("b1", [{"n": 8}, {"n": 1, "note": "<img src=x>"}])
        page.await_text("#trial .event", 'n 1note "<img src=x>"')

        page.enter(FILTER, "n >>> 5")
        page.await_text("#trial .error", "^")
        page.enter(FILTER, "n > 5")
        page.await_text("#trial li", "modified")
        self.publish("b1", [{"n": 0}, {"n": 2**53 + 1}])
        page.await_text("#trial .event", "n 9007199254740993")
        self.assertEqual([line.split()[0] for line in page.texts("#trial li")], ["feed:4n", "↑", "feed:2n", "↑"])

        page.click("#trial .event")
        page.await_text("#explain output", "would be delivered")
        self.assertIn("accepted by subscription 1: n > 5", page.texts("#explain li")[-1])
        self.assertIn("it is looked up by n, in 1 row", page.texts("#explain li")[-1])
        page.enter("#explain [name=event]", '{"n": 5}')
        page.await_text("#explain li", "which needs: n > 5")

        page.await_text("#totals div", "sessions1")
        page.click("[aria-controls=trial]")
        page.click("#trial [name=stop]")
        page.await_text("#totals div", "sessions0")
        self.assertEqual(page.errors(), [])

    def test_an_event_from_stomp_is_explained_with_both_values_of_a_header(self):
        self.up("--brokers", 3)
        page = self.visit("a1")
        page.enter(FILTER, "symbol = '7203'")
        page.await_text("#trial li", "subscribed")
        sender = self.enterContext(connect(self.brokers["a1"]["stomp"]))
        sender.sendall(b"CONNECT\naccept-version:1.2\n\n\0SEND\nsymbol:7203\ndestination:d\n\n\0")
        page.await_text("#trial .event", 'symbol 7203destination "d"')
        page.click("#trial .event")
        page.await_text("#explain output", "would be delivered")

    def test_a_row_is_explained_by_keyboard_though_its_number_is_used_until_the_trial_stops(self):
        self.up("--brokers", 3)
        page = self.visit("a1")
        page.enter(FILTER, "n > 0")
        page.await_text("#trial li", "subscribed")
        feed = self.spawn(WEIR, "pub", "--server", self.brokers["a1"]["client"], "--name", "feed", "--sequence", "n",
                          stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        with feed.stdin:
            print('{"n": 1, "$payload": "hello"}', file=feed.stdin, flush=True)
            page.await_text("#trial .event", "payload 5 B")
            page.press("#trial .event", ENTER)
            page.await_text("#explain output", "would be delivered")
            page.click("#explain .primary")
            page.await_text("#explain output", "its sequence number has been used")
        page.click("[aria-controls=trial]")
        page.click("#trial [name=stop]")
        self.assertEqual(len(page.texts("#trial .event:disabled")), 1)

    def test_a_mistyped_session_leaves_the_overview_alone(self):
        self.up("--brokers", 3)
        page = self.visit("a1")
        # Each round is a script of its own, since ChromeDriver gives a script only 30 s.
        overviews = [page.run("""
            const post = (path, body) => fetch(`api/${path}`, {method: "POST", body: JSON.stringify(body)}).then((r) => r.json());
            return (async () => {
              await post("explain", {session: "nobody", event: "{}"});
              await new Promise((resolve) => setTimeout(resolve, 100));
              return post("overview", {});
            })();""") for _ in range(20)]
        self.assertEqual({broker["http"] for overview in overviews for broker in overview["brokers"]},
                         {broker["http"] for broker in self.brokers.values()})
        self.assertEqual([text for overview in overviews for text in overview["problems"] if "membership" in text], [])

    def test_an_absent_session_is_explained_with_no_stop_and_is_counted_alike_everywhere(self):
        self.up("--brokers", 3, "--sites", 1)
        stop(self.subscribe("a1", "desk", "n > 0").process)
        self.kill("a1")
        page = Browser(self)
        page.open(f"http://{self.brokers['a2']['http']}/")
        page.await_text("#totals div", "filters1")
        page.click_while_moving("[aria-controls=explain]")
        page.enter("#explain [name=session]", "desk")

        def is_kept():
            page.enter("#explain [name=event]", '{"n": 1}')
            return "would be kept" in page.texts("#explain output")[0]

        wait_until(is_kept, "the session to be explained")
        self.assertEqual((len(page.texts("#explain li")), len(page.texts("#explain li.passes"))), (2, 2))
        (holder,) = page.run("return [...document.querySelectorAll('#brokers tr')].filter((row) => row.cells[6]?.textContent === '1')"
                             ".map((row) => row.cells[0].textContent)")
        page.click_while_moving(f".broker[data-name={holder}] .core")
        page.await_text("#map aside", "filters1")

    def test_a_clicked_broker_keeps_the_focus_when_the_map_is_resized(self):
        self.up("--brokers", 3)
        page = self.visit("a1")
        page.click(".broker[data-name=b1] .core")
        page.await_text("#map aside h2", "b1")
        place = "return document.querySelector('.broker[data-name=b1]').getAttribute('transform')"
        before = page.run(place)
        page.resize(1280, 800)
        wait_until(lambda: page.run(place) != before, "the broker to move")
        self.assertEqual(page.run("return document.activeElement.dataset.name"), "b1")
        page.await_text("#map aside h2", "b1")

    def test_nothing_is_covered_or_cut_off_on_small_screens(self):
        self.up("--brokers", 9)
        page = self.visit("a1")
        for width, height in (1280, 800), (390, 844):
            page.resize(width, height)
            wait_until(lambda: page.run("""
                const all = (selector) => [...document.querySelectorAll(selector)];
                const meet = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
                const boxes = (selector) => all(selector).map((each) => each.getBoundingClientRect());
                const isCovered = boxes(".caption").some((caption) => boxes(".broker .track, .broker text, .trunk rect").some((box) => meet(caption, box)));
                const isCut = all("html, .plot, .plot h2, .plot .legend").some((each) => each.scrollWidth > each.clientWidth);
                return !isCovered && !isCut;"""), f"a whole page at {width} pixels")

    def test_traffic_and_latency_are_plotted(self):
        self.up("--brokers", 3)
        self.subscribe("a1", "all", "n > 0")
        page = self.visit("c1")

        def is_shown():
            self.publish("b1", [{"n": 1}, {"n": 0}] * 50)
            published, _, p99 = page.texts(".plot b")[:3]
            return published not in "–0" and p99.endswith("s") and any(rate != "0/s" for rate in page.texts(".trunk .rate"))

        wait_until(is_shown, "a rate, a latency and a busy link")
        self.assertEqual(page.errors(), [])

    def test_a_failover_is_shown_and_a_page_whose_broker_dies_says_so(self):
        self.up("--brokers", 4, "--sites", 1)
        page = self.visit("a3")
        self.kill("a1")
        page.await_text(".broker.down", "a1")
        page.await_text("#notices li", "took overstream-0")
        page.await_text("#health", "Not healthy3 of 4 brokers up")
        self.assertEqual(page.errors(), [])
        self.kill("a3")
        page.await_text("#lost a", "a4")
        self.assertEqual(page.texts("#health b"), ["Unknown"])
        self.assertEqual(page.texts("#totals dd, #findings li, .trunk .rate"), [])

    def test_a_page_whose_broker_dies_shows_no_rate_between_sites(self):
        self.up("--brokers", 6)
        page = self.visit("a1")
        page.await_text(".trunk .rate", "/s")
        self.kill("a1")
        page.await_text("#lost", "No answer")
        self.assertEqual(page.texts(".trunk"), [])

    def test_an_event_outside_its_publishers_advertisement_is_explained_as_refused(self):
        self.up("--brokers", 3)
        self.subscribe("a1", "all", "TRUE")
        server = "--server", self.brokers["a1"]["client"]
        hall = self.spawn(WEIR, "pub", *server, "--json", "--name", "hall", "--advertise", "room = 'hall'", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with hall.stdin, hall.stdout:
            print('{"room": "hall"}', file=hall.stdin, flush=True)
            self.assertIn("ack", hall.stdout.readline())
            self.assertIn("would be refused", weir("explain", *server, "--session", "all", "--publisher", "hall", '{"room": "lab"}').stdout)
            page = self.visit("a1")
            page.click("[aria-controls=explain]")
            for room, words in ("lab", "would be refused: the event does not satisfy"), ("hall", "would be delivered"):
                for field, value in ("publisher", "hall"), ("session", "all"), ("event", json.dumps({"room": room})):
                    page.enter(f"#explain [name={field}]", value)
                page.await_text("#explain output", words)

    def test_an_absent_sessions_filters_are_counted_and_warnings_are_shown(self):
        self.up("--brokers", 2, "--sites", 1)
        stop(self.subscribe("a1", "desk", "n > 0").process)
        page = self.visit("a1")
        page.await_text("#totals div", "filters1")
        page.await_text("#findings li", "no third broker")

    def test_a_stream_without_holders_is_shown_with_the_reasons(self):
        self.up("--brokers", 6)
        page = self.visit("a1")
        for name in "c1", "c2":  # Or the first one's logs would leave the site.
            os.kill(self.brokers[name]["pid"], signal.SIGSTOP)
        for name in "c1", "c2":
            self.kill(name)
        page.await_text("#streams tr.bad", "no holder answers")
        page.await_text(".caption", "0 of 2 up")
        page.await_text("#findings li.bad", "site c is down")

    def test_a_long_event_can_be_read_and_a_refusal_says_which_filter_stays(self):
        self.up("--brokers", 3)
        page = self.visit("a1")
        page.resize(1280, 800)
        page.enter(FILTER, "n > 0")
        page.await_text("#trial li", "subscribed")
        self.publish("a1", [{"n": 1, "note": "x" * 37, "order": 10**15, "more": "y" * 37}])
        page.await_text("#trial .event", "y" * 37)
        self.assertTrue(page.run("const line = document.querySelector('#trial .event'); return line.scrollWidth <= line.clientWidth"))
        page.enter(FILTER, "n >>> 5")
        page.await_text("#trial .error", "Still in force: n > 0")

    def test_a_subscribe_that_is_held_up_says_why(self):
        self.up("--brokers", 9)
        page = self.visit("a1")
        for name in "c1", "c2", "c3":  # Or the first ones' logs could leave the site.
            os.kill(self.brokers[name]["pid"], signal.SIGSTOP)
        for name in "c1", "c2", "c3":
            self.kill(name)
        page.enter(FILTER, "n < 2")
        page.await_text("#trial .error", "Waiting for streams that are out of reach")


class SecureConsole(SecureTest):
    def post(self, credential, path, **body):
        status, text = self.https(self.brokers["a1"]["http"], path, credential and f"Bearer {credential}",
                                  body=json.dumps(body).encode())
        return status, json.loads(text) if status in (200, 400) else text

    def explain(self, credential, **question):
        """The console gives each broker 700 ms, and says `unavailable` if one takes longer. Any other answer is returned."""
        answers = []
        wait_until(lambda: answers.append(self.post(credential, "/api/explain", **question)[1]) or answers[-1].get("code") != "unavailable",
                   "an explanation")
        return answers[-1]

    def test_it_works_for_the_operator(self):
        self.up_secure()
        page = Browser(self)
        page.open(f"https://operator:{self.operator}@{self.brokers['a1']['http']}/")
        page.await_text("#health", "Healthy")
        page.enter(FILTER, "n = 1")
        page.await_text("#trial li", "subscribed")
        self.publish("a2", [{"n": 1}])
        page.await_text("#trial .event", "n 1")
        page.click("#trial .event")
        page.await_text("#explain output", "would be delivered")

    def test_a_monitor_signs_in_after_a_wrong_credential_and_has_its_own_event_explained(self):
        self.up_secure()
        watcher = self.tenant("add", "watcher", "--rights", "monitor,subscribe")
        page = Browser(self)
        page.open(f"https://watcher:{watcher[:-4]}@{self.brokers['a1']['http']}/")
        self.assertEqual(page.texts("#health"), [])
        page.open(f"https://watcher:{watcher}@{self.brokers['a1']['http']}/")
        page.await_text("#health", "Healthy")
        page.enter(FILTER, "n = 1")
        page.await_text("#trial li", "subscribed")
        self.publish("a2", [{"n": 1}])
        page.await_text("#trial .event", "n 1")
        page.click("#trial .event")
        page.await_text("#explain output", "would be delivered")

    def test_an_event_outside_its_publishers_entitlement_is_explained_as_refused(self):
        self.up_secure()
        self.answers(self.tenant("add", "acme", "--rights", "publish", "--entitlement", "n < 5"), [{"n": 1}])
        self.listen(self.operator, "all")
        answer = self.explain(self.operator, session="operator/all", publisher="acme/feed", event='{"n": 7}')
        self.assertEqual(answer["outcome"], "refused")

    def test_a_tenant_is_not_told_that_an_event_would_be_delivered_whose_publisher_it_cannot_ask(self):
        self.up_secure()
        acme = self.tenant("add", "acme", "--rights", "publish,subscribe,monitor")
        self.listen(acme, "desk")
        answer = self.explain(acme, session="desk", publisher="hall", event='{"n": 1}')
        self.assertEqual(answer["code"], "forbidden")
        self.assertEqual(self.explain(acme, session="desk", event='{"n": 1}')["outcome"], "delivered")

    def test_an_entitlement_that_stops_an_event_is_named(self):
        self.up_secure()
        self.listen(self.tenant("add", "acme", "--entitlement", "n < 5"), "desk")
        answer = self.explain(self.operator, session="acme/desk", event='{"n": 7}')
        self.assertEqual((answer["outcome"], answer["hops"][-1]["reasons"]),
                         ("stopped", ["the entitlement of the session's tenant does not accept it"]))

    def test_a_revoked_visitor_is_told_so(self):
        self.up_secure()
        watcher = self.tenant("add", "watcher", "--rights", "monitor")
        page = Browser(self)
        page.open(f"https://watcher:{watcher}@{self.brokers['a1']['http']}/")
        page.await_text("#health", "Healthy")
        self.tenant("revoke", "watcher")
        page.await_text("#lost", "refuses your credential: the credential is wrong, or has been revoked")

    def test_it_gives_nobody_more_rights_than_they_have(self):
        self.up_secure()
        member, auditor = self.tenant("add", "member"), self.tenant("add", "auditor", "--rights", "administer")
        for path in ("/api/overview", "/api/explain", "/api/trial/open"):
            self.assertEqual([self.post(who, path)[0] for who in (None, member)], [401, 403], path)
        self.listen(member, "desk")
        self.listen(self.operator, "secret")
        for command, words in (["top", "-n", 1], "forbidden"), (["explain", "--session", "operator/secret", "{}"], "no_such_session"):
            self.assert_refused(weir(*command, "--server", self.server, "--credential", member), words)

        operators = self.post(self.operator, "/api/trial/open")[1]["key"]
        self.assertEqual(self.post(auditor, "/api/trial/read", key=operators)[1]["code"], "closed")
        own = self.post(auditor, "/api/trial/open")[1]["key"]
        wait_until(lambda: self.post(auditor, "/api/trial/read", key=own)[1].get("code") == "forbidden", "a refusal")


if __name__ == "__main__":
    unittest.main()
