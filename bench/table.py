#!/usr/bin/python3
"""Runs Grove's benchmark table, and writes it with its plots. Needs root, for the kernel's links.

Every campus runs at full speed: with uniform values, with room values, untidy, and from loggers.
The first is the main one: it also runs with relays started singly, at 40 rounds/s, with a connection for
each sensor, with faults, overloaded, nearly idle, and beside Redis Streams.
Runs are kept in OUT/runs.jsonl, and one that is there already is not run again.

Example: bench/table.py --out journal/latest campus.json campus-floors.json --only max redis
"""

import argparse
import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import plots
from runs import Run, group_runs, load_runs, spread

ROOT = Path(__file__).resolve().parents[1]
BENCH = [str(ROOT / "build/grove"), "bench", "--links", "kernel", "--json", "--quiet"]
REDIS = [str(ROOT / "bench/redis/run.py")]
LOGGERS = ["--values", "room", "--loggers", "0.1,1,1,10"]


@dataclass(frozen=True)
class Case:
    command: list[str]
    campuses: int | None  # How many of the campuses, from the first; None is all.


def grove(*options: str, campuses: int | None = 1) -> Case:
    return Case([*BENCH, *options], campuses)


def faults(name: str) -> list[str]:
    return ["--faults", str(ROOT / f"bench/faults/{name}.txt")]


CASES = {
    "max": grove("--rate", "max", campuses=None),
    "room-max": grove("--rate", "max", "--values", "room", campuses=None),
    "room-max-singly": grove("--rate", "max", "--values", "room", "--relays-singly"),
    "loggers-40": grove("--rate", "40", *LOGGERS, campuses=None),
    "loggers-80%": grove("--rate", "80%", *LOGGERS, campuses=None),
    "loggers-max": grove("--rate", "max", *LOGGERS, campuses=None),
    "redis": Case(REDIS, 1),
    "40": grove("--rate", "40", campuses=2),
    "untidy-max": grove("--rate", "max", "--untidy", campuses=None),
    "untidy-40": grove("--rate", "40", "--untidy"),
    "per-sensor-40": grove("--rate", "40", "--source-per-sensor"),
    "per-sensor-max": grove("--rate", "max", "--source-per-sensor"),
    "faults-40": grove("--rate", "40", *faults("each-kind")),
    "kill-at-80%": grove("--rate", "80%", *faults("busiest-relay")),
    "overload": grove("--rate", "200%"),
    "idle": grove("--rate", str(1 / 60), "--seconds", "120"),
}

# A heading, where the figure is in a run, and whether more is better.
COLUMNS = [
    ("rounds/s", "rounds_per_s", True),
    ("share of bound", "share_of_bound", True),
    ("efficiency", "efficiency", True),
    ("readings/s", "readings_per_s", True),
    ("p99 to saved, ms", "saved_p99_ms", False),
    ("p99 to final, ms", "final_p99_ms", False),
    ("relay MB", "relay_peak_rss_mb", False),
    ("relay cores", "cores.relays", False),
    ("relays' ns a reading", "cpu_ns_per_reading.relays", False),
    ("sources' ns a reading", "cpu_ns_per_reading.load", False),
    ("refused", "refused", False),
    ("wrong", "wrong", False),
]


def run_once(name: str, campus: Path, options: argparse.Namespace) -> Run:
    command = [*CASES[name].command, str(campus), "--warm-up", str(options.warm_up)]
    if "--seconds" not in command:
        command += ["--seconds", str(options.seconds)]
    print(" ".join(command), file=sys.stderr, flush=True)
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    # A run that fails stays in the table, as a wrong one.
    figures: Run = json.loads(output.splitlines()[-1]) if output else {"wrong": 1, "problems": ["it failed"]}
    return {**figures, "case": name, "campus": campus.stem}


def markdown(headings: list[str], rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in (headings, ["---"] * len(headings), *rows))


def run_table(runs: list[Run]) -> str:
    rows = []
    for (case, campus), group in group_runs(runs).items():
        level = all(run.get("waits_level", True) and run.get("memory_level", True) for run in group)
        cells = [spread(group, figure, more_is_better) for _, figure, more_is_better in COLUMNS]
        rows.append([case, campus, str(len(group)), *cells, "yes" if level else "no"])
    return markdown(["case", "campus", "runs", *(heading for heading, _, _ in COLUMNS), "level"], rows)


def fault_table(runs: list[Run]) -> str:
    rows = []
    for (case, campus), group in group_runs(runs).items():
        for same in zip(*(run["faults"] for run in group if "faults" in run)):
            cells = [spread(list(same), name, False) for name in ("sensors", "saved_p99_ms", "rate_back_s")]
            rows.append([case, campus, same[0]["fault"].replace("<", "(").replace(">", ")"), *cells])
    return markdown(["case", "campus", "fault", "sensors", "p99 to saved, ms", "rate back after, s"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("campuses", type=Path, nargs="*", help="none: only write the table and plots again")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--only", nargs="+", choices=list(CASES), default=list(CASES), metavar="CASE",
                        help=", ".join(CASES).replace("%", "%%"))
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=60)
    options = parser.parse_args()

    options.out.mkdir(parents=True, exist_ok=True)
    runs_file = options.out / "runs.jsonl"
    runs_file.touch()
    # Every case has its first run before any has its second, so that an interrupted table is whole.
    for repeat in range(options.runs):
        for name in options.only:
            for campus in options.campuses[:CASES[name].campuses]:
                if len(group_runs(load_runs(runs_file)).get((name, campus.stem), [])) <= repeat:
                    run = run_once(name, campus, options)
                    with runs_file.open("a") as file:
                        print(json.dumps(run), file=file)

    runs = load_runs(runs_file)
    tables = f"Each cell is the median, then the worst run.\n\n{run_table(runs)}\n{fault_table(runs)}"
    (options.out / "table.md").write_text(tables)
    plots.draw_all(runs, options.out)
    print(tables)
    sys.exit(any(run.get("wrong") for run in runs))


if __name__ == "__main__":
    main()
