// Elements, numbers and calls to the broker. What comes from the cluster is only ever inserted as text.

export function fill(node, attributes, children = []) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const orDash = (format) => (value) => (value === null || value === undefined ? "–" : format(value));

export const count = orDash((value) => compact.format(Math.round(value)).replace("K", "k").replace("B", "G"));
export const bytes = orDash((value) => count(value).replace(/[kMGT]?$/, " $&B"));
export const millis = orDash((value) =>
  (value < 999.5 ? `${+value.toPrecision(value < 10 ? 2 : 3)} ms` : `${+(value / 1000).toFixed(1)} s`));
export const percent = orDash((share) => `${+(100 * share).toFixed(share > 0.99 || share < 0.1 ? 1 : 0)}%`);
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Throws an Error with the broker's own words if it refuses. */
export async function call(name, body = {}, options = {}) {
  // The address is built from the origin, since fetch refuses an address that has a password in it.
  const address = new URL(`api/${name}`, location.origin + location.pathname);
  const request = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(5000), ...options };
  const response = await fetch(address, request);
  const isJson = response.headers.get("Content-Type") === "application/json";
  if (response.ok) return response.json();
  const error = new Error(isJson ? (await response.json()).message : await response.text());
  throw Object.assign(error, { isDenied: response.status === 401 || response.status === 403 });
}

export function showTab(id) {
  const chosen = document.querySelector(`[aria-controls="${id}"]`);
  for (const tab of chosen.parentElement.children) {
    tab.setAttribute("aria-selected", tab === chosen);
    document.getElementById(tab.getAttribute("aria-controls")).hidden = tab !== chosen;
  }
}
