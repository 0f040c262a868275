#!/usr/bin/python3
"""Runs a bundle's units as systemd would, and pauses the head relay of each site that is away.

Start it again after a power loss, and on a machine that replaces a lost one. It prints each unit that ends.
"""
import argparse
import base64
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from layout import read_sites

RESTART_GAP_S = 1


def unpack(bundle: dict[str, Any], state: Path) -> None:
    for name, text in bundle["files"].items():
        (state / name).parent.mkdir(parents=True, exist_ok=True)
        (state / name).write_bytes(base64.b64decode(text))
    os.sync()


def start(unit: dict[str, Any], state: Path, logs: Path) -> subprocess.Popen[bytes]:
    program, name = unit["program"], unit["instance"]
    if program == "gateway":
        spool = state / "gateways" / name
        command = ["grove", "gateway", *unit["arguments"], "--dir", state, "--spool", spool]
    else:
        folder = "relays" if program == "relay" else "replicas"
        command = [f"grove-{program}", state / folder / name / "settings.json"]
    with (logs / f"{program}-{name}.log").open("a") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in ("folder", "bundle", "state", "logs"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--start-at", type=int, required=True, help="the load's start, in Unix seconds")
    options = parser.parse_args()
    bundle, sites = json.loads(options.bundle.read_text()), read_sites(options.folder)
    os.umask(0o077)
    options.logs.mkdir(parents=True, exist_ok=True)
    if not options.state.exists():
        unpack(bundle, options.state)

    def turn(unit: dict[str, Any]) -> int:
        return sites[unit["instance"]].hosts.index(bundle["host"]) if unit["program"] == "gateway" else -1
    units = sorted(bundle["units"], key=turn)
    processes = [start(unit, options.state, options.logs) for unit in units]
    print(f"{time.time() - options.start_at:.1f} s: started {len(units)} units", flush=True)
    paused: set[int] = set()
    while True:
        now = time.time() - options.start_at
        for index, (unit, process) in enumerate(zip(units, processes)):
            name = unit["instance"]
            if process.poll() is not None:
                print(f"{now:.1f} s: {unit['program']} {name} ended with {process.returncode}", flush=True)
                processes[index] = start(unit, options.state, options.logs)
            elif unit["program"] == "relay" and name in sites:
                if (is_away := sites[name].is_away(now, now)) != (process.pid in paused):
                    process.send_signal(signal.SIGSTOP if is_away else signal.SIGCONT)
                    paused ^= {process.pid}
        time.sleep(RESTART_GAP_S - time.time() % RESTART_GAP_S)


if __name__ == "__main__":
    main()
