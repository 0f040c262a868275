// Asks for the results that the charts and the table show.

import { downloadWithToken, get, urlOf } from "./api.js";
import { showCharts } from "./charts.js";
import { find, setOptions, setText } from "./display.js";
import { GroupTable } from "./groups.js";
import { poll } from "./poll.js";
import { clock } from "./time.js";
import { view } from "./view.js";

const SPANS = [
  { name: "1m", label: "Last minute", seconds: 60, windowSeconds: 1 },
  { name: "5m", label: "Last 5 minutes", seconds: 300, windowSeconds: 5 },
  { name: "1h", label: "Last hour", seconds: 3600, windowSeconds: 60 },
  { name: "1d", label: "Last day", seconds: 86400, windowSeconds: 1200 },
  { name: "7d", label: "Last week", seconds: 7 * 86400, windowSeconds: 3 * 3600 },
  { name: "30d", label: "Last 30 days", seconds: 30 * 86400, windowSeconds: 12 * 3600 },
];
const MIN_ROUNDS_IN_FIRST_SPAN = 30;
const MOMENT_S = 2;
const ARCHIVE_WINDOW_S = 60;
const ALL_ROWS = ["limit", 100000];

const chosenSpan = () =>
  SPANS.find(({ name }) => name === view.get("last")) ??
  SPANS.slice(1).find(({ seconds }) => 1000 * seconds >= MIN_ROUNDS_IN_FIRST_SPAN * clock.period) ??
  SPANS.at(-1);

// Every leading part of the campus's tags, and each other tag alone.
function groupings(tags) {
  const leading = tags.map((_, dropped) => tags.slice(0, tags.length - dropped));
  return tags.length ? [...leading, ...tags.slice(1).map((tag) => [tag])] : [[]];
}

function chosenGrouping({ group_by: tags }) {
  const choices = groupings(tags);
  const chosen = choices.find((choice) => choice.join() === view.get("by")) ?? choices[0];
  setOptions(find("#grouping"), choices.map((choice) => [choice.join(), `By ${choice.join(", ") || "campus"}`]), chosen.join());
  return chosen;
}

async function askForTotals(scope, span, { highest, final_below: finalBelow, per_s: rate }) {
  // Rounds that are final in a moment would only make every figure flicker as provisional.
  const status = highest - finalBelow <= MOMENT_S * rate ? "final" : "any";
  const [{ results: totals }, { ages }] = await Promise.all([
    get("v1/results", [...scope, ["last", span.name], ["window", "all"], ["status", status], ALL_ROWS]),
    get("v1/ages", scope),
  ]);
  return { totals, ages };
}

const windowOf = (seconds) => ["window", `${seconds}s`];
const between = (first, end) => [["from", first], ["to", end]];

// Retention leaves only whole minutes of the rounds before `firstKept`, which moves on while they are asked for.
// Also gives the one query that reads all of these rounds.
async function askForWindows(scope, { round: first, end_round: end }, seconds, firstKept) {
  const ask = async (query) => (await get("v1/results", [...query, ALL_ROWS])).results;
  const inMinutes = [...scope, windowOf(ARCHIVE_WINDOW_S * Math.ceil(seconds / ARCHIVE_WINDOW_S))];
  const whole = [...inMinutes, ...between(first, end)];
  if (seconds % ARCHIVE_WINDOW_S !== 0 && firstKept < end) {
    const kept = [...scope, windowOf(seconds), ...between(Math.max(first, firstKept), end)];
    try {
      if (first >= firstKept) return { query: kept, windows: await ask(kept) };
      const parts = await Promise.all([ask([...inMinutes, ...between(first, firstKept)]), ask(kept)]);
      return { query: whole, windows: parts.flat() };
    } catch (error) {
      if (error.status !== 410) throw error;
    }
  }
  return { query: whole, windows: await ask(whole) };
}

async function askForTrend(status) {
  const span = chosenSpan();
  const conditions = view.all("tag");
  setOptions(find("#span"), SPANS.map(({ name, label }) => [name, label]), span.name);
  find("#whole-campus").hidden = conditions.length === 0;
  const scope = [["group_by", ""], ...conditions.map((condition) => ["tag", condition])];
  const { totals, ages } = await askForTotals(scope, span, status.rounds);
  // The same rounds as the totals, so that the figure, the chart and the CSV agree.
  const seconds = Math.ceil(Math.max(span.windowSeconds, clock.period / 1000));
  const { query, windows } = totals.length
    ? await askForWindows(scope, totals[0], seconds, status.rounds.first_kept)
    : { query: [...scope, ["last", span.name], windowOf(seconds)], windows: [] };
  return { conditions, query, totals, ages, windows, spanMs: 1000 * span.seconds };
}

export function watchResults(latestStatus) {
  const refreshTrend = poll({
    periodMs: 1000,
    panel: find("#trend"),
    what: "The charts",
    ask: () => askForTrend(latestStatus()),
    show(trend) {
      setText(find("#scope"), trend.conditions.map((one) => one.replace("=", " ")).join(", ") || "whole campus");
      find("#csv").href = urlOf("v1/results", [...trend.query, ["format", "csv"]]);
      showCharts(latestStatus().campus.metrics, trend);
    },
  });
  const table = new GroupTable();
  const refreshTable = poll({
    periodMs: 1000,
    panel: find("#groups"),
    what: "The groups",
    async ask() {
      const { campus, rounds } = latestStatus();
      const [tags, span] = [chosenGrouping(campus), chosenSpan()];
      return { tags, span, metrics: campus.metrics, ...(await askForTotals([["group_by", tags.join()]], span, rounds)) };
    },
    show: (latest) => table.show(latest),
  });
  view.watch(["last", "tag"], refreshTrend);
  view.watch(["last", "by"], refreshTable);
  find("#span").addEventListener("change", ({ target }) => view.set({ last: target.value }));
  find("#grouping").addEventListener("change", ({ target }) => view.set({ by: target.value }));
  find("#whole-campus").addEventListener("click", () => view.set({ tag: null }, { isStep: true }));
  downloadWithToken(find("#csv"));
}
