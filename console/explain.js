// `weir explain`, with the path shown on the map.

import { call, html, showTab } from "./common.js";

const OUTCOMES = {
  delivered: "Published now, the event would be delivered.",
  kept: "Published now, the event would be kept in the stream's log until the session catches up.",
  refused: "Published now, the event would be refused: ",
  stopped: "Published now, the event would not be delivered.",
};

function drawHop({ role, broker, reached, passes, verdict, reasons }, stream) {
  return html("li", { class: !reached ? "unreached" : passes ? "passes" : "stops" },
    html("b", {}, `${role === "stream" ? stream : role} on ${broker}`),
    `${reached ? "" : ", which it does not reach,"} ${verdict}`,
    ...reasons.map((reason) => html("p", {}, reason)));
}

export class Explainer {
  /** `trace` is called with the names of the brokers that the event reaches. */
  constructor(root, trace) {
    this.trace = trace;
    [this.form, this.status, this.list] = ["form", "output", "ol"].map((part) => root.querySelector(part));
    this.form.onsubmit = (event) => {
      event.preventDefault();
      this.ask(Object.fromEntries(new FormData(this.form)));
    };
  }

  async ask(question) {
    showTab("explain");
    for (const name of ["session", "event", "publisher"]) this.form.elements[name].value = question[name];
    const { outcome, stream, hops = [], refusal = "", message } = await call("explain", question).catch((error) => error);
    this.status.className = outcome ? "" : "error";
    this.status.textContent = outcome ? OUTCOMES[outcome] + refusal : message;
    this.list.replaceChildren(...hops.map((hop) => drawHop(hop, stream)));
    this.trace(hops.filter((hop) => hop.reached).map((hop) => hop.broker));
  }
}
