"""Runs cases on real processes, and keeps each run as a line of one file."""

import json
import math
import shlex
import statistics
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from one_run import run_bench
from tables import Case, Figures, Runner

BY_CLASS = "--by-class"
KEPT = """rounds_per_s bound saved_p50_ms saved_p99_ms final_p99_ms relay_peak_rss_mb refused wrong problems
readings_checked epochs waits_level memory_level warm_up_s seconds seed cores trees planned window_rounds
rounds_by_second relay_mb_over_time status_changes class_rounds_per_s""".split()


def link_figures(campus: Figures, run: Figures) -> Figures:
    """From the kernel's counters, so with headers, TLS and acknowledgments. Segments are left out."""
    mbps = {frozenset((link["a"], link["b"])): link["mbps"] for link in campus["links"]}
    sent: Counter[tuple[str, str]] = Counter()
    carried_mbps: dict[tuple[str, str], float] = {}
    for link in run["busiest_links"]:
        if frozenset(ends := (link["from"], link["to"])) in mbps:
            sent[ends] += link["bytes"]
            carried_mbps[ends] = carried_mbps.get(ends, 0) + link["utilisation"] * link["mbps"]
    rounds = max(run["rounds_per_s"] * run["seconds"], 1)
    into_collector = sum(count for (_, to), count in sent.items() if to == campus["collector"])
    fullest = max(carried / mbps[frozenset(ends)] for ends, carried in carried_mbps.items())
    return {"link_bytes_per_round": round(sent.total() / rounds),
            "collector_bytes_per_round": round(into_collector / rounds),
            "fullest_link_percent": round(100 * fullest, 1)}


def join_classes(runs: list[Figures]) -> Figures:
    """A round of the campus is final when every class has it, so the slowest class sets the rate."""
    rates = [run["rounds_per_s"] for run in runs]
    cores = {kind: round(sum(run["cores"][kind] for run in runs), 3) for kind in runs[0]["cores"]}
    joined: Figures = {"rounds_per_s": min(rates), "class_rounds_per_s": rates, "cores": cores}
    for name in ("wrong", "refused", "readings_checked", "epochs", "trees"):
        joined[name] = sum(run[name] for run in runs)
    for name in ("saved_p99_ms", "final_p99_ms", "relay_peak_rss_mb", "warm_up_s", "seconds"):
        joined[name] = max(math.inf if run[name] is None else run[name] for run in runs)
    return {**joined, "busiest_links": [link for run in runs for link in run["busiest_links"]]}


def summary(runs: list[Figures]) -> Figures:
    """The median of each number, and the rest of the first run. Null is an infinite wait."""
    figures: Figures = {**runs[0], "runs": len(runs)}
    for name, value in runs[0].items():
        if value is None or isinstance(value, (int, float)):
            figures[name] = statistics.median(math.inf if run[name] is None else run[name] for run in runs)
    figures["percent_of_bound"] = 100 * figures["rounds_per_s"] / figures["bound"]
    figures["relay_cores"] = statistics.median(run["cores"]["relays"] for run in runs)
    return figures


@dataclass
class Processes(Runner):
    kind = "real processes"
    build: Path
    record: Path
    runs: int
    commit: str

    @property
    def grove(self) -> Path:
        return self.build / "bench/real-study/grove"

    def plan(self, campus: str, *options: str) -> Figures:
        command = [str(self.grove), "plan", str(self.campus_file(campus)), "--json", *options]
        figures: Figures = json.loads(subprocess.check_output(command))
        return figures

    def generate(self, campus: str, options: str) -> None:
        folder = self.campus_folders[-1]
        folder.mkdir(parents=True, exist_ok=True)
        campus_text = subprocess.check_output([self.grove, "generate", *options.split()])
        (folder / f"{campus}.json").write_bytes(campus_text)

    def run_by_class(self, campus: str, options: str) -> Figures:
        split = subprocess.check_output([self.build / "bench/split_by_class", self.campus_file(campus)])
        with TemporaryDirectory() as folder:
            files = []
            for index, part in enumerate(json.loads(split)):
                files.append(Path(folder) / f"{campus}-class-{index}.json")
                files[-1].write_text(json.dumps(part))
            with ThreadPoolExecutor(len(files)) as pool:
                runs = list(pool.map(lambda file: run_bench(self.grove, file, options), files))
        return {**join_classes(runs), "bound": round(self.plan(campus)["bound"], 2)}

    def measure(self, case: Case) -> None:
        campus, options = case
        file = self.campus_file(campus)
        run = (self.run_by_class(campus, options.replace(BY_CLASS, "")) if BY_CLASS in options
               else run_bench(self.grove, file, options))
        kept = {"campus": campus, "options": shlex.split(options), "commit": self.commit,
                **link_figures(json.loads(file.read_text()), run),
                **{name: run[name] for name in KEPT if name in run}}
        with self.record.open("a") as record:
            record.write(json.dumps(kept, separators=(",", ":")) + "\n")

    def measure_all(self, cases: list[Case]) -> None:
        """Only the thin campuses need few enough cores to run side by side."""
        with ThreadPoolExecutor(self.jobs if all("thin" in campus for campus, _ in cases) else 1) as pool:
            list(pool.map(self.measure, cases))

    def recorded(self, case: Case) -> list[Figures]:
        """A run that was disturbed stays in the file, with the reason under `set_aside`."""
        lines = self.record.read_text().splitlines() if self.record.exists() else []
        return [run for run in map(json.loads, lines)
                if (run["campus"], run["options"]) == (case[0], shlex.split(case[1]))
                and "set_aside" not in run]

    def run_all(self, cases: list[Case]) -> list[Figures]:
        for repeat in range(self.runs):
            self.measure_all([case for case in cases if len(self.recorded(case)) <= repeat])
        for case in cases:
            if problems := [run.get("problems") for run in self.recorded(case) if run["wrong"]]:
                raise SystemExit(f"{' '.join(case)}: wrong results: {problems}")
        return [summary(self.recorded(case)) for case in cases]
