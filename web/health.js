// The header and the row of figures, from /v1/status.

import { element, find, percent, rounded, setText, whole } from "./display.js";

function showFigure(id, value, note, tone = "") {
  const card = find(id);
  card.className = `card ${tone}`;
  card.title = note;
  setText(find("b", card), value);
  setText(find("p", card), note);
}

function showState(word, tone, problems) {
  setText(find("#state"), word);
  find("#state").className = `pill ${tone}`;
  find("#problems").hidden = problems.length === 0;
  if (find("#problems").textContent === problems.join("")) return;
  find("#problems").replaceChildren(...problems.map((problem) => element("li", "", problem)));
}

const outOf = (missing, total) => `${whole(total - missing)} / ${whole(total)}`;
const listed = (what, { count, names }) => (count ? `${whole(count)} ${what}: ${names.join(", ")}` : `none ${what}`);

function showRate({ per_s: rate, bound_per_s: bound, planned_per_s: planned }) {
  const note = bound
    ? `${percent(rate / bound)} of the bound of ${rounded(bound)}; the trees can carry ${rounded(planned)}`
    : "the bound is not known yet";
  showFigure("#rate", `${rounded(rate)} rounds/s`, note);
  find("#rate meter").value = bound ? rate / bound : 0;
}

export function showHealth({ problems, replica, campus, rounds, relays, links, sensors }) {
  find("#login").hidden = true;
  const leader = replica.leader === null ? "no leader" : `replica ${replica.leader} leads`;
  setText(find("#replicas"), `from replica ${replica.number} · ${leader}`);
  if (!campus || replica.leader === null) showState("Waiting", "bad", problems);
  else if (problems.length > 0) showState("Degraded", "warn", problems);
  else showState("Healthy", "good", problems);
  if (!campus) return;

  document.title = `${campus.name} · Grove`;
  setText(find("#campus"), campus.name);
  showRate(rounds);
  const open = Math.max(0, rounds.highest - rounds.final_below);
  showFigure("#rounds", rounds.final_below ? whole(rounds.final_below - 1) : "none yet", `${whole(open)} still open`);
  find("#rounds").title = rounds.why_not_final;
  showFigure("#relays", outOf(relays.failed.count, relays.total), listed("failed", relays.failed),
    relays.failed.count ? "bad" : "");
  const busiest = links.busiest.length ? `, the busiest at ${percent(links.busiest[0].load)}` : "";
  showFigure("#links", outOf(links.down, links.total), `${links.slow || "none"} slow${busiest}`,
    links.down ? "bad" : links.slow ? "warn" : "");
  showFigure("#sensors", outOf(sensors.silent.count, sensors.total), listed("silent", sensors.silent),
    sensors.silent.count ? "warn" : "");
}

export function showUnreachable(error) {
  find("#login").hidden = error.status !== 401;
  if (error.status === 401) showState("Locked", "bad", ["Enter this deployment's API token above."]);
  else showState("Unreachable", "bad", [`This replica does not answer, so what is shown is old: ${error.message}`]);
}
