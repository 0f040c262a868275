"""How long a journal's intake pauses at each fault and at its end, on real processes. The promise is 10 s.
Usage: PYTHONPATH=tests/e2e/support python3 bench/journal/pauses.py --help"""
import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

from harness import wait_until
from journal_faults import FAULTS, Fault
from journal_site import Load, Site

MAX_PAUSE_S = 10


def fill(site: Site, megabytes: int) -> None:
    usual, site.load = site.load, Load(sizes=(1_000_000,), gap_s=0)
    wait_until(lambda: len(site.witness.acknowledged) >= megabytes, "a full journal", 600)
    site.load = usual


def longest_pause(site: Site, fault: Fault, member: int) -> float:
    victim = site.await_members()[member]
    start = time.monotonic()
    fault(site, victim)
    site.await_intake()
    site.heal()
    site.await_members()
    time.sleep(1)  # For the host that returns to connect.
    site.await_intake()
    return site.witness.longest_pause_since(start)


def main() -> int:
    faults = {fault.__name__: fault for fault in FAULTS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=faults, default=list(faults))
    parser.add_argument("--hosts", type=int, choices=(2, 3, 4), default=3)
    parser.add_argument("--repeats", type=int, default=6, help="for the primary and the backup in turn")
    parser.add_argument("--journal-mb", type=int, default=0, help="written before the first fault")
    parser.add_argument("--record-bytes", type=int, nargs="+", default=Load().sizes)
    parser.add_argument("--records-per-s", type=float, default=100)
    options = parser.parse_args()
    load = Load(sizes=tuple(options.record_bytes), gap_s=1 / options.records_per_s)
    names = "abcd"[:options.hosts]
    worst = 0.0
    for name in options.faults:
        with tempfile.TemporaryDirectory() as folder, Site(Path(folder), names, load) as site:
            fill(site, options.journal_mb)
            pauses = [longest_pause(site, faults[name], repeat % 2) for repeat in range(options.repeats)]
            site.load = Load()
            site.check_copies()
        print(f"{name:30} median {statistics.median(pauses):4.1f} s, worst {max(pauses):4.1f} s, "
              f"{len(site.witness.acknowledged)} records acknowledged", flush=True)
        worst = max(worst, *pauses)
    return worst > MAX_PAUSE_S


if __name__ == "__main__":
    sys.exit(main())
