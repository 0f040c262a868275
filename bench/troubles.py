#!/usr/bin/python3
"""Causes troubles on real processes with kernel links, and holds each against its target. Needs root.

Every campus gains a leaf relay with one segment of 40 sensors, where most troubles strike. Bystanders are
held against a calm run at the same rate. The exit code is 1 if a target is missed or a result is wrong.

Examples: bench/troubles.py --campuses FOLDER leaf-crash 'busiest-*'
          bench/troubles.py --campus small.json --build other/build --seconds 10
"""

import argparse
import json
import subprocess
import sys
import tempfile
from fnmatch import fnmatch
from pathlib import Path

from trouble_rows import CHAINS, ROWS, Finding, at_most
from trouble_stage import CannotRun, Setting, Stage

CHAINS_SHAPE = ["--layout", "chain", "--relays", "200", "--bound", "500", "--seed", "1"]


def campus_file(name: str, options: argparse.Namespace, setting: Setting) -> Path:
    if options.campus:
        return Path(options.campus)
    if name != CHAINS:
        return Path(options.campuses) / f"{name}.json"
    file = setting.work / "chains.json"
    subprocess.run([setting.build / "grove", "generate", *CHAINS_SHAPE, "-o", file],
                   check=True, capture_output=True)
    return file


def measure(name: str, options: argparse.Namespace, setting: Setting) -> list[Finding]:
    row = ROWS[name]
    stage = Stage(setting, campus_file(row.campus, options, setting), row.rate)
    run = stage.run(row.faults(stage), row.options, row.each_second)
    if options.runs_file:
        with options.runs_file.open("a") as file:
            print(json.dumps({**run, "case": name}), file=file)
    findings = [finding for judge in row.judges for finding in judge(stage, run)]
    findings.append(Finding("epochs, restarts", f"{run['epochs']}, {run.get('restarts', 'all')}", "", True))
    return findings + [at_most(figure, run[figure], 0) for figure in ("wrong", "refused") if run[figure] > 0]


def print_line(row: str, what: str, measured: str, target: str, verdict: str) -> None:
    print(f"{row:<37} {what:<30} {measured:>10}  {target:<26} {verdict}".rstrip(), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter,
                                     epilog="rows:\n" + "\n".join(f"  {name}" for name in ROWS))
    parser.add_argument("rows", nargs="*", help="names or patterns (default: all)")
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--campuses", type=Path, help="the folder of the campuses that the rows name")
    where.add_argument("--campus", type=Path, help="run every row on this campus")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--warm-up", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--values", help="as for grove bench")
    parser.add_argument("--runs-file", type=Path, help="add all figures of each run to it, as a line of JSON")
    options = parser.parse_args()
    if unknown := [pattern for pattern in options.rows if not any(fnmatch(name, pattern) for name in ROWS)]:
        parser.error(f"no row is named {unknown[0]}: --help lists them")

    names = [name for name in ROWS if any(fnmatch(name, pattern) for pattern in options.rows or ["*"])]
    all_met = True
    print_line("row", "figure", "measured", "target", "")
    with tempfile.TemporaryDirectory(prefix="grove-troubles-") as work:
        setting = Setting(options.build.resolve(), Path(work), options.warm_up, options.seconds,
                          options.values)
        for name in names:
            try:
                findings = measure(name, options, setting)
            except (CannotRun, FileNotFoundError) as error:
                findings = [Finding("cannot run", str(error)[:150], "", False)]
            for index, finding in enumerate(findings):
                verdict = "MISSED" if not finding.met else "met" if finding.target else ""
                print_line("" if index else name, finding.what, finding.measured, finding.target, verdict)
            all_met &= all(finding.met for finding in findings)
    sys.exit(not all_met)


if __name__ == "__main__":
    main()
