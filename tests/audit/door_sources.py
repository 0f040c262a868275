"""Stands in for audit-sources: the segments take turns at being fed through each of the other doors."""
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Callable, Iterator, Optional

from campus_model import Json
from door_record import DoorRecord
from doors import Door, Gateway, MqttGateway, PythonClient, SendCommand
from grove_client import Query, Reader
from lab_commands import Lab, Spawn
from source_process import Progress

KINDS: list[Callable[..., Door]] = [Gateway, MqttGateway, SendCommand, PythonClient]
LAST_ROUNDS = 30  # The end is set this far ahead, past anything that a door has already sent.


def python_rows(lab: Lab, first: int) -> Iterator[Json]:
    fields = ("round", "status", "metric", "group", "count", "sum", "sum_squares", "mean", "variance")
    for update in Reader.of(lab.directory).follow(Query(from_round=first)):
        yield from ({field: getattr(row, field) for field in fields} for row in update.rows)


class DoorSources:
    def __init__(self, lab: Lab, record: Path, spawn: Spawn, cleanup: ExitStack) -> None:
        self.folder = record
        self.rounds_per_s = lab.campus.rounds_per_s
        self.record = DoorRecord(lab.campus)
        self.spawn = spawn
        self.doors = [KINDS[segment % len(KINDS)](lab, self.record, segment, spawn, cleanup)
                      for segment in range(len(lab.campus.segments))]
        self.locks = [threading.Lock() for _ in self.doors]
        self.done = [0] * len(self.doors)
        self.threads: list[threading.Thread] = []
        self.closing = threading.Event()
        self.first = 0
        self.began: Optional[float] = None
        self.last_end: Optional[int] = None

    def due(self) -> int:
        due = self.first + int((time.monotonic() - self.began) * self.rounds_per_s) if self.began else 0
        return min(due, self.last_end or due)

    def drive(self, door: Door) -> None:
        while not self.closing.wait(0.02):
            with self.locks[door.segment]:
                due = self.due()
                self.done[door.segment] = door.step(self.first, due, self.last_end) and due == self.last_end

    def begin(self, first: int) -> None:
        self.first, self.began = first, time.monotonic()
        self.threads = [self.spawn(self.drive, door) for door in self.doors]

    def end(self) -> int:
        self.last_end = self.due() + LAST_ROUNDS
        return self.last_end

    def strike(self, verb: str, segment: int) -> bool:
        with self.locks[segment]:
            return self.doors[segment].strike(verb, self.due())

    def progress(self) -> Progress:
        return Progress(self.due(), list(self.record.saved_end), [], [1], list(self.done))

    def close(self) -> None:
        self.closing.set()
        for thread in self.threads:
            thread.join()
        self.record.write(self.folder)
