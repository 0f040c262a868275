// A figure for each metric: its mean over the chosen time, and a chart that the pointer and the arrow keys can read.

import { drawChart, middleOf, timeScale } from "./chart_drawing.js";
import { countText, element, find, isOld, isOpen, meanAndDeviation, setText, statusText } from "./display.js";
import { ageText, clock, coverText, startOf } from "./time.js";

class MetricFigure {
  node = element("figure", "", element("h3"), element("b"), element("span", "status"), element("span", "age"),
    element("canvas"), element("figcaption"));
  #canvas = find("canvas", this.node);
  #shown = { windows: [] };
  #pointedRound = null;

  constructor() {
    Object.assign(this.#canvas, { tabIndex: 0, role: "img" });
    const on = (type, pick) =>
      this.#canvas.addEventListener(type, (event) => {
        this.#pointedRound = pick(event)?.round ?? null;
        this.#draw();
      });
    on("pointermove", (event) => this.#nearest(event));
    on("pointerdown", (event) => this.#nearest(event));
    on("pointerleave", ({ pointerType }) => (pointerType === "touch" ? this.#pointed() : null));
    on("keydown", ({ key }) => this.#step({ ArrowLeft: -1, ArrowRight: 1 }[key] ?? 0));
    on("blur", () => null);
    new ResizeObserver(() => this.#draw()).observe(this.#canvas);
  }

  show({ name, unit }, shown) {
    this.#shown = shown;
    setText(find("h3", this.node), unit ? `${name}, ${unit}` : name);
    setText(find(".age", this.node), shown.age ? ageText(shown.age.age_s) : "no sensors");
    this.#canvas.ariaLabel = `Chart of ${name}. The left and right arrows read its values.`;
    this.node.classList.toggle("old", isOld(shown.total, shown.age));
    this.#draw();
  }

  #pointed() {
    return this.#shown.windows.find(({ round }) => round === this.#pointedRound);
  }

  #nearest({ offsetX }) {
    const { windows, axis } = this.#shown;
    const distance = (row) => Math.abs(timeScale(this.#canvas, axis)(middleOf(row)) - offsetX);
    return windows.toSorted((one, other) => distance(one) - distance(other))[0];
  }

  #step(by) {
    const { windows } = this.#shown;
    const index = windows.indexOf(this.#pointed());
    return index < 0 ? windows.at(-1) : (windows[index + by] ?? windows[index]);
  }

  #draw() {
    const { axis, windows, total } = this.#shown;
    const row = this.#pointed() ?? total;
    setText(find("b", this.node), meanAndDeviation(row));
    setText(find(".status", this.node), statusText(row));
    find(".status", this.node).classList.toggle("warn", isOpen(row));
    setText(find("figcaption", this.node), row ? `${coverText(row)} · ${countText(row)}` : "no readings in this time");
    drawChart(this.#canvas, axis, windows, this.#pointed());
  }
}

const figures = [];

// Answers end with the newest reading. The axis goes on towards the present, so that a silence shows.
function axisOf(windows, spanMs) {
  if (windows.length === 0) return null;
  const newest = startOf(Math.max(...windows.map((row) => row.end_round)));
  const end = Math.max(newest, Math.min(clock.now, newest + spanMs));
  return { start: Math.min(startOf(windows[0].round), end - spanMs), end };
}

// All for one group: `totals` and `ages` have a row for each metric, and `windows` divide the same time.
export function showCharts(metrics, { totals, ages, windows, spanMs }) {
  while (figures.length > metrics.length) figures.pop().node.remove();
  while (figures.length < metrics.length) {
    figures.push(new MetricFigure());
    find("#charts").append(figures.at(-1).node);
  }
  const axis = axisOf(windows, spanMs);
  metrics.forEach((metric, index) => {
    const isOwn = (row) => row.metric === metric.name;
    figures[index].show(metric, {
      axis,
      total: totals.findLast(isOwn),
      age: ages.findLast(isOwn),
      windows: windows.filter((row) => isOwn(row) && row.mean !== null),
    });
  });
}
