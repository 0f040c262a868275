"""The troubles that must stay local: where each is caused, how, and its target."""

import json
import math
import random
import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from runs import Run
from trouble_stage import LEAF, LEAF_SEGMENT, Stage

FIVE = ["kestrel", "kestrel-floors", "kestrel-thin", "kestrel-thin-buildings", "kestrel-thin-tenants"]
THIN, BUILDINGS, TENANTS = FIVE[2:]
CHAINS = "chains"


@dataclass(frozen=True)
class Finding:
    what: str
    measured: str
    target: str
    met: bool


Judge = Callable[[Stage, Run], list[Finding]]


@dataclass(frozen=True)
class Row:
    campus: str
    rate: str
    judges: list[Judge]
    faults: Callable[[Stage], list[str]] = lambda _: []  # The lines of a schedule.
    each_second: Callable[[Stage, int], None] = lambda _stage, _second: None
    options: list[str] = field(default_factory=list)


def wait_of(run: Run, name: str) -> float:
    return math.inf if run[name] is None else float(run[name])


def at_most(what: str, measured: float, limit: float, why: str = "") -> Finding:
    return Finding(what, f"{measured:.4g}", f"<= {limit:.4g}{why}", measured <= limit)


def bystanders(stage: Stage, run: Run) -> list[Finding]:
    calm = wait_of(stage.calm_run(), "saved_p99_ms")
    limit, why = 1.5 * calm + 20, f" (calm {calm:.4g})"
    if "bystander_saved_p99_ms" not in run:
        return [at_most("everyone's p99, ms", wait_of(run, "saved_p99_ms"), limit, why)]
    return [at_most("bystanders' p99, ms", wait_of(run, "bystander_saved_p99_ms"), limit, why),
            at_most("they resend", run["bystander_readings_resent"], 0)]


def on_time(stage: Stage, run: Run) -> list[Finding]:
    tidy = wait_of(stage.calm_run(), "saved_p99_ms")
    return [at_most("on-time p99, ms", wait_of(run, "saved_p99_ms"), 2 * tidy, f" (tidy {tidy:.4g})")]


def victims(limit_ms: float) -> Judge:
    def judge(_: Stage, run: Run) -> list[Finding]:
        waits = [wait_of(fault, "saved_p99_ms") for fault in run["faults"] if "saved_p99_ms" in fault]
        return [at_most(f"victims' p99, worst of {len(waits)}, ms", max(waits, default=math.inf), limit_ms)]
    return judge


def status_names(name: str, cause: str = "") -> Judge:
    def judge(stage: Stage, _: Run) -> list[Finding]:
        naming = [problem for problem in stage.problems if name in problem and re.search(cause, problem)]
        return [Finding("the status says", naming[-1][:60] if naming else "nothing", name, bool(naming))]
    return judge


def carries(of: str) -> Judge:
    def judge(_: Stage, run: Run) -> list[Finding]:
        share = 100 * run["rounds_per_s"] / run[of]
        return [Finding(f"% of the {of}", f"{share:.1f}", ">= 95", share >= 95)]
    return judge


def every(gap_s: int, *faults: str) -> Callable[[Stage], list[str]]:
    """The faults take turns."""
    return lambda stage: [f"{at} {faults[turn % len(faults)]}"
                          for turn, at in enumerate(range(0, stage.seconds - 1, gap_s))]


def slow_segment(stage: Stage) -> list[str]:
    return [f"0 rate {LEAF_SEGMENT} {stage.rounds_per_s() * stage.leaf_bits() / 4e6:.3f}"]


def inner_relays(stage: Stage) -> list[str]:
    parents = {parent for tree in stage.plan["trees"] for parent in tree["parent"].values()}
    names = sorted(parents - {stage.campus["collector"]})
    random.Random(1).shuffle(names)
    return every(5, *(f"kill {json.dumps(name)} for 2.5" for name in names))(stage)


def largest_building(stage: Stage) -> list[Run]:
    """Its segments."""
    def building(segment: Run) -> str:
        return str(segment.get("tags", {}).get("building", segment["relays"][0]))
    sensors: Counter[str] = Counter()
    for segment in stage.campus["segments"]:
        sensors[building(segment)] += sum(sensor.get("count", 1) for sensor in segment["sensors"])
    largest, _ = sensors.most_common(1)[0]
    return [segment for segment in stage.campus["segments"] if building(segment) == largest]


def outage_s(stage: Stage) -> float:
    return stage.seconds / 4


def building_outage(stage: Stage) -> list[str]:
    return [f"0 cut {json.dumps(segment['name'])} for {outage_s(stage)}"
            for segment in largest_building(stage)]


def catch_up(stage: Stage, run: Run) -> list[Finding]:
    """No more is spare than the building's bound on an otherwise empty campus, less its present rounds."""
    faults = [fault for fault in run["faults"] if "caught_up_s" in fault]
    if not faults:
        return []
    first_s = min(fault["first_saved_s"] for fault in faults)
    last_s = max(fault["caught_up_s"] for fault in faults)
    alone = stage.plan_of({**stage.campus, "segments": largest_building(stage)})["bound"]
    allowed = (outage_s(stage) + first_s) * stage.rounds_per_s() / (alone - stage.rounds_per_s())
    return [Finding("first verdict after return, s", f"{first_s:g}", "", True),
            at_most("then catching up, s", last_s - first_s, 1.5 * allowed, f" ({outage_s(stage):g} s away)")]


def start_twin(stage: Stage, second: int) -> None:
    if second == 0:
        stage.start_twin()


def add_relay(stage: Stage, second: int) -> None:
    if second % 4 == 0:
        stage.campus["relays"].append(f"added-{second}")
        stage.campus["links"].append({**stage.leaf_link, "a": f"added-{second}"})
        stage.apply()


def widen_a_link(stage: Stage, second: int) -> None:
    """The collector's links take turns, and each makes other shares best."""
    if second % 4 == 0:
        links = stage.links_of(stage.campus["collector"])
        links[second // 4 % len(links)]["mbps"] *= 2
        stage.apply()


LEAF_CRASHES = every(2, f"kill {LEAF} for 1")

ROWS = {
    "leaf-crash": Row(TENANTS, "80%", [bystanders], LEAF_CRASHES),
    "leaf-crash-chains": Row(CHAINS, "60%", [bystanders], LEAF_CRASHES),
    "twin": Row(BUILDINGS, "50%", [bystanders, status_names(LEAF, r"(?i)\b(twins?|two|twice)\b")],
                lambda _: [f"0 watch {LEAF}"], start_twin),
    "slow-segment": Row(THIN, "50%", [bystanders, status_names(LEAF_SEGMENT)], slow_segment),
    "source-ahead": Row(TENANTS, "40", [bystanders], lambda _: [f"0 ahead-source {LEAF_SEGMENT}"]),
    "flapping-link": Row(TENANTS, "50%", [bystanders], lambda stage: every(
        2, f"cut {LEAF} {json.dumps(stage.leaf_link['b'])} for 1")(stage)),
    "pausing-relay": Row(TENANTS, "50%", [bystanders], every(2, f"pause {LEAF} for 1")),
    "source-crash-loop": Row(TENANTS, "50%", [bystanders], every(1, f"crash-source {LEAF_SEGMENT}")),
    "catch-up": Row(BUILDINGS, "50%", [bystanders, catch_up], building_outage),
    "edit": Row(TENANTS, "50%", [bystanders], each_second=add_relay),
    "better-plan": Row(BUILDINGS, "50%", [bystanders], each_second=widen_a_link),
    **{f"late/{campus}": Row(campus, "33%", [on_time], options=["--late", "0.5%", "--lateness", "5"])
       for campus in FIVE[2:]},
    **{f"skip-{percent}/{campus}": Row(campus, "max", [carries("bound")], options=["--skip", f"{percent}%"])
       for percent in (1, 5, 50, 95) for campus in FIVE},
    **{f"inner-kill-{percent}/{campus}": Row(campus, f"{percent}%", [victims(limit_ms)], inner_relays)
       for percent, limit_ms in ((33, 500), (80, 1000)) for campus in FIVE[2:]},
    **{f"busiest-{fault}": Row("kestrel", "40", [victims(limit_ms)],
                               every(6, f"{fault} <busiest-relay> for 3"))
       for fault, limit_ms in (("kill", 23), ("pause", 120), ("cut", 120))},
    "churn": Row("kestrel-x10", "50%", [carries("rate")], every(2, "kill <relay> for 1", "cut <link> for 1")),
}
