"""Particular failures, each with what must hold besides the promises. `scale` shortens times and grace."""
import time
from typing import Callable

from campus_model import demand
from lab_commands import wait_for
from trial import Trial

LIVE_ROUNDS_PER_S = 40
BOUND_ROUNDS_PER_S = 1000  # Of the overload scenarios' campus.
SMALL_BUFFER_BYTES = 2 << 20
MIN_SHARE_OF_BOUND = 0.8
MIN_FAIRNESS = 0.8  # The slowest building's rate over the fastest's.
MAX_MEMORY_GROWTH = 1.25
DRAINED_S = 0.5  # About the calm lag of finality on that campus.


def rows_of(trial: Trial, number: int) -> tuple[set[str], int]:
    """A round's statuses and its count of readings."""
    path = f"/v1/results?from={number}&to={number + 1}"
    page = wait_for(lambda: trial.lab.get(trial.lab.replicas[0], path), "an answer")
    return {row["status"] for row in page["results"]}, sum(row["count"] for row in page["results"])


def worst_lag_s(trial: Trial, segments: list[int], seconds: float) -> float:
    """The longest that any of these segments waits for a verdict during the next `seconds`."""
    worst_rounds = 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        progress = trial.sources.progress()
        worst_rounds = max(worst_rounds, progress.due - min(progress.saved_end[one] for one in segments))
        time.sleep(0.02)
    return worst_rounds / trial.rounds_per_s


def building_cut_off(trial: Trial, scale: float) -> None:
    """For over two graces, but less than `outage_s`. Nobody else waits, and no reading is lost."""
    campus = trial.campus
    islands = {name: {relay for relay in campus.relays if relay.startswith(f"{name}-")}
               for name in campus.buildings()}
    building, island = next((name, island) for name, island in islands.items()
                            if campus.reachable_without(island) >= set(campus.relays) - island)
    inside = campus.buildings()[building]
    outside = [one for one in range(len(campus.segments)) if one not in inside]
    trial.begin(LIVE_ROUNDS_PER_S)
    for a, b in campus.links:
        if (a in island) != (b in island):
            trial.lab.fault("cut", a, b)
    cut_round = trial.sources.progress().due + 1
    trial.figures["others' worst lag s"] = lag_s = worst_lag_s(trial, outside, 45 * scale)
    demand(lag_s < 3, f"other buildings waited {lag_s} s for verdicts")
    demand(all(trial.sources.progress().saved_end[one] <= cut_round for one in inside), "the cut leaks")
    statuses, count_while_cut = rows_of(trial, cut_round)
    demand(statuses == {"provisional"}, f"round {cut_round} is {statuses} without the building")
    trial.lab.fault("heal")
    trial.await_recovery()
    demand(rows_of(trial, cut_round)[1] > count_while_cut, "the building's readings never came")


def collector_away(trial: Trial, scale: float) -> None:
    """For five times the grace: first dead, then running but cut off. No reading is refused."""
    trial.begin(LIVE_ROUNDS_PER_S)
    for strike, undo, nodes in (("kill", "start", trial.lab.replicas),
                                ("cut", "heal", [trial.campus.collector])):
        for node in nodes:
            trial.lab.fault(strike, node)
        time.sleep(300 * scale)
        for node in nodes:
            trial.lab.fault(undo, node)
        trial.figures[f"seconds to recover from {strike}"] = round(trial.await_recovery(), 1)


def dead_sensors(trial: Trial, scale: float) -> None:
    """They hold up finality for the grace, once, and are counted again when they return."""
    trial.excuses.add("grace used up")
    trial.begin(LIVE_ROUNDS_PER_S)
    demand(trial.sources.strike("die", 0), "the source was not attached")
    died = time.monotonic()
    trial.await_final(trial.sources.progress().due + 1)
    trial.figures["seconds to final"] = waited_s = round(time.monotonic() - died, 1)
    demand(waited_s >= trial.campus.grace_s - 0.5, f"the grace lasted only {waited_s} s")
    demand(waited_s < trial.campus.grace_s * 1.5 + 3, f"finality waited {waited_s} s")
    began = time.monotonic()
    trial.await_final(trial.sources.progress().due + 1)
    demand(time.monotonic() - began < trial.campus.grace_s / 2, "later rounds wait for the dead too")
    trial.sources.strike("crash", 0)
    trial.await_recovery()


def finality_lag_s(trial: Trial) -> float:
    final_below = max(trial.lab.final_below(replica) or 0 for replica in trial.lab.replicas)
    return (trial.sources.progress().due - final_below) / trial.rounds_per_s


def drain_share(trial: Trial) -> float:
    """At half the bound, what is spare drains a second's rounds in a second. The target is 1.5 times that,
    plus 1 s."""
    began, backlog_s = time.monotonic(), finality_lag_s(trial)
    wait_for(lambda: finality_lag_s(trial) < DRAINED_S, "the backlog to drain")
    return round((time.monotonic() - began) / (1.5 * backlog_s + 1), 2)


def stale_partials(trial: Trial, scale: float) -> None:
    """A relay sleeps on partials, which are resent around it or fenced by other values, and then wakes."""
    trial.begin(BOUND_ROUNDS_PER_S / 2)
    drains = []
    for step, pause_s in enumerate((0.15, 0.3, 1, 2.5, 20 * scale) * 2):
        relay = wait_for(trial.lab.busiest_relays, "a plan")[step % 3]
        trial.lab.fault("pause", relay)
        for segment in range(step % 4, len(trial.campus.segments), 4):
            trial.sources.strike("twin" if step % 2 else "crash", segment)
        time.sleep(pause_s)
        trial.lab.fault("resume", relay)
        drains.append(drain_share(trial))
        trial.await_recovery()
    trial.figures["drains, as shares of their target"] = drains


def relay_returns(trial: Trial, scale: float) -> None:
    """After a relay is back, the failure of its sensors' other relay leaves it as their only way."""
    trial.begin(LIVE_ROUNDS_PER_S)
    campus = trial.campus
    segment, (home, backup) = next(
        (index, one["relays"]) for index, one in enumerate(campus.segments)
        if all(a in campus.reachable_without({b}) for a, b in (one["relays"], one["relays"][::-1])))
    for relay in (home, backup, home):
        trial.lab.fault("kill", relay)
        trial.await_saved(trial.sources.progress().due + 1, [segment])
        time.sleep(20 * scale)
        trial.lab.fault("start", relay)
        trial.await_recovery()

    def home_now() -> str:
        plan = trial.lab.await_leader()["map"]
        return str(plan["nodes"][plan["homes"][segment] or 0]["name"])
    wait_for(lambda: home_now() == home, f"{home} to be its segment's home again")


def measure_overload(trial: Trial, bound_rounds_per_s: float, scale: float) -> None:
    trial.excuses.add("overload")
    time.sleep(10 + 20 * scale)
    began, before = time.monotonic(), trial.sources.progress().saved_rounds
    time.sleep(10 + 30 * scale)
    halfway_mb = dict(trial.peak_mb)
    time.sleep(10 + 30 * scale)
    after, seconds = trial.sources.progress().saved_rounds, time.monotonic() - began
    rates = [(new - old) / seconds for old, new in zip(before, after)]
    by_building = [sum(rates[one] for one in own) / len(own) for own in trial.campus.buildings().values()]
    sensors = trial.campus.sensors
    share = sum(rates[sensor.segment] for sensor in sensors) / len(sensors) / bound_rounds_per_s
    fairness = min(by_building) / (max(by_building) or 1)
    growth, node = max((trial.peak_mb[node] / size_mb, node) for node, size_mb in halfway_mb.items())
    trial.figures |= {"share of the bound": round(share, 3), "fairness": round(fairness, 3),
                      "memory growth": round(growth, 3)}
    for holds, otherwise in ((share >= MIN_SHARE_OF_BOUND, f"only {share:.0%} of the bound got through"),
                             (fairness >= MIN_FAIRNESS, f"buildings' rates are unfair: {by_building}"),
                             (growth <= MAX_MEMORY_GROWTH, f"the memory of {node} grew {growth:.2f} times")):
        if not holds:
            trial.fail(otherwise)


def twice_the_bound(trial: Trial, scale: float) -> None:
    trial.begin(2 * BOUND_ROUNDS_PER_S, SMALL_BUFFER_BYTES)
    measure_overload(trial, BOUND_ROUNDS_PER_S, scale)


def half_the_capacity(trial: Trial, scale: float) -> None:
    """Every link loses half its rate, and the nodes are not told."""
    trial.begin(0.8 * BOUND_ROUNDS_PER_S, SMALL_BUFFER_BYTES)
    for link, mbps in trial.campus.links.items():
        trial.lab.fault("rate", *link, f"{mbps / 2:f}")
    measure_overload(trial, BOUND_ROUNDS_PER_S / 2, scale)
    trial.lab.fault("heal")
    trial.await_recovery()


SCENARIOS: dict[str, Callable[[Trial, float], None]] = {
    scenario.__name__.replace("_", "-"): scenario
    for scenario in (building_cut_off, collector_away, dead_sensors, stale_partials, relay_returns,
                     twice_the_bound, half_the_capacity)}
