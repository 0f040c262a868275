// The list of silent sensors.

import { downloadWithToken, get, urlOf } from "./api.js";
import { element, find, setText, whole } from "./display.js";
import { ageText, clock } from "./time.js";
import { view } from "./view.js";

// The search and the CSV cover all of them.
const MAX_ROWS = 500;

let latestTurn = 0;

function rowOf({ sensor, segment, last_reading: last }) {
  const age = ageText(last === null ? null : (clock.now - Date.parse(last)) / 1000);
  return element("tr", "", ...[sensor, segment, age].map((text) => element("td", "", text)));
}

// It is asked for only when opened or searched, so that it stands still while it is read.
async function showSilent() {
  const dialog = find("#silent");
  const turn = ++latestTurn;
  if (view.get("list") !== "silent") return dialog.close();
  if (!dialog.open) dialog.showModal();
  const search = ["search", view.get("search") ?? ""];
  find("a", dialog).href = urlOf("v1/silent", [search, ["format", "csv"]]);
  const [{ value, reason }] = await Promise.allSettled([get("v1/silent", [search, ["limit", MAX_ROWS]])]);
  if (turn !== latestTurn) return;
  find("tbody", dialog).replaceChildren(...(value?.silent ?? []).map(rowOf));
  setText(find("h2 span", dialog),
    value ? `${whole(value.silent.length)} of ${whole(value.count)}` : `could not be loaded: ${reason.message}`);
}

export function watchSilent() {
  find("#list-silent").addEventListener("click", () => view.set({ list: "silent" }));
  find("#silent").addEventListener("close", () => view.set({ list: null, search: null }));
  view.bind(find("#silent input"), "search");
  view.watch(["list", "search"], showSilent);
  downloadWithToken(find("#silent a"));
  showSilent();
}
