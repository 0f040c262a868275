// Asks the collector at a pace that does not depend on the rate of rounds.

const TIMEOUT_MS = 8000;
// After two answers that took long, rest this many times as long, so that a busy collector is asked less.
const REST_FACTOR = 10;
const MAX_REST_MS = 15000;

// `parameters` holds [name, value] pairs.
export async function get(path, parameters = []) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`${path}?${new URLSearchParams(parameters)}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

// Shows what `ask` returns, one request at a time and only while the page is visible. `panels` are dimmed while
// it fails. Returns a function that asks again now, for when the question has changed.
export function poll({ periodMs, ask, show, panels, onError = () => {} }) {
  let timer;
  let latestTurn = 0;
  let lastWaitMs = 0;

  async function refresh() {
    clearTimeout(timer);
    if (document.hidden) return;
    const turn = ++latestTurn;
    const start = performance.now();
    const [outcome] = await Promise.allSettled([ask()]);
    if (turn !== latestTurn) return;
    const failed = outcome.status === "rejected";
    const waitMs = failed ? 0 : performance.now() - start;
    const restMs = Math.min(MAX_REST_MS, REST_FACTOR * Math.min(waitMs, lastWaitMs));
    lastWaitMs = waitMs;
    timer = setTimeout(refresh, Math.max(periodMs, restMs));
    for (const panel of panels) panel.classList.toggle("stale", failed);
    if (failed) onError(outcome.reason);
    else show(outcome.value);
  }

  document.addEventListener("visibilitychange", refresh);
  refresh();
  return refresh;
}
