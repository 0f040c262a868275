// The table of the chosen time: a row for each group and a column for each metric.

import {
  bandTexts, coverageText, deviationOf, element, extremesText, figureText, find, holdsPresent, isOld, isOpen, lagText, levelOf,
  loadText, naturalOrder, quantitiesOf, rangeText, setText, statusText, whole,
} from "./display.js";
import { coverText, lengthText } from "./time.js";
import { view } from "./view.js";

// The filter and the order apply to all groups, so any of them can be brought into view.
const MAX_ROWS = 1000;
// Each row is laid out again at every update, so further ones are made only when the reader gets to the last.
const ROWS_AT_A_TIME = 100;

// The totals have the groups of their time, and the ages those of today, whether or not they have readings.
function gatherGroups({ tags, quantities, totals, ages, period, wholeLabel }) {
  const idOf = (row) => quantities.find(({ owns }) => owns(row))?.id;
  const tagsOf = (row) => tags.filter((tag) => Object.hasOwn(row.group, tag));
  const conditionsOf = (row) => tagsOf(row).map((tag) => `${tag}=${row.group[tag]}`);
  const groups = new Map();
  const listsToday = holdsPresent(period) || totals.length === 0;
  for (const row of [...(listsToday ? ages : []), ...totals.filter(({ count, expected }) => count || expected)]) {
    const conditions = conditionsOf(row);
    const key = JSON.stringify(conditions);
    const label = tags.map((tag) => (tagsOf(row).includes(tag) ? row.group[tag] : "–")).join(" / ") || wholeLabel;
    if (!groups.has(key)) groups.set(key, { key, conditions, label, totals: new Map(), ages: new Map() });
  }
  const groupOf = (row) => groups.get(JSON.stringify(conditionsOf(row)));
  for (const age of ages) groupOf(age)?.ages.set(idOf(age), age);
  for (const row of totals) groupOf(row)?.totals.set(idOf(row), row);
  return groups;
}

// Places a row's mean and deviation on a scale that all rows of its metric share.
function spreadPainter(rows) {
  const low = rows.reduce((least, row) => Math.min(least, levelOf(row) - deviationOf(row)), Infinity);
  const high = rows.reduce((most, row) => Math.max(most, levelOf(row) + deviationOf(row)), -Infinity);
  return (row) => {
    if (!row || levelOf(row) === null) return "none";
    const at = (deviations) => (100 * (levelOf(row) + deviations * deviationOf(row) - low)) / (high - low || 1);
    const band = "color-mix(in srgb, var(--good) 35%, var(--card))";
    return `linear-gradient(90deg, transparent ${at(0) - 2}%, var(--good) 0 ${at(0) + 2}%, transparent 0),
            linear-gradient(90deg, var(--rule) ${at(-1)}%, ${band} 0 ${at(1)}%, var(--rule) 0)`;
  };
}

function warningsOf(total, age, period) {
  if (!age && !total?.count) return "";
  if (age?.age_s === null && !total?.count) return "no reading yet";
  const missing = coverageText(total) || (total?.missing ? `${whole(total.missing)} missing` : "");
  const when = age && (lagText(total, period) || (holdsPresent(period) && age.age_s !== null && `${lengthText(age.age_s)} ago`));
  return [when, statusText(total), missing, !age && "before an edit of the campus"].filter(Boolean).join(" · ");
}

function showCell(cell, total, age, { paintSpread, period, edges }) {
  const [value, spread, note] = cell.children;
  setText(value, figureText(total));
  spread.style.background = paintSpread(total);
  setText(note.firstChild, warningsOf(total, age, period));
  setText(note.lastChild, [loadText(total), bandTexts(total, edges)[0], rangeText(total)].filter(Boolean).join(" · "));
  cell.title = [...bandTexts(total, edges), extremesText(total)].filter(Boolean).join(", ");
  note.classList.toggle("warn", isOpen(total));
  cell.classList.toggle("old", isOld(total, age, period));
}

function newRow({ key, label, conditions }, quantities) {
  const spans = (...parts) => parts.map((part) => element("span", part));
  const newCell = () => element("td", "", ...spans("value", "spread"), element("span", "note", ...spans("warnings", "shares")));
  const row = element("tr", "", element("td", "", element("button", "", label)), ...quantities.map(newCell));
  row.dataset.key = key;
  row.addEventListener("click", () => {
    const wasChosen = JSON.stringify(view.all("tag")) === key;
    view.set({ tag: wasChosen ? null : conditions }, { isStep: true });
    // On a phone the charts are screens above the table.
    if (!wasChosen && find("#trend").getBoundingClientRect().top < 0) find("#trend").scrollIntoView();
  });
  return row;
}

// By name, or the highest mean or deviation first. Groups without a reading come last either way.
function inChosenOrder(groups) {
  const [metric, sign] = [view.get("sort"), view.get("reverse") ? -1 : 1];
  const figure = view.get("sort_by") === "deviation" ? (row) => row.variance : levelOf;
  const rank = ({ totals }) => -sign * ((totals.has(metric) ? figure(totals.get(metric)) : null) ?? -sign * Infinity);
  const byName = (one, other) => naturalOrder(one.label, other.label);
  return groups.sort((one, other) =>
    metric === null ? sign * byName(one, other) : rank(one) - rank(other) || byName(one, other));
}

// A whole label finds its row alone, though the words of "b01 / 1" are in every label of b01.
function filtered(groups) {
  const wordsOf = (text) => text.toLowerCase().split(/[\s/]+/).filter(Boolean);
  const words = wordsOf(view.get("filter") ?? "");
  const named = words.length ? groups.filter(({ label }) => wordsOf(label).join(" ") === words.join(" ")) : [];
  return named.length ? named : groups.filter(({ label }) => words.every((word) => label.toLowerCase().includes(word)));
}

export class GroupTable {
  #body = find("#groups tbody");
  #shape = "";
  #latest = { tags: [], quantities: [], totals: [], ages: [] };
  #groups = new Map();
  #rowLimit = ROWS_AT_A_TIME;
  #endWatch = new IntersectionObserver((rows) => rows.some(({ isIntersecting }) => isIntersecting) && this.#addRows());
  #isTouched = matchMedia("(pointer: coarse)").matches;

  constructor() {
    addEventListener("pointerdown", ({ pointerType }) => (this.#isTouched = pointerType === "touch"));
    addEventListener("resize", () => this.#body.style.removeProperty("--note-height"));
    view.bind(find("#filter"), "filter");
    view.bind(find("#sort-by"), "sort_by");
    // The choice would show nothing while the rows are by name.
    find("#sort-by").addEventListener("input", () => view.get("sort") ?? view.set({ sort: this.#latest.quantities[0]?.id, reverse: null }));
    view.watch(["filter", "sort", "sort_by", "reverse"], () => {
      this.#rowLimit = ROWS_AT_A_TIME;
      this.#draw({ arranges: true });
    });
    view.watch(["tag"], () => this.#draw({ arranges: false }));
  }

  show(latest) {
    const isOtherTime = `${latest.period.range}` !== `${this.#latest.period?.range}`;
    this.#latest = { ...latest, quantities: quantitiesOf(latest.metrics, latest.totals) };
    const { tags, quantities } = this.#latest;
    this.#groups = gatherGroups(this.#latest);
    const shape = JSON.stringify([tags, quantities, [...this.#groups.keys()]]);
    const isNew = shape !== this.#shape;
    if (isNew) {
      this.#shape = shape;
      const columns = [{ label: tags.join(" / ") || "group", id: null }, ...quantities];
      const headings = columns.map((column) => this.#newHeading(column));
      find("#groups thead").replaceChildren(element("tr", "", ...headings));
      this.#body.replaceChildren();
    }
    // Rows must not move while someone aims at one, and a finger gives no warning.
    const isAimedAt = this.#isTouched || this.#body.matches(":hover, :has(:focus-visible)");
    this.#draw({ arranges: isNew || isOtherTime || !isAimedAt });
  }

  #addRows() {
    this.#rowLimit = Math.min(MAX_ROWS, this.#rowLimit + ROWS_AT_A_TIME);
    this.#draw({ arranges: true });
  }

  #newHeading({ label, id }) {
    const heading = element("th", "", element("button", "", label));
    heading.addEventListener("click", () => {
      if (heading.classList.contains("held")) return this.#draw({ arranges: true });
      const reverses = view.get("sort") === id && !view.get("reverse");
      view.set({ sort: id, reverse: reverses ? "1" : null });
    });
    return heading;
  }

  // The arrow is shown only while the rows are in its order.
  #arrange({ movesRows }) {
    const { quantities } = this.#latest;
    const matching = filtered([...this.#groups.values()]);
    const wanted = inChosenOrder(matching).slice(0, this.#rowLimit);
    const present = new Map([...this.#body.rows].map((row) => [row.dataset.key, row]));
    const isInOrder = JSON.stringify(wanted.map(({ key }) => key)) === JSON.stringify([...present.keys()]);
    if (movesRows && !isInOrder) {
      this.#body.replaceChildren(...wanted.map((group) => present.get(group.key) ?? newRow(group, quantities)));
    }
    this.#endWatch.disconnect();
    if (wanted.length < Math.min(MAX_ROWS, matching.length) && this.#body.lastChild) this.#endWatch.observe(this.#body.lastChild);
    const isHeld = !movesRows && !isInOrder;
    const column = 1 + quantities.findIndex(({ id }) => id === view.get("sort"));
    const direction = (column === 0) === !view.get("reverse") ? "ascending" : "descending";
    for (const heading of document.querySelectorAll("#groups th")) {
      heading.ariaSort = heading.cellIndex === column && !isHeld ? direction : null;
      heading.classList.toggle("held", heading.cellIndex === column && isHeld);
    }
  }

  #draw({ arranges }) {
    this.#arrange({ movesRows: arranges });
    const { quantities, totals, period } = this.#latest;
    const cover = totals.length ? coverText(totals[0]) : "no readings in this time";
    setText(find("#shown"), `${whole(this.#body.rows.length)} of ${whole(this.#groups.size)} · ${cover}`);
    const painters = quantities.map(({ owns }) => spreadPainter(totals.filter((row) => owns(row) && levelOf(row) !== null)));
    const chosen = JSON.stringify(view.all("tag"));
    for (const row of this.#body.rows) {
      const group = this.#groups.get(row.dataset.key);
      find("button", row).ariaPressed = group.key === chosen;
      quantities.forEach(({ id, edges }, column) =>
        showCell(row.cells[column + 1], group.totals.get(id), group.ages.get(id), { paintSpread: painters[column], period, edges }));
    }
    this.#widenColumns();
    this.#keepNoteHeight();
  }

  // A column has room for its longest value, and keeps it.
  #widenColumns() {
    for (const { cellIndex, style } of document.querySelectorAll("#groups th:not(:first-child)")) {
      const lengths = [...this.#body.rows].map(({ cells }) => cells[cellIndex].firstChild.textContent.length);
      style.setProperty("--longest", Math.max(style.getPropertyValue("--longest"), ...lengths));
    }
  }

  // No note is cut short. All get the room of the longest, and keep it, so that rows seldom move.
  #keepNoteHeight() {
    const heights = [...this.#body.querySelectorAll(".note")].map((note) => note.getBoundingClientRect().height);
    this.#body.style.setProperty("--note-height", `${Math.max(0, ...new Set(heights))}px`);
  }
}
