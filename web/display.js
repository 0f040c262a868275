// Helpers for showing things. Names from the campus reach the page only as text, never as markup.

import { clock, lengthText, startOf } from "./time.js";

// How far a live figure may trail the clock, as a share of its span. Senders flush in batches.
const LAG_SHARE = 0.25;
const LEAST_LAG_MS = 60e3;

export const find = (selector, within = document) => within.querySelector(selector);

export function element(tag, className = "", ...children) {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

// Leaves equal text alone, which spares the layout and keeps the reader's selection.
export function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

// `options` holds [value, label] pairs. Equal ones are left alone, so that an open menu stays open.
export function setOptions(select, options, chosen) {
  const key = JSON.stringify([options, chosen]);
  if (select.dataset.options === key) return;
  select.dataset.options = key;
  select.replaceChildren(...options.map(([value, label]) => new Option(label, value, false, value === chosen)));
}

export const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const rounded = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
  maximumFractionDigits: 0,
  roundingPriority: "morePrecision",
}).format;
export const percent = (share) => `${share > 0 && share < 0.1 ? (100 * share).toFixed(1) : whole(100 * share)}%`;
export const naturalOrder = new Intl.Collator("en", { numeric: true }).compare;

// What gets a chart and a column: each metric, and then each earlier unit or metric that has readings in `rows`.
// Values in different units never share one.
export function quantitiesOf(metrics, rows) {
  const quantities = new Map();
  const add = (name, unit, isPresent, edges = []) => {
    const label = unit ? `${name}, ${unit}` : name;
    const key = JSON.stringify([name, unit]);
    const owns = (row) => row.metric === name && row.unit === unit;
    if (!quantities.has(key)) quantities.set(key, { name, label, isPresent, edges, owns, id: isPresent ? name : label });
  };
  for (const { name, unit, band_edges: edges } of metrics) add(name, unit, true, edges);
  for (const { metric, unit, count } of rows) if (count) add(metric, unit, false);
  return [...quantities.values()];
}

// What all figures together are of.
export const wholeText = ({ limited_to: limit }) =>
  (limit ? Object.entries(limit).map(([tag, values]) => `${tag} ${values.join(" or ")}`).join(", ") : "whole campus");

const isMeter = (row) => Object.hasOwn(row, "coverage");

// The figure that is shown and drawn: a counter's increase, an additive metric's total, or else the mean. It may be null.
export function levelOf(row) {
  if (!isMeter(row) || row.count === 0) return row.mean;
  if (!Object.hasOwn(row, "increase")) return row.total;
  return row.increase === null ? null : Number(row.increase);
}

export const deviationOf = (row) => (isMeter(row) ? 0 : Math.sqrt(row.variance ?? 0));

function unitTimesHours(unit) {
  if (unit.endsWith("/h")) return unit.slice(0, -2);
  return /^[kMG]?(W|VA|var|VAr)$/.test(unit) ? `${unit}h` : `${unit} × h`;
}

// An additive metric's further figures.
export const loadText = (row) =>
  (typeof row?.peak === "number" ? `peak ${rounded(row.peak)} · ${rounded(row.integral)} ${unitTimesHours(row.unit)}` : "");

export function coverageText(row) {
  if (!row?.count || (row.coverage ?? 1) === 1) return "";
  return `may be too low: ${shareText(row.coverage, 1)} of the ${Object.hasOwn(row, "increase") ? "meters" : "readings"} came`;
}

export function figureText(row) {
  if (!row || levelOf(row) === null) return "–";
  if (Object.hasOwn(row, "increase")) return `${row.increase} increase`;
  // An exact sum has as many decimals as the metric.
  const decimals = Math.min(12, Math.max(1, row.sum.split(".")[1]?.length ?? 0));
  const level = levelOf(row).toFixed(decimals).replace(/^-(?=[0.]+$)/, "");
  return isMeter(row) ? `${level} total` : `${level} ± ${deviationOf(row).toFixed(decimals)}`;
}

// Only a metric with extremes has them.
export const rangeText = (row) => (row?.min ? `${row.min} to ${row.max}` : "");
export const extremesText = (row) => (row?.min ? `min ${row.min} (${row.min_sensor}), max ${row.max} (${row.max_sensor})` : "");

// Only none and all read 0% and 100%.
const shareText = (part, all) => `${part === 0 || part === all ? (100 * part) / all : +Math.min(99.9, Math.max(0.1, (100 * part) / all)).toFixed(1)}%`;

// For a metric with bands: the share of the readings between its outer edges, and then those below and above.
function shareTexts(row) {
  if (!row.bands) return [];
  const [{ band_edges: edges, count }, below, above] = [row, row.bands[0], row.bands.at(-1)];
  if (edges.length === 1) return [`${shareText(below, count)} below ${edges[0]}`];
  return [`${shareText(count - below - above, count)} in ${edges[0]} to under ${edges.at(-1)}`,
    `${shareText(below, count)} below`, `${shareText(above, count)} from ${edges.at(-1)} up`];
}

// A row has only the edges that all of its time had, which need not be the metric's present `edges`.
export function bandTexts(row, edges) {
  if (!row?.count) return [];
  const outer = (some) => `${some?.[0]} ${some?.at(-1)}`;
  const [first = "no shares", ...others] = shareTexts(row);
  return outer(row.band_edges) === outer(edges) ? shareTexts(row) : [`bands edited: ${first}`, ...others];
}

export const countText = ({ count, missing }) => `${whole(count)} readings, ${missing ? whole(missing) : "none"} missing`;

// Whether readings can still be added to a row.
export const isOpen = (row) => row?.complete === false;
export const statusText = (row) => (row?.status !== "provisional" ? "" : row.complete ? "complete" : "provisional");

export const holdsPresent = ({ isLive, start, end }) => isLive || (start <= clock.now && clock.now < end);

// A live period ends with the newest reading, which in a replay is long past. Empty if it is not.
export function lagText(total, { isLive, lengthMs }) {
  const lagMs = isLive && total?.count ? clock.now - startOf(total.end_round) : 0;
  const isBehind = lagMs > Math.max(LEAST_LAG_MS, 2 * clock.period, LAG_SHARE * lengthMs);
  return isBehind ? `${lengthText(lagMs / 1000)} behind the clock` : "";
}

// A figure is old once all of its sensors are silent, or if it is behind the clock. That of a past period is meant to be.
export function isOld(total, age, period) {
  if (!total?.count) return true;
  return holdsPresent(period) && (!age || age.silent === age.sensors || lagText(total, period) !== "");
}

// Clears a canvas and readies it for drawing in CSS pixels, with the style sheet's colours.
export function surfaceOf(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  const style = getComputedStyle(canvas);
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${style.fontFamily}`;
  pen.textBaseline = "middle";
  pen.lineJoin = "round";
  const names = ["card", "text", "faint", "rule", "good", "warn", "bad", "limiting", "idle", "busy"];
  const colors = Object.fromEntries(names.map((name) => [name, style.getPropertyValue(`--${name}`).trim()]));
  return { pen, width, height, colors };
}
