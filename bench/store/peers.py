#!/usr/bin/env python3
"""Compares the block store with DuckDB and Parquet on the same cells, and fails if an answer differs.

Needs DuckDB's program, such as conda-forge's duckdb-cli, and about 8 GB of temporary space. Prints Markdown.
DuckDB gets the cells in order of time and in order of series, and a table for each rollup. Each of its times
is that of its best table and number of threads. Grove reads on one thread, and only from blocks. Both format
the answer as CSV.
"""
import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

BENCH = Path(__file__).resolve().parents[2] / "build/bench/store_bench"
CELLS = "read_csv('cells.csv', columns = {round: INTEGER, series: INTEGER, n: INTEGER, s: BIGINT, q: BIGINT})"
SUMS = "sum(n)::BIGINT AS n, sum(s)::BIGINT AS s, sum(q)::BIGINT AS q"
SPREAD = "(q - s // n * (s + s % n) - s % n) // 2"
RANKS = {"top-mean": "sum(s) / sum(n)",
         "top-variance": "(sum(n) * sum(q) - sum(s) * sum(s)) / (sum(n) * sum(n))"}


class Shape(NamedTuple):
    series: int
    round_ms: int
    rounds: int
    window: int  # A dashboard's, in rounds.
    rollups: tuple[int, ...]  # DuckDB's, in rounds.


SHAPES = {
    "25ms": Shape(1000, 25, 72_000, 2400, (200, 2400)),
    "1s": Shape(50_000, 1000, 1800, 300, (60, 1800)),
    "60s": Shape(10_000, 60_000, 10_080, 10, (10, 60, 1440)),
    "13-months": Shape(2000, 3_600_000, 9480, 24, (24,)),
}


class Timing(NamedTuple):
    wall_ms: float
    cpu_ms: float
    cold_ms: float

    @staticmethod
    def of(runs: list[tuple[float, float]]) -> "Timing":
        walls, cpus = zip(*runs[1:])
        return Timing(statistics.mean(walls), statistics.mean(cpus), runs[0][0])


@dataclass
class Query:
    title: str
    kind: str
    series: tuple[int, int]
    rounds: tuple[int, int]
    window: int = 1
    repeats: int = 5

    def sql(self, table: str) -> str:
        source = (f"FROM {table} WHERE series BETWEEN {self.series[0]} AND {self.series[1] - 1} "
                  f"AND round BETWEEN {self.rounds[0]} AND {self.rounds[1] - 1}")
        if self.kind == "latest":
            return f"SELECT * FROM {table} WHERE round = (SELECT max(round) FROM {table}) ORDER BY series"
        if self.kind in RANKS:
            return f"SELECT series {source} GROUP BY series ORDER BY {RANKS[self.kind]} DESC, series LIMIT 10"
        if self.window == 1:
            return f"SELECT * {source}" + ("" if table == "by_time" else " ORDER BY round, series")
        start = f"round // {self.window} * {self.window}"
        return f"SELECT {start}, {self.series[0]}, {SUMS} {source} GROUP BY 1 ORDER BY 1"

    def tables(self, shape: Shape) -> list[str]:
        if self.kind in RANKS:
            return [table for length in shape.rollups if (table := self.rollup_with_ends(length))]
        if self.series == (0, shape.series):
            return ["by_time"]  # The other takes far longer, since it must be sorted.
        rollups = [f"rollup_{length}" for length in shape.rollups if self.window % length == 0]
        return ["by_time", "by_series", *rollups]

    def rollup_with_ends(self, length: int) -> str | None:
        first, end = -(-self.rounds[0] // length) * length, self.rounds[1] // length * length
        parts = [f"FROM rollup_{length} WHERE round >= {first} AND round < {end}"]
        if (first, end) != self.rounds:
            parts += [f"FROM by_time WHERE round < {first}", f"FROM by_time WHERE round >= {end}"]
        return f"({' UNION ALL '.join(parts)})" if first < end else None


def queries(shape: Shape) -> list[Query]:
    middle = shape.series // 2
    one, building, every = (middle, middle + 1), (middle, middle + 20), (0, shape.series)
    always, old = (0, shape.rounds), shape.rounds // 3
    return [
        Query("latest, one series' last 60 rounds", "rows", one, (shape.rounds - 60, shape.rounds)),
        Query("latest, all series", "latest", every, always),
        Query("one series, raw", "rows", one, always),
        Query(f"one series, by {shape.window} rounds", "rows", one, always, shape.window),
        Query("one series, by 61 rounds", "rows", one, always, 61),
        Query(f"a building of 20, by {shape.window} rounds", "sum", building, always, shape.window),
        Query("top 10 by mean", "top-mean", every, always),
        Query("top 10 by variance, ragged ends", "top-variance", every, (old + 7, shape.rounds - 7)),
        Query("export of 5 million rows", "rows", every, (old, old + 5_000_000 // shape.series), repeats=2),
    ]


def evict(files: list[Path]) -> None:
    for path in files:
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@dataclass
class Comparison:
    duckdb: str
    threads: int
    folder: Path
    shape: Shape

    def grove(self, *arguments: object) -> Any:
        command = [str(BENCH), "--dir", "blocks", *map(str, arguments)]
        return json.loads(subprocess.check_output(command, cwd=self.folder))

    def duck(self, script: str) -> str:
        settings = f"SET threads = {self.threads}; SET memory_limit = '12GB';"
        return subprocess.check_output([self.duckdb, "-bail", "cells.duckdb"], text=True, cwd=self.folder,
                                       input=f"{settings}\n{script}\n")

    def load(self, seed: int) -> dict[str, int]:
        """Returns the bytes of the rounds in each format."""
        shape = self.shape
        levels = self.grove("--csv", "cells.csv", "write", "--series", shape.series, "--rounds", shape.rounds,
                            "--round-ms", shape.round_ms, "--seed", seed)["levels"]
        sizes = {"blocks": levels[0]["bytes"], "blocks with rollups": sum(level["bytes"] for level in levels)}
        self.duck(f"CREATE TABLE by_series AS FROM {CELLS} ORDER BY series, round;")
        sizes["DuckDB"] = (self.folder / "cells.duckdb").stat().st_size
        self.duck(f"CREATE TABLE by_time AS FROM {CELLS};")
        (self.folder / "cells.csv").unlink()
        for length in shape.rollups:
            self.duck(f"CREATE TABLE rollup_{length} AS SELECT round // {length} * {length} AS round, "
                      f"series, {SUMS} FROM by_series GROUP BY 1, 2 ORDER BY 2, 1;")
        for title, squares in (("Parquet", "q"), ("Parquet with the spread", SPREAD)):
            self.duck(f"COPY (SELECT round, series, n, s, {squares} FROM by_series) TO 'cells.parquet' "
                      "(COMPRESSION zstd, PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 1);")
            sizes[title] = (self.folder / "cells.parquet").stat().st_size
        return sizes

    def time_grove(self, query: Query) -> Timing:
        evict(list((self.folder / "blocks").iterdir()))
        runs = self.grove("--csv", "grove.csv", "read", query.kind, "--series", *query.series,
                          "--rounds", *query.rounds, "--window", query.window, "--repeats", 1 + query.repeats)
        return Timing.of([(run["wall_ms"], run["cpu_ms"]) for run in runs])

    def time_duck(self, query: Query, table: str, threads: int) -> Timing:
        sql = query.sql(table)
        evict([self.folder / "cells.duckdb"])
        timed = f"COPY ({sql}) TO '/dev/null' (FORMAT csv, USE_TMP_FILE false);\n" * (1 + query.repeats)
        output = self.duck(f"SET threads = {threads};\n.timer on\n{timed}.timer off\n"
                           f"COPY ({sql}) TO 'duck.csv' (HEADER false);")
        answer = (self.folder / "duck.csv").read_bytes()
        if not answer or answer != (self.folder / "grove.csv").read_bytes():
            raise SystemExit(f"the answers differ for {sql}")
        runs = [map(float, run) for run in re.findall(r"real ([\d.]+) user ([\d.]+) sys ([\d.]+)", output)]
        return Timing.of([(1e3 * wall, 1e3 * (user + system)) for wall, user, system in runs])

    def compare(self, query: Query) -> Timing:
        """Prints a row, and returns Grove's times over DuckDB's."""
        grove = self.time_grove(query)
        tries = [self.time_duck(query, table, threads)
                 for table in query.tables(self.shape) for threads in {1, self.threads}]
        pairs = [(ours, min(theirs)) for ours, *theirs in zip(grove, *tries)]
        print(f"| {query.title} |", *(f"{ours:.2f} / {theirs:.1f} |" for ours, theirs in pairs), flush=True)
        return Timing(*(ours / theirs for ours, theirs in pairs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="+", choices=SHAPES)
    parser.add_argument("--duckdb", default="duckdb")
    parser.add_argument("--threads", type=int, default=4, help="the most that DuckDB may use")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(4), "little"))
    options = parser.parse_args()
    for name in options.shapes:
        shape = SHAPES[name]
        with tempfile.TemporaryDirectory(prefix="grove-peers-") as folder:
            comparison = Comparison(options.duckdb, options.threads, Path(folder), shape)
            sizes = comparison.load(options.seed).items()
            print(f"\n{shape}, seed {options.seed}. Bytes a series-round:",
                  ", ".join(f"{title} {size / shape.series / shape.rounds:.2f}" for title, size in sizes))
            print("\n| Grove / DuckDB, ms | wall | CPU | cold wall |\n| --- | --- | --- | --- |")
            ratios = [comparison.compare(query) for query in queries(shape)]
            print("| geometric mean of the ratios |",
                  *(f"{statistics.geometric_mean(column):.2f} |" for column in zip(*ratios)))


if __name__ == "__main__":
    main()
