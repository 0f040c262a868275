"""A running campus, reached only through the `grove` command and the HTTP API."""
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import ExitStack
from http.client import HTTPException
from pathlib import Path
from typing import Any, Callable, Iterator, Optional

from campus_model import Breach, Campus, Json, demand

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e/support"))
from ports import free_port as free_port  # noqa: E402, F401

ROOT = Path(__file__).resolve().parents[2]
GROVE = Path(os.environ.get("GROVE", ROOT / "build" / "grove"))
MOSQUITTO = shutil.which("mosquitto") or "/usr/sbin/mosquitto"
NO_ANSWER = (OSError, HTTPException)
PATIENCE_S = 120  # For progress once nothing is broken. It judges liveness, and leaves speed to benchmarks.
Process = subprocess.Popen[str]
Spawn = Callable[..., threading.Thread]


def wait_for(probe: Callable[[], Any], what: str, patience_s: float = PATIENCE_S) -> Any:
    deadline = time.monotonic() + patience_s
    while not (value := probe()):
        if time.monotonic() > deadline:
            raise Breach(f"no progress: waited {patience_s:.0f} s for {what}")
        time.sleep(0.1)
    return value


def gateway_flags(port: int, *names: str, value: int = 1) -> bool:
    """Whether a gateway answers, and all these metrics have that value."""
    prefixes = tuple(f"grove_gateway_{name}" for name in names)
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=3) as page:
            flags = [line for line in page.read().decode().splitlines() if line.startswith(prefixes)]
    except NO_ANSWER:
        return False
    return bool(flags) and all(float(flag.split()[-1]) == value for flag in flags)


def launch(cleanup: ExitStack, log_path: Path, *command: object) -> Process:
    with log_path.open("a") as log:
        process = subprocess.Popen([str(word) for word in command], stdin=subprocess.PIPE,
                                   stdout=subprocess.PIPE, stderr=log, text=True, bufsize=1)
    cleanup.callback(process.wait)
    cleanup.callback(process.kill)
    return process


def whole_lines(process: Process) -> Iterator[str]:
    assert process.stdout
    return (line for line in process.stdout if line.endswith("\n"))


class Lab:
    def __init__(self, campus: Campus, folder: Path, links: str, old_grove: Optional[Path]) -> None:
        self.campus = campus
        self.folder = folder
        self.directory = folder / "run"
        self.links = links
        self.old_grove = old_grove or GROVE
        self.starters = itertools.cycle([GROVE, self.old_grove])
        self.replicas = [f"{campus.collector}-{number}" for number in (1, 2, 3)]
        self.began = time.monotonic()
        self.restored_at = float("-inf")  # Or overridden.

    def command(self, *words: object, grove: Path = GROVE) -> list[str]:
        return [str(grove), *map(str, words), "--dir", str(self.directory)]

    def run(self, *words: object, grove: Path = GROVE) -> str:
        done = subprocess.run(self.command(*words, grove=grove), capture_output=True, text=True, timeout=180)
        demand(done.returncode == 0, f"grove {' '.join(map(str, words))} failed: {done.stderr}")
        if words[0] in ("restore", "override"):
            self.restored_at = time.monotonic()
            threading.Thread(target=self.follow_advice, daemon=True).start()
        return done.stdout

    def follow_advice(self) -> None:
        """With a log lost, Grove cannot know that no gateway is missing, and its status asks."""
        while time.monotonic() < self.restored_at + 300:
            time.sleep(1)
            if "`grove retire --unheard`" in str((self.leader_status() or {}).get("problems")):
                self.attempt("retire", "--unheard")

    def attempt(self, *words: object) -> bool:
        """For a command that may fail while nodes are away, and can be repeated."""
        try:
            self.run(*words)
        except Breach as failure:
            self.note(str(failure).strip())
            return False
        return True

    def up(self) -> None:
        self.run("up", self.campus.path, "--links", self.links, grove=self.old_grove)
        addresses = json.loads((self.directory / "deployment.json").read_text())["api"]
        self.urls = {name: f"http://127.0.0.1:{api['port']}" for name, api in zip(self.replicas, addresses)}

    def note(self, text: str) -> None:
        with (self.folder / "story.txt").open("a") as story:
            story.write(f"{time.strftime('%T')} {time.monotonic() - self.began:7.2f} {text}\n")

    def fault(self, *words: object) -> None:
        grove = next(self.starters) if words[0] == "start" else GROVE
        self.run("fault", *words, grove=grove)
        self.note(" ".join(map(str, words)) + ("" if grove == GROVE else " (old release)"))

    def get(self, replica: str, path: str, timeout_s: float = 3) -> Json:
        """None if the replica is away or declines to answer."""
        try:
            with urllib.request.urlopen(self.urls[replica] + path, timeout=timeout_s) as answer:
                return json.load(answer)
        except NO_ANSWER as error:
            demand(getattr(error, "code", 503) == 503, f"{replica} answered {path} with {error}")
            return None

    def final_below(self, replica: str) -> Optional[int]:
        page = self.get(replica, "/v1/results?from=0&to=1")
        return int(page["final_below"]) if page else None

    def leader_status(self) -> Json:
        statuses = (self.get(replica, "/v1/status?map=true") for replica in self.replicas)
        return next((one for one in statuses if one and one["replica"]["role"] == "leader" and "map" in one),
                    None)

    def await_leader(self) -> Json:
        return wait_for(self.leader_status, "a leader")

    def busiest_relays(self) -> list[str]:
        """Those that carry the most sensors' readings first, by the present plan."""
        status = self.leader_status()
        if not status:
            return []
        nodes = status["map"]["nodes"]
        load = [0.0] * len(nodes)
        for tree in status["map"]["trees"]:
            for index, node in enumerate(nodes):
                while index:
                    load[index] += tree["share"] * node["sensors"]
                    index = tree["parent"][index]
        return [nodes[index]["name"] for index in sorted(range(1, len(nodes)), key=lambda one: -load[one])]

    def resident_mb(self) -> dict[str, float]:
        """Of each node that is running."""
        sizes = {}
        for node in json.loads((self.directory / "nodes.json").read_text()):
            try:
                # A dead node's id may have passed to a gateway or a command, which names no file in there.
                if bytes(self.directory) + b"/" in Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                    pages = int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
                    sizes[node["name"]] = pages * os.sysconf("SC_PAGE_SIZE") / 2**20
            except OSError:
                continue
        return sizes
