#!/usr/bin/env python3
"""Sends a year of meters to a lab, and times monthly reports. Each answer is checked. Prints Markdown."""
import argparse
import csv
import json
import statistics
import subprocess
import sys
import time
from datetime import datetime, timezone
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, Iterator

import numpy
from numpy.typing import NDArray

from stored_estate import BUILD, ORIGIN_S, processor_ms

METERS_PER_SITE = 50
TENANTS = 7
GROUPINGS = {"each meter": "sensor", "each site": "site", "all together": "", "another tag": "tenant"}


def label_of(meter: int, tag: str) -> str:
    labels = {"sensor": f"m{meter}", "site": meter // METERS_PER_SITE, "tenant": meter % TENANTS}
    return str(labels.get(tag, ""))


def campus_of(options: argparse.Namespace) -> dict[str, object]:
    sensors = [{"name": f"m{meter}", "metric": "m",
                "tags": {tag: label_of(meter, tag) for tag in ("site", "tenant")}}
               for meter in range(options.meters)]
    return {"origin": "2020-01-01T00:00:00Z", "round_ms": 1000 * options.round_s, "group_by": ["site"],
            "metrics": [{"name": "m", "min": 0, "max": 10**9 if options.kind == "counter" else 10**4,
                         "resolution": 1, "kind": options.kind, "per_sensor": True}],
            "collector": "c", "relays": ["r"], "links": [{"a": "r", "b": "c", "mbps": 10_000}],
            "segments": [{"name": "s", "relays": ["r"], "mbps": 10_000, "sensors": sensors}]}


def months(options: argparse.Namespace) -> Iterator[tuple[int, NDArray[Any]]]:
    """Each month's first round, and what each meter draws in each of its rounds."""
    draw = numpy.random.default_rng(options.seed)
    sizes = draw.zipf(1.6, options.meters).clip(1, 500) * 10
    days = [datetime(2020 + month // 12, month % 12 + 1, 1, tzinfo=timezone.utc) for month in range(13)]
    starts = [(int(day.timestamp()) - ORIGIN_S) // options.round_s for day in days]
    for first, end in zip(starts, starts[1:]):
        loads = draw.integers(0, sizes, (end - first, options.meters))
        if first == 0 and options.kind == "counter":
            loads[0] = 0  # A meter's first reading adds nothing.
        yield first, loads


def send(run: Path, options: argparse.Namespace) -> None:
    from grove_client import Sender
    counts = numpy.full(options.meters, 10**6)
    with Sender(run, [f"m{meter}" for meter in range(options.meters)], replay=True) as sender:
        for first, loads in months(options):
            for offset, load in enumerate(loads):
                counts += load
                sender.send(first + offset, counts if options.kind == "counter" else load)


def true_figures(options: argparse.Namespace) -> dict[tuple[str, int, str], tuple[int, int]]:
    """By tag, first round and value: the sum of the rounds' sums, and the highest."""
    figures = {}
    for first, loads in months(options):
        for tag in GROUPINGS.values():
            labels = numpy.array([label_of(meter, tag) for meter in range(options.meters)])
            order = labels.argsort()
            names, starts = numpy.unique(labels[order], return_index=True)
            sums = numpy.add.reduceat(loads[:, order], starts, axis=1)
            figures.update({(tag, first, name): (total, peak)
                            for name, total, peak in zip(names, sums.sum(axis=0), sums.max(axis=0))})
    return figures


def report(run: Path, options: argparse.Namespace) -> None:
    (api,) = json.loads((run / "deployment.json").read_text())["api"]
    (pid,) = (node["pid"] for node in json.loads((run / "nodes.json").read_text()) if node["name"] == "c-1")
    server, truth = HTTPConnection(api["host"], api["port"]), true_figures(options)
    print("| by the month, for | rows | ms, median | slowest | processor ms | ms without the figures |")
    print("| --- " * 6 + "|")
    for name, tag in GROUPINGS.items():
        def timed(meters: str) -> tuple[float, float, bytes]:
            path = f"/v1/results?format=csv&window=1mo&group_by={tag}&meters={meters}"
            start, start_ms = time.monotonic(), processor_ms(pid)
            server.request("GET", path, headers={"Cache-Control": "no-cache"})
            text = server.getresponse().read()
            return 1000 * (time.monotonic() - start), processor_ms(pid) - start_ms, text
        waits, work, texts = zip(*(timed("true") for _ in range(5)))
        rows = list(csv.DictReader(texts[0].decode().splitlines()))
        assert len(rows) == sum(key[0] == tag for key in truth)
        for row in rows:
            total, peak = truth[tag, int(row["round"]), row.get(tag, "")]
            length = int(row["end_round"]) - int(row["round"])
            assert int(row["increase"]) == total if options.kind == "counter" else (
                float(row["peak"]) == peak and abs(float(row["total"]) * length - total) < 0.01), row
        plain = statistics.median(timed("false")[0] for _ in range(5))
        print(f"| {name} | {len(rows)} | {statistics.median(waits):.0f} | {max(waits):.0f} "
              f"| {statistics.median(work):.0f} | {plain:.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the lab; one from an earlier run is read again")
    parser.add_argument("--kind", choices=["additive", "counter"], default="counter")
    parser.add_argument("--meters", type=int, default=5000)
    parser.add_argument("--round-s", type=int, default=900)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    sys.path.append(str(BUILD.parent / "clients/python/src"))
    run, file = options.folder / "run", options.folder / "campus.json"
    is_new = not run.exists()
    options.folder.mkdir(parents=True, exist_ok=True)
    file.write_text(json.dumps(campus_of(options)))
    subprocess.run([BUILD / "grove", "up", file, "--dir", run, "--replicas", "1"], check=True,
                   stdout=sys.stderr)
    try:
        if is_new:
            start = time.monotonic()
            send(run, options)
            print(f"Sending took {time.monotonic() - start:.1f} s.\n")
        report(run, options)
    finally:
        subprocess.run([BUILD / "grove", "down", "--dir", run], check=True, stdout=sys.stderr)


if __name__ == "__main__":
    main()
