// Asks the collector at a pace that does not depend on the rate of rounds.

import { showFailure } from "./problems.js";

// After two answers that took long, rest this many times as long, so that a busy collector is asked less.
const REST_FACTOR = 10;
const MAX_REST_MS = 15000;

// Shows what `ask` returns, one request at a time and only while the page is visible. While it fails, `panel` is
// dimmed and the problems name `what`. Returns a function that asks again now, for when the question has changed:
// `panel` is then outdated until the new one has its answer.
export function poll({
  periodMs, maxRestMs = MAX_REST_MS, ask, show, panel, what, onError = (error) => showFailure(what, error),
}) {
  let timer;
  let latestTurn = 0;
  let lastWaitMs = 0;

  async function refresh() {
    clearTimeout(timer);
    const turn = ++latestTurn;
    if (document.hidden) return panel.classList.add("stale");
    const start = performance.now();
    const [outcome] = await Promise.allSettled([ask()]);
    if (turn !== latestTurn) return;
    const failed = outcome.status === "rejected";
    const waitMs = failed ? 0 : performance.now() - start;
    const restMs = Math.min(maxRestMs, REST_FACTOR * Math.min(waitMs, lastWaitMs));
    lastWaitMs = waitMs;
    timer = setTimeout(refresh, Math.max(periodMs, restMs));
    panel.classList.toggle("stale", failed);
    if (failed) return onError(outcome.reason);
    showFailure(what, null);
    show(outcome.value);
    panel.classList.remove("outdated");
  }

  document.addEventListener("visibilitychange", refresh);
  refresh();
  return () => {
    panel.classList.add("outdated");
    refresh();
  };
}
