"""Times `grove send` and the Python client on inputs of many shapes, each against a fresh lab.

Run: PYTHONPATH=tests/e2e/support:clients/python/src python3 bench/send/shapes.py [--readings N] [SHAPE ...]
"""
import argparse
import json
import random
import resource
import subprocess
import tempfile
import time
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, Callable, Iterable

import numpy
import pandas  # type: ignore[import]

from grove_client import Sender
from harness import GROVE, Cluster, Json, small_campus

FLOORS, SENSORS_PER_FLOOR = 20, 100
NAMES = [f"f{floor + 1}-t.{index}" for floor in range(FLOORS) for index in range(SENSORS_PER_FLOOR)]
FIRST_S = 1_700_000_000


def value() -> str:
    return f"{random.uniform(15, 30):.2f}"


def stamp(number: int, form: str = "%Y-%m-%dT%H:%M:%SZ") -> str:
    return datetime.fromtimestamp(FIRST_S + number, timezone.utc).strftime(form)


def rows(count: int, form: str = "{0},{1},{2}", time_of: Callable[[int], object] = str,
         sensors: int = len(NAMES), value_of: Callable[[], str] = value) -> list[str]:
    times = map(time_of, range(max(count // sensors, 1)))
    return [form.format(when, name, value_of()) for when in times for name in NAMES[:sensors]]


def one_file_each(count: int) -> list[list[str]]:
    stamps = [stamp(number) for number in range(count // 200)]
    return [[f"time,{name}", *(f"{when},{value()}" for when in stamps)] for name in NAMES[:200]]


@dataclass(frozen=True)
class Files:
    make: Callable[[int], Iterable[list[str]]]  # The lines of each, for about so many readings.
    options: tuple[str, ...] = ()
    is_piped: bool = False


BY_ROUND, BY_TIME = "round,sensor,value", "time,sensor,value"
FILES = {
    "one-reading": Files(lambda count: [[BY_ROUND, *rows(1, sensors=1)]]),
    "one-round": Files(lambda count: [[BY_ROUND, *rows(1)]]),
    "rounds": Files(lambda count: [[BY_ROUND, *rows(count)]]),
    "piped": Files(lambda count: [[BY_ROUND, *rows(count)]], is_piped=True),
    "one-sensor": Files(lambda count: [[BY_ROUND, *rows(count // 4, sensors=1)]]),
    "seldom": Files(lambda count: [[BY_ROUND, *rows(count // 40, time_of=lambda at: at * 900, sensors=10)]]),
    "times": Files(lambda count: [[BY_TIME, *rows(count, time_of=stamp)]]),
    "local-times": Files(
        lambda count: [[BY_TIME, *rows(count // 4, time_of=lambda at: stamp(at, "%d.%m.%Y %H:%M:%S"),
                                       sensors=2)]], ("--time-zone", "Europe/Brussels")),
    "by-sensor": Files(lambda count: [[BY_TIME, *sorted(rows(count, time_of=stamp),
                                                        key=lambda row: row.split(",")[1])]]),
    "columns": Files(lambda count: [[",".join(["time", *NAMES]),
                                     *(",".join([stamp(at), *(value() for _ in NAMES)])
                                       for at in range(count // len(NAMES)))]]),
    "quoted": Files(lambda count: [[BY_TIME, *rows(count, '"{0}","{1}","{2}"', stamp)]]),
    "fahrenheit": Files(lambda count: [[f"{BY_TIME},unit", *rows(count, "{0},{1},{2},degF", stamp)]]),
    "17-digits": Files(
        lambda count: [[BY_ROUND, *rows(count, value_of=lambda: str(random.uniform(15, 30)))]]),
    "many-files": Files(one_file_each),
}


@dataclass(frozen=True)
class Calls:
    sensors: int
    make: Callable[[], Any]  # One round's values.
    awaits_each: bool = False


CALLS = {
    "py-one-sensor": Calls(1, lambda: [random.uniform(15, 30)]),
    "py-one-by-one": Calls(1, lambda: [random.uniform(15, 30)], awaits_each=True),
    "py-array": Calls(len(NAMES), lambda: numpy.random.uniform(15, 30, len(NAMES))),
    "py-integers": Calls(len(NAMES), lambda: numpy.random.randint(15, 30, len(NAMES))),
    "py-by-name": Calls(len(NAMES), lambda: {name: random.uniform(15, 30) for name in NAMES}),
    "py-few-of-many": Calls(len(NAMES), lambda: {name: 20.5 for name in random.sample(NAMES, 3)}),
    "py-series": Calls(len(NAMES), lambda: pandas.Series(numpy.random.uniform(15, 30, len(NAMES)), NAMES)),
}


def children_s() -> float:
    use = resource.getrusage(resource.RUSAGE_CHILDREN)
    return use.ru_utime + use.ru_stime


def time_files(shape: Files, lab: Cluster, count: int) -> tuple[int, float, float]:
    """The readings that were saved, the seconds, and the seconds of the sender's processor time."""
    paths = []
    for number, lines in enumerate(shape.make(count)):
        paths.append(lab.dir.parent / f"{number}.csv")
        paths[-1].write_text("\n".join(lines) + "\n")
    verdicts = lab.dir.parent / "verdicts"
    inputs = ["-"] if shape.is_piped else list(map(str, paths))
    with verdicts.open("w") as out, paths[0].open() as piped:
        began, processor_s = time.monotonic(), children_s()
        subprocess.run([GROVE, "send", *inputs, "--replay", *shape.options, "--dir", lab.dir],
                       stdin=piped, stdout=out, stderr=subprocess.DEVNULL, check=True)
        seconds, processor_s = time.monotonic() - began, children_s() - processor_s
    return verdicts.read_text().count(",saved\n"), seconds, processor_s


def time_calls(shape: Calls, lab: Cluster) -> tuple[int, float, float]:
    loads = [shape.make() for _ in range(40)]
    receipts: list[Any] = []
    with Sender(lab.dir, NAMES[:shape.sensors], replay=True) as sender:
        began, processor_s = time.monotonic(), time.process_time()
        while time.monotonic() < began + 1:
            receipts.append(sender.send(len(receipts), loads[len(receipts) % len(loads)]))
            if shape.awaits_each:
                receipts[-1].wait()
        sender.flush()
        seconds, processor_s = time.monotonic() - began, time.process_time() - processor_s
    assert not any(receipt.unsaved for receipt in receipts)
    return len(receipts) * len(loads[0]), seconds, processor_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=[*FILES, *CALLS], help=", ".join([*FILES, *CALLS]))
    parser.add_argument("--readings", type=int, default=2_000_000, help="in the largest files")
    options = parser.parse_args()
    campus: Json = {**small_campus(FLOORS, SENSORS_PER_FLOOR), "round_ms": 1000}
    for link in campus["links"] + campus["segments"]:
        link["mbps"] = 1000
    for name in options.shapes:
        with tempfile.TemporaryDirectory() as scratch:
            lab = Cluster(Path(scratch, "run"), Path(scratch, "campus.json"))
            lab.campus_file.write_text(json.dumps(campus))
            lab.up("--replicas", 1)
            try:
                saved, seconds, processor_s = (time_files(FILES[name], lab, options.readings) if name in FILES
                                               else time_calls(CALLS[name], lab))
            finally:
                lab.down()
        print(f"{name:15} {saved:11,} readings in {seconds:6.2f} s: {saved / seconds:11,.0f} a second, and "
              f"{processor_s / saved * 1e9:11,.0f} ns of the sender's processor time each", flush=True)


if __name__ == "__main__":
    main()
