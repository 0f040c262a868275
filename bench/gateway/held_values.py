"""Measures held values through one gateway, and checks every final row against the plain rule.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/held_values.py WORKLOAD...
Set GROVE to measure another release on the same input.
"""
import argparse
import json
import os
import random
import re
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Optional

from gateway_harness import HTTP, Gateway, now_ms, round_at
from harness import Cluster, Json
from site_steps import WIDER, apply, campus_of, final_rows

ROUND_MS = 100
LATENESS_S = 5
Row = tuple[int, float, Optional[float], Optional[float]]  # Count, sum, minimum and maximum.


@dataclass
class Workload:
    """Times are in rounds."""
    most_gap: int
    hold: int
    most_delay: int = 0
    bad_share: float = 0
    edits: bool = False


WORKLOADS = {"sparse": Workload(100, 600), "dense": Workload(1, 600), "gappy": Workload(3, 600),
             "late": Workload(20, 12, 25, 0.1), "edited": Workload(20, 12, 25, 0.1, True)}


@dataclass
class Value:
    own: int
    arrival: int
    number: Optional[int]  # None if it is bad.


def values_of_sensor(dice: random.Random, load: Workload, rounds: int) -> list[Value]:
    """None overtakes a bad one or is overtaken by one, since the time of arrival would then matter."""
    values: list[Value] = []
    own = last_arrival = last_bad = 0
    while own < rounds:
        is_bad = dice.random() < load.bad_share
        arrival = max(own + dice.randint(0, load.most_delay), last_arrival if is_bad else last_bad)
        values.append(Value(own, arrival, None if is_bad else dice.randrange(100)))
        last_arrival, last_bad = max(last_arrival, arrival), arrival if is_bad else last_bad
        own += dice.randint(1, load.most_gap)
    return values


def expected_rows(sent: dict[str, list[Value]], hold: int, rounds: int, extremes: bool) -> dict[int, Row]:
    numbers: dict[int, list[int]] = defaultdict(list)
    for values in sent.values():
        for value, end in zip(values, [later.own for later in values[1:]] + [rounds]):
            for held in range(value.own, min(end, value.own + hold)):
                if value.number is not None:
                    numbers[held].append(value.number)
    return {held: (len(some), sum(some), min(some) if extremes else None, max(some) if extremes else None)
            for held, some in numbers.items()}


def row_of(row: Json) -> Row:
    low, high = (float(row[name]) if row.get(name) else None for name in ("min", "max"))
    return row["count"], float(row["sum"]), low, high


def sleep_until(unix_ms: int) -> None:
    time.sleep(max(0, unix_ms - now_ms()) / 1000)


def send(gateway: Gateway, sent: dict[str, list[Value]], start_ms: int) -> None:
    batches: dict[int, list[str]] = defaultdict(list)
    for name, values in sent.items():
        for value in values:
            number = '1,quality="bad"' if value.number is None else value.number
            batches[value.arrival].append(f"{name} value={number} {start_ms + value.own * ROUND_MS}")
    for arrival in sorted(batches):
        sleep_until(start_ms + arrival * ROUND_MS)
        assert gateway.write(*batches[arrival]) in (204, 400)


def ages_ms(site: Cluster, expected: dict[int, Row], first: int, start_ms: int) -> list[int]:
    """For each round, the time from its end until a reader has its final figures."""
    ages: dict[int, int] = {}
    while len(ages) < len(expected) and now_ms() < start_ms + max(expected) * ROUND_MS + LATENESS_S * 1000:
        url = f"{site.api_urls()[0]}/v1/results?from={first + min(expected.keys() - ages.keys())}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {site.api_token().strip()}"})
        with urllib.request.urlopen(request) as answer:
            for row in json.load(answer)["results"]:
                step = row["round"] - first
                if step in expected and row["count"] and row_of(row)[:2] == expected[step][:2]:
                    ages.setdefault(step, now_ms() - start_ms - (step + 1) * ROUND_MS)
        time.sleep(0.02)
    return list(ages.values())


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def bytes_sent(pid: int) -> int:
    sockets = subprocess.run(["ss", "-tinpOH"], capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(rf"pid={pid},.*bytes_sent:(\d+)", sockets)))


def run(cleanup: ExitStack, name: str, options: argparse.Namespace) -> bool:
    load, dice = WORKLOADS[name], random.Random(options.seed)
    sent = {f"s{index}": values_of_sensor(dice, load, options.rounds) for index in range(options.sensors)}
    expected = expected_rows(sent, load.hold, options.rounds, options.extremes)
    metric = {"hold_s": load.hold * ROUND_MS / 1000, "extremes": options.extremes}
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(campus_of({"s": list(sent)}, ROUND_MS, metric, group_by=[])))
    cleanup.callback(site.down)
    site.up("--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", LATENESS_S, segment="s").ready()
    start_ms = now_ms() // ROUND_MS * ROUND_MS + 1000
    first = round_at(site, start_ms)
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send, gateway, sent, start_ms)
        reading = pool.submit(ages_ms, site, expected, first, start_ms)
        for third, change in enumerate([{}, WIDER] if load.edits else [], 1):
            sleep_until(start_ms + options.rounds * ROUND_MS * third // 3)
            apply(site, campus_of({"s": [*sent, "added"]}, ROUND_MS, metric | change, group_by=[]))
        sending.result()
        ages = sorted(reading.result())
    found = {row["round"] - first: row_of(row) for row in final_rows(site, first, first + options.rounds)}
    wrong = sum(found.get(step) != expected.get(step) for step in range(options.rounds))
    print(f"{name}: {wrong} wrong rows; right after {statistics.median(ages):.0f} ms "
          f"(p90 {ages[len(ages) * 9 // 10]}, {len(expected) - len(ages)} not in time); "
          f"{bytes_sent(gateway.process.pid) / 1000:.0f} kB sent; "
          f"gateway {processor_s(gateway.process.pid):.2f} s, "
          f"replica {processor_s(site.nodes()['collector-1']['pid']):.2f} s", flush=True)
    return wrong == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=WORKLOADS)
    parser.add_argument("--sensors", type=int, default=1000)
    parser.add_argument("--rounds", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--extremes", action="store_true")
    options = parser.parse_args()
    failures = 0
    for name in options.workloads:
        with ExitStack() as cleanup:
            failures += not run(cleanup, name, options)
    return failures


if __name__ == "__main__":
    raise SystemExit(main())
