// Draws one chart: the mean inside a band of one standard deviation, over bars of the readings that came.

import { deviationOf, isOpen, levelOf, surfaceOf } from "./display.js";
import { startOf, timeFormat } from "./time.js";

const MARGIN = { left: 44, right: 6, top: 8, bottom: 30 };
const BAR_PX = 8;
const CAPTION_GAP_PX = 10;

// About three round values from low to high, as text.
function ticksBetween(low, high) {
  const magnitude = 10 ** Math.floor(Math.log10((high - low) / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => (high - low) / size <= 4.5);
  const decimals = Math.min(12, Math.max(0, -Math.floor(Math.log10(step))));
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, at) => ((first + at) * step).toFixed(decimals));
}

export const middleOf = (row) => (startOf(row.round) + startOf(row.end_round)) / 2;

// From a time to a place on the canvas.
export const timeScale = (canvas, { start, end }) => (time) =>
  MARGIN.left + ((canvas.clientWidth - MARGIN.left - MARGIN.right) * (time - start)) / (end - start);

// From a place on the canvas to a time on the axis.
export function timeAt(canvas, { start, end }, place) {
  const share = (place - MARGIN.left) / (canvas.clientWidth - MARGIN.left - MARGIN.right);
  return start + (end - start) * Math.max(0, Math.min(1, share));
}

function valueScale(height, windows) {
  const least = Math.min(...windows.map((row) => levelOf(row) - deviationOf(row)));
  const most = Math.max(...windows.map((row) => levelOf(row) + deviationOf(row)));
  const padding = most > least ? 0.15 * (most - least) : Math.abs(most) / 100 || 1;
  const [low, high] = [least - padding, most + padding];
  const yOf = (value) => MARGIN.top + ((height - MARGIN.top - MARGIN.bottom) * (high - value)) / (high - low);
  return { ticks: ticksBetween(low, high), yOf };
}

function drawAxes({ pen, width, height, colors, yOf }, { start, end }, ticks) {
  pen.textAlign = "right";
  for (const tick of ticks) {
    pen.fillStyle = colors.rule;
    pen.fillRect(MARGIN.left, Math.round(yOf(tick)), width - MARGIN.left - MARGIN.right, 1);
    pen.fillStyle = colors.faint;
    pen.fillText(tick, MARGIN.left - 6, yOf(tick), MARGIN.left - 6);
  }
  const format = timeFormat(start, end);
  const roomPx = (width - MARGIN.right - CAPTION_GAP_PX) / 2;
  const left = Math.min(MARGIN.left, Math.max(0, 2 * (roomPx - pen.measureText(format(start)).width)));
  const mostPx = roomPx - left / 2;
  pen.fillText(format(end), width - MARGIN.right, height - 7, mostPx);
  pen.textAlign = "left";
  pen.fillText(format(start), left, height - 7, mostPx);
}

// The line joins only windows that touch, so a time without readings stays empty.
function drawWindow({ pen, height, colors, xOf, yOf }, row, before) {
  const color = isOpen(row) ? colors.warn : colors.good;
  const [left, right] = [row.round, row.end_round].map((round) => xOf(startOf(round)));
  const at = (one, deviations) => [xOf(middleOf(one)), yOf(levelOf(one) + deviations * deviationOf(one))];
  Object.assign(pen, { fillStyle: color, strokeStyle: color, lineWidth: 2, lineCap: "round", globalAlpha: 0.15 });
  const [top, bottom] = [at(row, 1)[1], at(row, -1)[1]];
  pen.fillRect(Math.round(left), top, Math.max(1, Math.round(right) - Math.round(left)), bottom - top);

  pen.globalAlpha = 1;
  pen.beginPath();
  if (before?.end_round === row.round) {
    pen.moveTo(...at(before, 0));
    pen.lineTo(...at(row, 0));
  } else {
    pen.arc(...at(row, 0), 1, 0, 2 * Math.PI);
  }
  pen.stroke();

  const barOf = (share) => [left, height - MARGIN.bottom + BAR_PX + 4, Math.max(1, right - left - 1), -BAR_PX * share];
  Object.assign(pen, { fillStyle: colors.rule }).fillRect(...barOf(1));
  Object.assign(pen, { fillStyle: colors.idle }).fillRect(...barOf(Math.max(1 / BAR_PX, row.count / row.expected)));
}

// `windows` all have a level. `pointed` is one of them, or undefined. `drag` is two places, or null.
export function drawChart(canvas, axis, windows, pointed, drag) {
  const surface = surfaceOf(canvas);
  if (windows.length === 0) return;
  const { pen, height, colors } = surface;
  const { ticks, yOf } = valueScale(height, windows);
  const plot = { ...surface, xOf: timeScale(canvas, axis), yOf };
  drawAxes(plot, axis, ticks);
  windows.forEach((row, index) => drawWindow(plot, row, windows[index - 1]));
  const mark = (left, width) => pen.fillRect(left, MARGIN.top, width, height - MARGIN.top - MARGIN.bottom);
  pen.fillStyle = colors.text;
  if (pointed) mark(plot.xOf(middleOf(pointed)) - 0.5, 1);
  pen.globalAlpha = 0.15;
  if (drag) mark(drag.from, drag.to - drag.from);
}
