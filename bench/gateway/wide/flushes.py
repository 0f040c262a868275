"""The record that site_loggers.py leaves: a line for each request, and the sums of each logger's patterns."""
from pathlib import Path
from typing import Iterator, NamedTuple

UNANSWERED = 0
UNTIMED = -1.0


class Flush(NamedTuple):
    site: str
    logger: int
    first: int  # This and `due` are in seconds of the load.
    patterns: str  # A digit for each round.
    readings: int
    status: int
    due: float
    answer_wait: float
    saved_wait: float

    def line(self) -> str:
        return " ".join(f"{each:.2f}" if isinstance(each, float) else str(each) for each in self) + "\n"


def read_flushes(record: Path) -> Iterator[Flush]:
    for file in record.glob("flushes-*.txt"):
        for line in file.open():
            site, logger, first, patterns, readings, status, due, answer, saved = line.split()
            yield Flush(site, int(logger), int(first), patterns, int(readings), int(status),
                        float(due), float(answer), float(saved))
