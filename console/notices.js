// The "What happened" list. Brokers give the age of each notice, so their clocks need not agree with the browser's.

import { html } from "./common.js";

const MAX_KEPT = 200, SAME_MOMENT_MS = 2000, JUST_NOW_MS = 5000;
const TONES = {
  bad: ["stopped_answering", "peer_down", "data_lost", "session_expired", "deposed"],
  notable: ["took_over", "backup_replaced", "session_fell_behind", "publisher_back_pressured", "recovery_forced",
            "disk_became_slow", "broker_became_slow"],
  good: ["is_back", "every_log_has_two_copies", "peer_up", "handed_over"],
};
const toneOf = (what) => Object.keys(TONES).find((tone) => TONES[tone].includes(what)) ?? "";
const keyOf = ({ broker, number, what, detail }) => [broker, number, what, detail].join();

/** When one broker dies, dozens of others say nearly the same thing. Such items share a line. */
function topicOf({ what, detail }) {
  if (what.startsWith("peer_")) return `${what} ${detail.split(":")[0]}`;
  return what === "took_over" && detail.startsWith("stream-") ? detail : what;
}

function draw({ time, what, detail, brokers, items }) {
  const [first] = brokers, others = items - 1;
  return html("li", { class: toneOf(what), title: [...brokers].join(" ") },
    html("time", {}, new Date(time).toLocaleTimeString("en-GB")),
    html("span", {}, first),
    html("span", {}, html("b", {}, what.replaceAll("_", " ")), detail, html("span", {}, others ? ` and ${others} more` : "")));
}

export class NoticeList {
  constructor(list) {
    Object.assign(this, { list, lines: [], seen: new Set(), last: null });
  }

  /** Returns who has just taken over a log, and how many brokers have just gone. */
  update(overview) {
    const told = overview.notices.filter((item) => !this.seen.has(keyOf(item))).reverse(), observed = this.observe(overview);
    // A broker that misses one round of reports repeats its notices in the next.
    this.seen = new Set([...[...this.seen].slice(-10 * MAX_KEPT), ...told.map(keyOf)]);
    this.last = overview;
    for (const item of [...told, ...observed]) this.add(item);
    if (told.length + observed.length) {
      this.lines = this.lines.sort((a, b) => b.time - a.time).slice(0, MAX_KEPT);
      this.list.replaceChildren(...this.lines.map(draw));
    }
    return {
      takeovers: told.filter(({ what, age_ms }) => what === "took_over" && age_ms < JUST_NOW_MS).map(({ broker }) => broker),
      losses: observed.filter(({ what }) => what === "stopped_answering").length,
    };
  }

  /** Makes notices for what no broker can report of itself, such as that it has stopped answering. */
  observe({ brokers, logs, logs_in_sync }) {
    if (!this.last) return [];
    const wasDown = new Set(this.last.brokers.filter(({ state }) => state === "down").map(({ name }) => name));
    const items = brokers.filter(({ name, state }) => (state === "down") !== wasDown.has(name))
      .map(({ name, state }) => ({ broker: name, what: state === "down" ? "stopped_answering" : "is_back" }));
    if (logs_in_sync === logs && this.last.logs_in_sync < this.last.logs) items.push({ broker: "", what: "every_log_has_two_copies" });
    return items.map((item) => ({ ...item, detail: "", age_ms: 0 }));
  }

  add(item) {
    const time = Date.now() - item.age_ms, topic = topicOf(item);
    const line = this.lines.find((other) => other.topic === topic && Math.abs(other.time - time) < SAME_MOMENT_MS);
    if (!line) {
      this.lines.unshift({ ...item, time, topic, brokers: new Set([item.broker]), items: 1 });
      return;
    }
    line.brokers.add(item.broker);
    line.items += 1;
  }
}
