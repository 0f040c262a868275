"""A campus with a leaf relay added, and runs of `grove bench` on it that can be disturbed from outside."""

import json
import shutil
import subprocess
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from runs import Run

LEAF = "trouble-leaf"
LEAF_SEGMENT = "trouble-bus"
LEAF_SENSORS = 40


class CannotRun(Exception):
    pass


@dataclass(frozen=True)
class Setting:
    build: Path
    work: Path
    warm_up: int
    seconds: int
    values: str | None


class Stage:
    calm_runs: dict[tuple[Setting, Path, str], Run] = {}

    def __init__(self, setting: Setting, campus_file: Path, rate: str) -> None:
        self.setting, self.campus_file, self.rate, self.seconds = setting, campus_file, rate, setting.seconds
        self.program = setting.build / "grove"
        self.dir = setting.work / "run"
        self.problems: list[str] = []  # What the status said during the last run.
        self.cleanup = ExitStack()
        self.campus: Run = json.loads(campus_file.read_text())
        self.add_leaf()
        self.file = self.write(self.campus, "campus.json")

    def links_of(self, node: str) -> list[Run]:
        return [link for link in self.campus["links"] if node in (link["a"], link["b"])]

    def add_leaf(self) -> None:
        """It hangs from the first segment's relay by one link, as fast as that relay's slowest."""
        model = self.campus["segments"][0]
        parent = model["relays"][0]
        mbps = min(link["mbps"] for link in self.links_of(parent))
        self.leaf_link = {"a": LEAF, "b": parent, "mbps": mbps}
        self.leaf_sensors = {**model["sensors"][0], "name": "trouble-sensor", "count": LEAF_SENSORS}
        self.campus["relays"].append(LEAF)
        self.campus["links"].append(self.leaf_link)
        self.campus["segments"].append(
            {**model, "name": LEAF_SEGMENT, "relays": [LEAF], "sensors": [self.leaf_sensors]})

    def leaf_bits(self) -> int:
        """Of one round of uniform values."""
        metric = next(one for one in self.campus["metrics"] if one["name"] == self.leaf_sensors["metric"])
        steps: int = round((metric["max"] - metric["min"]) / metric["resolution"])
        return LEAF_SENSORS * steps.bit_length()

    def write(self, content: Run, name: str) -> Path:
        (self.setting.work / name).write_text(json.dumps(content))
        return self.setting.work / name

    def grove(self, *words: object, check: bool = True) -> str:
        done = subprocess.run([self.program, *map(str, words)], capture_output=True, text=True)
        if check and done.returncode != 0:
            raise CannotRun(done.stderr.strip())
        return done.stdout

    def plan_of(self, campus: Run) -> Run:
        plan: Run = json.loads(self.grove("plan", self.write(campus, "planned.json"), "--json"))
        return plan

    @cached_property
    def plan(self) -> Run:
        return self.plan_of(self.campus)

    def rounds_per_s(self) -> float:
        unit: float = self.plan["bound"] / 100 if self.rate.endswith("%") else 1
        return float(self.rate.rstrip("%")) * unit

    def apply(self) -> None:
        self.grove("apply", self.write(self.campus, "edited.json"), "--dir", self.dir)

    def start_twin(self) -> None:
        """It has the leaf's key and neighbour, and no port for sources."""
        folder = self.dir / "relays" / LEAF
        settings = json.loads((folder / "settings.json").read_text())
        (folder / "twin.json").write_text(json.dumps({**settings, "listen": []}))
        twin = self.cleanup.enter_context(subprocess.Popen(
            [self.setting.build / "grove-relay", folder / "twin.json"], stderr=subprocess.DEVNULL))
        self.cleanup.callback(twin.kill)

    def calm_run(self) -> Run:
        key = (self.setting, self.campus_file, self.rate)
        if key not in self.calm_runs:
            self.calm_runs[key] = Stage(self.setting, self.campus_file, self.rate).run()
        return self.calm_runs[key]

    def command(self, faults: Sequence[str], options: Sequence[str]) -> list[str]:
        setting = self.setting
        words = [self.program, "bench", self.file, "--links", "kernel", "--json", "--keep", self.dir,
                 "--rate", self.rate, "--warm-up", setting.warm_up, "--seconds", setting.seconds, *options]
        if setting.values:
            words += ["--values", setting.values]
        # Release 0.2.0 does not tell victims from bystanders.
        knows_watch = "watch" in self.grove("bench", "--help")
        if lines := [line for line in faults if knows_watch or line.split()[1] != "watch"]:
            (setting.work / "faults.txt").write_text("\n".join(lines))
            words += ["--faults", setting.work / "faults.txt"]
        return list(map(str, words))

    def run(self, faults: Sequence[str] = (), options: Sequence[str] = (),
            each_second: Callable[["Stage", int], None] = lambda _stage, _second: None) -> Run:
        with ExitStack() as ending:
            ending.callback(shutil.rmtree, self.dir, ignore_errors=True)
            output = ending.enter_context((self.setting.work / "figures.json").open("w+"))
            bench = ending.enter_context(subprocess.Popen(
                self.command(faults, options), stdout=output, stderr=subprocess.PIPE, text=True))
            ending.callback(bench.wait)
            ending.callback(bench.terminate)
            ending.push(self.cleanup)
            assert bench.stderr is not None
            said = []
            for line in bench.stderr:
                said.append(line.strip())
                if line.split()[1:3] == ["s", "running"]:
                    each_second(self, int(line.split()[0]) - self.setting.warm_up)
                    status = self.grove("status", "--dir", self.dir, "--json", check=False)
                    self.problems += json.loads(status)["problems"] if status else []
                elif "reading the results" in line or line.split()[1:3] == ["s", "ending"]:
                    self.cleanup.close()
            output.seek(0)
            figures = output.read()
        if not figures:
            raise CannotRun(" ".join(said[-2:]))
        run: Run = json.loads(figures)
        return run
