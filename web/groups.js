// The table of the chosen time: a row for each group and a column for each metric.

import {
  deviationOf, element, find, isOld, isOpen, meanAndDeviation, naturalOrder, setText, statusText, whole,
} from "./display.js";
import { coverText, lengthText } from "./time.js";
import { view } from "./view.js";

// The filter and the order apply to all groups, so any of them can be brought into view.
const MAX_ROWS = 1000;

// Groups come from the ages, which list them whether or not they have readings.
function gatherGroups({ tags, totals, ages }) {
  const conditionsOf = (row) => tags.filter((tag) => tag in row.group).map((tag) => `${tag}=${row.group[tag]}`);
  const groups = new Map();
  for (const age of ages) {
    const conditions = conditionsOf(age);
    const key = JSON.stringify(conditions);
    const label = tags.map((tag) => age.group[tag]).join(" / ") || "whole campus";
    if (!groups.has(key)) groups.set(key, { key, conditions, label, totals: new Map(), ages: new Map() });
    groups.get(key).ages.set(age.metric, age);
  }
  for (const row of totals) groups.get(JSON.stringify(conditionsOf(row)))?.totals.set(row.metric, row);
  return groups;
}

// Places a row's mean and deviation on a scale that all rows of its metric share.
function spreadPainter(rows) {
  const low = rows.reduce((least, row) => Math.min(least, row.mean - deviationOf(row)), Infinity);
  const high = rows.reduce((most, row) => Math.max(most, row.mean + deviationOf(row)), -Infinity);
  return (row) => {
    if (!row || row.mean === null) return "none";
    const at = (deviations) => (100 * (row.mean + deviations * deviationOf(row) - low)) / (high - low || 1);
    const band = "color-mix(in srgb, var(--good) 35%, var(--card))";
    return `linear-gradient(90deg, transparent ${at(0) - 2}%, var(--good) 0 ${at(0) + 2}%, transparent 0),
            linear-gradient(90deg, var(--rule) ${at(-1)}%, ${band} 0 ${at(1)}%, var(--rule) 0)`;
  };
}

function noteOf(total, age) {
  if (!age) return "";
  if (age.age_s === null) return "no reading yet";
  const missing = total?.missing ? `${whole(total.missing)} missing` : "";
  return [`${lengthText(age.age_s)} ago`, statusText(total), missing].filter(Boolean).join(" · ");
}

function showCell(cell, total, age, paintSpread) {
  const [value, spread, note] = cell.children;
  setText(value, meanAndDeviation(total));
  spread.style.background = paintSpread(total);
  setText(note, noteOf(total, age));
  note.classList.toggle("warn", isOpen(total));
  cell.classList.toggle("old", isOld(total, age));
}

function newRow({ key, label, conditions }, metrics) {
  const newCell = () => element("td", "", ...["value", "spread", "note"].map((part) => element("span", part)));
  const row = element("tr", "", element("td", "", element("button", "", label)), ...metrics.map(newCell));
  row.dataset.key = key;
  row.addEventListener("click", () =>
    view.set({ tag: JSON.stringify(view.all("tag")) === key ? null : conditions }, { isStep: true }));
  return row;
}

function newHeading(text, metric) {
  const heading = element("th", "", element("button", "", text));
  heading.addEventListener("click", () => {
    const reverses = view.get("sort") === metric && !view.get("reverse");
    view.set({ sort: metric, reverse: reverses ? "1" : null });
  });
  return heading;
}

// By name, or the highest mean first. Groups without a reading come last either way.
function inChosenOrder(groups) {
  const [metric, sign] = [view.get("sort"), view.get("reverse") ? -1 : 1];
  const rank = ({ totals }) => -sign * (totals.get(metric)?.mean ?? -sign * Infinity);
  const byName = (one, other) => naturalOrder(one.label, other.label);
  return groups.sort((one, other) =>
    metric === null ? sign * byName(one, other) : rank(one) - rank(other) || byName(one, other));
}

export class GroupTable {
  #body = find("#groups tbody");
  #shape = "";
  #latest = { tags: [], metrics: [], totals: [], ages: [] };
  #groups = new Map();

  constructor() {
    view.bind(find("#filter"), "filter");
    view.watch(["filter", "sort", "reverse"], () => this.#draw({ arranges: true }));
    view.watch(["tag"], () => this.#draw({ arranges: false }));
  }

  show(latest) {
    const { tags, metrics, span } = (this.#latest = latest);
    this.#groups = gatherGroups(latest);
    const shape = JSON.stringify([tags, metrics, span, [...this.#groups.keys()]]);
    const isNew = shape !== this.#shape;
    if (isNew) {
      this.#shape = shape;
      const headings = [newHeading(tags.join(" / ") || "group", null), ...metrics.map(({ name }) => newHeading(name, name))];
      find("#groups thead").replaceChildren(element("tr", "", ...headings));
      this.#body.replaceChildren();
    }
    // Rows must not move while someone aims at one, and a finger gives no warning.
    const isAimedAt = this.#body.matches(":hover, :focus-within") || matchMedia("(any-pointer: coarse)").matches;
    this.#draw({ arranges: isNew || !isAimedAt });
  }

  #arrange() {
    const words = (view.get("filter") ?? "").toLowerCase().split(/\s+/);
    const wanted = [...this.#groups.values()].filter(({ label }) => words.every((word) => label.toLowerCase().includes(word)));
    const present = new Map([...this.#body.rows].map((row) => [row.dataset.key, row]));
    const rows = inChosenOrder(wanted).slice(0, MAX_ROWS)
      .map((group) => present.get(group.key) ?? newRow(group, this.#latest.metrics));
    if (rows.length !== present.size || rows.some((row, index) => row !== this.#body.rows[index])) {
      this.#body.replaceChildren(...rows);
    }
    const column = 1 + this.#latest.metrics.findIndex(({ name }) => name === view.get("sort"));
    const direction = (column === 0) === !view.get("reverse") ? "ascending" : "descending";
    for (const heading of document.querySelectorAll("#groups th")) {
      heading.ariaSort = heading.cellIndex === column ? direction : null;
    }
  }

  #draw({ arranges }) {
    if (arranges) this.#arrange();
    const { metrics, totals } = this.#latest;
    const cover = totals.length ? coverText(totals[0]) : "no readings yet";
    setText(find("#shown"), `${whole(this.#body.rows.length)} of ${whole(this.#groups.size)} · ${cover}`);
    const painters = metrics.map(({ name }) => spreadPainter(totals.filter((row) => row.metric === name && row.mean !== null)));
    const chosen = JSON.stringify(view.all("tag"));
    for (const row of this.#body.rows) {
      const group = this.#groups.get(row.dataset.key);
      find("button", row).ariaPressed = group.key === chosen;
      metrics.forEach(({ name }, column) =>
        showCell(row.cells[column + 1], group.totals.get(name), group.ages.get(name), painters[column]));
    }
  }
}
