#!/usr/bin/python3
"""Prints the waits of connected sites by round trip, for each span between the given seconds of the load.

A reading belongs to the span in which it was due. It is left out if its site was away while it waited, as the
backlog is in `grove bench --portfolio`. A refused reading waits for ever.
"""
import argparse
import bisect
import itertools
import math
from collections import Counter, defaultdict
from pathlib import Path

from flushes import UNTIMED, read_flushes
from layout import read_sites


def describe(waits: Counter[float]) -> str:
    if not waits:
        return "none"
    ordered = sorted(waits)
    counts = list(itertools.accumulate(waits[wait] for wait in ordered))
    places = (bisect.bisect_left(counts, share * counts[-1]) for share in (0.5, 0.99, 1))
    return " ".join(f"{ordered[place]:6.2f}" for place in places)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("record", type=Path)
    parser.add_argument("edges", type=int, nargs="+")
    parser.add_argument("--by-machine", action="store_true", help="split them by a site's relays' machine")
    parser.add_argument("--without", nargs="+", default=[], metavar="HOST", help="leave out their sites")
    options = parser.parse_args()
    sites = read_sites(options.folder)
    answered: dict[tuple[int, str], Counter[float]] = defaultdict(Counter)
    saved: dict[tuple[int, str], Counter[float]] = defaultdict(Counter)
    for flush in read_flushes(options.record):
        site, span = sites[flush.site], bisect.bisect(options.edges, flush.due)
        if not 0 < span < len(options.edges) or any(host in options.without for host in site.hosts):
            continue
        key = span, f"{site.round_trip_ms:3} ms {site.relays_host if options.by_machine else ''}"
        for tally, wait in ((answered, flush.answer_wait), (saved, flush.saved_wait)):
            if wait != UNTIMED and not site.is_away(flush.due, flush.due + wait):
                tally[key][wait if flush.status == 204 else math.inf] += flush.readings
    print("p50, p99 and longest, in seconds")
    for (span, group), waits in sorted(answered.items()):
        print(f"from {options.edges[span - 1]:4} s, {group:14} answered {describe(waits)}, "
              f"saved {describe(saved[span, group])}")


if __name__ == "__main__":
    main()
