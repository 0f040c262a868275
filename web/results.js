// Asks for the results that the charts and the table show.

import { downloadWithToken, get, urlOf } from "./api.js";
import { showCharts } from "./charts.js";
import { find, setOptions, setText, wholeText } from "./display.js";
import { GroupTable } from "./groups.js";
import { PERIOD_NAMES, otherWindowText, settledPeriod, watchPeriod } from "./period.js";
import { poll } from "./poll.js";
import { clock } from "./time.js";
import { view } from "./view.js";
import { zone } from "./zone.js";

const MOMENT_S = 2;
const ARCHIVE_WINDOW_S = 60;
const ALL_ROWS = ["limit", 100000];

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

// Where retention has dropped what the figures of meters need, the means remain.
async function askForRows(query) {
  try {
    return await get("v1/results", [...query, ALL_ROWS]);
  } catch (error) {
    if (!error.message.includes("meters=false")) throw error;
    return get("v1/results", [...query, ["meters", "false"], ALL_ROWS]);
  }
}

// A tenant is not told the rate.
async function askForTotals(scope, period, { highest, final_below: finalBelow, per_s: rate = 1000 / clock.period }) {
  // Rounds that are final in a moment would only make every figure flicker as provisional.
  const status = period.isLive && highest - finalBelow <= MOMENT_S * rate ? "final" : "any";
  const [{ results: totals }, { ages }] = await Promise.all([
    askForRows([...scope, ...period.range, ["window", "all"], ["status", status]]),
    get("v1/ages", scope),
  ]);
  return { totals, ages };
}

const between = (first, end) => [["from", first], ["to", end]];

// A page of windows ends early if it is long, or takes long to read.
async function askForAllPages(query) {
  const { results, next_from: first, next_to: end } = await askForRows(query);
  if (first === null) return results;
  return results.concat(await askForAllPages([...query.filter(([name]) => name !== "from" && name !== "to"), ...between(first, end)]));
}

// Retention leaves only whole minutes of the rounds before `firstKept`, which moves on while they are asked for.
// Also gives the one query that reads all of these rounds.
async function askForWindows(scope, { round: first, end_round: end }, { name, seconds }, firstKept) {
  const isInMinutes = seconds % ARCHIVE_WINDOW_S === 0;
  const inMinutes = [...scope, ["window", isInMinutes ? name : `${Math.ceil(seconds / ARCHIVE_WINDOW_S)}m`]];
  const whole = [...inMinutes, ...between(first, end)];
  if (!isInMinutes && firstKept < end) {
    const kept = [...scope, ["window", name], ...between(Math.max(first, firstKept), end)];
    try {
      if (first >= firstKept) return { query: kept, windows: await askForAllPages(kept) };
      const parts = await Promise.all([askForAllPages([...inMinutes, ...between(first, firstKept)]), askForAllPages(kept)]);
      return { query: whole, windows: parts.flat() };
    } catch (error) {
      if (error.status !== 410) throw error;
    }
  }
  try {
    return { query: whole, windows: await askForAllPages(whole) };
  } catch (error) {
    if (error.status !== 410) throw error;
  }
  // Only whole hours are left, which are those of UTC.
  const inHours = [...scope.filter(([key]) => key !== "time_zone"), ["window", `${Math.ceil(seconds / 3600)}h`], ...between(first, end)];
  return { query: inHours, windows: await askForAllPages(inHours) };
}

// The tag and the value of NAME=VALUE. Either may have an equals sign of its own.
function partsOf(condition, { group_by: tags }) {
  const [known] = tags.filter((tag) => condition.startsWith(`${tag}=`)).sort((one, other) => other.length - one.length);
  const tag = known ?? condition.split("=")[0];
  return [tag, condition.slice(tag.length + 1)];
}

// Grouping by a tag that has one value adds up nothing less, and makes the rows name their group.
function scopeOf(conditions, campus) {
  const tags = conditions.map((condition) => partsOf(condition, campus)[0]);
  const named = tags.filter((tag) => tags.indexOf(tag) === tags.lastIndexOf(tag));
  return [["group_by", named.join()], ...conditions.map((condition) => ["tag", condition])];
}

async function askForTrend(status) {
  const period = await settledPeriod();
  const conditions = view.all("tag");
  find("#whole-campus").hidden = conditions.length === 0;
  const group = scopeOf(conditions, status.campus);
  const { totals, ages } = await askForTotals(group, period, status.rounds);
  // A chart must draw the same figure as stands above it.
  const lacksMeters = status.campus.metrics.some(({ kind }) => kind) && !totals.some((row) => Object.hasOwn(row, "coverage"));
  const scope = [...group, ["time_zone", zone()], ...(lacksMeters ? [["meters", "false"]] : [])];
  // The same rounds as the totals, so that the figure, the chart and the CSV agree.
  const { query, windows } = totals.length
    ? await askForWindows(scope, totals[0], period.window, status.rounds.first_kept)
    : { query: [...scope, ...period.range, ["window", period.window.name]], windows: [] };
  return { conditions, query, totals, ages, windows, period };
}

export function watchResults(latestStatus) {
  watchPeriod();
  const refreshTrend = poll({
    periodMs: 1000,
    panel: find("#trend"),
    what: "The charts",
    ask: () => askForTrend(latestStatus()),
    show(trend) {
      const { campus, limited_to: limit } = latestStatus();
      const chosen = trend.conditions.map((one) => partsOf(one, campus).join(" "));
      setText(find("#scope"), [...new Set(limit || !chosen.length ? [wholeText(latestStatus()), ...chosen] : chosen)].join(", "));
      find("#csv").href = urlOf("v1/results", [...trend.query, ["format", "csv"]]);
      const note = otherWindowText(new Map(trend.query).get("window"), trend.period);
      setText(find("#other-window"), note);
      find("#other-window").hidden = note === "";
      if (limit) find("#csv").download = `grove-chart ${wholeText(latestStatus())}.csv`;
      showCharts(campus.metrics, trend);
    },
  });
  const table = new GroupTable();
  const refreshTable = poll({
    periodMs: 1000,
    panel: find("#groups"),
    what: "The groups",
    async ask() {
      const { campus, rounds } = latestStatus();
      const [tags, period] = [chosenGrouping(campus), await settledPeriod()];
      return { tags, period, metrics: campus.metrics, ...(await askForTotals([["group_by", tags.join()]], period, rounds)) };
    },
    show: (latest) => table.show({ ...latest, wholeLabel: wholeText(latestStatus()) }),
  });
  view.watch([...PERIOD_NAMES, "tag"], refreshTrend);
  view.watch([...PERIOD_NAMES, "by"], refreshTable);
  find("#grouping").addEventListener("change", ({ target }) => view.set({ by: target.value }));
  find("#whole-campus").addEventListener("click", () => view.set({ tag: null }, { isStep: true }));
  downloadWithToken(find("#csv"));
}
