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

from bacnet_site import Building
from gateway_harness import Broker, Gateway
from harness import Cluster, Json
from tellings import HOLD_ROUNDS, KINDS, LASTING_EDGE, POLL_TIMEOUT_ROUNDS, ROUND_MS, SENDERS, kind_of

SITES = "abc"
SEGMENTS = [f"{site}{number}" for site in SITES for number in (1, 2)]
REPLICAS = [f"collector-{number}" for number in (1, 2, 3)]
RELAYS = [f"r-{segment}" for segment in SEGMENTS]
HOSTS = [f"host-{site}{number}" for site in SITES for number in (1, 2, 3)]
SENDERS_MACHINE = "senders"
MACHINES = REPLICAS + RELAYS + HOSTS + [SENDERS_MACHINE]
DEVICES = [f"{segment}-{kind}" for segment in SEGMENTS for kind in KINDS]
CONTROLLERS = [device for device in DEVICES if "bacnet" in device]
OBJECT = "large-analog-value:{}"
PATIENCE_S = 120
FIRST_GROUP = 5000  # Each machine's processes have a group id, by which the firewall knows their connections.
FIRST_PORT = 8100  # The run has a network namespace of its own.


def group_of(machine: str) -> int:
    return FIRST_GROUP + MACHINES.index(machine)


def as_machine(name: str) -> list[str]:
    return ["setpriv", "--clear-groups", f"--regid={group_of(name)}"]


def entries_of(device: str, building: Building) -> list[Json]:
    kind = kind_of(device)
    tags = {"device": device, "shade": "secret" if "punctual" in device else str(int(device[1]) % 2)}
    entry = {"metric": "m", "hold_s": HOLD_ROUNDS * ROUND_MS // 1000 if "held" in device else 0}
    if device not in CONTROLLERS:
        return [{**entry, "name": device, "count": kind.sensors * kind.copies, "tags": tags}]
    instance = CONTROLLERS.index(device) + 1
    tags |= {"bacnet_host": building.host(instance), "bacnet_device": str(instance),
             "bacnet_timeout_s": str(POLL_TIMEOUT_ROUNDS * ROUND_MS / 1000),
             "bacnet_poll_s": "0.1"}
    if "held" in device:
        tags |= {"bacnet_cov": "yes", "bacnet_poll_s": "1"}
    return [{**entry, "name": f"{device}.{bit}", "tags": {**tags, "bacnet_object": OBJECT.format(bit)}}
            for bit in range(kind.sensors)]


def controller_of(device: str) -> Json:
    unset = {"tag": "DOUBLE", "value": 0, "units": "NO_UNITS", "out_of_service": True}
    return {"name": device, "objects": {OBJECT.format(bit): unset for bit in range(kind_of(device).sensors)}}


def first_campus(building: Building) -> Json:
    return {"round_ms": ROUND_MS, "collector": "collector", "group_by": ["device", "shade"], "relays": RELAYS,
            "metrics": [{"name": "m", "min": 0, "max": 2**50, "resolution": 1, "extremes": True,
                         "bands": [LASTING_EDGE]}],
            "links": [{"a": relay, "b": "collector", "mbps": 100} for relay in RELAYS] + [
                {"a": f"r-{site}1", "b": f"r-{site}2", "mbps": 100} for site in SITES],
            "segments": [
                {"name": name, "mbps": 100, "relays": [RELAYS[index], RELAYS[index ^ 1]],
                 "sensors": [one for kind in KINDS for one in entries_of(f"{name}-{kind}", building)]}
                for index, name in enumerate(SEGMENTS)] + [
                {"name": name, "mbps": 100, "relays": [RELAYS[index], RELAYS[index + 3]],
                 "sensors": [entries_of(one, building)[0] for one in SENDERS if one.startswith(name)]}
                for index, name in enumerate(["d1", "d2"])]}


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
                         "--bacnet", f"127.0.0.1:{self.port}", "--verdicts", "none", *options,
                         name=name, segment=f"{site}*", prefix=as_machine(name))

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
        self.cleanup, self.folder = cleanup, folder
        (folder / "capture").symlink_to(os.devnull)
        self.building = Building(cleanup, folder, *map(controller_of, CONTROLLERS))
        self.building_lock = threading.Lock()
        self.campus = first_campus(self.building)
        self.cluster = Cluster(folder / "run", folder / "campus.json")
        self.cluster.campus_file.write_text(json.dumps(self.campus))
        self.story = cleanup.enter_context((folder / "story.txt").open("w", buffering=1))
        self.network = Network()
        self.shunned: set[str] = set()  # Hosts that devices know to be lost.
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

    def set_objects(self, device: str, states: list[Json]) -> None:
        """In one write, so that no poll comes between them."""
        process = self.building.processes[0]
        assert process.stdin and process.stdout
        changes = [{"instance": CONTROLLERS.index(device) + 1, "object": OBJECT.format(bit), "to": state}
                   for bit, state in enumerate(states)]
        with self.building_lock:
            process.stdin.write("".join(json.dumps(change) + "\n" for change in changes))
            process.stdin.flush()
            for _ in changes:
                assert process.stdout.readline() == "done\n"

    def now(self) -> float:
        """In rounds."""
        return (time.time() - self.origin_s) * 1000 / ROUND_MS

    def note(self, text: str) -> None:
        print(f"{time.strftime('%T')} round {self.now():.0f}: {text}\n", end="", file=self.story)

    def is_whole(self, site: str) -> bool:
        return sorted(host.role() for host in self.hosts[site]) == ["backup", "primary", "spare"]
