"""Times the Python client against a lab of its own. Run it with PYTHONPATH=clients/python/src."""
import argparse
import subprocess
import tempfile
import time
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any, Callable, Iterator

import numpy

from grove_client import Deployment, Query, Reader, Sender

DISTINCT_ROUNDS = 40
ROWS_AS_OBJECTS = 500_000


@contextmanager
def timed(name: str, unit: str) -> Iterator[list[int]]:
    """Reports the rate of the count that the block appends."""
    counts: list[int] = []
    started_s, processor_s = time.perf_counter(), time.process_time()
    yield counts
    print(f"{name:28} {counts[0] / (time.perf_counter() - started_s):12,.0f} {unit}/s, "
          f"{counts[0] / (time.process_time() - processor_s):12,.0f} for each second of processor time",
          flush=True)


def time_sending(directory: Path, seconds: float) -> None:
    names = list(Deployment(directory).sensors)
    chance = numpy.random.default_rng()
    rows = chance.uniform(0, 100, (DISTINCT_ROUNDS, len(names)))
    loads: dict[str, Callable[[Any], Any]] = {
        "float64 arrays": lambda row: row,
        "float32 arrays": lambda row: row.astype("float32"),
        "5% masked": lambda row: numpy.ma.masked_less(row, 5),  # type: ignore[no-untyped-call]
        "lists of floats": lambda row: row.tolist(),
        "floats by name": lambda row: dict(zip(names, row.tolist())),
        "text": lambda row: [f"{value:.2f}" for value in row],
        "Decimals": lambda row: [Decimal(f"{value:.2f}") for value in row]}
    with timed("attach", "sensors") as counts:
        sender = Sender(directory, names)
        counts.append(len(names))
    with sender:
        first = 0
        for name, make in loads.items():
            load, receipts = [make(row) for row in rows], []
            with timed(f"send {name}", "rounds") as counts:
                end_s = time.perf_counter() + seconds
                while time.perf_counter() < end_s:
                    receipts.append(sender.send(first, load[first % len(load)]))
                    first += 1
                assert not any(receipt.wait().unsaved for receipt in receipts)
                counts.append(len(receipts))


def time_reading(directory: Path, rows: int) -> None:
    reader = Reader.of(directory)
    latest = reader.latest()

    def first_rows(count: int) -> Query:
        return Query(to_round=min(latest[0].round + 1, count // len(latest)))

    with timed("results", "rows") as counts:
        counts.append(sum(1 for _ in reader.results(first_rows(ROWS_AS_OBJECTS))))
    with timed("follow", "rows") as counts:
        counts.append(sum(len(update.rows) for update in reader.follow(first_rows(ROWS_AS_OBJECTS))))
    reader.frame(Query(to_round=1))  # Imports pandas.
    with timed("arrays", "rows") as counts:
        counts.append(len(reader.arrays(first_rows(rows))["round"]))
    with timed("frame", "rows") as counts:
        counts.append(len(reader.frame(first_rows(rows))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grove", default=Path(__file__).resolve().parents[2] / "build" / "grove")
    parser.add_argument("--campus", type=Path, help="by default, a generated one of 24,000 sensors")
    parser.add_argument("--seconds", type=float, default=5, help="of sending each kind of value")
    parser.add_argument("--rows", type=int, default=8_000_000, help="to read into arrays, at most")
    options = parser.parse_args()

    def grove(*arguments: object) -> None:
        subprocess.run([options.grove, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as scratch:
        campus, directory = options.campus or Path(scratch, "campus.json"), Path(scratch, "run")
        if not options.campus:
            grove("generate", "--sensors", 24_000, "--relays", 500, "--group-by", "floor", "-o", campus)
        grove("up", campus, "--dir", directory)
        try:
            time_sending(directory, options.seconds)
            time_reading(directory, options.rows)
        finally:
            grove("down", "--dir", directory)


if __name__ == "__main__":
    main()
