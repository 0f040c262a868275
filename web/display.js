// Helpers for showing things. Names from the campus reach the page only as text, never as markup.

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

// `options` holds [value, label] pairs. The choice stays if it is still offered.
export function setOptions(select, options) {
  const key = JSON.stringify(options);
  if (select.dataset.options === key) return;
  const chosen = select.selectedIndex < 0 ? null : select.value;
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

export const deviationOf = (row) => Math.sqrt(row.variance ?? 0);

export function meanAndDeviation(row) {
  if (!row || row.mean === null) return "–";
  // An exact sum has as many decimals as the metric.
  const decimals = Math.min(12, Math.max(1, row.sum.split(".")[1]?.length ?? 0));
  return `${row.mean.toFixed(decimals)} ± ${deviationOf(row).toFixed(decimals)}`;
}

export const provisionalNote = (row) =>
  row ? `provisional: ${meanAndDeviation(row)} from ${whole(row.count)} of ${whole(row.expected)}` : "";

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
