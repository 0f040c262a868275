"""A real replica with a long history, for the benchmarks of reading."""
import argparse
import json
import os
import random
import subprocess
import time
from contextlib import suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, Iterable, NamedTuple

BUILD = Path(__file__).resolve().parents[2] / "build"
ORIGIN_S = 1_577_836_800
ROOMS_PER_SEGMENT = 100
ROOMS_PER_BUILDING = 20
SENSORS_PER_ROOM = 20
CITIES = 40


class Shape(NamedTuple):
    series: int
    round_ms: int
    end: int
    rounds_from: int = 0  # Before it, retention has left only minutes.
    minutes_from: int = 0  # And before this round only hours.

    def buildings(self) -> range:
        return range(self.series // ROOMS_PER_BUILDING)


def zipf_weights(count: int) -> list[float]:
    return [1 / (rank + 1) for rank in range(count)]


def city_of(building: int) -> int:
    return random.Random(building).choices(range(CITIES), zipf_weights(CITIES))[0]


def campus(shape: Shape) -> dict[str, Any]:
    """Each room is a series, and its values are whole numbers, which the peers add up exactly."""
    def room(at: int) -> dict[str, Any]:
        building = at // ROOMS_PER_BUILDING
        return {"name": f"t{at}", "metric": "t", "count": SENSORS_PER_ROOM,
                "tags": {"room": str(at), "building": str(building), "city": str(city_of(building))}}
    return {"name": "estate", "round_ms": shape.round_ms, "origin": "2020-01-01T00:00:00Z",
            "metrics": [{"name": "t", "unit": "ppm", "min": 0, "max": 16_500, "resolution": 1}],
            "group_by": ["room"], "collector": "c", "relays": ["r0", "r1"], "grace_s": 3600,
            "links": [{"a": relay, "b": "c", "mbps": 1000} for relay in ("r0", "r1")],
            "segments": [{"name": f"s{at}", "mbps": 100, "relays": [f"r{at % 2}"],
                          "sensors": [room(at * ROOMS_PER_SEGMENT + one) for one in range(ROOMS_PER_SEGMENT)]}
                         for at in range(shape.series // ROOMS_PER_SEGMENT)]}


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--grove", type=Path, default=BUILD / "grove")
    parser.add_argument("--cores", type=int, nargs="+", default=[0, 1, 2, 3], help="of each server")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(4), "little"))
    parser.add_argument("--keep", type=Path, help="a folder in which the data stays for later runs")


def pin(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cores)


def processor_ms(pid: int) -> float:
    return 1e3 * time.clock_gettime(~pid << 3 | 2)  # As clock_getcpuclockid(3) gives it.


def evict(files: Iterable[Path]) -> None:
    for path in files:
        with suppress(FileNotFoundError), path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def fetch(server: HTTPConnection, path: str, is_fresh: bool = False) -> list[bytes]:
    """All pages of an answer. A fresh one uses nothing that earlier queries have left in Grove's caches."""
    pages, headers = list[bytes](), {"Cache-Control": "no-cache"} if is_fresh else {}
    while not pages or headers["Last-Event-ID"]:
        server.request("GET", path, headers=headers)
        answer = server.getresponse()
        pages.append(answer.read())
        assert answer.status == 200, (path, pages[-1])
        headers = {"Last-Event-ID": answer.headers.get("Grove-Next-From", "")}
    return pages


class Estate:
    def __init__(self, folder: Path, shape: Shape, options: argparse.Namespace) -> None:
        self.folder, self.shape, self.options = folder, shape, options
        self.blocks = self.blocks_of("c-1")

    def blocks_of(self, replica: str) -> Path:
        return self.folder / "run/data" / replica / "blocks"

    def history_writer(self, replica: str) -> list[str]:
        return [str(word) for word in (
            self.options.grove.parent / "bench/history_bench", "--dir", self.blocks_of(replica),
            "--campus", self.folder / "campus.json", "--end", self.shape.end, "--seed", self.options.seed,
            "--rounds-from", self.shape.rounds_from, "--minutes-from", self.shape.minutes_from)]

    def command(self, *words: object) -> list[str]:
        return [str(word) for word in (self.options.grove, *words, "--dir", self.folder / "run")]

    def run(self, *words: object) -> str:
        return subprocess.check_output(self.command(*words), text=True)

    def found(self) -> list[str]:
        """Returns the command that writes the history, and its cells as CSV."""
        self.folder.mkdir(parents=True)
        file = self.folder / "campus.json"
        file.write_text(json.dumps(campus(self.shape)))
        self.run("up", file, "--replicas", 1)
        self.run("down")
        return [*self.history_writer("c-1"), "--csv", "/dev/stdout"]

    def start(self) -> None:
        self.run("up", self.folder / "campus.json")
        (api,) = json.loads((self.folder / "run/deployment.json").read_text())["api"]
        self.server = HTTPConnection(api["host"], api["port"])
        nodes = json.loads((self.folder / "run/nodes.json").read_text())
        (self.pid,) = (node["pid"] for node in nodes if node["name"] == "c-1")
        if json.loads(fetch(self.server, "/v1/latest?tag=room=0")[0])["final_below"] < self.shape.end:
            self.run("load", "--first-round", self.shape.end, "--rate", 1, "--seconds", 2, "--warm-up", 0,
                     "--values", "room", "--workers", 2, "--quiet")
        pin(self.pid, self.options.cores)
