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


def until_rate(run: Figures, start_s: int, end_s: int, wanted: float) -> float:
    """Until the rate is at least `wanted`, and stays so."""
    low = [second + 1 for second in range(start_s, end_s - SMOOTHING_S + 1)
           if mean(run["rounds_by_second"][second:second + SMOOTHING_S]) < wanted]
    reached = max(low, default=start_s)
    return reached - start_s if reached + SMOOTHING_S <= end_s else math.inf


def row_of(run: Figures, ends: tuple[str, str], slow_bound: float) -> list[float]:
    def is_named(view: Figures) -> bool:
        return any("slower than stated" in problem and all(end in problem for end in ends)
                   for problem in view["problems"])

    rates = run["rounds_by_second"]
    slow_rate = mean(rates[HEALED_AT_S - STEADY_S:HEALED_AT_S])
    return [mean(rates[WARM_UP_S:SLOWED_AT_S]), until_status(run, SLOWED_AT_S, HEALED_AT_S, is_named),
            until_rate(run, SLOWED_AT_S, HEALED_AT_S, 0.8 * slow_bound), slow_rate,
            100 * slow_rate / slow_bound,
            until_status(run, HEALED_AT_S, END_S, lambda view: not is_named(view)),
            until_rate(run, HEALED_AT_S, END_S, 0.8 * run["bound"]), mean(rates[END_S - STEADY_S:END_S]),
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
               ["campus", "link", "commit", "before, rounds/s", "named after, s",
                "80% of the new bound after, s", "then, rounds/s", "% of the new bound",
                "healed: no longer named after, s", "80% of the bound after, s",
                "at the end, rounds/s", "epochs"], rows)
