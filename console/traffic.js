// The map's links, on a canvas: a large cluster has too many to animate as elements.

import { along, curve } from "./geometry.js";

const FRAME_MS = 30, PIXELS_A_SECOND = 70;
const stillness = matchMedia("(prefers-reduced-motion)");
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(name);

/** Between 0 and 1, and always the same for one link, so that its dots neither jump nor march in step with others'. */
const phaseOf = (name) => [...name].reduce((hash, letter) => (hash * 131 + letter.charCodeAt(0)) % 997, 7) * 0.618 % 1;

export class Traffic {
  constructor(canvas) {
    Object.assign(this, { canvas, curves: [], drawnAt: 0 });
    const frame = (now) => {
      if (now - this.drawnAt >= FRAME_MS && !stillness.matches) this.draw((this.drawnAt = now));
      requestAnimationFrame(frame);
    };
    requestAnimationFrame(frame);
  }

  /** `emphasis(link)` is false for a link to fade, true for one to bring out, and otherwise null. */
  show(links, places, emphasis) {
    const drawn = links.filter(({ from, to }) => from !== to && places.has(from) && places.has(to));
    const busiest = Math.max(1, ...drawn.map((link) => link.forwarded));
    const roominess = Math.min(1, Math.max(0.3, Math.sqrt(30 / drawn.length)));
    const inside = colour("--blue"), between = colour("--violet");
    this.curves = drawn.map((link) => {
      const from = places.get(link.from), to = places.get(link.to), stress = emphasis(link);
      const weight = Math.sqrt(link.forwarded / busiest), length = Math.hypot(from.x - to.x, from.y - to.y) + 40;
      return {
        points: curve(from, to),
        colour: from.site === to.site ? inside : between,
        width: 0.7 + 2.2 * weight * (stress ? 1 : roominess),
        opacity: stress ? 0.8 : stress === false ? 0.04 : (0.22 + 0.4 * weight) * Math.sqrt(roominess),
        dots: link.forwarded > 0 && stress !== false ? Math.ceil((weight * roominess * length) / 70) : 0,
        dotRadius: 1 + roominess,
        period: (1000 * length) / PIXELS_A_SECOND,
        phase: phaseOf(`${link.from} ${link.to}`),
      };
    });
    this.canvas.width = this.canvas.clientWidth * devicePixelRatio;
    this.canvas.height = this.canvas.clientHeight * devicePixelRatio;
    this.draw(this.drawnAt);
  }

  draw(now) {
    const pen = this.canvas.getContext("2d");
    pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    pen.clearRect(0, 0, this.canvas.clientWidth, this.canvas.clientHeight);
    for (const { points, colour, width, opacity, dots, dotRadius, period, phase } of this.curves) {
      const [a, b, c, d] = points;
      Object.assign(pen, { strokeStyle: colour, fillStyle: colour, lineWidth: width, globalAlpha: opacity });
      pen.beginPath();
      pen.moveTo(a.x, a.y);
      pen.bezierCurveTo(b.x, b.y, c.x, c.y, d.x, d.y);
      pen.stroke();
      pen.globalAlpha = 0.9;
      for (let dot = 0; dot < dots; ++dot) {
        const { x, y } = along(points, (now / period + phase + dot * 0.618) % 1);
        pen.beginPath();
        pen.arc(x, y, dotRadius, 0, 2 * Math.PI);
        pen.fill();
      }
    }
  }
}
