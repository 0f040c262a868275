"""Records what devices and a reader are told while machines are lost at random, and checks the promises.
Usage, as root:
    PYTHONPATH=tests/e2e/support:clients/python/src python3 bench/machine_loss/machine_loss.py --help"""
import argparse
import ctypes
import json
import pickle
import random
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Callable

from device_promises import as_owed
from estate import CONTROLLERS, DEVICES, PATIENCE_S, RELAYS, SITES, Estate
from estate_faults import Faults
from estate_readers import Follower
from estate_senders import SOURCE_BY_KIND
from estate_users import Controller, Device
from harness import wait_until
from lone_faults import strike_alone
from promises import breaches, pause_s
from sender_promises import is_undone
from tellings import HOLD_ROUNDS, ROUND_MS, SENDERS, Record, kind_of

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
    reading = Crew(record, [reader.run, faults.tenant.run])
    devices = Crew(record, [Controller(estate, record, name).run if name in CONTROLLERS
                            else Device(estate, record, name).run for name in DEVICES])
    followers = [Follower(estate, kind) for kind in ("final", "complete")]
    sources = [SOURCE_BY_KIND[name.partition("-")[2]](estate, record, name) for name in SENDERS]
    sending = Crew(record, [source.run for source in sources])
    strikes: list[Callable[[random.Random], None]] = [
        *(partial(faults.strike_gateway, site) for site in SITES), faults.strike_replica, faults.edit,
        partial(faults.strike_relay, RELAYS[::2]), partial(faults.strike_relay, RELAYS[1::2]),
        faults.lend_token, partial(faults.strike_sender, sources)]
    striking = Crew(record, [partial(repeat, strike, f"{options.seed} {index}")
                             for index, strike in enumerate(strikes)])
    striking.is_over.wait(options.seconds)
    striking.stop("the faults to end")
    strike_alone(faults, random.Random(options.seed))
    record.calm = range(int(estate.now()) + 120, int(estate.now()) + 150)
    wait_until(lambda: estate.now() > record.calm.stop, "some calm rounds")
    devices.stop("the devices' backlogs")
    sending.stop("the senders' verdicts")
    estate.note("all is sent")
    end = estate.now() + HOLD_ROUNDS
    wait_until(lambda: reader.read_below > end, "the rounds to be final", options.lateness + PATIENCE_S)
    reading.stop("the reader")
    for rows in record.sightings, record.complete:  # Polls have gone on.
        rows -= {row for row in rows if row.round >= reader.read_below}
    record.tenant_pages = [page for page in record.tenant_pages if page.rounds.stop <= reader.read_below]
    record.finals = [reader.read_all(port, range(reader.read_below)).rows for port in reader.ports]
    record.windows = [reader.read_all(port, range(reader.read_below), f"window={window}").rows
                      for port in reader.ports for window in ("7s", "1m", "all")]
    faults.tenant.read_totals(reader.read_below)
    reader.read_rankings()
    for follower in followers:
        follower.finish(record, reader.read_below)


def tally(record: Record) -> Counter[str]:
    """Of readings. The excused are those that a retirement or a restore may have given up."""
    counts = Counter(polled=sum(row.readings for rows in record.finals[:1] for row in rows
                                if row.device in CONTROLLERS))
    for device in record.messages.keys() - CONTROLLERS - set(SENDERS):
        size = kind_of(device).sensors * kind_of(device).copies
        for one in record.messages[device]:
            is_excused = one.is_acknowledged and not as_owed(record, device, one).is_acknowledged
            counts.update(sent=size, acknowledged=size * one.is_acknowledged, excused=size * is_excused)
    for device in SENDERS:
        for one in record.messages.get(device, []):
            saved = one.saved.bit_count()
            counts.update(saved=saved, saved_but_excused=saved * is_undone(record, one),
                          refused=one.refused.bit_count())
    return counts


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
        faults = Faults(estate, record, options.without)
        try:
            run(estate, record, faults, options)
        except AssertionError as error:
            record.troubles.append(f"stall: {error}")
        (options.folder / "status.txt").write_text(estate.cluster.run("status", check=False).stdout)
    (options.folder / "record.pickle").write_bytes(pickle.dumps(record))
    found = defaultdict(list)
    for breach in breaches(record):
        found[breach.partition(":")[0]].append(breach)
    print(json.dumps({"seed": options.seed, "faults": faults.counts, **tally(record),
                      "pauses_s": [(one.what, round(pause_s(record, one), 1)) for one in record.absences],
                      "breaches": {kind: len(each) for kind, each in found.items()}}))
    for each in found.values():
        print(*each[:5], sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
