"""The plots of bench/table.py."""

import statistics
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore
from runs import Run, group_runs, values_of

Groups = dict[tuple[str, str], list[Run]]


def new_axes(title: str, x_label: str, y_label: str = "") -> Any:
    axes = Figure(figsize=(8, 3.6), layout="constrained").subplots()
    axes.set(title=title, xlabel=x_label, ylabel=y_label)
    axes.spines[["top", "right"]].set_visible(False)
    return axes


def draw_bars(axes: Any, values: dict[str, list[float]], label: str) -> None:
    """A bar for each median, with a whisker down to the worst run."""
    medians = [statistics.median(runs) for runs in values.values()]
    below = [median - min(runs) for median, runs in zip(medians, values.values())]
    bars = axes.barh(list(values), medians, xerr=[below, [0] * len(below)], color="#3c8d5a", capsize=3)
    axes.bar_label(bars, fmt=label, padding=4)
    axes.margins(x=0.1)
    axes.invert_yaxis()


def share_of_bound(groups: Groups) -> Any:
    shares = {campus + (", untidy" if case == "untidy-max" else ""):
              [100 * share for share in values_of(runs, "share_of_bound")]
              for (case, campus), runs in groups.items() if case in ("max", "untidy-max")}
    if not shares:
        return None
    axes = new_axes("Final rounds at full speed", "% of the flow bound")
    draw_bars(axes, shares, "%.1f")
    axes.axvline(100, color="grey", linestyle=":", zorder=0)
    return axes


def beside_redis(groups: Groups) -> Any:
    campus = next((campus for case, campus in groups if case == "redis" and ("max", campus) in groups), None)
    if campus is None:
        return None
    axes = new_axes(f"{campus}, through the same bandwidth into the centre", "rounds/s")
    draw_bars(axes, {"Grove": values_of(groups["max", campus], "rounds_per_s"),
                     "Redis Streams": values_of(groups["redis", campus], "rounds_per_s")}, "%.0f")
    return axes


def over_time(groups: Groups, wanted_case: str, title: str) -> Any:
    worst = [min(runs, key=lambda run: float(run["rounds_per_s"]))
             for (case, _), runs in groups.items() if case == wanted_case]
    worst = [run for run in worst if "rounds_by_second" in run]
    if not worst:
        return None
    axes = new_axes(f"{title} (worst run)", "seconds after the warm-up", "% of the flow bound")
    for run in worst:
        rates = [100 * rate / run["bound"] for rate in run["rounds_by_second"]]
        times = [second + 0.5 - run["warm_up_s"] for second in range(len(rates))]
        axes.plot(times, rates, label=run["campus"])
        for fault in run.get("faults", []):
            axes.axvline(fault["at_s"], color="#c0392b", linestyle="--", label=fault["fault"])
    axes.set_ylim(0, 1.1 * axes.get_ylim()[1])
    axes.legend(loc="lower right", fontsize="small")
    return axes


def draw_all(runs: list[Run], folder: Path) -> None:
    groups = group_runs([run for run in runs if "rounds_per_s" in run])
    for name, axes in {
        "share-of-bound": share_of_bound(groups),
        "beside-redis": beside_redis(groups),
        "rate-over-time": over_time(groups, "max", "Final rounds at full speed"),
        "relay-killed": over_time(groups, "kill-at-80%", "The busiest relay killed at 80% of the bound"),
    }.items():
        if axes is not None:
            axes.figure.savefig(folder / f"{name}.png", dpi=110)
