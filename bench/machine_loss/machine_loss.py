"""Records what devices and a reader are told while machines are lost at random, and checks the promises.
Usage, as root: PYTHONPATH=tests/e2e python3 bench/machine_loss/machine_loss.py --help"""
import argparse
import ctypes
import json
import pickle
import random
import subprocess
import sys
import threading
import time
from collections import defaultdict
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Callable

from estate import RELAYS, SEGMENTS, SITES, Estate
from estate_faults import PATIENCE_S, Faults
from estate_users import Device, Reader
from harness import wait_until
from tellings import HOLD_ROUNDS, KINDS, ROUND_MS, SENSORS, Record, breaches

CLONE_NEWNET = 0x40000000
Work = Callable[[threading.Event], None]


class Crew:
    """Threads that work until they are told to stop, or one fails."""

    def __init__(self, record: Record, works: list[Work]) -> None:
        self.record = record
        self.is_over = threading.Event()
        self.threads = [threading.Thread(target=self.run, args=[work], daemon=True) for work in works]
        for thread in self.threads:
            thread.start()

    def run(self, work: Work) -> None:
        try:
            work(self.is_over)
        except Exception as error:
            self.record.troubles.append(f"trouble: {error!r}")
            self.is_over.set()

    def stop(self, what: str) -> None:
        self.is_over.set()
        wait_until(lambda: not any(thread.is_alive() for thread in self.threads), what, 2 * PATIENCE_S)


def repeat(fault: Callable[[random.Random], None], seed: str, is_over: threading.Event) -> None:
    dice = random.Random(seed)
    while not is_over.is_set():
        fault(dice)


def run(estate: Estate, record: Record, faults: Faults, options: argparse.Namespace) -> None:
    wait_until(lambda: all(map(estate.is_whole, SITES)), "the gateways", PATIENCE_S)
    time.sleep(3)
    reader = faults.reader
    reading = Crew(record, [reader.run])
    devices = Crew(record, [Device(estate, record, f"{segment}-{kind}").run
                            for segment in SEGMENTS for kind in KINDS])
    strikes: list[Callable[[random.Random], None]] = [
        *(partial(faults.strike_gateway, site) for site in SITES), faults.strike_replica, faults.edit,
        partial(faults.strike_relay, RELAYS[::2]), partial(faults.strike_relay, RELAYS[1::2])]
    striking = Crew(record, [partial(repeat, strike, f"{options.seed} {index}")
                             for index, strike in enumerate(strikes)])
    striking.is_over.wait(options.seconds)
    striking.stop("the faults to end")
    devices.stop("the devices' backlogs")
    estate.note("all is sent")
    end = estate.now() + HOLD_ROUNDS
    wait_until(lambda: reader.read_below > end, "the rounds to be final", options.lateness + PATIENCE_S)
    reading.stop("the reader")
    record.finals = [reader.read_all(port) for port in reader.ports]
    record.windows = [reader.read_all(port, f"window={window}")
                      for port in reader.ports for window in ("7s", "1m", "all")]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for story.txt, the logs and the record")
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lateness", type=float, default=30)
    parser.add_argument("--without", nargs="*", default=[], help="faults, by their names in story.txt")
    options = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        parser.error("cuts need root, for a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    options.folder.mkdir(parents=True)
    record = Record(options.lateness * 1000 / ROUND_MS)
    with ExitStack() as cleanup:
        estate = Estate(cleanup, options.folder.resolve(), options.lateness)
        faults = Faults(estate, Reader(estate, record), options.without)
        try:
            run(estate, record, faults, options)
        except AssertionError as error:
            record.troubles.append(f"stall: {error}")
        (options.folder / "status.txt").write_text(estate.cluster.run("status", check=False).stdout)
    (options.folder / "record.pickle").write_bytes(pickle.dumps(record))
    found = defaultdict(list)
    for breach in breaches(record):
        found[breach.partition(":")[0]].append(breach)
    messages = [one for each in record.messages.values() for one in each]
    print(json.dumps({"seed": options.seed, "faults": faults.counts, "sent": len(messages) * SENSORS,
                      "acknowledged": sum(one.is_acknowledged for one in messages) * SENSORS,
                      "breaches": {kind: len(each) for kind, each in found.items()}}))
    for each in found.values():
        print(*each[:5], sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
