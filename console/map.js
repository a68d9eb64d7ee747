// Sites and brokers. Pointing at a broker picks out its links, and a click keeps it chosen.

import { bytes, count, fill, html, millis, percent, plural, svg } from "./common.js";
import { around, arrange, toward } from "./geometry.js";
import { Traffic } from "./traffic.js";

const TAKEOVER_SHOWN_MS = 8000;
const sum = (items, read) => items.reduce((total, item) => total + read(item), 0);

function halfAndHalf() {
  const stop = (colour) => svg("stop", { offset: 0.5, "stop-color": `var(${colour})` });
  return svg("linearGradient", { id: "stream-and-relay" }, stop("--teal"), stop("--amber"));
}

function factsAbout({ streams, relays, groups, backups, busy, figures }) {
  return {
    leads: `${plural(streams, "stream")}, ${plural(groups, "group")}`,
    also: `${plural(relays, "relay")}, ${plural(backups, "backup")}`,
    sessions: count(figures.sessions),
    filters: count(figures.stored_subscriptions),
    indexed: `${count(figures.subscriptions)} in ${count(figures.summary_entries)} entries`,
    "pulled/s": `${count(figures.pulled)}, ${count(figures.wanted)} wanted`,
    "delivered/s": count(figures.deliveries),
    "disk flush p99": millis(figures.flush.p99_ms),
    "change p99": millis(figures.change.p99_ms),
    load: `${percent(busy)} busy, ${bytes(figures.memory_bytes)}`,
  };
}

export class NetworkMap {
  constructor(root) {
    Object.assign(this, { root, card: root.querySelector("aside"), traffic: new Traffic(root.querySelector("canvas")) });
    Object.assign(this, { overview: null, isCurrent: false, path: [], pointedAt: null, pinned: null, tookOverAt: new Map() });
    [this.ground, this.nodes] = [svg("g"), svg("g")];
    root.querySelector("svg").append(halfAndHalf(), this.ground, this.nodes);
    root.onclick = (event) => this.choose({ pinned: event.target.closest(".broker")?.dataset.name });
    new ResizeObserver(() => this.draw()).observe(root);
  }

  update(overview, takeovers) {
    for (const name of takeovers) this.tookOverAt.set(name, performance.now());
    this.choose({ overview, isCurrent: true });
  }

  /** For when nothing is known any more. The next update brings the links back. */
  stopTraffic() {
    if (this.overview) this.choose({ overview: { ...this.overview, links: [] }, isCurrent: false });
  }

  /** Picks out the links along a list of brokers. */
  trace(path) {
    this.choose({ path });
  }

  choose(change) {
    Object.assign(this, change);
    this.draw();
  }

  draw() {
    if (!this.overview) return;
    const chosen = this.overview.brokers.find(({ name }) => name === (this.pointedAt ?? this.pinned));
    this.place();
    this.ground.replaceChildren(...this.drawSites(), ...this.drawTrunks());
    this.overview.brokers.forEach((broker, n) => this.paint(this.nodes.children[n], broker, broker === chosen));
    this.traffic.show(this.overview.links, this.places, ({ from, to }) => {
      if (chosen) return from === chosen.name || to === chosen.name;
      return this.path.length ? this.path.some((name, n) => name === from && this.path[n + 1] === to) : null;
    });
    this.describe(chosen);
  }

  /** The map is resized whenever a finding comes or goes. The brokers' elements outlast that, and so keep focus and clicks. */
  place() {
    const { clientWidth: width, clientHeight: height } = this.root;
    const names = this.overview.brokers.map(({ name }) => name);
    const layout = [width, height, ...names].join();
    if (layout === this.layout) return;
    Object.assign(this, { layout }, arrange(this.overview.brokers, width, height));
    const shown = [...this.nodes.children].map((node) => node.dataset.name);
    if (shown.join() !== names.join()) this.nodes.replaceChildren(...names.map((name) => this.makeNode(name)));
    for (const node of this.nodes.children) this.move(node);
  }

  makeNode(name) {
    const node = svg("g", { "data-name": name, tabindex: 0, role: "img" },
      svg("circle", { class: "ripple" }),
      svg("circle", { class: "track" }),
      svg("circle", { class: "busy", pathLength: 1, "stroke-dasharray": "0 1" }),
      svg("circle", { class: "core" }),
      svg("path", { class: "cross" }),
      svg("text", {}, name));
    node.onpointerenter = node.onfocus = () => this.choose({ pointedAt: name });
    node.onpointerleave = node.onblur = () => this.choose({ pointedAt: null });
    return node;
  }

  move(node) {
    const { name } = node.dataset, { x, y, size, angle, hasLabel } = this.places.get(name), arm = size * 0.36;
    const label = around({ x: 0, y: 0 }, size + 10 + 1.8 * name.length * Math.abs(Math.cos(angle)), angle);
    const [ripple, track, busy, core, cross, text] = node.children;
    fill(node, { transform: `translate(${x} ${y})` });
    for (const ring of [ripple, track, busy]) fill(ring, { r: size });
    fill(core, { r: size * 0.58 });
    fill(cross, { d: `M${-arm} ${-arm}L${arm} ${arm}M${-arm} ${arm}L${arm} ${-arm}` });
    fill(text, { ...label, class: hasLabel ? "" : "crowded" });
  }

  paint(node, { name, state, streams, relays, busy }, isChosen) {
    const tookOver = performance.now() - this.tookOverAt.get(name) < TAKEOVER_SHOWN_MS;
    const kinds = [state.replace(" ", "-"), streams && "stream", relays && "relay", tookOver && "taking-over",
                   (isChosen || this.path.includes(name)) && "chosen"];
    node.setAttribute("class", ["broker", ...kinds.filter(Boolean)].join(" "));
    node.setAttribute("aria-label", `${name} is ${state}`);
    node.querySelector(".busy").setAttribute("stroke-dasharray", `${busy} 1`);
  }

  drawSites() {
    return [...this.sites].flatMap(([number, { x, y, radius }]) => {
      const members = this.overview.brokers.filter(({ site }) => site === number);
      const sessions = sum(members, ({ figures }) => figures.sessions);
      const answering = members.filter(({ state }) => state !== "down").length;
      const caption = answering < members.length ? `${answering} of ${members.length} up` : plural(sessions, "session");
      return [svg("circle", { class: "site", cx: x, cy: y, r: radius }),
              svg("text", { class: "caption name", x, y: y - 8 }, `Site ${members[0]?.site_name ?? number}`),
              svg("text", { class: "caption", x, y: y + 10 }, this.isCurrent ? caption : "")];
    });
  }

  /** A label for each pair of sites, unless there are so many that the labels would hide the map. */
  drawTrunks() {
    const sites = this.isCurrent && this.sites.size <= 3 ? [...this.sites.values()] : [];
    return sites.flatMap((a, n) => sites.slice(n + 1).map((b) => {
      const joins = (link) => [a, b].every((site) => [link.from, link.to].some((end) => this.places.get(end)?.site === site));
      const links = this.overview.links.filter(joins), { x, y } = toward(a, b, 0.5);
      const forwarded = sum(links, (link) => link.forwarded), withheld = sum(links, (link) => link.withheld);
      return svg("g", { class: "trunk", transform: `translate(${x} ${y})` },
        svg("rect", { x: -42, y: -19, width: 84, height: 38, rx: 8 }),
        svg("text", { class: "rate", y: -7 }, `${count(forwarded)}/s`),
        svg("text", { y: 8 }, forwarded + withheld ? `${percent(withheld / (forwarded + withheld))} saved` : "quiet"));
    }));
  }

  describe(broker) {
    this.card.hidden = !broker;
    if (!broker) return;
    const facts = Object.entries(broker.state === "down" || !this.isCurrent ? {} : factsAbout(broker));
    this.card.className = this.places.get(broker.name).x < this.root.clientWidth / 2 ? "right" : "";
    this.card.replaceChildren(html("h2", {}, broker.name, html("small", {}, `${broker.state} · ${broker.http}`)),
      html("dl", {}, ...facts.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)])));
  }
}
