// Times and ages, by the collector's clock and not the browser's, and in the chosen zone.

import { DAY_MS, wallOf, wallText } from "./zone.js";

// Milliseconds, all: the status sets them.
export const clock = { now: 0, origin: 0, period: 1 };

export const startOf = (round) => clock.origin + round * clock.period;

export function lengthText(seconds) {
  const [size, unit] = [[86400, "days"], [3600, "h"], [60, "min"]].find(([one]) => seconds >= 2 * one) ?? [1, "s"];
  return `${Math.max(0, Math.floor(seconds / size))} ${unit}`;
}

export const ageText = (seconds) => (seconds === null ? "no reading yet" : `last reading ${lengthText(seconds)} ago`);

// For the times from `start` to `end`: with dates unless all are today, and with seconds unless they are far apart.
export function timeFormat(start, end) {
  const [first, last, today] = [start, end, clock.now].map((time) => wallText(time).slice(0, "2030-01-31".length));
  const isLong = end - start >= DAY_MS / 2;
  const isToday = !isLong && [first, last].every((day) => day === today);
  const { format } = new Intl.DateTimeFormat("en", {
    timeZone: "UTC",
    year: [first, last].every((day) => parseInt(day) === parseInt(today)) ? undefined : "numeric",
    ...(isToday ? {} : { month: "short", day: "numeric" }),
    hour: "2-digit",
    minute: "2-digit",
    second: isLong ? undefined : "2-digit",
    hourCycle: "h23",
  });
  return (time) => format(wallOf(time));
}

// The time that a window covers.
export function coverText({ round, end_round: endRound }) {
  const times = [startOf(round), startOf(endRound)];
  return times.map(timeFormat(...times)).join(" to ");
}
