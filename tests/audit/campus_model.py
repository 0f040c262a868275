"""The audit's own reading of a campus file."""
import json
from dataclasses import dataclass
from fractions import Fraction
from pathlib import Path
from typing import Any

Json = Any
Sums = tuple[int, int, int]  # Count, sum and sum of squares, in steps.


class Breach(Exception):
    """A promise was broken."""


def demand(holds: object, otherwise: str) -> None:
    if not holds:
        raise Breach(otherwise)


@dataclass
class Sensor:
    name: str
    segment: int
    series: int
    metric: str
    is_steady: bool  # It always reads its metric's least value.
    comes_and_goes: bool  # By edits of the campus.


class Campus:
    def __init__(self, path: Path) -> None:
        self.path = path
        file = json.loads(path.read_text(), parse_float=Fraction)
        self.collector: str = file["collector"]
        self.relays: list[str] = file["relays"]
        self.links: dict[tuple[str, str], float] = {(link["a"], link["b"]): float(link["mbps"])
                                                    for link in file["links"]}
        self.segments: list[Json] = [segment for segment in file["segments"] if segment["sensors"]]
        self.metrics: dict[str, Json] = {metric["name"]: metric for metric in file["metrics"]}
        self.group_by: list[str] = file.get("group_by", [])
        self.grace_s = float(file.get("grace_s", 60))
        self.rounds_per_s = 1000 / float(file.get("round_ms", 25))
        self.series: dict[tuple[str, ...], int] = {}
        self.sensors: list[Sensor] = []
        self.first_sensors: list[int] = []
        for index, segment in enumerate(self.segments):
            self.first_sensors.append(len(self.sensors))
            for entry in segment["sensors"]:
                key = self.series_key(entry["metric"], segment.get("tags", {}) | entry.get("tags", {}))
                series = self.series.setdefault(key, len(self.series))
                ends = [f".{number}" for number in range(entry["count"])] if "count" in entry else [""]
                self.sensors += [Sensor(entry["name"] + end, index, series, entry["metric"],
                                        "x-steady" in entry, "x-comes-and-goes" in entry) for end in ends]
        self.sensor_ids = {sensor.name: index for index, sensor in enumerate(self.sensors)}

    def series_key(self, metric: str, tags: dict[str, str]) -> tuple[str, ...]:
        return (metric, *(tags[name] for name in self.group_by))

    def steps(self, sensor: Sensor) -> int:
        entry = self.metrics[sensor.metric]
        return 0 if sensor.is_steady else int((entry["max"] - entry["min"]) / entry["resolution"])

    def write_sensors(self, record: Path) -> None:
        (record / "sensors.tsv").write_text("".join(
            f"{one.segment}\t{one.series}\t{self.steps(one)}\t{one.name}\n" for one in self.sensors))

    def sums_of(self, rows: list[Json]) -> list[Sums]:
        """One round's rows by series, turned back into steps. Each row must agree with itself."""
        table = [(0, 0, 0)] * len(self.series)
        for row in rows:
            count, total, squares = row["count"], Fraction(row["sum"]), Fraction(row["sum_squares"])
            low, step = (Fraction(self.metrics[row["metric"]][key]) for key in ("min", "resolution"))
            in_steps = ((total - count * low) / step, (squares - 2 * low * total + count * low**2) / step**2)
            demand(all(one.denominator == 1 and one >= 0 for one in in_steps), f"no whole steps give {row}")
            statistics = (float(total / count), float(squares / count - (total / count)**2)) if count else (
                None, None)
            demand((row["mean"], row["variance"]) == statistics, f"wrong mean or variance in {row}")
            series = self.series[self.series_key(row["metric"], row["group"])]
            table[series] = (count, int(in_steps[0]), int(in_steps[1]))
        return table

    def buildings(self) -> dict[str, list[int]]:
        """The segments of each."""
        found: dict[str, list[int]] = {}
        for index, segment in enumerate(self.segments):
            found.setdefault(segment["tags"]["building"], []).append(index)
        return found

    def reachable_without(self, lost: set[str]) -> set[str]:
        reached = {self.collector}
        while more := {far for link in self.links for near, far in (link, link[::-1])
                       if near in reached} - reached - lost:
            reached |= more
        return reached
