#!/usr/bin/python3
"""Plays dashboards: queries at a fixed rate, and streams of single sites' rows. Reports every 10 s.

A wait runs from when the query was due. A reader whose replica fails or refuses asks the next one.
Streams keep Python busy, so give them a process of their own, with --rate 0.
"""
import argparse
import itertools
import json
import random
import ssl
import threading
import time
from collections import defaultdict
from contextlib import suppress
from http.client import HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path

from layout import segments_by_site

BROWSERS = 50
TIMEOUT_S = 10
GAP_S = 0.2  # Between retries.
REPORT_PERIOD_S = 10
# With their share of the queries.
PANELS = {"site's minute": (70, "last=60s&tag=building={site}"),
          "site's day": (23, "last=1d&window=5m&tag=building={site}"),
          "city's hour": (6, "last=1h&window=all&tag=city={city}"),
          "ranking": (1, "last=30d&window=all&top=10")}


class Reader:
    def __init__(self, options: argparse.Namespace, context: ssl.SSLContext) -> None:
        replicas = random.sample(options.replicas, len(options.replicas))
        self.connections = itertools.cycle([HTTPSConnection(address, timeout=TIMEOUT_S, context=context)
                                            for address in replicas])
        self.connection = next(self.connections)
        self.headers = {"Authorization": "Bearer " + (options.keys / "read.token").read_text().strip()}

    def ask(self, path: str) -> HTTPResponse:
        self.connection.request("GET", path, headers=self.headers)
        response = self.connection.getresponse()
        if response.status != 200:
            raise HTTPException(response.status)
        return response

    def change_replica(self) -> None:
        self.connection.close()
        self.connection = next(self.connections)
        time.sleep(GAP_S)

    def fetch(self, path: str) -> None:
        while True:
            with suppress(OSError, HTTPException):
                self.ask(path).read()
                return
            self.change_replica()


class Dashboards:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.context = ssl.create_default_context(cafile=options.keys / "authority.pem")
        campus = json.loads((options.folder / "campus.json").read_text())
        self.cities = {site: own[0]["tags"]["city"] for site, own in segments_by_site(campus).items()}
        self.sites = list(self.cities)
        self.popularity = list(itertools.accumulate(1 / rank for rank in range(1, len(self.sites) + 1)))
        self.waits: dict[str, list[float]] = defaultdict(list)
        self.streams_with_rows: set[int] = set()

    def some_site(self) -> str:
        return random.choices(self.sites, cum_weights=self.popularity)[0]

    def browse(self) -> None:
        reader, due = Reader(self.options, self.context), time.monotonic()
        while True:
            due += random.expovariate(self.options.rate / BROWSERS)
            time.sleep(max(0, due - time.monotonic()))
            (kind,) = random.choices(list(PANELS), [share for share, _ in PANELS.values()])
            site = self.some_site()
            choice = PANELS[kind][1].format(site=site, city=self.cities[site])
            reader.fetch(f"/v1/results?format=csv&group_by=building&{choice}")
            self.waits[kind].append(time.monotonic() - due)

    def follow(self, number: int) -> None:
        reader, site = Reader(self.options, self.context), self.some_site()
        while True:
            with suppress(OSError, HTTPException):
                stream = reader.ask(f"/v1/events?last=1s&tag=building={site}")
                while text := stream.read1():
                    if b'"sum"' in text:
                        self.streams_with_rows.add(number)
            reader.change_replica()

    def report(self) -> str:
        waits, self.waits = self.waits, defaultdict(list)
        streams, self.streams_with_rows = self.streams_with_rows, set()
        return f"{len(streams)} streams got rows; " + "; ".join(
            f"{kind}: {len(each)}, p99 {sorted(each)[len(each) * 99 // 100]:.2f} s"
            for kind, each in sorted(waits.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("keys", type=Path, help="the deployment's folder of that name")
    parser.add_argument("replicas", nargs="+", metavar="HOST:PORT")
    parser.add_argument("--start-at", type=int, required=True, help="the load's start, in Unix seconds")
    parser.add_argument("--during", type=int, nargs=2, required=True, metavar=("START", "END"))
    parser.add_argument("--rate", type=float, default=200, help="queries a second")
    parser.add_argument("--streams", type=int, default=500)
    options = parser.parse_args()
    dashboards, (start, end) = Dashboards(options), options.during
    time.sleep(max(0, options.start_at + start - time.time()))
    for _ in range(BROWSERS if options.rate else 0):
        threading.Thread(target=dashboards.browse, daemon=True).start()
    for number in range(options.streams):
        threading.Thread(target=dashboards.follow, args=[number], daemon=True).start()
    for second in range(start, end, REPORT_PERIOD_S):
        time.sleep(max(0, options.start_at + second + REPORT_PERIOD_S - time.time()))
        print(f"from {second:4} s: {dashboards.report()}", flush=True)


if __name__ == "__main__":
    main()
