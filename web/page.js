// Starts the panels once the status has named the campus.

import { get, setToken } from "./api.js";
import { find } from "./display.js";
import { showHealth, showOwnPart, showUnreachable } from "./health.js";
import { watchLists } from "./lists.js";
import { CampusMap } from "./map.js";
import { poll } from "./poll.js";
import { watchResults } from "./results.js";

const STATUS_OVERDUE_MS = 2500;
const AGE_TICK_MS = 1000;

let latestStatus = null;
let overdue;

function startPanels() {
  watchResults(() => latestStatus);
  watchLists(() => latestStatus);
  if (latestStatus.limited_to) return;
  const map = new CampusMap();
  poll({
    periodMs: 3000,
    panel: find("#network"),
    what: "The map",
    ask: () => get("v1/status", [["map", "true"]]),
    show: (status) => map.show(status),
  });
}

// Again and again until an answer comes, since it tells the age of what is shown.
function keepShowingUnreachable(error) {
  clearTimeout(overdue);
  overdue = setTimeout(keepShowingUnreachable, AGE_TICK_MS, error);
  showUnreachable(error);
}

// A replica that hangs fails no request for a long time. The wait runs from its last answer, not from the next
// request, so that only one timer can be late on a busy machine.
function expectStatus() {
  clearTimeout(overdue);
  overdue = setTimeout(() => document.hidden || keepShowingUnreachable(new Error()), STATUS_OVERDUE_MS);
}

document.addEventListener("visibilitychange", expectStatus);
expectStatus();

poll({
  periodMs: 1000,
  maxRestMs: 0,
  panel: find("main"),
  ask: () => get("v1/status"),
  onError: keepShowingUnreachable,
  show(status) {
    expectStatus();
    (status.limited_to ? showOwnPart : showHealth)(status);
    if (!status.campus) return;
    const isFirst = latestStatus === null;
    latestStatus = status;
    if (isFirst) startPanels();
  },
});

find("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(find("#login input").value.trim());
  location.reload();
});
