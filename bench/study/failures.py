"""The three ways in which merging in the network fails, beside Grove: tables and one plot."""

from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore
from simulate import Simulator

PLOT = Path(__file__).resolve().parents[2] / "docs/images/three-failures.svg"
GROVE, LOSER = "#3c8d5a", "#c0504d"


def compare(simulator: Simulator, axes: Any, campus: str, loads: dict[float, str], loser: str, label: str,
            columns: str, unit: float = 1) -> dict[str, float]:
    """Plots the first of the columns over the loads, for both designs. Returns one run's figures."""
    cases = [(campus, f"{load} {design}".strip()) for design in (loser, "") for load in loads.values()]
    results = simulator.table(axes.get_title(), cases, columns)
    values = [figures[columns.split()[0]] / unit for figures in results]
    axes.plot(list(loads), values[:len(loads)], "o-", color=LOSER, label=label)
    axes.plot(list(loads), values[len(loads):], "o-", color=GROVE, label="Grove")
    return results[0]


def funnel(simulator: Simulator, axes: Any) -> None:
    axes.set(title="One tree stalls at its funnel", xlabel="offered rounds/s, kestrel-thin-tenants",
             ylabel="final rounds/s")
    loads: dict[float, str] = {rate: f"--rate {rate} --warm-up 4 --seconds 8"
                               for rate in (40, 100, 160, 220, 275)}
    figures = compare(simulator, axes, "kestrel-thin-tenants", loads, "--one-tree", "the best single tree",
                      "rounds_per_s fullest_link_percent final_p99_ms")
    axes.axhline(figures["bound"], color="grey", linestyle=":", label="flow bound")


def volume(simulator: Simulator, axes: Any) -> None:
    axes.set(title="Early forwarding nears raw volume", xlabel="spread of a round's sources in ms, kestrel",
             ylabel="kB a round into the collector")
    loads: dict[float, str] = {spread: f"--rate 40 --seconds 1 --spread-ms {spread}"
                               for spread in (0, 2, 5, 10, 25)}
    figures = compare(simulator, axes, "kestrel", loads, "--hold none", "forward at once",
                      "collector_bytes_per_round link_bytes_per_round saved_p99_ms", 1000)
    axes.axhline(figures["raw_bytes_per_round"] / 1000, color="grey", linestyle=":", label="raw readings")


def memory(simulator: Simulator, axes: Any) -> None:
    axes.set(title="Long holding grows memory", xlabel="seconds since one source stalled, kestrel-floors",
             ylabel="largest relay's heap, MB")
    loads: dict[float, str] = {seconds: f"--rate 1000 --stall-a-source --warm-up 0.5 --seconds {seconds}"
                               for seconds in (1, 2, 4, 8)}
    compare(simulator, axes, "kestrel-floors", loads, "--hold all --window-scale 100",
            "wait for all, long window", "relay_kb_max saved_p99_ms", 1000)


def failures(simulator: Simulator) -> None:
    figure = Figure(figsize=(12, 3.8), layout="constrained")
    figure.suptitle("24,000 sensors and 500 relays, simulated")
    for draw, axes in zip((funnel, volume, memory), figure.subplots(1, 3)):
        draw(simulator, axes)
        axes.set_ylim(bottom=0)
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False)
    figure.savefig(PLOT, metadata={"Date": None})
