#!/usr/bin/env python3
"""Compares a replica with DuckDB on the same cells and cores, and fails if an answer differs.

Needs DuckDB's program, such as conda-forge's duckdb-cli, and about 2 GB for each shape. Prints Markdown.
DuckDB gets the cells in order of time and in order of series, and a table for each rollup. Each of its times
is that of its best table and number of threads, within its own process. Grove's are through HTTP. Both give
CSV with the sums, the mean and the variances. Only in the last column may Grove use its caches.
"""
import argparse
import re
import shlex
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from stored_estate import ROOMS_PER_BUILDING, Estate, Shape, add_options, evict, fetch, processor_ms

DAY_S = 86_400
CELLS = ("read_csv('/dev/stdin', auto_detect = false, "
         "columns = {round: INTEGER, series: INTEGER, n: INTEGER, s: BIGINT, q: BIGINT})")
SUMS = "sum(n)::BIGINT AS n, sum(s)::BIGINT AS s, sum(q)::BIGINT AS q"
STATISTICS = "s / n AS mean, (q - s / n * s) / n AS variance, (q - s / n * s) / (n - 1)"
EXPORT_ROWS = 1_000_000


class Case(NamedTuple):
    shape: Shape
    window: int  # A dashboard's, in rounds.
    rollups: tuple[int, ...]  # DuckDB's, in rounds.


CASES = {
    "25ms": Case(Shape(1000, 25, 72_000), 2400, (200, 2400)),
    "1s": Case(Shape(50_000, 1000, 1800), 300, (60, 300, 1800)),
    "60s": Case(Shape(10_000, 60_000, 10_080), 10, (10, 60, 1440)),
    "13-months": Case(Shape(2000, 1000, 396 * DAY_S, 396 * DAY_S - 10_800, 382 * DAY_S),
                      DAY_S, (3600, DAY_S)),
}


class Timing(NamedTuple):
    wall_ms: float
    cpu_ms: float
    cold_ms: float
    repeated_ms: float

    @staticmethod
    def of(runs: list[tuple[float, float]], repeated: list[tuple[float, float]] | None = None) -> "Timing":
        walls, cpus = zip(*runs[1:])
        return Timing(statistics.median(walls), statistics.median(cpus), runs[0][0],
                      statistics.median(wall for wall, _ in repeated or runs[1:]))


@dataclass
class Query:
    title: str
    series: range | None  # One, a building's, or all.
    rounds: range
    window: int = 1
    top_by: str = ""
    repeats: int = 7

    def path(self, shape: Shape) -> str:
        path = f"/v1/results?format=csv&limit=100000&from={self.rounds.start}&to={self.rounds.stop}"
        if self.series and len(self.series) == 1:
            path += f"&tag=room={self.series[0]}"
        elif self.series:
            path += f"&tag=building={self.series[0] // ROOMS_PER_BUILDING}&group_by=building"
        if self.top_by:
            path += f"&top=10&by={self.top_by}"
        return path + (f"&window={self.window * shape.round_ms}ms" if self.window > 1 else "")

    def sql(self, table: str) -> str:
        rows = f"FROM {table} WHERE round BETWEEN {self.rounds[0]} AND {self.rounds[-1]}"
        order = "" if table == "by_time" and self.window == 1 else "ORDER BY round"
        if self.series:
            rows += f" AND series BETWEEN {self.series[0]} AND {self.series[-1]}"
        if self.series and self.window > 1:
            rows = (f"SELECT round // {self.window} * {self.window} AS round, "
                    f"{self.series[0] // len(self.series)}, {SUMS} {rows} GROUP BY 1")
        if self.top_by:
            rows = f"SELECT {self.rounds[0]}, series, {SUMS} {rows} GROUP BY series"
            order = f"ORDER BY {self.top_by} DESC, series LIMIT 10"
        return f"SELECT *, {STATISTICS} FROM ({rows}) {order}"

    def tables(self, case: Case) -> list[str]:
        if self.top_by:
            return [f"({' UNION ALL '.join(coarsest_parts(self.rounds, case.rollups[first:]))})"
                    for first in range(len(case.rollups))]
        if not self.series:
            return ["by_time"]  # The other takes far longer, since it must be sorted.
        return ["by_time", "by_series",
                *(f"rollup_{size}" for size in case.rollups if self.window % size == 0)]


def coarsest_parts(rounds: range, rollups: tuple[int, ...]) -> list[str]:
    if not rounds:
        return []
    size = rollups[-1] if rollups else 1
    first, end = -(-rounds.start // size) * size, rounds.stop // size * size
    if first >= end:
        return coarsest_parts(rounds, rollups[:-1])
    return [*coarsest_parts(range(rounds.start, first), rollups[:-1]),
            f"FROM {f'rollup_{size}' if rollups else 'by_time'} WHERE round >= {first} AND round < {end}",
            *coarsest_parts(range(end, rounds.stop), rollups[:-1])]


def queries(case: Case) -> list[Query]:
    shape, middle = case.shape, case.shape.series // 2
    one, building = range(middle, middle + 1), range(middle, middle + ROOMS_PER_BUILDING)
    always, kept = range(shape.end), range(shape.rounds_from, shape.end)
    old = kept[len(kept) // 3:]
    return [
        Query("one series, last 60 rounds", one, kept[-60:]),
        Query("all series, last round", None, kept[-1:]),
        Query("one series, raw", one, kept),
        Query("one series, by a dashboard's window", one, always, case.window),
        Query("one series, by 64 rounds", one, range(-(-kept.start // 64) * 64, kept.stop), 64),
        Query("a building", building, always, case.window),
        Query("top 10 by mean", None, always, top_by="mean"),
        Query("top 10 by variance, ragged ends", None, old[7:-7], top_by="variance"),
        Query("export of a million rows", None, old[:EXPORT_ROWS // shape.series], repeats=3),
    ]


def exact_columns(pages: list[bytes]) -> list[tuple[bytes, ...]]:
    titles = pages[0][:pages[0].index(b"\n")].split(b",")
    count = titles.index(b"count")
    pick = itemgetter(0, count - 1, count, titles.index(b"sum"), titles.index(b"sum_squares"))
    return [pick(line.split(b",")) for page in pages for line in page.splitlines()[1:]]


@dataclass
class Comparison:
    estate: Estate
    case: Case
    options: argparse.Namespace

    def duck(self, script: str) -> str:
        cores = ",".join(map(str, self.options.cores))
        return subprocess.check_output(["taskset", "-c", cores, self.options.duckdb, "-bail", "cells.duckdb"],
                                       text=True, cwd=self.estate.folder, input=script + "\n")

    def load(self) -> None:
        reader = [self.options.duckdb, "cells.duckdb", "-c", f"CREATE TABLE by_series AS FROM {CELLS}"]
        pipe = f"{shlex.join(self.estate.found())} | {shlex.join(reader)}"
        subprocess.run(["bash", "-o", "pipefail", "-c", pipe], check=True, cwd=self.estate.folder)
        script = f"SET threads = {len(self.options.cores)};"
        script += "CREATE TABLE by_time AS FROM by_series ORDER BY 1, 2;"
        for size in self.case.rollups:
            script += (f"CREATE TABLE rollup_{size} AS SELECT round // {size} * {size} AS round, "
                       f"series, {SUMS} FROM by_series GROUP BY 1, 2 ORDER BY 2, 1;")
        self.duck(script)

    def time_grove(self, query: Query) -> tuple[Timing, list[bytes]]:
        evict(self.estate.blocks.iterdir())
        runs: dict[bool, list[tuple[float, float]]] = {True: [], False: []}
        answers = set()
        for is_fresh in (1 + query.repeats) * [True] + query.repeats * [False]:
            cpu_ms, started_s = processor_ms(self.estate.pid), time.perf_counter()
            pages = fetch(self.estate.server, query.path(self.case.shape), is_fresh)
            runs[is_fresh].append((1e3 * (time.perf_counter() - started_s),
                                   processor_ms(self.estate.pid) - cpu_ms))
            answers.add(hash(tuple(pages)))
        if len(answers) != 1:
            raise SystemExit(f"Grove's answers differ from each other for {query.title}")
        return Timing.of(runs[True], runs[False]), pages

    def time_duck(self, query: Query, table: str, threads: int, answer: list[tuple[bytes, ...]]) -> Timing:
        sql = query.sql(table)
        evict([self.estate.folder / "cells.duckdb"])
        timed = f"COPY ({sql}) TO '/dev/null' (FORMAT csv, USE_TMP_FILE false);\n" * (1 + query.repeats)
        output = self.duck(f"SET threads = {threads};\n.timer on\n{timed}.timer off\n"
                           f"COPY ({sql}) TO 'duck.csv' (HEADER false);")
        lines = (self.estate.folder / "duck.csv").read_bytes().splitlines()
        if not answer or answer != [tuple(line.split(b",")[:5]) for line in lines]:
            raise SystemExit(f"the answers differ for {sql}")
        runs = [map(float, run) for run in re.findall(r"real ([\d.]+) user ([\d.]+) sys ([\d.]+)", output)]
        return Timing.of([(1e3 * wall, 1e3 * (user + system)) for wall, user, system in runs])

    def compare(self, query: Query) -> Timing:
        """Prints a row, and returns Grove's times over DuckDB's."""
        grove, pages = self.time_grove(query)
        answer = exact_columns(pages)
        tries = [self.time_duck(query, table, threads, answer)
                 for table in query.tables(self.case) for threads in {1, len(self.options.cores)}]
        pairs = [(ours, min(theirs)) for ours, *theirs in zip(grove, *tries)]
        print(f"| {query.title} |", *(f"{ours:.2f} / {theirs:.1f} |" for ours, theirs in pairs), flush=True)
        return Timing(*(ours / theirs for ours, theirs in pairs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--duckdb", default="duckdb")
    add_options(parser)
    options = parser.parse_args()
    for name in options.cases:
        with ExitStack() as stack:
            folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
            case = CASES[name]
            comparison = Comparison(Estate(folder / name, case.shape, options), case, options)
            stack.callback(comparison.estate.run, "down")
            if not (folder / name).exists():
                comparison.load()
            comparison.estate.start()
            print(f"\n{name}: {case.shape}")
            print("\n| Grove / DuckDB, ms | wall | processor | wall from the disk | wall when repeated |")
            print("| --- " * 5 + "|")
            ratios = [comparison.compare(query) for query in queries(case)]
            print("| geometric mean of the ratios |",
                  *(f"{statistics.geometric_mean(column):.2f} |" for column in zip(*ratios)))


if __name__ == "__main__":
    main()
