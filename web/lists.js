// The dialogs that list the sites that are away, the silent sensors, and a group's sensors with their recent values.

import { downloadWithToken, get, urlOf } from "./api.js";
import { element, find, holdsPresent, setText, whole } from "./display.js";
import { PERIOD_NAMES, settledPeriod } from "./period.js";
import { poll } from "./poll.js";
import { ageText, clock, lengthText, timeFormat } from "./time.js";
import { view } from "./view.js";

// The search and the CSV cover all of them.
const MAX_ROWS = 500;

const searched = (query) => [...query, ["search", view.get("search") ?? ""]];

// A list's `load` gives { count, rows, scope }, or { excuse } if there can be none.
const awayList = (latestStatus) => ({
  selector: "#away",
  names: ["away"],
  load() {
    const search = (view.get("search") ?? "").toLowerCase();
    const found = (latestStatus().rounds.away ?? []).filter(({ site }) => site.toLowerCase().includes(search)).reverse();
    const rows = found.slice(0, MAX_ROWS).map(({ site, since, cut_off: isCutOff, segments, all_segments: all, sensors }) => {
      const time = Date.parse(since);
      const age = lengthText((clock.now - time) / 1000);
      return { cells: [site, timeFormat(time, time)(time), age, `${segments} of ${all}${isCutOff ? ", cut off" : ""}`, whole(sensors)] };
    });
    return { count: found.length, rows, scope: " · the latest first" };
  },
});

const SILENT = {
  selector: "#silent",
  names: ["silent"],
  csvUrl: () => urlOf("v1/silent", searched([["format", "csv"]])),
  async load() {
    const { count, silent } = await get("v1/silent", searched([["limit", MAX_ROWS]]));
    const rows = silent.map(({ sensor, segment, last_reading: last }) =>
      ({ cells: [sensor, segment, ageText(last === null ? null : (clock.now - Date.parse(last)) / 1000)] }));
    return { count, rows, scope: "" };
  },
};

const isOfOutliers = () => view.get("list") === "outliers";
const sampled = () => (isOfOutliers() ? [["outliers", "true"]] : view.all("tag").map((condition) => ["tag", condition]));

const SAMPLES = {
  selector: "#samples",
  names: ["sensors", "outliers"],
  csvUrl: () => urlOf("v1/sensors", searched([...sampled(), ["format", "csv"]])),
  async load() {
    if (!isOfOutliers() && !holdsPresent(await settledPeriod())) {
      return { excuse: "Single sensors' past values are not kept. Choose a period that includes the present." };
    }
    const { count, sensors } = await get("v1/sensors", searched([...sampled(), ["limit", MAX_ROWS]]));
    const rows = sensors.map(({ sensor, value, unit, peers_median: median, age_s: age, group, metric, outlier_since: since }) => ({
      isOdd: since !== null,
      cells: [sensor, value === null ? "–" : `${value} ${unit}`, median ?? "–",
        age === null ? "no sample yet" : lengthText(age), [metric, ...Object.values(group)].join(" / ")],
    }));
    return { count, rows, scope: ` · ${isOfOutliers() ? "far from their peers" : find("#scope").textContent}` };
  },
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

function watchList({ selector, names, csvUrl, load }) {
  const dialog = find(selector);
  const note = dialog.appendChild(element("p", "excuse"));
  const isWanted = () => names.includes(view.get("list"));
  const refresh = poll({
    periodMs: 2000,
    panel: find(".scroll", dialog),
    async ask() {
      if (!isWanted()) return dialog.close();
      if (!dialog.open) dialog.showModal();
      if (csvUrl) find("a", dialog).href = csvUrl();
      return load();
    },
    show({ count, rows = [], scope, excuse = "" } = {}) {
      showRows(find("tbody", dialog), rows);
      setText(note, excuse);
      setText(find("h2 span", dialog), count === undefined ? "" : `${whole(rows.length)} of ${whole(count)}${scope}`);
    },
    onError: ({ message }) => setText(find("h2 span", dialog), `could not be loaded: ${message}`),
  });
  for (const name of names) find(`#list-${name}`).addEventListener("click", () => view.set({ list: name }));
  dialog.addEventListener("close", () => isWanted() && view.set({ list: null, search: null }));
  view.bind(find("input", dialog), "search");
  view.watch(["list", "search", "tag", ...PERIOD_NAMES], () => (isWanted() || dialog.open) && refresh());
  if (csvUrl) downloadWithToken(find("a", dialog));
}

export const watchLists = (latestStatus) => [awayList(latestStatus), SILENT, SAMPLES].forEach(watchList);
