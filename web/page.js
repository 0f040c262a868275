// Connects each panel to the request that feeds it.

import { showCharts } from "./charts.js";
import { find, setOptions, setText } from "./display.js";
import { GroupTable } from "./groups.js";
import { showHealth, showUnreachable } from "./health.js";
import { CampusMap } from "./map.js";
import { get, poll } from "./poll.js";

const WINDOWS_IN_CHART = 60;

let campus = null;
let periodIsChosen = false;

// Every leading part of the campus's tags, and each other tag alone.
function groupings(tags) {
  const leading = tags.map((_, dropped) => tags.slice(0, tags.length - dropped));
  const choices = [...leading, ...tags.slice(1).map((tag) => [tag])];
  if (choices.length === 0) return [["[]", "Whole campus"]];
  return choices.map((choice) => [JSON.stringify(choice), `By ${choice.join(", ")}`]);
}

// The final rows of the chosen period, and those of a round that is overdue.
async function askForLatest(scope) {
  const { results } = await get("v1/latest", scope);
  const period = find("#period");
  const final = results.filter(({ status }) => status === "final");
  if (!periodIsChosen && final.length > 0) {
    // Where sensors take turns, as behind a gateway, one round shows too few of them.
    periodIsChosen = true;
    if (final.reduce((lack, { count, expected }) => lack + expected - 2 * count, 0) > 0) period.value = "1m";
  }
  if (period.value === "") return results;
  const summed = await get("v1/results", [...scope, ["last", period.value], ["window", "all"], ["limit", 100000]]);
  return [...summed.results, ...results.filter(({ status }) => status === "provisional")];
}

async function askForTrend(group) {
  const scope = [["group_by", ""], ...Object.entries(group?.tags ?? {}).map((tag) => ["tag", tag.join("=")])];
  const spanSeconds = Number(find("#span").value);
  const windowSeconds = Math.ceil(Math.max(spanSeconds / WINDOWS_IN_CHART, campus.round_us / 1e6));
  const latest = await askForLatest(scope);
  const windows = await get("v1/results", [...scope, ["last", `${spanSeconds}s`], ["window", `${windowSeconds}s`]]);
  return { group, latest, windows: windows.results };
}

function watchResults() {
  const holdsAChart = ({ value }) => (value * 1e6) / campus.round_us >= WINDOWS_IN_CHART / 2;
  find("#span").value = ([...find("#span").options].find(holdsAChart) ?? find("#span").lastElementChild).value;

  const table = new GroupTable(() => refreshTrend());
  const refreshTrend = poll({
    periodMs: 1000,
    panels: [find("#trend")],
    ask: () => askForTrend(table.chosen),
    show({ group, latest, windows }) {
      setText(find("#scope"), group?.label ?? "whole campus");
      showCharts(campus.metrics, latest, windows);
    },
  });
  const refreshTable = poll({
    periodMs: 1000,
    panels: [find("#groups")],
    async ask() {
      const tags = JSON.parse(find("#grouping").value);
      return { tags, results: await askForLatest([["group_by", tags.join(",")]]) };
    },
    show: ({ tags, results }) => table.show(tags, campus.metrics, results),
  });
  find("#period").addEventListener("change", () => {
    periodIsChosen = true;
    refreshTrend();
    refreshTable();
  });
  find("#span").addEventListener("change", refreshTrend);
  find("#grouping").addEventListener("change", () => {
    table.chosen = null;
    refreshTable();
  });
}

poll({
  periodMs: 1000,
  panels: [find("#figures")],
  ask: () => get("v1/status"),
  onError: showUnreachable,
  show(status) {
    showHealth(status);
    if (!status.campus) return;
    const isFirst = campus === null;
    campus = status.campus;
    setOptions(find("#grouping"), groupings(campus.group_by));
    if (isFirst) watchResults();
  },
});

const map = new CampusMap();
poll({
  periodMs: 3000,
  panels: [find("#network")],
  ask: () => get("v1/status", [["map", "true"]]),
  show: (status) => map.show(status),
});

find("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", find("#login input").value.trim());
  location.reload();
});
