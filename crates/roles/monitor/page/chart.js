const WINDOW_MS = 60_000;
/** No line is drawn across a longer time without figures. */
const GAP_MS = 3000;
const [LEFT, TOP, BOTTOM] = [44, 28, 8];

export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

/** Lines over the last minute. `colours` maps each series' name to its colour. */
export class Chart {
  #points = [];

  constructor(canvas, colours) {
    this.canvas = canvas;
    this.series = Object.entries(colours);
  }

  /** Adds a value for each series, or null for a gap, and redraws. */
  add(values) {
    const now = performance.now();
    this.#points = [...this.#points.filter(({ at }) => now - at < WINDOW_MS), { at: now, values }];

    const { clientWidth: width, clientHeight: height } = this.canvas;
    this.canvas.width = width * devicePixelRatio;
    this.canvas.height = height * devicePixelRatio;
    const pen = this.canvas.getContext("2d");
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "12px system-ui, sans-serif";
    pen.textBaseline = "middle";

    const top = roundUp(Math.max(10, ...this.#points.flatMap(({ values }) => values)));
    const spanMs = Math.max(WINDOW_MS / 4, now - this.#points[0].at);
    const x = (at) => width - ((now - at) / spanMs) * (width - LEFT);
    const y = (value) => height - BOTTOM - (value / top) * (height - TOP - BOTTOM);
    for (const value of [0, top / 2, top]) {
      pen.fillStyle = "#80808040";
      pen.fillRect(LEFT, Math.round(y(value)), width, 1);
      pen.fillStyle = "#7a8896";
      pen.fillText(compact(value), 0, y(value));
    }

    pen.lineWidth = 1.5;
    pen.lineJoin = "round";
    this.series.forEach(([name, colour], index) => {
      pen.fillStyle = pen.strokeStyle = colour;
      const latest = values[index] === null ? "–" : compact(values[index]);
      pen.fillText(`${name} ${latest}`, LEFT + index * Math.min(130, (width - LEFT) / this.series.length), 8);
      pen.beginPath();
      let lastAt = -Infinity;
      for (const point of this.#points) {
        const value = point.values[index];
        if (value !== null) {
          if (point.at - lastAt > GAP_MS) pen.moveTo(x(point.at) - 2, y(value));
          pen.lineTo(x(point.at), y(value));
        }
        lastAt = value === null ? -Infinity : point.at;
      }
      pen.stroke();
    });
  }
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.5, 2, 3, 5, 10].find((step) => step * power >= value);
}
