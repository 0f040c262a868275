// Starts the panels once the status has named the campus.

import { get, hasToken, setToken } from "./api.js";
import { find } from "./display.js";
import { showHealth, showOwnPart, showUnreachable } from "./health.js";
import { watchLists } from "./lists.js";
import { CampusMap } from "./map.js";
import { poll } from "./poll.js";
import { watchResults } from "./results.js";

const STATUS_OVERDUE_MS = 2500;
const LATE_TIMER_MS = 250;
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
  const due = performance.now() + STATUS_OVERDUE_MS;
  overdue = setTimeout(() => {
    // The page itself was busy, so it may not have asked yet, or an answer may be waiting its turn.
    if (performance.now() > due + LATE_TIMER_MS) return expectStatus();
    if (!document.hidden) keepShowingUnreachable(new Error());
  }, STATUS_OVERDUE_MS);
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

function signIn(token) {
  setToken(token);
  location.reload();
}

find("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(find("#login input").value.trim());
});
find("#logout").hidden = !hasToken();
find("#logout").addEventListener("click", () => signIn(""));
