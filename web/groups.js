// The table of the newest round: a row for each group and a column for each metric.

import { deviationOf, element, find, meanAndDeviation, naturalOrder, provisionalNote, setText, whole } from "./display.js";

// The filter and the order apply to all groups, so any of them can be brought into view.
const MAX_ROWS = 1000;

const labelOf = (tags, group) => tags.map((tag) => group[tag]).join(" / ") || "whole campus";

function roundsOf(row) {
  if (!row) return "and no final round yet";
  if (!row.end_round) return `in final round ${whole(row.round)}`;
  return `in final rounds ${whole(row.round)} to ${whole(row.end_round - 1)}`;
}

function gatherGroups(tags, rows) {
  const groups = new Map();
  for (const row of rows) {
    const key = JSON.stringify(row.group);
    if (!groups.has(key)) {
      groups.set(key, { key, tags: row.group, label: labelOf(tags, row.group), final: new Map(), provisional: new Map() });
    }
    groups.get(key)[row.status].set(row.metric, row);
  }
  return [...groups.values()];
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

function showCell(cell, final, provisional, paintSpread) {
  const [value, spread, count, note] = cell.children;
  setText(value, meanAndDeviation(final));
  spread.style.background = paintSpread(final);
  const isOneRound = final && !final.end_round;
  setText(count, isOneRound ? `${whole(final.count)}/${whole(final.expected)}` : whole(final?.count ?? 0));
  count.classList.toggle("warn", isOneRound ? final.count < final.expected : !final?.count);
  setText(note, provisionalNote(provisional));
}

export class GroupTable {
  chosen = null; // The group whose charts are shown.
  #order = { column: 0, sign: 1 };
  #shape = "";
  #latest = { tags: [], metrics: [], rows: [] };
  #shown = [];

  constructor(onChoice) {
    find("#filter").addEventListener("input", () => this.#draw());
    find("#groups tbody").addEventListener("click", ({ target }) => {
      const group = this.#shown[target.closest("tr").sectionRowIndex];
      this.chosen = group.key === this.chosen?.key ? null : group;
      this.#draw();
      onChoice();
    });
    find("#groups thead").addEventListener("click", ({ target }) => {
      const column = target.closest("th").cellIndex;
      this.#order = { column, sign: column === this.#order.column ? -this.#order.sign : column ? -1 : 1 };
      this.#draw();
    });
  }

  show(tags, metrics, rows) {
    const headings = [tags.join(" / ") || "group", ...metrics.map(({ name }) => name)];
    if (this.#shape !== JSON.stringify(headings)) {
      this.#shape = JSON.stringify(headings);
      this.#order = { column: 0, sign: 1 };
      const cells = headings.map((heading) => element("th", "", element("button", "", heading)));
      find("#groups thead").replaceChildren(element("tr", "", ...cells));
      find("#groups tbody").replaceChildren();
    }
    this.#latest = { tags, metrics, rows };
    this.#draw();
  }

  #compare(one, other) {
    const { column, sign } = this.#order;
    if (column === 0) return sign * naturalOrder(one.label, other.label);
    // Groups without a reading come last either way.
    const rank = (group) => sign * (group.final.get(this.#latest.metrics[column - 1].name)?.mean ?? sign * Infinity);
    return rank(one) - rank(other) || 0;
  }

  #draw() {
    const { tags, metrics, rows } = this.#latest;
    const words = find("#filter").value.toLowerCase().split(/\s+/);
    const groups = gatherGroups(tags, rows);
    this.#shown = groups
      .filter(({ label }) => words.every((word) => label.toLowerCase().includes(word)))
      .sort((one, other) => this.#compare(one, other))
      .slice(0, MAX_ROWS);
    const round = roundsOf(rows.find(({ status }) => status === "final"));
    setText(find("#shown"), `${whole(this.#shown.length)} of ${whole(groups.length)} ${round}`);
    for (const heading of document.querySelectorAll("#groups th")) {
      const direction = this.#order.sign > 0 ? "ascending" : "descending";
      heading.ariaSort = heading.cellIndex === this.#order.column ? direction : null;
    }
    this.#drawRows(metrics, rows);
  }

  #drawRows(metrics, rows) {
    const body = find("#groups tbody");
    const newCell = () =>
      element("td", "", ...["value", "spread", "count", "provisional"].map((part) => element("span", part)));
    while (body.rows.length > this.#shown.length) body.deleteRow(-1);
    while (body.rows.length < this.#shown.length) body.append(element("tr", "", element("td"), ...metrics.map(newCell)));

    const painters = metrics.map(({ name }) =>
      spreadPainter(rows.filter((row) => row.metric === name && row.status === "final" && row.mean !== null)));
    this.#shown.forEach((group, index) => {
      const { cells, classList } = body.rows[index];
      classList.toggle("chosen", group.key === this.chosen?.key);
      setText(cells[0], group.label);
      metrics.forEach(({ name }, column) =>
        showCell(cells[column + 1], group.final.get(name), group.provisional.get(name), painters[column]));
    });
  }
}
