// The time that the charts and the groups cover: the last so long, or any period, and the controls that choose it.

import { find, setOptions, setText } from "./display.js";
import { showFailure } from "./problems.js";
import { clock, lengthText } from "./time.js";
import { view } from "./view.js";
import { DAY_MS, hasUnknownZone, loadZone, parseTime, stampOf, timeOf, wallOf, wallText, zone, zoneNames } from "./zone.js";

export const PERIOD_NAMES = ["last", "since", "until", "zone", "window"];

const UNIT_SECONDS = { s: 1, m: 60, h: 3600, d: 86400, w: 7 * 86400, mo: 30 * 86400 };
const secondsOf = (name) => parseInt(name) * UNIT_SECONDS[name.replace(/\d+/, "")];

const SPANS = new Map([["1m", "Last minute"], ["5m", "Last 5 minutes"], ["1h", "Last hour"], ["1d", "Last day"],
  ["7d", "Last week"], ["30d", "Last 30 days"]]);
const WINDOWS = ["1s", "5s", "15s", "1m", "5m", "20m", "1h", "3h", "12h", "1d", "1w", "1mo", "12mo"];
const OFFERED_WINDOWS = new Map([["1m", "Minutes"], ["1h", "Hours"], ["1d", "Days"], ["1w", "Weeks"], ["1mo", "Months"]]);
const USUAL_WINDOW_COUNT = 75;
const MAX_WINDOW_COUNT = 2000;
const MIN_ROUNDS_IN_FIRST_SPAN = 30;

let shownAxis = null;

const dayOf = (time) => new Date(Math.floor(wallOf(time) / DAY_MS) * DAY_MS);
const isMidnight = (time) => timeOf(dayOf(time).getTime()) === time;
const daysAfter = (time, days) => timeOf(dayOf(time).getTime() + days * DAY_MS);
const monthOf = (time) => 12 * dayOf(time).getUTCFullYear() + dayOf(time).getUTCMonth();
const startOfMonth = (month) => timeOf(Date.UTC(Math.floor(month / 12), month % 12));

const PRESETS = new Map([
  ["Today", (now) => [daysAfter(now, 0), daysAfter(now, 1)]],
  ["Yesterday", (now) => [daysAfter(now, -1), daysAfter(now, 0)]],
  ["This month", (now) => [0, 1].map((more) => startOfMonth(monthOf(now) + more))],
  ["This year", (now) => [0, 12].map((more) => startOfMonth(monthOf(now) - (monthOf(now) % 12) + more))],
]);

// The reader's choice, unless it makes too many. None is shorter than a round.
function windowFor(lengthMs) {
  const fits = (most) => (name) => lengthMs <= 1000 * most * secondsOf(name);
  const chosen = [...OFFERED_WINDOWS.keys()].filter(fits(MAX_WINDOW_COUNT)).find((one) => one === view.get("window"));
  const name = chosen ?? WINDOWS.find(fits(USUAL_WINDOW_COUNT)) ?? WINDOWS.at(-1);
  const round = Math.ceil(clock.period / 1000);
  if (secondsOf(name) < round) return { name: `${round}s`, seconds: round };
  return { name, seconds: secondsOf(name), label: OFFERED_WINDOWS.get(chosen) };
}

// A sentence for a reader who chose another window than `shown`, which the charts and their CSV have.
export function otherWindowText(shown, { lengthMs }) {
  const chosen = view.get("window");
  if (!OFFERED_WINDOWS.has(chosen) || secondsOf(chosen) === secondsOf(shown)) return "";
  const units = OFFERED_WINDOWS.get(chosen).toLowerCase();
  const reason = 1000 * secondsOf(chosen) < clock.period ? `a round is longer than one ${units.slice(0, -1)}`
    : lengthMs > 1000 * MAX_WINDOW_COUNT * secondsOf(chosen) ? `this period has over ${MAX_WINDOW_COUNT} ${units}`
    : `single ${units} of this period are no longer kept`;
  return `The charts and their CSV have windows of ${lengthText(secondsOf(shown))}, since ${reason}.`;
}

// `range` holds its parameters for the API. Only one that is not live has a `start` and an `end`.
function chosenPeriod() {
  const [start, end] = ["since", "until"].map((name) => parseTime(view.get(name)));
  if (start < end) {
    const range = [["since", stampOf(start)], ["until", stampOf(end)]];
    return { isLive: false, start, end, range, lengthMs: end - start, window: windowFor(end - start) };
  }
  const names = [...SPANS.keys()];
  const name = names.find((one) => one === view.get("last")) ??
    names.slice(1).find((one) => 1000 * secondsOf(one) >= MIN_ROUNDS_IN_FIRST_SPAN * clock.period) ?? names.at(-1);
  const lengthMs = 1000 * secondsOf(name);
  return { isLive: true, name, range: [["last", name]], lengthMs, window: windowFor(lengthMs) };
}

// The address gets the zone too, so that it shows the same days to a reader elsewhere.
function choose([start, end], { zone: name = zone(), ...more } = {}) {
  view.set({ last: null, since: stampOf(start, name), until: stampOf(end, name), zone: name, ...more }, { isStep: true });
}

// To whole seconds, or to whole minutes where nobody could aim finer, since those outlast retention.
export function zoomTo(start, end) {
  const grain = end - start > 3600e3 ? 60e3 : 1000;
  const first = grain * Math.floor(start / grain);
  choose([first, grain * Math.ceil(Math.max(end, first + clock.period) / grain)], { window: null });
}

// A live period ends with the newest reading, which only the answer tells.
export const noteShownAxis = (axis) => (shownAxis = axis);

function shownEnds() {
  const { isLive, start, end, lengthMs } = chosenPeriod();
  const last = 1000 * Math.ceil((shownAxis?.end ?? clock.now) / 1000);
  return isLive ? [last - lengthMs, last] : [start, end];
}

// Whole months and days stay whole, though their lengths differ.
function stepped([start, end], by) {
  const ends = [start, end];
  if (ends.every((time) => time === startOfMonth(monthOf(time)))) {
    return ends.map((time) => startOfMonth(monthOf(time) + by * (monthOf(end) - monthOf(start))));
  }
  if (ends.every(isMidnight)) return ends.map((time) => daysAfter(time, (by * (dayOf(end) - dayOf(start))) / DAY_MS));
  return ends.map((time) => time + by * (end - start));
}

function labelOf({ start, end }) {
  const preset = [...PRESETS].find(([, endsAt]) => endsAt(clock.now).join() === [start, end].join());
  if (preset) return preset[0];
  const isDays = [start, end].every(isMidnight);
  const style = isDays ? { dateStyle: "medium" } : { dateStyle: "medium", timeStyle: "short", hourCycle: "h23" };
  const walls = [start, isDays ? end - 1 : end].map((time) => wallOf(time));
  const label = new Intl.DateTimeFormat("en", { timeZone: "UTC", ...style }).formatRange(...walls);
  const [first, last] = [start, end].map((time) => stampOf(time).slice(-"+00:00".length));
  return isDays || first === last ? label : `${label} (${first} to ${last})`;
}

function showControls() {
  const period = chosenPeriod();
  const chosen = period.isLive ? period.name : labelOf(period);
  const others = new Set([...PRESETS.keys(), ...(period.isLive ? [] : [chosen])]);
  setOptions(find("#span"), [...SPANS, ...[...others].map((label) => [label, label])], chosen);
  find("#later").disabled = period.isLive;
  setText(find("#choose-period"), `${period.window.label ?? "Period"} · ${zone()}`);
  const isBroken = period.isLive && (view.get("since") ?? view.get("until")) !== null;
  showFailure("The period", isBroken ? new Error("since and until must be dates or times, in that order") : null);
  const isUnknown = period.isLive && view.get("last") !== null && !SPANS.has(view.get("last"));
  showFailure("The span", isUnknown ? new Error(`last must be one of ${[...SPANS.keys()].join(", ")}`) : null);
  showFailure("The time zone", hasUnknownZone() ? new Error(`${view.get("zone")} is unknown`) : null);
}

// The chosen period, by the replica's rules for its zone.
export async function settledPeriod() {
  if (await loadZone()) showControls();
  return chosenPeriod();
}

function watchForm(dialog) {
  const { day, since, until, zone: zones, window: windows } = find("form", dialog).elements;
  let opened;
  const isUntouched = (input, index) => !day.value && input.value === opened.texts[index];
  // A field that was left alone keeps its instant, in another zone too, and in the hour that the clocks show twice.
  const typedEnds = () =>
    [since, until].map((input, index) => (isUntouched(input, index) ? opened.ends[index] : parseTime(input.value, zones.value)));
  zones.addEventListener("input", async () => {
    await Promise.allSettled([loadZone(zones.value)]);
    [since, until].forEach((input, index) => {
      if (!isUntouched(input, index)) return;
      input.value = wallText(opened.ends[index], zones.value);
      opened.texts[index] = input.value;
    });
  });
  find("#choose-period").addEventListener("click", () => {
    const ends = shownEnds();
    [day.value, since.value, until.value] = ["", ...ends.map((time) => wallText(time))];
    opened = { ends, texts: [since.value, until.value] };
    until.setCustomValidity("");
    zones.replaceChildren(...zoneNames().map((name) => new Option(name)));
    windows.replaceChildren(...[["", "Automatic"], ...OFFERED_WINDOWS].map(([name, label]) =>
      new Option(label, name, false, name === view.get("window"))));
    dialog.returnValue = "";
    dialog.showModal();
  });
  dialog.addEventListener("input", ({ target }) => {
    if (target === day && day.value) {
      [since.valueAsNumber, until.valueAsNumber] = [day.valueAsNumber, day.valueAsNumber + DAY_MS];
    }
    const [start, end] = typedEnds();
    until.setCustomValidity(start < end ? "" : "The end must come after the start.");
  });
  dialog.addEventListener("close", async () => {
    if (dialog.returnValue !== "show") return;
    await Promise.allSettled([loadZone(zones.value)]);
    const more = { zone: zones.value, window: windows.value || null };
    const staysLive = chosenPeriod().isLive && [since, until].every(isUntouched);
    if (staysLive) view.set(more, { isStep: true });
    else choose(typedEnds(), more);
  });
}

export function watchPeriod() {
  find("#span").addEventListener("change", ({ target: { value } }) => {
    if (PRESETS.has(value)) choose(PRESETS.get(value)(clock.now), { window: null });
    if (SPANS.has(value)) view.set({ last: value, since: null, until: null, window: null }, { isStep: true });
  });
  find("#earlier").addEventListener("click", () => choose(stepped(shownEnds(), -1)));
  find("#later").addEventListener("click", () => choose(stepped(shownEnds(), 1)));
  watchForm(find("#period"));
  view.watch(PERIOD_NAMES, showControls);
  // Midnight makes yesterday of today.
  setInterval(showControls, 60e3);
  showControls();
}
