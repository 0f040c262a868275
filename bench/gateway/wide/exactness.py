#!/usr/bin/python3
"""Compares every replica's final rows with what the gateways acknowledged to site_loggers.py, for its sites.

A request with another answer than 204 may count in part, so its rows only need a count between two bounds.
"""
import argparse
import csv
import json
import multiprocessing
import subprocess
import sys
from collections import Counter, defaultdict
from decimal import Decimal
from functools import partial
from pathlib import Path

from flushes import read_flushes

ROUNDS_A_QUERY = 10
NOTHING = [0, 0, 0]

# The workers inherit these.
sums: dict[str, list[list[dict[str, list[int]]]]] = {}  # By site, logger, pattern and series.
# By site and second: each logger, its pattern, and whether that was acknowledged.
sent: dict[tuple[str, int], list[tuple[int, int, bool]]] = defaultdict(list)


def total(parts: list[dict[str, list[int]]], series: str) -> list[int]:
    return [sum(column) for column in zip(NOTHING, *(part[series] for part in parts if series in part))]


def compare(text: str, seconds: range, first_round: int) -> Counter[str]:
    tally = Counter[str]()
    final: dict[tuple[str, int], dict[str, list[int | Decimal]]] = defaultdict(dict)
    for row in csv.DictReader(text.splitlines()):
        rows = final[row["building"], int(row["round"]) - first_round]
        series = f"{row['metric']} {row['floor']}"
        tally["wrong rows"] += series in rows
        tally["readings final"] += int(row["count"])
        rows[series] = [int(row["count"]), Decimal(row["sum"]) * 100, Decimal(row["sum_squares"]) * 10_000]
    for site, second in ((site, second) for second in seconds for site in sums):
        offered = [sums[site][logger][pattern] for logger, pattern, _ in sent[site, second]]
        taken = [sums[site][logger][pattern] for logger, pattern, is_taken in sent[site, second] if is_taken]
        is_sure = len(taken) == len(offered)
        for series in set(final[site, second]).union(*offered):
            least, got = total(taken, series), final[site, second].get(series)
            tally["readings acknowledged"] += least[0]
            if got is None:
                tally["rows not final"] += 1
            elif got == least if is_sure else least[0] <= got[0] <= total(offered, series)[0]:
                tally["exact rows" if is_sure else "rows within bounds"] += 1
            else:
                tally["wrong rows"] += 1
                print(f"{site} {series} at {second} s: acknowledged {least}, final", *got, file=sys.stderr)
    return tally


def check(options: argparse.Namespace, first: int) -> list[Counter[str]]:
    seconds = range(first, min(first + ROUNDS_A_QUERY, options.seconds))
    texts = [subprocess.check_output(
        ["grove", "results", "--url", url, "--token-file", options.keys / "read.token",
         "--authority", options.keys / "authority.pem", "--final", "--format", "csv",
         *(f"--tag=building={site}" for site in sums),
         "--from", str(options.first_round + seconds.start), "--to", str(options.first_round + seconds.stop)],
        text=True) for url in options.urls]
    tallies = {text: compare(text, seconds, options.first_round) for text in set(texts)}
    return [tallies[text] for text in texts]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record", type=Path)
    parser.add_argument("keys", type=Path, help="the deployment's folder of that name")
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--first-round", type=int, required=True, help="the round of the load's start")
    parser.add_argument("--seconds", type=int, required=True)
    options = parser.parse_args()
    for file in options.record.glob("sums-*.json"):
        sums.update(json.loads(file.read_text()))
    for flush in read_flushes(options.record):
        for second, pattern in enumerate(flush.patterns, flush.first):
            sent[flush.site, second].append((flush.logger, int(pattern), flush.status == 204))
    with multiprocessing.get_context("fork").Pool() as pool:
        parts = pool.map(partial(check, options), range(0, options.seconds, ROUNDS_A_QUERY), chunksize=1)
    tallies = [sum(column, Counter[str]()) for column in zip(*parts)]
    for url, tally in zip(options.urls, tallies):
        print(url, json.dumps(tally))
    sys.exit(any(each["wrong rows"] or each["rows not final"] or not each["exact rows"] for each in tallies))


if __name__ == "__main__":
    main()
