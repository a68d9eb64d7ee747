// Where things go on the map: each site is a ring of brokers, and the sites stand in a ring of their own.

const LABEL_ROOM = 34, GAP_BETWEEN_SITES = 96;

export const toward = (a, b, share) => ({ x: a.x + (b.x - a.x) * share, y: a.y + (b.y - a.y) * share });
export const around = (centre, radius, angle) =>
  ({ x: centre.x + radius * Math.cos(angle), y: centre.y + radius * Math.sin(angle) });

/** A ring of points, stretched to fill the box but for a margin. The first two lie along its longer side. */
function spread(count, width, height, margin) {
  if (height > width) return spread(count, height, width, margin).map(({ x, y }) => ({ x: y, y: x }));
  const points = Array.from({ length: count }, (_, n) =>
    around({ x: 0, y: 0 }, 1, -Math.PI / 2 + (Math.PI * (2 * n - 1)) / count));
  const stretch = (point, axis, size) => {
    const low = Math.min(...points.map((other) => other[axis])), high = Math.max(...points.map((other) => other[axis]));
    return high - low < 1e-6 ? size / 2 : margin + ((point[axis] - low) / (high - low)) * (size - 2 * margin);
  };
  return points.map((point) => ({ x: stretch(point, "x", width), y: stretch(point, "y", height) }));
}

/** The largest rings that keep clear of one another. */
function fitSites(count, width, height) {
  for (let radius = Math.min(width, height) / 2 - LABEL_ROOM; ; radius -= 2) {
    const centres = spread(count, width, height, Math.max(radius, 0) + LABEL_ROOM);
    const least = 2 * (radius + LABEL_ROOM) + GAP_BETWEEN_SITES * Math.min(1, 3 / count);
    const areApart = centres.every((a) => centres.every((b) => a === b || Math.hypot(a.x - b.x, a.y - b.y) >= least));
    if (areApart || radius < 24) return centres.map((centre) => ({ ...centre, radius: Math.max(radius, 1) }));
  }
}

/** Returns the sites by number, and the brokers' places by name. */
export function arrange(brokers, width, height) {
  const numbers = [...new Set(brokers.map((broker) => broker.site))].sort((a, b) => a - b);
  const sites = new Map(fitSites(numbers.length, width, height).map((site, n) => [numbers[n], site]));
  const places = new Map();
  for (const [number, site] of sites) {
    const members = brokers.filter((broker) => broker.site === number);
    const room = (2 * Math.PI * site.radius) / members.length;
    members.forEach(({ name }, n) => {
      const angle = -Math.PI / 2 + (Math.PI * (2 * n + (members.length === 2 ? -0.5 : 0))) / members.length;
      const size = Math.max(2.5, Math.min(13, room * 0.3));
      places.set(name, { ...around(site, site.radius, angle), site, angle, size, hasLabel: room > 17 });
    });
  }
  return { sites, places };
}

/** The four points of a Bézier curve. Links between two sites are drawn together, each way on its own side. */
export function curve(from, to) {
  if (from.site === to.site) {
    const bend = Math.min(0.55, Math.hypot(from.x - to.x, from.y - to.y) / (2 * from.site.radius));
    const aside = (point) => around(point, from.site.radius * 0.22 * bend, Math.atan2(to.y - from.y, to.x - from.x) + Math.PI / 2);
    return [from, aside(toward(from, from.site, bend)), aside(toward(to, to.site, bend)), to];
  }
  const heading = Math.atan2(to.site.y - from.site.y, to.site.x - from.site.x);
  const gate = (share) => around(toward(from.site, to.site, share), 14, heading + Math.PI / 2);
  return [from, gate(0.3), gate(0.7), to];
}

export function along([a, b, c, d], share) {
  const middle = toward(b, c, share);
  return toward(toward(toward(a, b, share), middle, share), toward(middle, toward(c, d, share), share), share);
}
