"""Drives the built `grove` program as a user would. conftest.py offers these as fixtures."""
import json
import os
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterable, Optional

ROOT = Path(__file__).resolve().parents[3]
PEERS = ROOT / "tests/e2e/peers"  # Other makers' devices, from npm.
STORED_SAMPLES = ROOT / "tests/e2e/samples"  # What earlier releases stored.
GROVE = Path(os.environ.get("GROVE", ROOT / "build" / "grove"))
SERVERS = ROOT / "build" / "servers"  # Where scripts/test unpacks them.
os.environ["PATH"] = f"{SERVERS}/prometheus/usr/bin:{SERVERS}/victoria-metrics/usr/bin:{os.environ['PATH']}"

# By directory. A lab that chose its own ports could lose them to another while it is down.
first_ports: dict[Path, int] = {}

Json = Any
Reading = tuple[int, str, object]  # Round, sensor, value.


def grove(*arguments: object, stdin: Optional[str] = None, check: bool = True, timeout_s: float = 60,
          prefix: Iterable[str] = ()) -> "subprocess.CompletedProcess[str]":
    """Runs one command. Unless `check` is false, it must succeed."""
    done = subprocess.run([*prefix, str(GROVE), *map(str, arguments)], input=stdin or "", capture_output=True,
                          text=True, timeout=timeout_s)
    assert done.returncode == 0 or not check, f"grove {arguments} gave {done.returncode}: {done.stderr}"
    return done


def wait_until(probe: Callable[[], Any], what: str, timeout_s: float = 30) -> Any:
    """The first true value that `probe` returns."""
    deadline = time.monotonic() + timeout_s
    while not (value := probe()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.05)
    return value


def small_campus(floors: int = 3, sensors: int = 2) -> Json:
    """Relays f1, f2, ... in a ring through the collector. Floor N has the segment busN, which fails over to
    the next floor, with the temperature sensors fN-t.0, fN-t.1, ... Series are by floor."""
    relays = [f"f{floor}" for floor in range(1, floors + 1)]
    ring = ["collector", *relays] + (["collector"] if floors > 1 else [])
    return {
        "name": "small",
        "metrics": [{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01}],
        "group_by": ["floor"],
        "collector": "collector",
        "relays": relays,
        "links": [{"a": a, "b": b, "mbps": 10} for a, b in zip(ring, ring[1:])],
        "segments": [{"name": f"bus{index + 1}", "mbps": 10, "tags": {"floor": str(index + 1)},
                      "relays": list(dict.fromkeys([relay, relays[(index + 1) % floors]])),
                      "sensors": [{"name": f"{relay}-t", "metric": "temperature", "count": sensors}]}
                     for index, relay in enumerate(relays)],
    }


def sensor_names(campus: Json) -> list[str]:
    names = []
    for segment in campus["segments"]:
        for entry in segment["sensors"]:
            name = entry["name"]
            names += [f"{name}.{index}" for index in range(entry["count"])] if "count" in entry else [name]
    return names


def kernel_links_available() -> bool:
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"]).returncode == 0


def own_loopback(index: int) -> str:
    """A loopback address that no other test process has."""
    return f"127.{os.getpid() // 256 % 254 + 1}.{os.getpid() % 256}.{index + 1}"


def with_addresses(campus: Json) -> Json:
    names = ["collector-1", "collector-2", "collector-3"] + campus["relays"]
    return {**campus, "addresses": {name: own_loopback(index) for index, name in enumerate(names)}}


def is_running(pid: int) -> bool:
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
    except OSError:
        return False


@dataclass
class Cluster:
    """One deployment directory."""
    dir: Path
    campus_file: Path
    prefix: list[str] = field(default_factory=list)  # Put before each command, to run it in a namespace.

    def run(self, *arguments: object, stdin: Optional[str] = None, check: bool = True,
            timeout_s: float = 60) -> "subprocess.CompletedProcess[str]":
        """Runs `grove ARGUMENTS --dir DIR`."""
        if arguments[0] == "up" and self.dir in first_ports:
            arguments += "--first-port", first_ports[self.dir]
        return grove(*arguments, "--dir", self.dir, stdin=stdin, check=check, timeout_s=timeout_s,
                     prefix=self.prefix)

    def up(self, *options: object) -> None:
        self.run("up", self.campus_file, *options)

    def down(self) -> None:
        self.run("down")

    def fault(self, *words: object) -> None:
        self.run("fault", *words)

    def campus(self) -> Json:
        return json.loads(self.campus_file.read_text())

    def nodes(self) -> dict[str, Json]:
        return {node["name"]: node for node in json.loads((self.dir / "nodes.json").read_text())}

    def api_urls(self) -> list[str]:
        """Replica 1 first, with no slash at the end."""
        return [f"{'https' if api['tls'] else 'http'}://{api['host']}:{api['port']}"
                for api in json.loads((self.dir / "deployment.json").read_text())["api"]]

    def api_token(self) -> str:
        return (self.dir / "keys" / "api.token").read_text()

    def status(self) -> Json:
        return json.loads(self.run("status", "--json").stdout)

    def first_status(self) -> None:
        """The last step of an install, which founds the log."""
        def has_leader() -> bool:
            self.run("found", check=False)
            return ", leader in term" in self.run("status", check=False).stdout

        wait_until(has_leader, "the first leader")

    def leader(self) -> str:
        """The name of the replica that leads, once one does."""
        return f"collector-{wait_until(lambda: self.status()['replica']['leader'], 'a leader')}"

    def send(self, readings: Iterable[Reading], *options: object) -> dict[tuple[int, str], str]:
        """Verdicts by round and sensor."""
        text = "round,sensor,value\n" + "".join(f"{row[0]},{row[1]},{row[2]}\n" for row in readings)
        verdicts = self.run("send", "-", *options, stdin=text).stdout
        rows = (line.split(",") for line in verdicts.splitlines()[1:])
        return {(int(row[0]), row[1]): row[2] for row in rows}

    def results(self, *options: object) -> list[Json]:
        lines = self.run("results", "--format", "jsonl", *options).stdout.splitlines()
        return [json.loads(line) for line in lines]

    def final_results(self, last_round: int) -> list[Json]:
        """The final rows up to `last_round`, once that round is final."""
        def probe() -> Optional[list[Json]]:
            rows = [row for row in self.results() if row["status"] == "final" and row["round"] <= last_round]
            return rows if rows and rows[-1]["round"] == last_round else None
        return list(wait_until(probe, f"round {last_round} to be final"))

    def send_and_check(self, rounds: range) -> None:
        """Sends a reading of every sensor in these rounds, and expects each to be saved and counted once."""
        names = sensor_names(self.campus())
        readings = [(number, name, (number + index) % 100)
                    for number in rounds for index, name in enumerate(names)]
        assert self.send(readings) == {(number, name): "saved" for number, name, _ in readings}
        rows = [row for row in self.final_results(rounds[-1]) if row["round"] in rounds]
        assert sum(row["count"] for row in rows) == len(readings)
        assert sum(float(row["sum"]) for row in rows) == sum(value for _, _, value in readings)
