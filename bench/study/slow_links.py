"""A link that sets the bound carries a share of its stated rate for a while, at full speed."""

import math
from statistics import mean
from typing import Callable

from processes import Processes
from tables import Figures, print_rows, shown

WARM_UP_S, SLOWED_AT_S, HEALED_AT_S, END_S = 8, 18, 78, 138
STEADY_S = 15  # The rate with the slow link is that of its last seconds.
SMOOTHING_S = 5  # Rounds become final in bursts.
# A campus, a link and its slow rate in Mbit/s.
LINKS = [("kestrel-thin-buildings", "core0", "collector", "0.1"),
         ("kestrel-thin-tenants", "b10-head", "dist1a", "0.025"),
         ("kestrel-thin", "b33-f3", "b33-head", "0.05"),
         ("kestrel-floors", "core0", "collector", "10")]


def until_status(run: Figures, start_s: int, end_s: int, holds: Callable[[Figures], bool]) -> float:
    return min((at - start_s for at, view in run["status_changes"] if start_s <= at < end_s and holds(view)),
               default=math.inf)


def until_rate(run: Figures, wanted: float) -> float:
    """From the fault until the rate, having fallen, is at least `wanted` again."""
    is_enough = [mean(run["rounds_by_second"][second:second + SMOOTHING_S]) >= wanted
                 for second in range(SLOWED_AT_S, HEALED_AT_S - SMOOTHING_S + 1)]
    fell = is_enough.index(False) if False in is_enough else 0
    return is_enough.index(True, fell) if True in is_enough[fell:] else math.inf


def row_of(run: Figures, ends: tuple[str, str], slow_bound: float) -> list[float]:
    def is_named(view: Figures) -> bool:
        return any("slower than stated" in problem and all(end in problem for end in ends)
                   for problem in view["problems"])

    def percent(start_s: int) -> float:
        return float(100 * mean(run["rounds_by_second"][start_s:HEALED_AT_S]) / slow_bound)

    whole_plan = run["status_changes"][0][1]["planned"]
    return [mean(run["rounds_by_second"][WARM_UP_S:SLOWED_AT_S]), slow_bound,
            until_status(run, SLOWED_AT_S, HEALED_AT_S, is_named), until_rate(run, 0.8 * slow_bound),
            percent(HEALED_AT_S - STEADY_S), percent(SLOWED_AT_S),
            until_status(run, HEALED_AT_S, END_S, lambda view: not is_named(view)),
            until_status(run, HEALED_AT_S, END_S, lambda view: bool(view["planned"] >= whole_plan)),
            run["epochs"]]


def slow_links(processes: Processes) -> None:
    cases = [(campus, f"--warm-up {WARM_UP_S} --seconds {END_S - WARM_UP_S} --fault "
              f"'{SLOWED_AT_S - WARM_UP_S} rate {a} {b} {mbps} for {HEALED_AT_S - SLOWED_AT_S}'")
             for campus, a, b, mbps in LINKS]
    processes.run_all(cases)
    rows = []
    for case, (campus, a, b, mbps) in zip(cases, LINKS):
        slow_bound = processes.plan(campus, "--link", a, b, mbps)["what_if"]["bound"]
        rows += [[campus, f"{a} to {b}, {mbps} Mbit/s", run["commit"],
                  *map(shown, row_of(run, (a, b), slow_bound))] for run in processes.recorded(case)]
    print_rows("A slow link: a row for each run",
               ["campus", "link", "commit", "before, rounds/s", "new bound", "named, s",
                "80% of the new bound, s", f"% of it, last {STEADY_S} s", "% of it, all the while",
                "healed: no longer named, s", "used in full, s", "epochs"], rows)
