#!/usr/bin/python3
"""Posts the readings of every site's loggers to its gateway, and records each answer. Rounds last 1 s.

A request goes to the hosts in turn until one answers, and never again, so a loss after a 204 shows.
In each round a logger draws one of a few patterns of values, since formatting a million a second is too slow.
"""
import argparse
import asyncio
import gc
import json
import math
import multiprocessing
import random
import re
import ssl
import time
from collections import defaultdict, deque
from decimal import Decimal
from pathlib import Path
from typing import Any, TextIO

from flushes import UNANSWERED, UNTIMED, Flush
from layout import Site, read_sites, segments_by_site

PATTERNS = 8
TIMEOUT_S = 5  # Telegraf's.
GAP_S = 0.1  # Between retries, and between looks at a spool.
PATIENCE_S = 200  # After the load's end.


class Logger:
    def __init__(self, sensors: list[tuple[str, str, dict[str, Any]]]) -> None:
        self.size = len(sensors)
        # By pattern and series: the count, and the sum and sum of squares of hundredths.
        self.sums: list[dict[str, list[int]]] = [defaultdict(lambda: [0, 0, 0]) for _ in range(PATTERNS)]
        lines: list[list[str]] = [[] for _ in range(PATTERNS)]
        for name, series, metric in sensors:
            step = round(metric["resolution"] * 100)
            level = metric["min"] + random.uniform(0.36, 0.4) * (metric["max"] - metric["min"])
            for pattern in range(PATTERNS):
                value = (round(level * 100 / step) + random.randint(-7, 7)) * step
                lines[pattern].append(f"{name} value={Decimal(value) / 100} @\n")
                for power in range(3):
                    self.sums[pattern][series][power] += value ** power
        self.bodies = ["".join(each).encode() for each in lines]


class Connection:
    """To either host of a gateway."""

    def __init__(self, site: Site, context: ssl.SSLContext, token: str) -> None:
        self.hosts, self.port, self.context, self.token = deque(site.hosts), site.port, context, token
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def request(self, line: str, body: bytes = b"") -> tuple[int, bytes]:
        try:
            async with asyncio.timeout(TIMEOUT_S):
                if not self.streams:
                    self.streams = await asyncio.open_connection(self.hosts[0], self.port, ssl=self.context)
                reader, writer = self.streams
                writer.write(f"{line} HTTP/1.1\r\nHost: {self.hosts[0]}\r\n"
                             f"Authorization: Token {self.token}\r\n"
                             f"Content-Length: {len(body)}\r\n\r\n".encode() + body)
                head = await reader.readuntil(b"\r\n\r\n")
                length = re.search(rb"content-length: (\d+)", head.lower())
                return int(head.split()[1]), await reader.readexactly(int(length[1]) if length else 0)
        except (OSError, EOFError):
            return UNANSWERED, b""

    def close(self) -> None:
        if self.streams:
            self.streams[1].transport.abort()
        self.streams = None

    def change_host(self) -> None:
        self.close()
        self.hosts.rotate()


class Feed:
    """All loggers of a site."""

    def __init__(self, site: Site, loggers: list[Logger], is_timed: bool, options: argparse.Namespace,
                 record: TextIO) -> None:
        self.site, self.loggers, self.is_timed = site, loggers, is_timed
        self.options, self.record = options, record
        self.context = ssl.create_default_context(cafile=options.secrets / "gateway.pem")
        self.token = (options.secrets / "token").read_text().strip()
        self.running = len(loggers)
        self.acknowledged = 0
        self.unsaved: deque[tuple[int, Flush]] = deque()  # With the count that was acknowledged by then.

    def now(self) -> float:
        return time.time() - int(self.options.start_at)

    def has_patience(self) -> bool:
        return self.now() < int(self.options.seconds) + PATIENCE_S

    async def post(self, connection: Connection, body: bytes) -> int:
        while self.has_patience():
            status, text = await connection.request("POST /write?precision=s", body)
            if UNANSWERED < status < 500:
                if status != 204:
                    print(f"{self.now():.1f} s: {self.site.name} {status} {text.decode()[:300]}", flush=True)
                return status
            connection.change_host()
            await asyncio.sleep(GAP_S)
        return UNANSWERED

    async def log(self, index: int) -> None:
        logger, period, phase = self.loggers[index], self.site.periods[index], random.random()
        connection = Connection(self.site, self.context, self.token)
        for first in range(-random.randrange(period), self.options.seconds, period):
            seconds = range(max(first, 0), min(first + period, self.options.seconds))
            due = seconds.stop + phase
            await asyncio.sleep(due - self.now())
            patterns = random.choices(range(PATTERNS), k=len(seconds))
            status = await self.post(connection, b"".join(
                logger.bodies[pattern].replace(b"@", b"%d" % (self.options.start_at + second))
                for second, pattern in zip(seconds, patterns)))
            flush = Flush(self.site.name, index, seconds.start, "".join(map(str, patterns)),
                          logger.size * len(seconds), status, due, self.now() - due, UNTIMED)
            if self.is_timed and status == 204:
                self.acknowledged += flush.readings
                self.unsaved.append((self.acknowledged, flush))
            else:
                self.record.write(flush.line())
        connection.close()
        self.running -= 1

    async def watch_spool(self) -> None:
        """Assumes that the oldest readings leave first. Counts of verdicts end with their host."""
        connection = Connection(self.site, self.context, self.token)
        while self.is_timed and (self.running or self.unsaved) and self.has_patience():
            await asyncio.sleep(GAP_S)
            if not self.unsaved:
                continue
            acknowledged = self.acknowledged
            _, text = await connection.request("GET /metrics")
            if b'phase="serving"' not in text:
                connection.change_host()
                continue
            spooled = sum(map(float, re.findall(rb"gateway_spooled_readings{.*} (.*)", text)))
            while self.unsaved and self.unsaved[0][0] <= acknowledged - spooled:
                flush = self.unsaved.popleft()[1]
                self.record.write(flush._replace(saved_wait=self.now() - flush.due).line())
        connection.close()
        self.record.writelines(flush._replace(saved_wait=math.inf).line() for _, flush in self.unsaved)


async def feed_share(share: int, options: argparse.Namespace, record: TextIO) -> None:
    campus = json.loads((options.folder / "campus.json").read_text())
    metrics, segments = {each["name"]: each for each in campus["metrics"]}, segments_by_site(campus)
    feeds = []
    for number, site in list(enumerate(read_sites(options.folder).values()))[share::options.shares]:
        sensors = [(f"{entry['name']}.{index}", f"{entry['metric']} {segment['tags']['floor']}",
                    metrics[entry["metric"]])
                   for segment in segments[site.name] for entry in segment["sensors"]
                   for index in range(entry["count"])]
        loggers = [Logger(sensors[index::len(site.periods)]) for index in range(len(site.periods))]
        feeds.append(Feed(site, loggers, number % options.time_every == 0, options, record))
    (options.record / f"sums-{share}.json").write_text(
        json.dumps({feed.site.name: [logger.sums for logger in feed.loggers] for feed in feeds}))
    gc.freeze()  # Walking the patterns would pause the loggers, and pass for a wait.
    await asyncio.gather(*(feed.log(index) for feed in feeds for index in range(len(feed.loggers))),
                         *(feed.watch_spool() for feed in feeds))


def run_share(share: int, options: argparse.Namespace) -> None:
    with (options.record / f"flushes-{share}.txt").open("w", buffering=1) as record:
        asyncio.run(feed_share(share, options, record))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("--secrets", type=Path, required=True)
    parser.add_argument("--start-at", type=int, required=True, help="in Unix seconds")
    parser.add_argument("--seconds", type=int, required=True)
    parser.add_argument("--processes", type=int, default=multiprocessing.cpu_count())
    parser.add_argument("--machine", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"),
                        help="feed only this machine's part of the sites; all need the same --processes")
    parser.add_argument("--time-every", type=int, default=7,
                        help="time every Nth site until saved; a prime spreads them over the machines")
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    machine, machines = options.machine
    options.shares = machines * options.processes
    shares = [(share, options) for share in range(machine, options.shares, machines)]
    with multiprocessing.Pool(options.processes) as pool:
        pool.starmap(run_share, shares, chunksize=1)


if __name__ == "__main__":
    main()
