"""Three replicas, six relays, and three gateways of three hosts each, with a network that can be cut."""
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

from gateway_harness import Broker, Gateway
from harness import Cluster, Json
from tellings import HOLD_ROUNDS, KINDS, ROUND_MS, SENSORS

SITES = "abc"
SEGMENTS = [f"{site}{number}" for site in SITES for number in (1, 2)]
REPLICAS = [f"collector-{number}" for number in (1, 2, 3)]
RELAYS = [f"r-{segment}" for segment in SEGMENTS]
HOSTS = [f"host-{site}{number}" for site in SITES for number in (1, 2, 3)]
MACHINES = REPLICAS + RELAYS + HOSTS
FIRST_GROUP = 5000  # Each machine's processes have a group id, by which the firewall knows their connections.
FIRST_PORT = 8100  # The run has a network namespace of its own.


def as_machine(name: str) -> list[str]:
    return ["setpriv", "--clear-groups", f"--regid={FIRST_GROUP + MACHINES.index(name)}"]


def first_campus() -> Json:
    def device(name: str, kind: str) -> Json:
        return {"name": name, "count": SENSORS, "metric": "m", "tags": {"device": name, "shade": "0"},
                "hold_s": HOLD_ROUNDS * ROUND_MS // 1000 if "held" in kind else 0}

    return {"round_ms": ROUND_MS, "collector": "collector", "group_by": ["device", "shade"], "relays": RELAYS,
            "metrics": [{"name": "m", "min": 0, "max": 2**50, "resolution": 1, "extremes": True}],
            "links": [{"a": relay, "b": "collector", "mbps": 100} for relay in RELAYS] + [
                {"a": f"r-{site}1", "b": f"r-{site}2", "mbps": 100} for site in SITES],
            "segments": [{"name": name, "mbps": 100, "relays": [RELAYS[index], RELAYS[index ^ 1]],
                          "sensors": [device(f"{name}-{kind}", kind) for kind in KINDS]}
                         for index, name in enumerate(SEGMENTS)]}


class Network:
    def __init__(self) -> None:
        self.cuts: list[int] = []  # Each has the bits of two machines.
        self.lock = threading.Lock()
        self.enforce()

    def enforce(self) -> None:
        rules = [f"meta skgid {FIRST_GROUP + index} ct mark set ct mark or {1 << index}"
                 for index in range(len(MACHINES))]
        rules += [f"ct mark and {ends} == {ends} meta mark set 1" for ends in self.cuts]
        # A drop on the way out would give the sender an error.
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input="\n".join([
            "table ip cuts", "flush table ip cuts", "table ip cuts {",
            "chain leaving {", "type filter hook output priority 0", *rules, "}",
            "chain arriving {", "type filter hook input priority 0", "meta mark 1 drop", "}", "}\n"]))

    @contextmanager
    def cut(self, these: list[str], those: list[str]) -> Iterator[None]:
        cuts = [1 << MACHINES.index(one) | 1 << MACHINES.index(other)
                for one in these for other in those if one != other]
        with self.lock:
            self.cuts += cuts
            self.enforce()
        yield
        with self.lock:
            for ends in cuts:
                self.cuts.remove(ends)
            self.enforce()


class Host(Gateway):
    def __init__(self, cleanup: ExitStack, cluster: Cluster, name: str, *options: object) -> None:
        self.name, site = name, name[-2]
        self.port = FIRST_PORT + HOSTS.index(name)
        self.spool = cluster.dir.with_name(f"{name}.spool")
        super().__init__(cleanup, cluster, "--name", site, "--influx", self.port, "--spool", self.spool,
                         "--verdicts", "none", *options, name=name, segment=f"{site}*",
                         prefix=as_machine(name))

    def start(self) -> None:
        if self.log_file.exists():
            with self.log_file.with_suffix(".earlier").open("a") as earlier:
                earlier.write(self.log_file.read_text())
        super().start()

    def role(self) -> str:
        """By its log, since nothing else tells a second copy from a spare."""
        log = self.log_file.read_text()
        words = {"with a second copy": "primary", "as the second copy": "backup", "as a spare": "spare",
                 "serving\n": "alone", "confirming": "unsure", "] standing by\n": "unsure"}
        place, role = max((log.rfind(said), role) for said, role in words.items())
        return role if place >= 0 and self.process.poll() is None else "unsure"

    @contextmanager
    def frozen(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.process.pid, os.WSTOPPED)
        yield
        self.process.send_signal(signal.SIGCONT)

    @contextmanager
    def ended(self, by: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        assert self.process.poll() is None, f"{self.name} ended by itself"
        self.process.send_signal(by)
        assert self.process.wait(120) in (0, -by), f"{self.name} failed at {by.name}"
        yield
        self.start()

    def read_disk(self) -> dict[Path, bytes]:
        with self.frozen():
            return {file: file.read_bytes() for file in self.spool.rglob("*") if file.is_file()}

    def put_disk(self, files: dict[Path, bytes]) -> None:
        """In place, as a snapshot is rolled back."""
        for file in [file for file in self.spool.rglob("*") if file.is_file() and file not in files]:
            file.unlink()
        for file, content in files.items():
            file.write_bytes(content)
        if not files:
            shutil.rmtree(self.spool)


class Estate:
    def __init__(self, cleanup: ExitStack, folder: Path, lateness_s: float) -> None:
        self.folder = folder
        self.campus = first_campus()
        self.cluster = Cluster(folder / "run", folder / "campus.json")
        self.cluster.campus_file.write_text(json.dumps(self.campus))
        self.story = cleanup.enter_context((folder / "story.txt").open("w", buffering=1))
        self.network = Network()
        self.restores = 0  # Odd while one is under way.
        cleanup.callback(self.cluster.down)
        self.cluster.up()
        self.origin_s: float = self.cluster.status()["campus"]["origin_unix_us"] / 1e6
        for node in REPLICAS + RELAYS:
            self.cluster.fault("kill", node)
        for node in REPLICAS + RELAYS:
            self.start(node)
        self.brokers, self.hosts = {}, {}
        for site in SITES:
            (folder / site).mkdir()
            self.brokers[site] = Broker(cleanup, folder / site, "allow_anonymous true\nlog_dest none")
            options = "--lateness", lateness_s, "--mqtt", self.brokers[site].url, "--topic", "devices/+"
            self.hosts[site] = [Host(cleanup, self.cluster, name, *options)
                                for name in HOSTS if name[-2] == site]

    def start(self, node: str) -> None:
        Cluster(self.cluster.dir, self.cluster.campus_file, as_machine(node)).fault("start", node)

    def now(self) -> float:
        """In rounds."""
        return (time.time() - self.origin_s) * 1000 / ROUND_MS

    def note(self, text: str) -> None:
        print(f"{time.strftime('%T')} round {self.now():.0f}: {text}\n", end="", file=self.story)

    def is_whole(self, site: str) -> bool:
        return sorted(host.role() for host in self.hosts[site]) == ["backup", "primary", "spare"]
