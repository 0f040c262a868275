"""The figures of benchmark runs, as `grove bench --json` prints them, with a case and a campus added."""

import json
import math
import statistics
from pathlib import Path
from typing import Any

Run = dict[str, Any]


def load_runs(file: Path) -> list[Run]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def group_runs(runs: list[Run]) -> dict[tuple[str, str], list[Run]]:
    groups: dict[tuple[str, str], list[Run]] = {}
    for run in runs:
        groups.setdefault((run["case"], run["campus"]), []).append(run)
    return groups


def values_of(runs: list[Run], figure: str) -> list[float]:
    """`figure` may be a path such as cores.relays. Null is an infinite wait."""
    values: list[Any] = runs
    for key in figure.split("."):
        values = [value[key] for value in values if key in value]
    return [math.inf if value is None else value for value in values]


def spread(runs: list[Run], figure: str, more_is_better: bool) -> str:
    values = values_of(runs, figure)
    if not values:
        return ""
    shown = (statistics.median(values), min(values) if more_is_better else max(values))
    return " / ".join(f"{value:,.0f}" if value >= 1000 else f"{value:.4g}" for value in shown)
