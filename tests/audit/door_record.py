"""The record of record.h, for sources that are not audit-sources."""
import threading
from dataclasses import astuple
from decimal import Decimal
from pathlib import Path

from campus_model import Campus
from judge import Life
from run_file import RUN

REFUSALS = ("late already_reported fenced retired not_allowed overloaded beyond_horizon not_a_number "
            "out_of_range error_code unknown_sensor duplicate")
OUTCOMES = ["saved", *(f"refused:{reason}" for reason in REFUSALS.split()), "unknown:expired"]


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
        return {sensor.name: self.value(life.salt, index, number)
                for index, sensor in enumerate(self.campus.sensors) if sensor.segment == life.segment}

    def value(self, salt: int, index: int, number: int) -> str:
        sensor = self.campus.sensors[index]
        bits = scramble(scramble(scramble(salt + 1) + index) + number * 0x2545F491)
        metric = self.campus.metrics[sensor.metric]
        value = metric["min"] + (bits * (self.campus.steps(sensor) + 1) >> 32) * metric["resolution"]
        return str(Decimal(value.numerator) / value.denominator)

    def hear(self, life: Life, sensor: str, number: int, verdict: str) -> None:
        index = self.campus.sensor_ids[sensor]
        with self.lock:
            self.heard.append((life.id, index, number, verdict))
        if verdict == "saved":
            self.note_saved(index, number)

    def note_saved(self, index: int, number: int) -> None:
        segment = self.campus.sensors[index].segment
        if index == self.campus.first_sensors[segment]:
            with self.lock:
                self.saved_end[segment] = max(self.saved_end[segment], number + 1)

    def write(self, record: Path) -> None:
        (record / "lives.tsv").write_text("".join("\t".join(map(str, astuple(life))) + "\n"
                                                  for life in self.lives))
        heard = sorted(self.heard, key=lambda one: one[2] if one[0] in self.unordered_lives else -1)
        (record / "runs.bin").write_bytes(b"".join(
            RUN.pack(life, sensor, number, number + 1, OUTCOMES.index(verdict))
            for life, sensor, number, verdict in heard))
