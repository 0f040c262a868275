// The list of problems: the campus's, and the page's own failed requests.

import { element, find, setText } from "./display.js";

const failures = new Map();
let reported = [];

// The box grows to show them all, but not while that would move rows of the table that someone aims at.
function fitBox() {
  const box = find("#problems");
  if (find("#groups tbody:hover") && matchMedia("(hover: hover)").matches) return;
  if (box.getBoundingClientRect().bottom < 0) return;
  const growBy = (pixels) => document.body.style.setProperty("--more-problems", `${pixels}px`);
  growBy(0);
  growBy(box.scrollHeight - box.clientHeight);
}

for (const type of ["resize", "scrollend"]) addEventListener(type, fitBox);

function draw() {
  const list = find("#problems ul");
  const lines = [...reported, ...failures.values()];
  find("#problems").classList.toggle("warn", lines.length > 0);
  if (lines.length === 0) lines.push("No problems.");
  while (list.children.length > lines.length) list.lastChild.remove();
  while (list.children.length < lines.length) list.append(element("li"));
  lines.forEach((line, index) => setText(list.children[index], line));
  fitBox();
}

export function showProblems(problems) {
  reported = problems;
  draw();
}

// An `error` of null withdraws it.
export function showFailure(what, error) {
  if (error) failures.set(what, `${what} could not be loaded: ${error.message}.`);
  else failures.delete(what);
  draw();
}
