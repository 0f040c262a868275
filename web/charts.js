// One chart for each metric: the mean, inside a band of one standard deviation.

import { deviationOf, element, find, meanAndDeviation, provisionalNote, setText, surfaceOf } from "./display.js";

const MARGIN = { left: 44, right: 6, top: 8, bottom: 20 };

// About three round values from low to high, as text.
function ticksBetween(low, high) {
  const magnitude = 10 ** Math.floor(Math.log10((high - low) / 4));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((size) => (high - low) / size <= 4.5);
  const decimals = Math.min(12, Math.max(0, -Math.floor(Math.log10(step))));
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, at) => ((first + at) * step).toFixed(decimals));
}

function drawAxes({ pen, width, height, colors }, points, ticks, yOf) {
  pen.textAlign = "right";
  for (const tick of ticks) {
    pen.fillStyle = colors.rule;
    pen.fillRect(MARGIN.left, Math.round(yOf(tick)), width - MARGIN.left - MARGIN.right, 1);
    pen.fillStyle = colors.faint;
    pen.fillText(tick, MARGIN.left - 6, yOf(tick), MARGIN.left - 6);
  }
  const clock = ({ time }) => new Date(time).toLocaleTimeString([], { hourCycle: "h23" });
  pen.fillText(clock(points.at(-1)), width - MARGIN.right, height - 7);
  pen.textAlign = "left";
  if (points.length > 1) pen.fillText(clock(points[0]), MARGIN.left, height - 7);
}

function drawChart(canvas, windows) {
  const surface = surfaceOf(canvas);
  const { pen, width, height, colors } = surface;
  const points = windows
    .filter((row) => row.mean !== null)
    .map((row) => ({ ...row, time: Date.parse(row.time), deviation: deviationOf(row) }));
  if (points.length === 0) return;

  const least = Math.min(...points.map(({ mean, deviation }) => mean - deviation));
  const most = Math.max(...points.map(({ mean, deviation }) => mean + deviation));
  const padding = most > least ? 0.15 * (most - least) : Math.abs(most) / 100 || 1;
  const [low, high] = [least - padding, most + padding];
  const duration = points.at(-1).time - points[0].time;
  const xOf = (time) =>
    MARGIN.left + (width - MARGIN.left - MARGIN.right) * (duration ? (time - points[0].time) / duration : 1);
  const yOf = (value) => MARGIN.top + ((height - MARGIN.top - MARGIN.bottom) * (high - value)) / (high - low);
  const trace = (some, deviations) => {
    for (const { time, mean, deviation } of some) pen.lineTo(xOf(time), yOf(mean + deviations * deviation));
  };
  drawAxes(surface, points, ticksBetween(low, high), yOf);

  pen.fillStyle = pen.strokeStyle = colors.good;
  pen.lineWidth = 2;
  pen.beginPath();
  trace(points, 0);
  pen.stroke();
  pen.globalAlpha = 0.15;
  pen.beginPath();
  trace(points, 1);
  trace([...points].reverse(), -1);
  pen.fill();

  const last = points.at(-1);
  pen.globalAlpha = 1;
  pen.fillStyle = last.status === "provisional" ? colors.warn : colors.good;
  pen.beginPath();
  pen.arc(xOf(last.time), yOf(last.mean), 3.5, 0, 2 * Math.PI);
  pen.fill();
}

function figureFor(index) {
  const charts = find("#charts");
  if (!charts.children[index]) {
    charts.append(element("figure", "", element("h3"), element("b"), element("span", "provisional"), element("canvas")));
  }
  return charts.children[index];
}

// `latest` holds the rows of the newest rounds and `windows` those of the span, both for one group.
export function showCharts(metrics, latest, windows) {
  const figures = metrics.map((_, index) => figureFor(index));
  find("#charts").children[metrics.length]?.remove();
  metrics.forEach(({ name, unit }, index) => {
    const newest = (status) => latest.find((row) => row.metric === name && row.status === status);
    const figure = figures[index];
    setText(find("h3", figure), unit ? `${name}, ${unit}` : name);
    setText(find("b", figure), meanAndDeviation(newest("final")));
    setText(find(".provisional", figure), provisionalNote(newest("provisional")));
    drawChart(find("canvas", figure), windows.filter((row) => row.metric === name));
  });
}
