"""A campus with uneven readings, and the samples that Prometheus's query API should make of them.

The samples are worked out here from the readings, by the rules of docs/grafana.md, and not taken from Grove.
"""
import math
import random
import subprocess
from collections import defaultdict
from contextlib import ExitStack
from datetime import datetime, timezone
from fractions import Fraction
from pathlib import Path
from typing import Iterator

from harness import Json
from prometheus_harness import Prometheus

# It crosses the midnight before a leap day, and starts on no minute.
START_S = int(datetime(2024, 2, 28, 23, 21, 7, tzinfo=timezone.utc).timestamp())
ROUNDS = 4500
END_S = START_S + ROUNDS
LOOKBACK_S = 100
LABELS = {"building": ["north", "south"], "floor": ["1", "2", "10"], "tenant": ["acme", "Bäcker"],
          "Wing": ["a", "b"]}
# Each has the building, the floor, and the tags that its sensors share.
FLOORS: list[tuple[str, str, dict[str, str]]] = [
    ("north", "1", {"tenant": "acme", "Wing": "b"}), ("north", "2", {"tenant": "acme"}),
    ("north", "10", {"tenant": "Bäcker", "Wing": "a"}), ("south", "1", {}),
    ("south", "2", {"tenant": "Bäcker"})]
SENSORS = {"temperature": 3, "co2": 2, "energy": 1}
EDGES = [-math.inf, 20, 22.5, math.inf]

Readings = dict[tuple[int, str], dict[int, list[tuple[str, Fraction]]]]  # By floor and metric, then by round.


def campus() -> Json:
    def sensors(floor: int) -> Iterator[Json]:
        for metric, count in SENSORS.items():
            for index in range(count):
                # The sensors of a series differ in it, so it is no label.
                own = {"desk": str(index)} if count > 1 else {}
                yield {"name": f"{metric}-{floor}-{index}", "metric": metric, "tags": own}

    return {
        "name": "queried", "round_ms": 1000, "group_by": ["building", "floor"], "collector": "collector",
        "origin": datetime.fromtimestamp(START_S, timezone.utc).isoformat(), "relays": ["r"],
        "links": [{"a": "r", "b": "collector", "mbps": 100}],
        "metrics": [{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01,
                     "extremes": True, "bands": EDGES[1:-1]},
                    {"name": "co2", "unit": "ppm", "min": 0, "max": 5000, "resolution": 0.25,
                     "extremes": True},
                    {"name": "energy", "unit": "kWh", "min": 0, "max": 100000, "resolution": 1}],
        "segments": [{"name": f"bus{at}", "mbps": 100, "relays": ["r"], "sensors": list(sensors(at)),
                      "tags": {"building": building, "floor": floor, **tags}}
                     for at, (building, floor, tags) in enumerate(FLOORS)]}


def values_of(metric: str, draw: random.Random) -> Iterator[Fraction]:
    steps = {"temperature": draw.choice([-300, 2000, 2200]), "co2": 1600, "energy": 50}[metric]
    while True:
        if metric == "energy":
            steps = 0 if draw.random() < 0.004 else steps + draw.choice([0, 1, 1, 5])
        elif draw.random() < 0.7:
            steps += draw.randint(-3, 3)
        yield Fraction(steps, {"temperature": 100, "co2": 4, "energy": 1}[metric])


def readings(seed: int) -> Readings:
    """Some series report in every round, and some seldom. Each has gaps around the lookback's length."""
    draw = random.Random(seed)
    made: Readings = defaultdict(lambda: defaultdict(list))
    for floor in range(len(FLOORS)):
        for metric, count in SENSORS.items():
            share = [1, 0.9, 0.3, 0.05, 0.01][(floor + count) % 5]
            gaps = [range(first := draw.randrange(-300, ROUNDS), first + length)
                    for length in (LOOKBACK_S - 1, LOOKBACK_S, LOOKBACK_S + 1, 700)]
            for index in range(count):
                for number, value in zip(range(ROUNDS), values_of(metric, draw)):
                    if draw.random() < share and not any(number in gap for gap in gaps):
                        made[floor, metric][number].append((f"{metric}-{floor}-{index}", value))
    return made


def figures(metric: str, values: list[Fraction]) -> Iterator[tuple[str, dict[str, str], float]]:
    mean = sum(values, Fraction()) / len(values)
    yield "", {}, float(mean)
    yield "_count", {}, len(values)
    yield "_sum", {}, float(sum(values))
    yield "_stddev", {}, math.sqrt(sum((value - mean) ** 2 for value in values) / len(values))
    if metric != "energy":
        yield "_min", {}, float(min(values))
        yield "_max", {}, float(max(values))
    for low, high in zip(EDGES, EDGES[1:]) if metric == "temperature" else ():
        edges = {"from": str(low).replace("inf", "Inf"), "below": str(high).replace("inf", "+Inf")}
        yield "_band", edges, sum(low <= value < high for value in values)


def prometheus_with(made: Readings, cleanup: ExitStack, folder: Path) -> Prometheus:
    lines = []
    for (floor, metric), rounds in made.items():
        building, number, tags = FLOORS[floor]
        for round_number in sorted(rounds):
            for suffix, more, value in figures(metric, [value for _, value in rounds[round_number]]):
                labels = {"building": building, "floor": number, **tags, **more}
                text = ",".join(f'{name}="{own}"' for name, own in labels.items())
                lines.append(f"{metric}{suffix}{{{text}}} {value!r} {START_S + round_number}\n")
    (folder / "samples.txt").write_text("".join(lines) + "# EOF\n", encoding="utf-8")
    subprocess.run(["promtool", "tsdb", "create-blocks-from", "openmetrics", "--quiet",
                    folder / "samples.txt", folder / "tsdb"], check=True, timeout=300)
    return Prometheus(cleanup, folder, {}, "--storage.tsdb.retention.time=100y",
                      f"--query.lookback-delta={LOOKBACK_S}s")
