// Asks for the cluster's overview once a second (src/admin/status/overview.h), and hands it to each part of the page.

import { bytes, call, count, html, showTab, sleep } from "./common.js";
import { Explainer } from "./explain.js";
import { NetworkMap } from "./map.js";
import { NoticeList } from "./notices.js";
import { Plots } from "./plots.js";
import { showTables } from "./tables.js";
import { Trial } from "./trial.js";

const part = (id) => document.getElementById(id);

const map = new NetworkMap(part("map"));
const plots = new Plots(part("plots"));
const notices = new NoticeList(part("notices"));
const explainer = new Explainer(part("explain"), (path) => map.trace(path));
new Trial(part("trial"), (question) => explainer.ask(question));

for (const tab of document.querySelectorAll('[role="tab"]')) {
  tab.onclick = () => {
    showTab(tab.getAttribute("aria-controls"));
    if (part("explain").hidden) map.trace([]);
  };
}

function showHeader({ brokers, logs, logs_in_sync, problems, warnings, total, has_rates }) {
  const up = brokers.filter((broker) => broker.state !== "down").length;
  const [verdict, detail] = part("health").children;
  part("health").className = problems.length ? "bad" : "good";
  part("findings").replaceChildren(...problems.map((text) => html("li", { class: "bad" }, text)),
    ...warnings.map((text) => html("li", {}, `Warning: ${text}`)));
  verdict.textContent = problems.length ? "Not healthy" : "Healthy";
  detail.textContent = `${up} of ${brokers.length} brokers up · ${logs_in_sync} of ${logs} logs have two copies`;
  const rate = (value) => (has_rates ? value : "–");
  const totals = {
    "events/s": rate(count(total.published)),
    "deliveries/s": rate(count(total.deliveries)),
    "changes/s": rate(count(total.changes)),
    sessions: count(total.sessions),
    filters: count(total.stored_subscriptions),
    cores: rate(total.cores.toFixed(1)),
    memory: bytes(total.memory_bytes),
  };
  part("totals").replaceChildren(
    ...Object.entries(totals).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
}

function showLost(error, brokers) {
  const others = brokers.filter((broker) => broker.state !== "down" && broker.http !== location.host).slice(0, 6);
  part("health").className = "";
  part("health").firstChild.textContent = "Unknown";
  for (const stale of [part("health").lastChild, part("totals"), part("findings")]) stale.replaceChildren();
  map.stopTraffic();
  if (error.isDenied) return part("lost").replaceChildren(`The broker refuses your credential: ${error.message.trim()}`);
  part("lost").replaceChildren(
    `No answer from the broker that serves this page (${error.message.trim()}). Still trying.`,
    others.length ? " Every broker has the same console:" : "",
    ...others.map((broker) => html("a", { href: `//${broker.http}/` }, broker.name)));
}

function show(overview) {
  const { takeovers, losses } = notices.update(overview);
  showHeader(overview);
  showTables(overview);
  map.update(overview, takeovers);
  plots.update(overview, losses > 0 || takeovers.length > 0);
}

for (let brokers = []; ; ) {
  const second = sleep(1000);
  const overview = await call("overview").catch((error) => showLost(error, brokers));
  part("lost").hidden = Boolean(overview);
  if (overview) {
    brokers = overview.brokers;
    show(overview);
  }
  await second;
}
