import { bytes, count, html, millis, percent } from "./common.js";

const lag = (milliseconds) => (milliseconds ? millis(milliseconds) : "–");

/** `columns` maps each heading to what it shows of a row. */
function fill(id, rows, columns, isBad = () => false) {
  const cells = (tag, texts) => texts.map((text) => html(tag, {}, text));
  // Of a broker that is down, only the name and the state are known.
  const texts = (row) => Object.values(columns).slice(0, row.state === "down" ? 2 : Infinity).map((read) => read(row));
  const table = html("table", {}, html("tr", {}, ...cells("th", Object.keys(columns))),
    ...rows.map((row) => html("tr", { class: isBad(row) ? "bad" : "" }, ...cells("td", texts(row)))));
  document.getElementById(id).replaceChildren(...(rows.length ? [table] : []));
}

export function showTables({ brokers, streams, slowest }) {
  const troubleFirst = [...brokers].sort((a, b) => (a.state === "up") - (b.state === "up"));
  fill("brokers", troubleFirst, {
    broker: (broker) => broker.name,
    state: (broker) => broker.state,
    busy: (broker) => percent(broker.busy),
    limit: ({ limit, limit_busy }) => (limit ? `${limit} ${percent(limit_busy)}` : "–"),
    behind: (broker) => millis(broker.behind_ms),
    sessions: ({ figures }) => count(figures.sessions),
    filters: ({ figures }) => count(figures.stored_subscriptions),
    "events/s": ({ figures }) => count(figures.published),
    "delivered/s": ({ figures }) => count(figures.deliveries),
    backlog: ({ figures }) => bytes(figures.backlog_bytes),
    lag: (broker) => lag(broker.lag_ms),
  }, (broker) => broker.state !== "up" && broker.state !== "draining");
  fill("streams", streams, {
    log: (stream) => stream.name,
    primary: (stream) => stream.primary,
    backup: (stream) => stream.backup,
    epoch: (stream) => stream.epoch,
    "entries kept": (stream) => count(stream.entries_kept),
    state: (stream) => stream.state,
  }, (stream) => stream.state !== "leading");
  fill("slowest", slowest, {
    session: (session) => session.name,
    broker: (session) => session.broker,
    state: (session) => session.state,
    lag: (session) => lag(session.lag_ms),
  });
}
