"""Drives audit-sources, whose commands are at the top of sources_main.cpp."""
import math
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from campus_model import demand
from lab_commands import GROVE, Lab

READINGS_PER_THREAD_S = 6e6  # A thread with more wakes too late to keep its fullest segments busy.
SENSORS_PER_THREAD = 6000


@dataclass
class Progress:
    due: int
    saved_end: list[int]  # These are by segment.
    saved_rounds: list[int]
    attached: list[int]
    done: list[int]


class Sources(Protocol):
    """Whatever feeds the campus and writes lives.tsv and runs.bin."""

    def begin(self, first: int) -> None: ...

    def end(self) -> int: ...

    def strike(self, verb: str, segment: int) -> bool: ...

    def progress(self) -> Progress: ...

    def close(self) -> None: ...


class SourceProcess:
    def __init__(self, lab: Lab, record: Path, rounds_per_s: float, max_buffer_bytes: int,
                 gaps: bool) -> None:
        sensors = len(lab.campus.sensors)
        threads = math.ceil(sensors * max(1 / SENSORS_PER_THREAD, rounds_per_s / READINGS_PER_THREAD_S))
        command = [GROVE.parent / "tests" / "audit-sources", lab.directory, record, rounds_per_s, threads,
                   max_buffer_bytes, "gaps" if gaps else "steady"]
        self.process = subprocess.Popen([str(word) for word in command], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, text=True, bufsize=1)
        self.lock = threading.Lock()

    def ask(self, command: str) -> list[int]:
        assert self.process.stdin and self.process.stdout
        with self.lock:
            self.process.stdin.write(command + "\n")
            answer = self.process.stdout.readline()
        demand(answer, "the client library ended the sources' process")
        return [int(word) for word in answer.split()]

    def begin(self, first: int) -> None:
        self.ask(f"begin {first}")

    def end(self) -> int:
        return self.ask("end")[0]

    def strike(self, verb: str, segment: int) -> bool:
        return self.ask(f"{verb} {segment}") == [1]

    def progress(self) -> Progress:
        due, *rest = self.ask("progress")
        return Progress(due, rest[0::4], rest[1::4], rest[2::4], rest[3::4])

    def close(self) -> None:
        if self.process.returncode is None:
            self.process.communicate()
