"""Prints the figures of many runs as Markdown tables, whether they were simulated or real."""

import math
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar

Figures = dict[str, Any]
Case = tuple[str, str]  # A campus's name, and options.

HEADINGS = {
    "relays": "relays", "trees": "trees", "height": "hops", "planned": "planned rounds/s", "epochs": "epochs",
    "rounds_per_s": "rounds/s", "percent_of_bound": "% of bound", "fullest_link_percent": "fullest link, %",
    "window_rounds": "window", "window_ms": "window, ms", "block_rounds": "block",
    "saved_p99_ms": "saved p99, ms", "final_p99_ms": "final p99, ms",
    "link_bytes_per_round": "B/round, all links", "collector_bytes_per_round": "B/round, into collector",
    "partial_bytes_per_round": "B/round, partials", "partials_per_round": "partials/round",
    "relay_kb_median": "median relay, kB", "relay_kb_max": "largest relay, kB",
    "control_bytes_per_s_max": "control on a link, most B/s", "epoch_bytes_median": "epoch, median B a link",
    "epoch_bytes_max": "epoch, most B on a link", "leader_cpu_us_per_round": "leader CPU, us/round",
    "leader_longest_call_ms": "leader's longest call, ms", "planning_cpu_ms": "full plan, CPU ms",
    "repair_ms": "repair, virtual ms", "repair_leader_cpu_ms": "repair, leader CPU ms",
    "relay_peak_rss_mb": "largest relay, MB", "relay_cores": "relays' cores", "runs": "runs",
}


@dataclass
class Runner(ABC):
    kind: ClassVar[str]
    campus_folders: list[Path]
    jobs: int

    @abstractmethod
    def run_all(self, cases: list[Case]) -> list[Figures]:
        """Results that were kept are not made again."""

    def campus_file(self, campus: str) -> Path:
        files = [folder / f"{campus}.json" for folder in self.campus_folders]
        return next((each for each in files if each.exists()), files[0])

    def table(self, title: str, cases: list[Case], columns: str) -> list[Figures]:
        results = self.run_all(cases)
        names = columns.split()
        print_rows(f"{title} ({self.kind})", ["campus", "options", *(HEADINGS[name] for name in names)],
                   [[campus, options and f"`{options}`", *(shown(figures[name]) for name in names)]
                    for (campus, options), figures in zip(cases, results)])
        return results

    def grid(self, title: str, cases: list[Case], variants: list[str], figures: str) -> None:
        """A row for each case and a column for each variant."""
        names = figures.split()
        cells = [" / ".join(shown(result[name]) for name in names) for result in self.run_all(
            [(campus, f"{options} {variant}") for campus, options in cases for variant in variants])]
        print_rows(f"{title}: {' / '.join(HEADINGS[name] for name in names)} ({self.kind})",
                   ["campus", *(f"`{variant}`" if variant else "Grove" for variant in variants)],
                   [[f"{campus} {options}".strip(), *cells[row * len(variants):][:len(variants)]]
                    for row, (campus, options) in enumerate(cases)])


def shown(value: float) -> str:
    if math.isinf(value):
        return "never"
    return f"{value:,.0f}" if value >= 100 or value == round(value) else f"{value:.1f}"


def print_rows(title: str, headings: list[str], rows: list[list[str]]) -> None:
    print(f"\n{title}\n")
    for row in [headings, ["---"] * len(headings), *rows]:
        print("| " + " | ".join(row) + " |", flush=True)
