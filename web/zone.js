// The chosen time zone, and what its clocks show. A wall time is the milliseconds that they show, as if in UTC.

import { get } from "./api.js";
import { view } from "./view.js";

export const DAY_MS = 86400e3;
const offsetFormats = new Map();
const replicaOffsets = new Map();

// Null for a zone that the browser does not know.
function offsetFormatOf(timeZone) {
  try {
    if (!offsetFormats.has(timeZone)) {
      offsetFormats.set(timeZone, new Intl.DateTimeFormat("en", { timeZone, timeZoneName: "longOffset" }));
    }
    return offsetFormats.get(timeZone);
  } catch {
    return null;
  }
}

const browserZone = new Intl.DateTimeFormat().resolvedOptions().timeZone ?? "UTC";

// The browser takes a name in any case, and the server does not. The browser's own may be an older one, such as
// Europe/Kiev, so a name that has its capitals stays.
function spelled(name) {
  const own = offsetFormatOf(name).resolvedOptions().timeZone;
  return own.toLowerCase() === name.toLowerCase() || !name.split("/").every((part) => /^[A-Z][a-z]/.test(part)) ? own : name;
}

export const hasUnknownZone = () => view.get("zone") !== null && offsetFormatOf(view.get("zone")) === null;
export const zone = () => (hasUnknownZone() || view.get("zone") === null ? browserZone : spelled(view.get("zone")));
export const zoneNames = () => [...new Set([zone(), browserZone, "UTC", ...Intl.supportedValuesOf("timeZone")])];

// The replica cuts the windows and writes the CSV, and its rules for a zone may be older or newer than the browser's.
// Those serve only until it has answered, or if it does not know the zone. Says whether it had to ask.
export async function loadZone(name = zone()) {
  if (replicaOffsets.has(name)) return false;
  try {
    replicaOffsets.set(name, (await get("v1/zone", [["time_zone", name]])).offsets);
  } catch (error) {
    if (error.status !== 400) throw error;
    replicaOffsets.set(name, []);
  }
  return true;
}

function offsetText(time, name) {
  const seconds = replicaOffsets.get(name)?.findLast(({ from_unix_s: from }) => 1000 * from <= time)?.offset_s;
  if (seconds === undefined) return offsetFormatOf(name).format(time).match(/GMT([+-]\d\d:\d\d)/)?.[1] ?? "+00:00";
  return (seconds < 0 ? "-" : "+") + new Date(1000 * Math.abs(seconds)).toISOString().match(/T(\d\d:\d\d)/)[1];
}

export const wallOf = (time, name = zone()) => time - Date.parse(`1970-01-01T00:00${offsetText(time, name)}`);

// When the clocks first show this time. One that they skip is as long after the change as it would have been.
export function timeOf(wall, name = zone()) {
  const [before, after] = [wall - DAY_MS, wall + DAY_MS].map((near) => wall - (wallOf(near, name) - near));
  return wallOf(before, name) !== wall && wallOf(after, name) === wall ? after : before;
}

// Such as 2030-01-31T08:00:00.
export const wallText = (time, name = zone()) => new Date(wallOf(time, name)).toISOString().slice(0, -".000Z".length);

// With the offset, since the clocks show one hour a year twice.
export const stampOf = (time, name = zone()) => wallText(time, name) + offsetText(time, name);

// Of a date, or a time with or without an offset. NaN for anything else.
export function parseTime(text, name = zone()) {
  const [, day, clock = "T00:00", offset] = text?.match(/^(\d{4}-\d\d-\d\d)(T[\d:.]+)?(Z|[ +-]\d\d:\d\d)?$/) ?? [];
  const time = day ? Date.parse(day + clock + (offset ?? "Z").replace(" ", "+")) : NaN;
  return offset || Number.isNaN(time) ? time : timeOf(time, name);
}
