"""The three ways in which merging in the network fails, beside Grove: tables and one plot."""

from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore
from processes import Processes
from tables import Figures

PLOT = Path(__file__).resolve().parents[2] / "docs/images/three-failures.svg"
GROVE, LOSER = "#3c8d5a", "#c0504d"
RAW_KB_PER_ROUND = 48  # 24,000 readings of 2 bytes.


def compare(processes: Processes, axes: Any, campus: str, loads: dict[int, str], loser: str, label: str,
            columns: str, unit: float = 1) -> Figures:
    """Plots the first of the columns over the loads, for both designs. Returns one run's figures."""
    cases = [(campus, f"{load} {design}".strip()) for design in (loser, "") for load in loads.values()]
    results = processes.table(axes.get_title(), cases, columns)
    values = [figures[columns.split()[0]] / unit for figures in results]
    axes.plot(list(loads), values[:len(loads)], "o-", color=LOSER, label=label)
    axes.plot(list(loads), values[len(loads):], "o-", color=GROVE, label="Grove")
    return results[0]


def funnel(processes: Processes, axes: Any) -> None:
    axes.set(title="One tree stalls at its funnel", xlabel="offered rounds/s, kestrel-thin-tenants",
             ylabel="final rounds/s")
    loads = {rate: f"--rate {rate} --warm-up 4 --seconds 10" for rate in (40, 100, 180, 275)}
    figures = compare(processes, axes, "kestrel-thin-tenants", loads, "--one-tree", "the best single tree",
                      "rounds_per_s fullest_link_percent final_p99_ms runs")
    axes.axhline(figures["bound"], color="grey", linestyle=":", label="flow bound")


def volume(processes: Processes, axes: Any) -> None:
    axes.set(title="Early forwarding nears raw volume", xlabel="added spread of the sources in ms, kestrel",
             ylabel="kB a round into the collector")
    loads = {spread: f"--rate 10 --warm-up 1 --seconds 6 --spread-ms {spread}" for spread in (0, 25, 50, 100)}
    compare(processes, axes, "kestrel", loads, "--hold none", "forward at once",
            "collector_bytes_per_round link_bytes_per_round saved_p99_ms relay_cores runs", 1000)
    axes.axhline(RAW_KB_PER_ROUND, color="grey", linestyle=":", label="raw readings")


def memory(processes: Processes, axes: Any) -> None:
    axes.set(title="Long holding grows memory", xlabel="seconds since one source stalled, kestrel-floors",
             ylabel="largest relay, resident MB")
    warm_up_s, stall_s = 3, 20
    load = f"--rate 200 --warm-up {warm_up_s} --seconds {stall_s} --stall-s {stall_s}"
    designs = {"--hold all --window-scale 100": ("wait for all, long window", LOSER), "": ("Grove", GROVE)}
    results = processes.table(axes.get_title(),
                              [("kestrel-floors", f"{load} {design}".strip()) for design in designs],
                              "relay_peak_rss_mb saved_p99_ms runs")
    for figures, (label, colour) in zip(results, designs.values()):
        times, sizes = zip(*figures["relay_mb_over_time"])
        axes.plot([time - warm_up_s for time in times], sizes, color=colour, label=label)


def failures(processes: Processes) -> None:
    figure = Figure(figsize=(12, 3.8), layout="constrained")
    figure.suptitle("24,000 sensors and 500 relays: real processes, links enforced by the kernel")
    for draw, axes in zip((funnel, volume, memory), figure.subplots(1, 3)):
        draw(processes, axes)
        axes.set_ylim(bottom=0)
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False)
    figure.savefig(PLOT, metadata={"Date": None})
