#!/usr/bin/python3
"""Cuts one of two sites off for a week of rounds, and checks that only its own series wait.

    PYTHONPATH=tests/e2e/support bench/admin/absence.py [--rounds 604800] [--round-ms 1] [--sensors 400]

All processes are real, and the week passes quickly because its rounds are short. Each site's logger writes to
its gateway as the rounds pass. Halfway, the connected site gets a new segment. Later the leader is killed.
Retention keeps a fifth of the absence, so the totals at the end come from the summaries.
"""
import argparse
import http.client
import json
import random
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

from gateway_harness import HTTP, Gateway, final_below, now_ms
from harness import GROVE, Cluster, Json, small_campus, wait_until
from portfolio import print_memory
from site_steps import apply, present

SAMPLES = 14
MOST_ROUNDS_A_WRITE = 500


class Logger:
    """Writes room values of one floor's sensors in every round, and keeps their totals in hundredths."""

    def __init__(self, gateway: Gateway, floor: int, sensors: int, campus: Json) -> None:
        self.connection = http.client.HTTPConnection(gateway.url().removeprefix("http://"), timeout=60)
        self.origin_ms, self.round_ms = campus["origin_unix_us"] // 1000, campus["round_us"] // 1000
        levels = [random.randrange(1940, 2600) for _ in range(sensors)]
        rows = [[level + random.randint(-7, 7) for level in levels] for _ in range(997)]
        self.rows = [([f"\nf{floor}-t.{at} value={value / 100} " for at, value in enumerate(row)] + [""],
                      (sensors, sum(row), sum(value * value for value in row))) for row in rows]
        self.totals = [0, 0, 0]

    def present(self) -> int:
        return int((now_ms() - self.origin_ms) // self.round_ms)

    def lines_of(self, round_: int) -> str:
        pieces, totals = random.choice(self.rows)
        self.totals = [old + new for old, new in zip(self.totals, totals)]
        return str(self.origin_ms + round_ * self.round_ms).join(pieces)

    def write(self, rounds: range) -> None:
        while rounds:
            due = rounds[:max(0, min(self.present() + 1 - rounds.start, MOST_ROUNDS_A_WRITE))]
            if not due:
                time.sleep(self.round_ms / 4000)
                continue
            self.connection.request("POST", "/write?precision=ms", "".join(map(self.lines_of, due)))
            answer = self.connection.getresponse()
            reason = answer.read().decode()
            assert answer.status == 204, f"{answer.status} for {due}: {reason}"
            rounds = rounds[len(due):]


def totals_of(rows: list[Json], floor: int) -> list[int]:
    own = [row for row in rows if row["group"] == {"floor": str(floor)} and row["count"]]
    return [int(sum(Decimal(row[field]) for row in own) * 100 ** power)
            for power, field in enumerate(["count", "sum", "sum_squares"])]


class Follower:
    """Reads a stream of complete rows, and notes how long after its round each of floor 2's comes."""

    def __init__(self, cleanup: ExitStack, site: Cluster, clock: Logger) -> None:
        command = f"{GROVE} results --dir {site.dir} --complete --follow --format jsonl"
        self.process = cleanup.enter_context(subprocess.Popen(command.split(), stdout=subprocess.PIPE))
        cleanup.callback(self.process.kill)
        self.clock = clock
        self.waits_ms: list[int] = []

    def read(self, rounds: range) -> None:
        assert self.process.stdout
        rows = (json.loads(line) for line in self.process.stdout if b'"floor": "2"' in line)
        for round_, row in zip(rounds, rows):
            assert (row["round"], row["count"]) == (round_, row["expected"]), row
            self.waits_ms.append((self.clock.present() - round_) * self.clock.round_ms)
        assert len(self.waits_ms) == len(rounds), "the stream ended"
        self.process.kill()


def resident_mb(pid: int) -> float:
    return int(re.findall(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) * 1024 / 1e6


def disk_mb(folder: Path, *options: str) -> float:
    return int(subprocess.run(["du", "-sB1", *options, folder], capture_output=True).stdout.split()[0]) / 1e6


def print_sizes(when: str, site: Cluster, away: Gateway) -> None:
    replicas = [node for name, node in site.nodes().items() if name.startswith("collector")]
    data = Path(replicas[0]["data_dir"])
    print(f"{when}: replicas {', '.join(format(resident_mb(node['pid']), '.0f') for node in replicas)} MB, "
          f"log {disk_mb(data, '--exclude=blocks'):.0f} MB, blocks {disk_mb(data / 'blocks'):.1f} MB; "
          f"gateway {resident_mb(away.process.pid):.0f} MB, "
          f"spool {disk_mb(site.dir / 'gateways/bus1'):.0f} MB "
          f"with {away.metric('spooled_readings'):,} of {away.metric('max_spooled_readings'):,} readings",
          flush=True)


def add_segment(site: Cluster) -> None:
    started, campus = time.monotonic(), site.campus()
    campus["segments"].append({**small_campus()["segments"][2], "relays": ["f2"]})
    apply(site, campus)
    assert [*site.send([(present(site) + 1, "f3-t.0", 20)]).values()] == ["saved"]
    print(f"a new segment's reading is saved after {time.monotonic() - started:.1f} s", flush=True)


def measure(cleanup: ExitStack, folder: Path, count: int, round_ms: int, sensors: int) -> None:
    site = Cluster(folder / "site", folder / "campus.json")
    campus = small_campus(2, sensors) | {"round_ms": round_ms, "retention_s": count * round_ms // 5000}
    campus["segments"][0]["relays"] = ["f1"]
    site.campus_file.write_text(json.dumps(campus))
    pool = cleanup.enter_context(ThreadPoolExecutor())
    cleanup.callback(site.down)
    site.up()
    away, connected = (Gateway(cleanup, site, *HTTP, "--verdicts", "none", name=bus, segment=bus).ready()
                       for bus in ("bus1", "bus2"))
    loggers = [Logger(gateway, floor, sensors, site.status()["campus"])
               for floor, gateway in enumerate([away, connected], 1)]
    site.fault("kill", "f1")
    rounds = range(count)
    follower = Follower(cleanup, site, loggers[1])
    jobs = [pool.submit(work, rounds) for work in (loggers[0].write, loggers[1].write, follower.read)]
    for sample in range(1, SAMPLES + 1):
        time.sleep(max(0, count * sample // SAMPLES - loggers[0].present()) * round_ms / 1000)
        for job in filter(lambda job: job.done() or sample == SAMPLES, jobs):
            job.result()
        print_sizes(f"round {count * sample // SAMPLES:,}", site, away)
        assert totals_of(site.results("--complete", "--last", "20s", "--window", "5s"), 2)[0] > 0
        if sample == SAMPLES // 2:
            waits = sorted(follower.waits_ms)
            print(f"complete rows come after {waits[len(waits) // 2]} ms, "
                  f"and 99% within {waits[len(waits) * 99 // 100]}")
            add_segment(site)
        if sample == SAMPLES * 3 // 4:
            site.fault("kill", leader := site.leader())
            site.fault("start", leader)
    assert final_below(site) == 0
    print_memory("the connected gateway", connected)
    print(site.run("status", check=False).stdout, flush=True)

    started = time.monotonic()
    site.fault("start", "f1")
    wait_until(lambda: final_below(site) >= rounds.stop, "the absence to be final", 3600)
    print_sizes(f"final {time.monotonic() - started:.0f} s after the return", site, away)
    rows = site.results("--window", "1m", "--from", 0)
    for floor, logger in enumerate(loggers, 1):
        assert totals_of(rows, floor) == logger.totals, (floor, totals_of(rows, floor), logger.totals)
    print(f"each site's {loggers[0].totals[0]:,} readings count exactly")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=7 * 86_400)
    parser.add_argument("--round-ms", type=int, default=1)
    parser.add_argument("--sensors", type=int, default=400)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as cleanup:
        measure(cleanup, Path(scratch), arguments.rounds, arguments.round_ms, arguments.sensors)


if __name__ == "__main__":
    main()
