"""Times the Python client against a lab of its own. Run it with PYTHONPATH=clients/python/src."""
import argparse
import random
import subprocess
import tempfile
import time
from decimal import Decimal
from pathlib import Path
from typing import Callable, Iterable

from grove_client import Deployment, Query, Reader, Sender, Value
from grove_client.sender import Values

DISTINCT_ROUNDS = 200


def report(name: str, count: int, unit: str, started_s: float) -> None:
    print(f"{name:32} {count / (time.perf_counter() - started_s):12,.0f} {unit}/s", flush=True)


def time_sending(directory: Path, readings: int) -> None:
    names = list(Deployment(directory).sensors)
    chance = random.Random(1)

    def rows(value: Callable[[], Value]) -> list[list[Value]]:
        return [[value() for _ in names] for _ in range(DISTINCT_ROUNDS)]

    def stepped() -> float:
        return round(chance.uniform(0, 100), 2)

    loads: dict[str, Callable[[], Iterable[Values]]] = {
        "floats at the resolution": lambda: rows(stepped),
        "the same by name": lambda: [dict(zip(names, row)) for row in rows(stepped)],
        "text": lambda: rows(lambda: str(stepped())),
        "1% missing": lambda: rows(lambda: stepped() if chance.random() > 0.01 else None),
        "Decimals": lambda: rows(lambda: Decimal(str(stepped()))),
        "floats that never repeat": lambda: rows(lambda: chance.uniform(0, 100))}
    started_s = time.perf_counter()
    with Sender(directory, names) as sender:
        report("attach", len(names), "sensors", started_s)
        rounds, first = readings // len(names), 0
        for name, make in loads.items():
            load = list(make())
            started_s = time.perf_counter()
            receipts = [sender.send(first + offset, load[offset % len(load)]) for offset in range(rounds)]
            assert not any(receipt.wait().unsaved for receipt in receipts)
            report(f"send {name}", rounds * len(names), "readings", started_s)
            first += rounds


def time_reading(directory: Path) -> None:
    reader = Reader.of(directory)
    query = Query(to_round=reader.latest()[0].round + 1)
    started_s = time.perf_counter()
    report("results", sum(1 for _ in reader.results(query)), "rows", started_s)
    started_s = time.perf_counter()
    report("follow", sum(len(update.rows) for update in reader.follow(query)), "rows", started_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grove", default=Path(__file__).resolve().parents[2] / "build" / "grove")
    parser.add_argument("--sensors", type=int, default=2400)
    parser.add_argument("--relays", type=int, default=20)
    parser.add_argument("--readings", type=int, default=5_000_000, help="of each kind")
    options = parser.parse_args()

    def grove(*arguments: object) -> None:
        subprocess.run([options.grove, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as scratch:
        campus, directory = Path(scratch, "campus.json"), Path(scratch, "run")
        grove("generate", "--sensors", options.sensors, "--relays", options.relays, "--group-by", "floor",
              "-o", campus)
        grove("up", campus, "--dir", directory)
        try:
            time_sending(directory, options.readings)
            time_reading(directory)
        finally:
            grove("down", "--dir", directory)


if __name__ == "__main__":
    main()
