// A figure for each metric: its mean, total or increase over the chosen time, and a chart that the pointer and the arrow keys can read.
// Dragging over it with a mouse or a pen zooms to that time.

import { drawChart, middleOf, timeAt, timeScale } from "./chart_drawing.js";
import {
  bandTexts, countText, coverageText, element, extremesText, figureText, find, holdsPresent, isOld, isOpen, lagText, levelOf,
  loadText, quantitiesOf, setText, statusText,
} from "./display.js";
import { noteShownAxis, zoomTo } from "./period.js";
import { ageText, clock, coverText, startOf } from "./time.js";

const LEAST_DRAG_PX = 6;

class MetricFigure {
  node = element("figure", "", element("h3"), element("b"), element("span", "status"), element("span", "age"),
    element("canvas"), element("span", "bands"), element("figcaption"));
  #canvas = find("canvas", this.node);
  #shown = { windows: [] };
  #pointedRound = null;
  #drag = null;

  constructor() {
    Object.assign(this.#canvas, { tabIndex: 0, role: "img" });
    this.#watchDrags();
    const on = (type, pick) =>
      this.#canvas.addEventListener(type, (event) => {
        this.#pointedRound = pick(event)?.round ?? null;
        this.#draw();
      });
    on("pointermove", (event) => this.#nearest(event));
    on("pointerdown", (event) => this.#nearest(event));
    on("pointerleave", ({ pointerType }) => (pointerType === "touch" ? this.#pointed() : null));
    // The browser has taken the touch for a scroll.
    on("pointercancel", () => null);
    on("keydown", ({ key }) => this.#step({ ArrowLeft: -1, ArrowRight: 1 }[key] ?? 0));
    on("blur", () => null);
    new ResizeObserver(() => this.#draw()).observe(this.#canvas);
  }

  release() {
    if (this.#pointedRound === null) return;
    this.#pointedRound = null;
    this.#draw();
  }

  show({ name, label, isPresent }, shown) {
    if (shown.subject !== this.#shown.subject) this.#pointedRound = null;
    this.#shown = shown;
    setText(find("h3", this.node), label);
    const absence = isPresent ? "no sensors" : "before an edit of the campus";
    const notes = [shown.age ? holdsPresent(shown.period) && ageText(shown.age.age_s) : absence, lagText(shown.total, shown.period)];
    setText(find(".age", this.node), notes.filter(Boolean).join(" · "));
    this.#canvas.ariaLabel = `Chart of ${name}. The left and right arrows read its values.`;
    this.node.classList.toggle("old", isOld(shown.total, shown.age, shown.period));
    this.#draw();
  }

  #watchDrags() {
    const on = (type, handle) => this.#canvas.addEventListener(type, handle);
    on("pointerdown", ({ pointerType, pointerId, button, offsetX }) => {
      if (pointerType === "touch" || button !== 0 || !this.#shown.axis) return;
      this.#canvas.setPointerCapture(pointerId);
      this.#drag = { from: offsetX, to: offsetX };
    });
    on("pointermove", ({ offsetX }) => this.#drag && (this.#drag.to = offsetX));
    on("pointercancel", () => (this.#drag = null));
    on("pointerup", () => {
      const [drag, { axis }] = [this.#drag, this.#shown];
      this.#drag = null;
      if (!drag || !axis || Math.abs(drag.to - drag.from) < LEAST_DRAG_PX) return;
      const times = [drag.from, drag.to].map((place) => timeAt(this.#canvas, axis, place));
      zoomTo(Math.min(...times), Math.max(...times));
    });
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
    const { axis, windows, total, edges } = this.#shown;
    const row = this.#pointed() ?? total;
    setText(find("b", this.node), figureText(row));
    setText(find(".status", this.node), statusText(row));
    find(".status", this.node).classList.toggle("warn", isOpen(row));
    setText(find(".bands", this.node), [...bandTexts(row, edges), loadText(row), coverageText(row)].filter(Boolean).join(", "));
    const caption = row ? [extremesText(row), coverText(row), countText(row)] : ["no readings in this time"];
    setText(find("figcaption", this.node), caption.filter(Boolean).join(" · "));
    if (extremesText(row)) find("figcaption", this.node).classList.add("long"); // For good, so that nothing jumps.
    drawChart(this.#canvas, axis, windows, this.#pointed(), this.#drag);
  }
}

const figures = [];

// A finger never leaves a chart, so a touch anywhere else ends the reading.
addEventListener("pointerdown", ({ target }) => {
  for (const figure of figures) if (target !== find("canvas", figure.node)) figure.release();
});

// A metric that has changed its unit has had each for only a part of the time.
function cutTo(windows, total) {
  return total && windows.length ? { ...total, round: windows[0].round, end_round: windows.at(-1).end_round } : total;
}

// Answers end with the newest reading. The axis goes on towards the present, so that a silence shows.
function axisOf(windows, { isLive, lengthMs: spanMs, start, end: chosenEnd }) {
  if (!isLive) return { start, end: chosenEnd };
  if (windows.length === 0) return null;
  const newest = startOf(Math.max(...windows.map((row) => row.end_round)));
  const end = Math.max(newest, Math.min(clock.now, newest + spanMs));
  return { start: Math.min(startOf(windows[0].round), end - spanMs), end };
}

// All for one group: `totals` and `ages` have a row for each metric, and `windows` divide the same time.
export function showCharts(metrics, { conditions, totals, ages, windows, period }) {
  const quantities = quantitiesOf(metrics, totals);
  while (figures.length > quantities.length) figures.pop().node.remove();
  while (figures.length < quantities.length) {
    figures.push(new MetricFigure());
    find("#charts").append(figures.at(-1).node);
  }
  const axis = axisOf(windows, period);
  noteShownAxis(axis);
  quantities.forEach((quantity, index) => {
    const own = windows.filter((row) => quantity.owns(row) && levelOf(row) !== null);
    const total = totals.find(quantity.owns);
    const hasOneUnit = quantities.filter(({ name }) => name === quantity.name).length === 1;
    figures[index].show(quantity, {
      subject: JSON.stringify([quantity.label, conditions, period.range]),
      period,
      axis,
      edges: quantity.edges,
      total: hasOneUnit ? total : cutTo(own, total),
      age: ages.find(quantity.owns),
      windows: own,
    });
  });
}
