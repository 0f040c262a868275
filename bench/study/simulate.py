"""Runs cases in grove-study."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tables import Case, Figures, Runner


@dataclass
class Simulator(Runner):
    kind = "simulated"
    program: Path
    results: Path

    def run(self, case: Case) -> Figures:
        campus, options = case
        saved = self.results / ("_".join([campus, *options.split()]) + ".json")
        if not saved.exists():
            done = subprocess.run([self.program, self.campus_file(campus), *options.split()],
                                  capture_output=True, text=True)
            if done.returncode != 0:
                raise SystemExit(f"{campus} {options}: {done.stderr.strip() or 'wrong results'}")
            saved.write_text(done.stdout)
        figures: Figures = json.loads(saved.read_text())
        return figures

    def run_all(self, cases: list[Case]) -> list[Figures]:
        with ThreadPoolExecutor(self.jobs) as pool:
            return list(pool.map(self.run, cases))
