// Starts the panels once the status has named the campus.

import { get, setToken } from "./api.js";
import { find } from "./display.js";
import { showHealth, showUnreachable } from "./health.js";
import { CampusMap } from "./map.js";
import { poll } from "./poll.js";
import { watchResults } from "./results.js";
import { watchSensorLists } from "./sensor_lists.js";

let latestStatus = null;

function startPanels() {
  watchResults(() => latestStatus);
  watchSensorLists();
  const map = new CampusMap();
  poll({
    periodMs: 3000,
    panel: find("#network"),
    what: "The map",
    ask: () => get("v1/status", [["map", "true"]]),
    show: (status) => map.show(status),
  });
}

poll({
  periodMs: 1000,
  panel: find("#figures"),
  ask: () => get("v1/status"),
  onError: showUnreachable,
  show(status) {
    showHealth(status);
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
