"""The record of record.h, for sources that are not audit-sources."""
import struct
import threading
from dataclasses import astuple
from decimal import Decimal
from pathlib import Path

from campus_model import Campus
from judge import Life

REFUSALS = ("late already_reported fenced retired not_allowed overloaded beyond_horizon not_a_number "
            "out_of_range error_code unknown_sensor duplicate")
OUTCOMES = ["saved", *(f"refused:{reason}" for reason in REFUSALS.split()), "unknown:expired"]
RUN = struct.Struct("<2I3Q")  # Life, sensor, first, end, outcome.


def scramble(bits: int) -> int:
    bits %= 2**32
    bits = (bits ^ bits >> 15) * 0x9E3779B1 % 2**32
    bits = (bits ^ bits >> 13) * 0x85EBCA77 % 2**32
    return bits ^ bits >> 16


class DoorRecord:
    def __init__(self, campus: Campus) -> None:
        self.campus = campus
        self.lives: list[Life] = []
        self.heard: list[tuple[int, int, int, str]] = []  # Life, sensor, round, verdict.
        self.unordered_lives: set[int] = set()  # Their verdicts may come in any order.
        self.saved_end = [0] * len(campus.segments)
        self.lock = threading.Lock()

    def begin_life(self, segment: int, first: int) -> Life:
        with self.lock:
            self.lives.append(Life(len(self.lives), segment, len(self.lives), first, first, first, 0))
            return self.lives[-1]

    def values(self, life: Life, number: int) -> dict[str, str]:
        """Decimal text by sensor."""
        values = {}
        for index, sensor in enumerate(self.campus.sensors):
            if sensor.segment == life.segment:
                bits = scramble(scramble(scramble(life.salt + 1) + index) + number * 0x2545F491)
                steps = bits * (self.campus.steps(sensor.metric) + 1) >> 32
                metric = self.campus.metrics[sensor.metric]
                value = metric["min"] + steps * metric["resolution"]
                values[sensor.name] = str(Decimal(value.numerator) / value.denominator)
        return values

    def hear(self, life: Life, sensor: str, number: int, verdict: str) -> None:
        index = self.campus.sensor_ids[sensor]
        with self.lock:
            self.heard.append((life.id, index, number, verdict))
            if verdict == "saved" and index == self.campus.first_sensors[life.segment]:
                self.saved_end[life.segment] = max(self.saved_end[life.segment], number + 1)

    def write(self, record: Path) -> None:
        (record / "lives.tsv").write_text("".join("\t".join(map(str, astuple(life))) + "\n"
                                                  for life in self.lives))
        heard = sorted(self.heard, key=lambda one: one[2] if one[0] in self.unordered_lives else -1)
        (record / "runs.bin").write_bytes(b"".join(
            RUN.pack(life, sensor, number, number + 1, OUTCOMES.index(verdict))
            for life, sensor, number, verdict in heard))
