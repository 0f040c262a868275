#!/usr/bin/env python3
"""Runs `grove bench`, and measures from outside what its processes do with their time.

Usage: bench/where_time_goes.py SECONDS CAMPUS [OPTION OF grove bench ...]

Each role's line gives its threads' time in cores: computing, in the kernel (mostly sending and waking), and
ready but waiting for a core. The last figure leaves out threads that ended meanwhile.
The leader's busiest threads follow, with their share of time on the disk.
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

GROVE = os.environ.get("GROVE", str(Path(__file__).resolve().parents[1] / "build/grove"))
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
FIGURES = ("rounds_per_s", "share_of_bound", "wrong", "refused", "saved_p50_ms", "saved_p90_ms",
           "saved_p99_ms", "saved_max_ms", "final_p50_ms", "final_p90_ms", "final_p99_ms",
           "offer_delay_p99_ms", "cores", "leader_longest_turn_ms", "relay_peak_rss_mb",
           "replica_peak_rss_mb", "restarts")

# Seconds of computing, in the kernel, and waiting for a core, and how often it got one.
Times = tuple[float, float, float, float]


def stat_of(thread: Path) -> list[str]:
    return (thread / "stat").read_text().rpartition(")")[2].split()


def threads_of(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").glob("*"))


def snapshot(pids: list[int]) -> dict[Path, Times]:
    times: dict[Path, Times] = {}
    for thread in (thread for pid in pids for thread in threads_of(pid)):
        with suppress(OSError):
            stat = stat_of(thread)
            _, waited_ns, turns = map(int, (thread / "schedstat").read_text().split())
            computing, kernel = (int(ticks) / TICKS_PER_S for ticks in stat[11:13])
            times[thread] = (computing, kernel, waited_ns / 1e9, turns)
    return times


def process_seconds(pids: list[int]) -> tuple[float, float]:
    """Computing and in the kernel. A process's own figures include its threads that have ended."""
    computing = kernel = 0.0
    for pid in pids:
        with suppress(OSError):
            stat = stat_of(Path(f"/proc/{pid}"))
            computing, kernel = computing + int(stat[11]) / TICKS_PER_S, kernel + int(stat[12]) / TICKS_PER_S
    return computing, kernel


def disk_shares(pids: list[int], seconds: float) -> dict[Path, float]:
    """A thread that waits for the disk is in state D."""
    on_disk: Counter[Path] = Counter()
    samples, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        samples += 1
        for thread in (thread for pid in pids for thread in threads_of(pid)):
            with suppress(OSError):
                on_disk[thread] += stat_of(thread)[0] == "D"
        time.sleep(0.02)
    return {thread: count / samples for thread, count in on_disk.items()}


def measure(folder: Path, seconds: float) -> list[str]:
    nodes = json.loads((folder / "nodes.json").read_text())
    status = json.loads(subprocess.check_output([GROVE, "status", "--dir", folder, "--json"]))
    leader = next(node["pid"] for node in nodes if node["name"] == f"collector-{status['replica']['leader']}")
    relays = [node["pid"] for node in nodes if node["role"] == "relay"]
    followers = [node["pid"] for node in nodes if node["role"] != "relay" and node["pid"] != leader]
    roles = {"relays": relays, "leader": [leader], "followers": followers}
    lines = []
    before = {role: (time.monotonic(), process_seconds(pids), snapshot(pids)) for role, pids in roles.items()}
    on_disk = disk_shares([leader], seconds)
    for role, pids in roles.items():
        began, first_seconds, first = before[role]
        length = time.monotonic() - began
        computing, kernel = ((new - old) / length for new, old in zip(process_seconds(pids), first_seconds))
        shares = {thread: [(new - old) / length for new, old in zip(times, first.get(thread, (0, 0, 0, 0)))]
                  for thread, times in snapshot(pids).items()}
        waiting, turns = (sum(share[index] for share in shares.values()) for index in (2, 3))
        lines.append(f"{role}: {computing:.2f} computing, {kernel:.2f} kernel, "
                     f"{waiting:.2f} waiting for a core, {turns:.0f} turns/s")
        busiest = sorted(shares, key=lambda thread: -sum(shares[thread][:3]))
        if role == "relays":
            count = len(busiest)
            ranks = {"most": 0, "p99": count // 100, "p90": count // 10, "p50": count // 2}
            lines.append("  one relay, running/waiting: " + ", ".join(
                f"{name} {sum(shares[busiest[rank]][:2]):.3f}/{shares[busiest[rank]][2]:.3f}"
                for name, rank in ranks.items()))
        if role != "leader":
            continue
        for thread in dict.fromkeys([Path(f"/proc/{leader}/task/{leader}"), *busiest[:4]]):
            name = "loop" if thread.name == str(leader) else "thread"
            computing, kernel, waiting, _ = shares[thread]
            lines.append(f"  {name}: {computing:.2f} computing, {kernel:.2f} kernel, {waiting:.2f} waiting, "
                         f"{on_disk.get(thread, 0):.2f} disk")
    return lines


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    seconds = float(sys.argv[1])
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "run")
        command = [GROVE, "bench", *sys.argv[2:], "--seconds", str(seconds), "--keep", str(folder), "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stderr is not None
            is_measuring = any(" s running " in line for line in bench.stderr)
            lines = measure(folder, seconds * 0.7) if is_measuring else []
            output, errors = bench.communicate()
    if not output:
        sys.exit(errors)
    figures = json.loads(output.splitlines()[-1])
    link = figures["busiest_links"][0]
    print(*lines, f"fullest link: {link['utilisation']:.2f}", sep="\n")
    print(json.dumps({name: figures[name] for name in FIGURES if name in figures}))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
