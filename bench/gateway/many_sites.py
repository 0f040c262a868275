"""A portfolio through real gateways: each site's loggers post line protocol to its own, and some are killed.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/many_sites.py CAMPUS [SECONDS]

Segments need `x-gateway` and `x-loggers`. Every twentieth site has two hosts, and loses the one that serves.
"""
import bisect
import itertools
import multiprocessing
import os
import random
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict, deque
from contextlib import ExitStack
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Iterable

from gateway_harness import HTTP, Gateway
from harness import Cluster, Json, sensor_names, wait_until

SITES_PER_KILL = 20
SITES_PER_TIMED = 7
LOOK_GAP_S = 0.1


@dataclass
class Logger:
    sensors: list[str]
    period_s: float
    due: float
    next_round: int = 0


@dataclass
class Tally:
    count: int = 0
    sum: int = 0
    acknowledged_waits: Counter[float] = field(default_factory=Counter)
    saved_waits: Counter[float] = field(default_factory=Counter)


class Site:
    def __init__(self, cleanup: ExitStack, cluster: Cluster, number: int, segments: list[Json]) -> None:
        self.segments = segments
        names = [segment["name"] for segment in segments]
        self.hosts: list[Gateway] = []
        for host in range(2 if number % SITES_PER_KILL == 0 else 1):
            if self.hosts:
                self.hosts[0].ready()
            name = f"site{number}-{host}"
            self.hosts.append(Gateway(cleanup, cluster, *names[1:], *HTTP, "--verdicts", "none", "--spool",
                                      cluster.dir.parent / name, name=name, segment=names[0]))
        self.is_timed = number % SITES_PER_TIMED == 0 and len(self.hosts) == 1
        self.tally = Tally()
        self.unsaved: deque[tuple[int, int, float]] = deque()  # The count with it, its size, when it was due.

    def post(self, lines: list[str]) -> None:
        for attempt in range(600):
            try:
                status = self.hosts[attempt % len(self.hosts)].write(*lines)
                if status == 204:
                    return
                assert status == 503, status
            except OSError:
                pass
            time.sleep(LOOK_GAP_S)
        raise TimeoutError(f"no host of {self.segments[0]['x-gateway']} takes readings")

    def watch_until(self, end: float) -> None:
        while self.unsaved and time.time() + LOOK_GAP_S < end:
            time.sleep(LOOK_GAP_S)
            saved = self.hosts[0].metric('verdicts_total.*"saved"')
            while self.unsaved and self.unsaved[0][0] <= saved:
                _, size, due = self.unsaved.popleft()
                self.tally.saved_waits[time.time() - due] += size
        time.sleep(max(0.0, end - time.time()))

    def flush(self, logger: Logger, start: int, round_ms: int, end_round: int) -> None:
        rounds = range(logger.next_round, min(end_round, int((logger.due - start) * 1000 // round_ms)))
        lines = []
        for number in rounds:
            values = random.choices(range(30, 45), k=len(logger.sensors))
            stamp = start * 1000 + number * round_ms + round_ms // 2
            lines += [f"{name} value={value} {stamp}" for name, value in zip(logger.sensors, values)]
            self.tally.sum += sum(values)
        if lines:
            self.post(lines)
            self.tally.count += len(lines)
            self.tally.acknowledged_waits[time.time() - logger.due] += len(lines)
            if self.is_timed:
                self.unsaved.append((self.tally.count, len(lines), logger.due))
        logger.next_round = rounds.stop
        logger.due += logger.period_s

    def run(self, start: int, seconds: int, round_ms: int) -> Tally:
        names, periods = sensor_names({"segments": self.segments}), self.segments[0]["x-loggers"]
        loggers = [Logger(names[index::len(periods)], period, start + random.uniform(0, period))
                   for index, period in enumerate(periods)]
        end_round = seconds * 1000 // round_ms
        killed_at = start + random.uniform(0.2, 0.7) * seconds
        while loggers := [each for each in loggers if each.next_round < end_round]:
            logger = min(loggers, key=lambda each: each.due)
            self.watch_until(logger.due)
            if len(self.hosts) > 1 and time.time() > killed_at:
                os.kill(self.hosts.pop(0).process.pid, signal.SIGKILL)
            self.flush(logger, start, round_ms, end_round)
        self.watch_until(time.time() + 10)
        return self.tally


sites: list[Site] = []  # Each runs in a forked process, which inherits them.


def run_site(number: int, start: int, seconds: int, round_ms: int) -> Tally:
    return sites[number].run(start, seconds, round_ms)


def cpu_s(pids: Iterable[int]) -> float:
    ticks = (Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13] for pid in pids)
    return sum(int(user) + int(system) for user, system in ticks) / os.sysconf("SC_CLK_TCK")


def own_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024


def describe(parts: Iterable[Counter[float]]) -> str:
    waits = sorted(item for part in parts for item in part.items())
    counts = list(itertools.accumulate(size for _, size in waits))

    def quantile(share: float) -> float:
        return waits[bisect.bisect_left(counts, share * counts[-1])][0]
    return f"p50 {quantile(0.5):.2f} s, p99 {quantile(0.99):.2f} s, longest {waits[-1][0]:.2f} s"


def run(cleanup: ExitStack, campus_file: Path, seconds: int) -> None:
    cluster = Cluster(Path(cleanup.enter_context(tempfile.TemporaryDirectory())) / "run", campus_file)
    cleanup.callback(cluster.down)
    cluster.up()
    campus = cluster.campus()
    by_site = defaultdict(list)
    for segment in campus["segments"]:
        by_site[segment["x-gateway"]].append(segment)
    began = time.time()
    sites.extend(Site(cleanup, cluster, number, segments) for number, segments in enumerate(by_site.values()))
    for site in sites:
        for segment in site.segments:
            site.hosts[0].logged(f"{segment['name']}: the collector granted")
    print(f"{len(sites)} gateways had their leases after {time.time() - began:.0f} s", flush=True)
    killed = [site for site in sites if len(site.hosts) > 1]
    spared = [site for site in sites if len(site.hosts) == 1]
    pids = {"gateways": [site.hosts[0].process.pid for site in spared]}
    for node in cluster.nodes().values():
        pids.setdefault(node["role"] + "s", []).append(node["pid"])

    with multiprocessing.get_context("fork").Pool(len(sites)) as pool:
        start = int(time.time()) + 5
        jobs = [(number, start, seconds, campus["round_ms"]) for number in range(len(sites))]
        runs = pool.starmap_async(run_site, jobs, chunksize=1)
        time.sleep(max(0.0, start - time.time()))
        before = {role: cpu_s(some) for role, some in pids.items()}
        time.sleep(seconds)
        for role, some in pids.items():
            sizes = sorted(map(own_mb, some))
            print(f"{role}: {(cpu_s(some) - before[role]) / seconds:.2f} cores; "
                  f"{sizes[len(sizes) // 2]} MB at the median, {sizes[-1]} at most", flush=True)
        for site, tally in zip(sites, runs.get()):
            site.tally = tally
    print("until acknowledged:", describe(site.tally.acknowledged_waits for site in spared))
    print(f"the same at {len(killed)} sites that lost a host:",
          describe(site.tally.acknowledged_waits for site in killed))
    print("until saved:", describe(site.tally.saved_waits for site in sites), flush=True)

    def totals() -> tuple[int, Decimal]:
        since, until = (time.strftime("%FT%TZ", time.gmtime(at)) for at in (start, start + seconds))
        rows = cluster.results("--since", since, "--until", until, "--group-by", "", "--window", "all")
        return sum(row["count"] for row in rows), sum((Decimal(row["sum"]) for row in rows), Decimal())
    sent = sum(site.tally.count for site in sites), Decimal(sum(site.tally.sum for site in sites))
    wait_until(lambda: totals()[0] >= sent[0], "all readings")
    assert totals() == sent, (totals(), sent)
    print(f"the count and the sum of all {sent[0]:,} readings are exact")


if __name__ == "__main__":
    with ExitStack() as stack:
        run(stack, Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 120)
