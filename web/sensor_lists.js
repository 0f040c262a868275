// The dialogs that list sensors: the silent ones, and a group's with their recent values.

import { downloadWithToken, get, urlOf } from "./api.js";
import { element, find, setText, whole } from "./display.js";
import { poll } from "./poll.js";
import { ageText, clock, lengthText } from "./time.js";
import { view } from "./view.js";

// The search and the CSV cover all of them.
const MAX_ROWS = 500;

const SILENT = {
  selector: "#silent",
  names: ["silent"],
  path: "v1/silent",
  query: () => [],
  scope: () => "",
  rowsOf: ({ silent }) =>
    silent.map(({ sensor, segment, last_reading: last }) =>
      ({ cells: [sensor, segment, ageText(last === null ? null : (clock.now - Date.parse(last)) / 1000)] })),
};

const isOfOutliers = () => view.get("list") === "outliers";

const SAMPLES = {
  selector: "#samples",
  names: ["sensors", "outliers"],
  path: "v1/sensors",
  query: () => (isOfOutliers() ? [["outliers", "true"]] : view.all("tag").map((condition) => ["tag", condition])),
  scope: () => ` · ${isOfOutliers() ? "far from their peers" : find("#scope").textContent}`,
  rowsOf: ({ sensors }) =>
    sensors.map(({ sensor, value, unit, peers_median: median, age_s: age, group, metric, outlier_since: since }) => ({
      isOdd: since !== null,
      cells: [sensor, value === null ? "–" : `${value} ${unit}`, median ?? "–",
        age === null ? "no sample yet" : lengthText(age), [metric, ...Object.values(group)].join(" / ")],
    })),
};

// Rows are reused, which keeps the reader's place and selection.
function showRows(body, rows) {
  while (body.rows.length > rows.length) body.lastChild.remove();
  rows.forEach(({ cells, isOdd = false }, index) => {
    const row = body.rows[index] ?? body.appendChild(element("tr", "", ...cells.map(() => element("td"))));
    row.classList.toggle("warn", isOdd);
    cells.forEach((text, column) => setText(row.cells[column], text));
  });
}

function watchList({ selector, names, path, query, scope, rowsOf }) {
  const dialog = find(selector);
  const isWanted = () => names.includes(view.get("list"));
  const refresh = poll({
    periodMs: 2000,
    panel: find(".scroll", dialog),
    async ask() {
      if (!isWanted()) return dialog.close();
      if (!dialog.open) dialog.showModal();
      const parameters = [...query(), ["search", view.get("search") ?? ""]];
      find("a", dialog).href = urlOf(path, [...parameters, ["format", "csv"]]);
      return get(path, [...parameters, ["limit", MAX_ROWS]]);
    },
    show(answer) {
      const rows = answer ? rowsOf(answer) : [];
      showRows(find("tbody", dialog), rows);
      setText(find("h2 span", dialog), answer ? `${whole(rows.length)} of ${whole(answer.count)}${scope()}` : "");
    },
    onError: ({ message }) => setText(find("h2 span", dialog), `could not be loaded: ${message}`),
  });
  for (const name of names) find(`#list-${name}`).addEventListener("click", () => view.set({ list: name }));
  dialog.addEventListener("close", () => isWanted() && view.set({ list: null, search: null }));
  view.bind(find("input", dialog), "search");
  view.watch(["list", "search", "tag"], () => (isWanted() || dialog.open) && refresh());
  downloadWithToken(find("a", dialog));
}

export const watchSensorLists = () => [SILENT, SAMPLES].forEach(watchList);
