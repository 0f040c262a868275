// The header and the row of figures, from /v1/status.

import { hasToken } from "./api.js";
import { element, find, percent, rounded, setText, whole } from "./display.js";
import { showProblems } from "./problems.js";
import { ageText, clock, lengthText, startOf, timeFormat } from "./time.js";

const MAX_NAMED = 12;
const MAX_NAMED_SITES = 3;
// It then needs no token, but takes a tenant's.
const API_IS_OPEN = location.protocol === "http:";

let answeredAt = null;
let peers = [];

function showFigure(id, value, note, tone = "") {
  const card = find(id);
  card.className = `card ${tone}`;
  setText(find("b", card), value);
  setText(find("p", card), note);
  find("p", card).title = note;
}

function showState(word, tone, problems) {
  setText(find("#state"), word);
  find("#state").className = `pill ${tone}`;
  showProblems(problems);
}

// Links to the same view on the other replicas that were last known to be up.
function showPeers(wanted) {
  const links = (wanted ? peers : []).map(({ number, url }) =>
    Object.assign(element("a", "", `Open replica ${number}`), { href: `${url}/${location.hash}` }));
  const shown = find("#peers");
  if ([...shown.children].join() !== links.join()) shown.replaceChildren(...links);
}

const outOf = (missing, total) => `${whole(total - missing)} / ${whole(total)}`;

function someOf(names, count = names.length, most = MAX_NAMED) {
  return names.slice(0, most).join(", ") + (count > most ? ` and ${whole(count - most)} more` : "");
}

// Relays do not report a load of next to nothing.
function busiestText({ busiest: [link], busiest_segment: segment, highest_load: load }) {
  const name = segment?.load > (link?.load ?? 0) ? `segment ${segment.name}` : link && `${link.a} to ${link.b}`;
  return name ? `the busiest link, ${name}, is ${percent(load)} used` : "all links are nearly idle";
}

function showRate({ arriving_per_s: rate, filling_per_s: filling }, links) {
  const { highest_load: load, full } = links;
  const room = filling === null || full ? "" : `; links fill at ${rounded(filling)} rounds/s`;
  showFigure("#rate", `${rounded(rate)} rounds/s`, busiestText(links) + room, full ? "warn" : "");
  find("#rate meter").value = load;
}

function showLinks({ total, down, slow, full }) {
  showFigure("#links", outOf(down, total), `${down ? `${whole(down)} down, ` : ""}${slow || "none"} slow, ${full || "none"} full`,
    down ? "bad" : slow || full ? "warn" : "");
}

// Only a leader watches the relays and the links, so without one their last state says nothing.
function showUnwatched({ relays, links }) {
  const note = "unknown without a leader";
  showFigure("#rate", "0 rounds/s", "nothing is saved without a leader", "bad");
  find("#rate meter").value = 0;
  showFigure("#relays", `? / ${whole(relays.total)}`, note, "warn");
  showFigure("#links", `? / ${whole(links.total)}`, note, "warn");
}

function showRounds({ final_below: finalBelow, highest, away, why_not_final: why }) {
  const until = startOf(finalBelow);
  const age = lengthText((clock.now - until) / 1000);
  const waits = away.length ? `, waiting for ${someOf(away.map(({ site }) => site), away.length, MAX_NAMED_SITES)}` : "";
  const note = `${finalBelow ? `${age} old, ` : ""}${whole(highest - finalBelow)} rounds open${waits}`;
  showFigure("#rounds", finalBelow ? timeFormat(until, until)(until) : "none yet", note, away.length ? "warn" : "");
  find("#rounds").title = why;
  find("#list-away").hidden = away.length === 0;
  setText(find("#list-away"), `${whole(away.length)} away`);
}

export const failoverText = ({ segment, to }) => (to ? `${segment} moved to ${to}` : `${segment} is cut off`);

export const detourText = ({ around, segments: { count, names } }) => `rerouted around ${around}: ${someOf(names, count)}`;

function showRelays({ total, failed, failovers, detours }) {
  const notes = [`${whole(failed.count)} failed: ${someOf(failed.names, failed.count)}`, ...failovers.map(failoverText),
    ...detours.map(detourText)];
  showFigure("#relays", outOf(failed.count, total), failed.count ? notes.join("; ") : "none failed",
    failed.count ? "bad" : "");
}

function showCampus(campus, now) {
  Object.assign(clock, { now: now / 1000, origin: campus.origin_unix_us / 1000, period: campus.round_us / 1000 });
  document.title = `${campus.name} · Grove`;
  setText(find("#campus"), campus.name);
}

function showSensors(sensors) {
  const { total, silent, without_reading: awaited } = sensors;
  const note = awaited && sensors.age_s !== null ? `, ${whole(awaited)} with no reading yet` : "";
  showFigure("#sensors", outOf(silent.count + awaited, total), ageText(sensors.age_s) + note, silent.count + awaited ? "warn" : "");
  setText(find("#list-silent"), `${whole(sensors.silent.count)} silent`);
}

// A token that is limited by tags is told nothing of the network.
export function showOwnPart({ limited_to: limit, problems, unix_us: now, campus, rounds, sensors }) {
  answeredAt = performance.now();
  find("#login").hidden = !API_IS_OPEN;
  find("main").classList.add("limited");
  setText(find("#whole-campus"), "All groups");
  setText(find("#replicas"), Object.entries(limit).map(([tag, values]) => `${tag} ${someOf(values)}`).join(" · "));
  showCampus(campus, now);
  showSensors(sensors);
  const until = startOf(rounds.final_below);
  showFigure("#rounds", rounds.final_below ? timeFormat(until, until)(until) : "none yet", "");
  if (sensors.total === 0) showState("No sensors", "warn", problems);
  else if (problems.length > 0) showState("Degraded", "warn", problems);
  else showState("Healthy", "good", problems);
}

export function showHealth({ problems, unix_us: now, replica, campus, rounds, relays, links, sensors }) {
  answeredAt = performance.now();
  peers = replica.replicas.filter(({ url, connected }) => url && connected);
  find("#login").hidden = !API_IS_OPEN;
  const leader = replica.leader === null ? "no leader" : `replica ${replica.leader} leads`;
  setText(find("#replicas"), `from replica ${replica.number} · ${leader}`);
  const isWaiting = !campus || replica.leader === null;
  showPeers(isWaiting);
  if (isWaiting) showState("Waiting", "bad", problems);
  else if (sensors.total > 0 && sensors.silent.count === sensors.total) showState("Silent", "bad", problems);
  else if (problems.length > 0) showState("Degraded", "warn", problems);
  else showState("Healthy", "good", problems);
  // An open API passes over a token that it does not know.
  if (API_IS_OPEN && hasToken()) showProblems(["That token is not a tenant's, so this page shows the whole campus.", ...problems]);
  if (!campus) return;

  showCampus(campus, now);
  showRounds(rounds);
  find("#network").classList.toggle("unwatched", isWaiting);
  if (isWaiting) {
    showUnwatched({ relays, links });
  } else {
    showRate(rounds, links);
    showRelays(relays);
    showLinks(links);
  }
  showSensors(sensors);
  find("#list-outliers").hidden = sensors.outliers.count === 0;
  setText(find("#list-outliers"), `${whole(sensors.outliers.count)} far off`);
}

export function showUnreachable(error) {
  find("main").classList.add("stale");
  const isLocked = error.status === 401;
  find("#login").hidden = !isLocked && !API_IS_OPEN && error.status !== 403;
  showPeers(!isLocked);
  if (isLocked) {
    const verdict = hasToken() ? "That token is wrong. " : "";
    return showState("Locked", "bad", [`${verdict}Enter this deployment's API token above.`]);
  }
  if (error.status === 403) return showState("Refused", "bad", [`This token is refused: ${error.message}.`]);
  const age = answeredAt && ` What is shown is ${lengthText((performance.now() - answeredAt) / 1000)} old.`;
  showState("Unreachable", "bad", [`This replica does not answer${error.message ? `: ${error.message}` : ""}.${age ?? ""}`]);
}
