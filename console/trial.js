// The filter box (src/admin/console/trials.h).

import { bytes, call, count, html, millis, plural, sleep } from "./common.js";

const READ_EVERY_MS = 400, MAX_LINES = 300;

export class Trial {
  /** `explain` is called with a question about an event that has been clicked. */
  constructor(root, explain) {
    Object.assign(this, { explain, open: null, inForce: null, requests: Promise.resolve() });
    [this.form, this.status, this.error, this.list] = ["form", "output", ".error", "ol"].map((part) => root.querySelector(part));
    this.hint = this.status.textContent;
    this.form.onsubmit = (event) => {
      event.preventDefault();
      const filter = this.form.elements.filter.value;
      this.requests = this.requests.then(() => this.setFilter(filter)).catch((error) => this.stop(error.message));
    };
    this.form.elements.stop.onclick = () => this.stop();
    addEventListener("pagehide", () => this.stop());
  }

  async setFilter(filter) {
    if (!this.open) {
      this.open = await call("trial/open");
      this.list.replaceChildren();
      this.follow(this.open);
    }
    await call("trial/filter", { key: this.open.key, filter });
  }

  stop(why = "") {
    // If this does not arrive, the broker gives up on the trial by itself.
    if (this.open) call("trial/close", { key: this.open.key }, { keepalive: true }).catch(() => {});
    Object.assign(this, { open: null, inForce: null });
    this.status.textContent = this.hint;
    for (const row of this.list.querySelectorAll("button")) row.disabled = true;  // Its session is gone.
    this.showState(why);
  }

  showState(error) {
    Object.assign(this.error, { textContent: error, hidden: !error });
    this.form.querySelector(".primary").textContent = this.inForce ? "Modify" : "Subscribe";
    this.form.elements.stop.hidden = !this.open;
  }

  async follow(open) {
    for (let total = 0; this.open === open; await sleep(READ_EVERY_MS)) {
      const read = await call("trial/read", { key: open.key }).catch((error) => this.open === open && this.stop(error.message));
      if (this.open !== open) return;
      total += read.events;
      for (const line of read.lines) this.take(line, open.session);
      while (this.list.children.length > MAX_LINES) this.list.lastChild.remove();
      if (!this.inForce) continue;
      this.status.textContent = `${count(read.events / read.seconds)} a second, ${plural(total, "event")} so far, ` +
        `to session ${open.session}. A sample is shown: click one to see how it got here.`;
    }
  }

  take(line, session) {
    if (line.type === "event" || line.type === "last_value") return this.list.prepend(this.drawEvent(line, session));
    if (line.type === "refusal")
      return this.showState(line.message + (this.inForce ? `\nStill in force: ${this.inForce}` : ""));
    if (line.type === "waiting") return this.showState(`Waiting for ${line.message}`);
    const verb = line.type === "modify" ? "modified" : "subscribed";
    this.list.prepend(html("li", { class: "change" }, `↑ ${verb} in ${millis(line.took_ms)}: ${line.filter}`));
    this.inForce = line.filter;
    this.showState("");
  }

  /** Each attribute's name and value come as JSON text. A name is repeated for a second value, which is not shown. */
  drawEvent({ type, publisher, number, attributes, payload_bytes }, session) {
    const shown = attributes.filter(([name], index) => name !== attributes[index - 1]?.[0]);
    const id = `${publisher}:${number}${type === "last_value" ? " (last value)" : ""}`;
    const item = html("button", { class: "event" }, html("span", { class: "id" }, id),
      ...shown.map(([name, value]) => html("span", {}, html("i", {}, `${JSON.parse(name)} `), value)));
    if (payload_bytes) item.append(html("span", {}, html("i", {}, "payload "), bytes(payload_bytes)));
    const event = `{${attributes.map((pair) => pair.join(": ")).join(", ")}}`;
    item.onclick = () => this.explain({ session, event, publisher, is_published: true });
    return html("li", {}, item);
  }
}
