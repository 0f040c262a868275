"""One run of `grove bench` on kernel links, with the study's twins of the programs, watched while it runs."""

import argparse
import json
import os
import re
import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO

from tables import Figures

SAMPLE_GAP_S = 0.5
PROGRESS_LINE = re.compile(r"\s*(\d+) s ")
PLAN_NOTE = re.compile(r"(\d+) trees for ([\d.]+) rounds/s, window (\d+) rounds")


def split_options(options: str, folder: Path) -> tuple[list[str], list[str]]:
    """Those of `grove bench`, and those of the design. `--fault LINE` is a line of a schedule."""
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for name, default in (("--rate", "max"), ("--warm-up", "8"), ("--seconds", "15"), ("--fault", "")):
        parser.add_argument(name, default=default)
    parser.add_argument("--untidy", action="store_true")
    load, design = parser.parse_known_args(shlex.split(options))
    words = ["--rate", load.rate, "--warm-up", load.warm_up, "--seconds", load.seconds]
    if load.untidy:
        words.append("--untidy")
    if load.fault:
        (folder / "faults.txt").write_text(load.fault)
        words += ["--faults", str(folder / "faults.txt")]
    return words, design


def largest_relay_mb(lab: Path) -> float:
    pids = [node["pid"] for node in json.loads((lab / "nodes.json").read_text()) if node["role"] == "relay"]
    pages = max(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
    return round(pages * os.sysconf("SC_PAGE_SIZE") / 1e6, 1)


def operator_view(grove: Path, lab: Path) -> Figures:
    status = json.loads(subprocess.check_output([grove, "status", "--json", "--dir", lab]))
    return {"problems": status["problems"], "epoch": status["plan"]["epoch"],
            "planned": round(status["rounds"]["planned_per_s"], 1)}


def watch(grove: Path, lab: Path, progress: IO[str], end_s: float, has_faults: bool) -> Figures:
    """Returns the largest relay's size over time, and each change in `grove status` if there are faults.

    Times count from the start of the warm-up, which the first line of progress gives away.
    """
    said = ""
    while not (first := PROGRESS_LINE.match(line := progress.readline())):
        if not line:
            raise SystemExit(said)
        said += line
    start = time.monotonic() - int(first[1])
    sizes: list[tuple[float, float]] = []
    views: list[tuple[float, Figures]] = []
    while (now_s := round(time.monotonic() - start, 1)) < end_s:
        if not has_faults:
            sizes.append((now_s, largest_relay_mb(lab)))
        elif [view := operator_view(grove, lab)] != [last for _, last in views[-1:]]:
            views.append((now_s, view))
        time.sleep(SAMPLE_GAP_S)
    return {"status_changes": views} if has_faults else {"relay_mb_over_time": sizes}


def plan_figures(lab: Path) -> Figures:
    notes = sorted(line for log in lab.glob("logs/collector-*.log") for line in log.read_text().splitlines())
    trees, planned, window = PLAN_NOTE.findall("\n".join(notes))[-1]
    return {"trees": int(trees), "planned": float(planned), "window_rounds": int(window)}


def run_bench(grove: Path, campus: Path, options: str) -> Figures:
    """`busiest_links` then has every direction of every link and segment."""
    with TemporaryDirectory() as folder, ThreadPoolExecutor(1) as reader:
        lab = Path(folder) / "lab"
        words, design = split_options(options, Path(folder))
        end_s = sum(float(words[words.index(name) + 1]) for name in ("--warm-up", "--seconds"))
        with subprocess.Popen([str(grove), "bench", str(campus), "--links", "kernel", "--json", "--keep",
                               str(lab), *words], env={**os.environ, "GROVE_STUDY": shlex.join(design)},
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
            assert bench.stdout and bench.stderr
            report = reader.submit(bench.stdout.read)
            seen = watch(grove, lab, bench.stderr, end_s, "--faults" in words)
            plan = plan_figures(lab)  # Now, since the leader may plan again while nodes are being stopped.
            last_words = bench.stderr.readlines()[-1:]
            if not report.result():
                raise SystemExit(f"{campus.stem} {options}: {''.join(last_words)}")
        return {**json.loads(report.result()), **seen, **plan}
