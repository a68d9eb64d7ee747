// The plots of the last few minutes. The page keeps this history itself.

import { count, html, millis, percent, svg } from "./common.js";

const SHORTEST_SPAN = 60_000, LONGEST_SPAN = 300_000, LONGEST_GAP = 4000;
const LEFT = 44, TOP = 7, BOTTOM = 18;

function withheldShare(links) {
  const sum = (key) => links.reduce((total, link) => total + link[key], 0);
  return sum("withheld") + sum("forwarded") > 0 ? sum("withheld") / (sum("withheld") + sum("forwarded")) : null;
}

function linksWhere(overview, crossSites) {
  const sites = new Map(overview.brokers.map((broker) => [broker.name, broker.site]));
  return overview.links.filter(({ from, to }) => from !== to && (sites.get(from) !== sites.get(to)) === crossSites);
}

const total = (key) => (overview) => overview.total[key];
const timing = (key, quantile) => (overview) => overview.total[key][`${quantile}_ms`];

/** A round number whose half is round too. */
function ceiling(value) {
  const decade = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return decade * [2, 3, 4, 6, 8, 10].find((step) => step * decade >= value);
}

// A scale has the values to draw grid lines at, and the share of the height at which a value lies.
const upTo = (top) => ({ ticks: [0, top / 2, top], share: (value) => value / top });
const linear = (values) => upTo(ceiling(Math.max(0, ...values)));

/** Times use this scale, since on a linear one a single stall would flatten everything else for minutes. */
function logarithmic(values) {
  const low = Math.floor(Math.log10(Math.max(0.01, Math.min(1, ...values))));
  const decades = Math.ceil(Math.log10(Math.max(10, ...values))) - low;
  return {
    ticks: Array.from({ length: decades + 1 }, (_, n) => 10 ** (low + n)),
    share: (value) => Math.max(0, Math.log10(value) - low) / decades,
  };
}

const PLOTS = [
  {
    title: "Events", note: "a second", format: count, scale: linear,
    series: [["published", "teal", total("published")], ["delivered", "blue", total("deliveries")]],
  },
  {
    title: "Publish to saved", note: "on two disks", format: millis, scale: logarithmic,
    series: [["p99", "teal", timing("publish", "p99")], ["p50", "blue", timing("publish", "p50")]],
  },
  {
    title: "Churn", note: "a second", format: count, scale: linear,
    series: [["changes", "violet", total("changes")], ["summary updates", "amber", total("summary_updates")]],
  },
  {
    title: "Change to acknowledgement", note: "", format: millis, scale: logarithmic,
    series: [["p99", "violet", timing("change", "p99")], ["p50", "blue", timing("change", "p50")]],
  },
  {
    title: "Saved by summaries", note: "events not sent", format: percent, scale: () => upTo(1),
    series: [["between sites", "violet", (overview) => withheldShare(linksWhere(overview, true))],
             ["inside", "blue", (overview) => withheldShare(linksWhere(overview, false))]],
  },
  {
    title: "Round trip", note: "to every stream", format: millis, scale: logarithmic,
    series: [["p99", "teal", timing("fence", "p99")], ["p50", "blue", timing("fence", "p50")]],
  },
];

class Plot {
  constructor(parent, description) {
    Object.assign(this, description, { samples: [], marks: [], now: 0, pointer: null });
    this.readings = this.series.map(() => html("b", {}, "–"));
    this.drawing = svg("svg", { role: "img", "aria-label": this.title });
    const keys = this.series.map(([name, tone], n) => html("li", { class: tone }, this.readings[n], name));
    parent.append(html("section", { class: "plot" }, html("h2", {}, this.title, html("small", {}, this.note)),
                       html("ul", { class: "legend" }, ...keys), this.drawing));
    this.drawing.onpointermove = (event) => this.point(event.clientX - this.drawing.getBoundingClientRect().left);
    this.drawing.onpointerleave = () => this.point(null);
    new ResizeObserver(() => this.draw()).observe(this.drawing);
  }

  point(x) {
    this.pointer = x;
    this.draw();
  }

  add(now, overview, marks) {
    this.samples = this.samples.filter(({ time }) => time >= now - LONGEST_SPAN);
    this.samples.push({ time: now, values: this.series.map(([, , read]) => read(overview)) });
    Object.assign(this, { now, marks });
    this.draw();
  }

  /** Stretches of [time, value], broken wherever nothing was measured. */
  runs(n) {
    const runs = [[]];
    for (const { time, values } of this.samples) {
      if (values[n] === null || time - runs.at(-1).at(-1)?.[0] > LONGEST_GAP) runs.push([]);
      if (values[n] !== null) runs.at(-1).push([time, values[n]]);
    }
    return runs.filter((run) => run.length);
  }

  draw() {
    if (!this.samples.length) return;
    const { width, height } = this.drawing.getBoundingClientRect();
    const span = Math.max(SHORTEST_SPAN, this.now - this.samples[0].time), floor = height - BOTTOM;
    const scale = this.scale(this.samples.flatMap(({ values }) => values).filter((value) => value !== null));
    const x = (time) => width - 2 - ((this.now - time) / span) * (width - 2 - LEFT);
    const y = (value) => floor - scale.share(value) * (floor - TOP);
    const upright = (kind, time) => svg("path", { class: kind, d: `M${x(time)} ${TOP}V${floor}` });

    const grid = scale.ticks.flatMap((value) => [
      svg("path", { class: "grid", d: `M${LEFT} ${Math.round(y(value)) + 0.5}H${width}` }),
      svg("text", { x: LEFT - 6, y: y(value) }, value ? this.format(value) : "0")]);
    const curves = this.series.flatMap(([, tone], n) => this.runs(n).flatMap((run) => {
      const d = `M${run.map(([time, value]) => `${x(time)} ${y(value)}`).join("L")}h0`;
      return [svg("path", { class: `area ${tone}`, d: `${d}V${floor}H${x(run[0][0])}` }),
              svg("path", { class: `line ${tone}`, d })];
    }));
    const distance = (sample) => Math.abs(x(sample.time) - (this.pointer ?? width));
    const shown = this.samples.reduce((best, sample) => (distance(sample) < distance(best) ? sample : best));
    const ago = (time) => (time === this.now ? "now" : `${Math.round((this.now - time) / 1000)} s ago`);
    this.drawing.replaceChildren(
      ...grid, ...curves,
      ...this.marks.filter((time) => x(time) >= LEFT).map((time) => upright("mark", time)),
      this.pointer === null ? "" : upright("cursor", shown.time),
      svg("text", { x: LEFT + 42, y: height - 6 }, ago(this.now - span)),
      svg("text", { x: width, y: height - 6 }, ago(shown.time)));
    this.readings.forEach((reading, n) => (reading.textContent = this.format(shown.values[n])));
  }
}

export class Plots {
  constructor(parent) {
    this.plots = PLOTS.map((description) => new Plot(parent, description));
    this.marks = [];
  }

  /** A moment of failure is marked on every plot. */
  update(overview, isFailure) {
    if (!overview.has_rates) return;
    const now = performance.now();
    this.marks = this.marks.filter((time) => time >= now - LONGEST_SPAN).concat(isFailure ? [now] : []);
    for (const plot of this.plots) plot.add(now, overview, this.marks);
  }
}
