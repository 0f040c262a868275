#!/usr/bin/python3
"""Compares relays that the lab forks with relays that are started one by one, as the package starts them.

    relay_start.py BUILD_FOLDER CAMPUS [OPTIONS OF grove load]

Replaces none, then half, then all of a lab's relays, and prints their processor time under each load.
With half, both kinds meet the same noise from other work.
"""
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def busy_seconds(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def replace(pid: int, build: Path) -> int:
    command = Path(f"/proc/{pid}/cmdline")
    settings = command.read_text().split("\0")[1]
    os.kill(pid, signal.SIGTERM)
    try:
        while command.read_text():
            time.sleep(0.001)
    except (FileNotFoundError, ProcessLookupError):
        pass
    return subprocess.Popen([build / "grove-relay", settings], stderr=subprocess.DEVNULL,
                            start_new_session=True).pid


def measure(load: list[str], kinds: dict[str, list[int]]) -> None:
    with subprocess.Popen(load + ["--warm-up", "3", "--seconds", "7"], stdout=subprocess.DEVNULL):
        time.sleep(4)
        before = {pid: busy_seconds(pid) for pids in kinds.values() for pid in pids}
        start = time.monotonic()
        time.sleep(5)
        cores = {pid: (busy_seconds(pid) - busy) / (time.monotonic() - start) for pid, busy in before.items()}
    print(f"{sum(cores.values()):.2f} cores;", "; ".join(
        f"{len(pids)} {kind}, median {statistics.median(cores[pid] for pid in pids) * 1000:.2f} ms a second"
        for kind, pids in kinds.items() if pids), flush=True)


def main() -> None:
    build, campus, *options = sys.argv[1:]
    grove = f"{build}/grove"
    for share in (0, 0.5, 1):
        with tempfile.TemporaryDirectory() as folder:
            lab = f"{folder}/lab"
            up = [grove, "up", campus, "--dir", lab]
            subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
            try:
                nodes = json.loads(Path(lab, "nodes.json").read_text())
                pids = [node["pid"] for node in nodes if node["role"] == "relay"]
                random.shuffle(pids)
                count = round(share * len(pids))
                separate = [replace(pid, Path(build)) for pid in pids[:count]]
                subprocess.run(up, check=True, stdout=subprocess.DEVNULL)  # Waits until all are planned.
                measure([grove, "load", "--dir", lab, "--quiet", *options],
                        {"forked": pids[count:], "one by one": separate})
            finally:
                subprocess.run([grove, "down", "--dir", lab], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
