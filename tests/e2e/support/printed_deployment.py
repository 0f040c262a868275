"""The example deployment of docs/deploy.md, run by the commands that the manual prints.

Each machine, and the operator's own, has the package, a real systemd and real ssh. Their addresses are
those of the manual, on the loopback device of a network namespace that has no other device.
"""
import json
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Callable, Optional

from fleet import Fleet, Machine, own_network
from gateway_harness import spawn
from harness import Json, wait_until
from manual_pages import code_blocks, has_lines, numbered_steps

REPLICAS = ["10.0.0.1", "10.0.0.2", "10.0.0.3"]
HOSTS = ["10.0.1.1", "10.0.1.2"]
BROKER = "10.0.1.9"
WORK = "root/work"

Deed = Callable[[], object]


def nothing() -> None:
    """For a step that does not apply to the example, or that the machines already meet."""


def shell(machine: Machine, commands: str, check: bool = True) -> str:
    done = machine.run("bash", "-e", "-o", "pipefail", "-c", f"mkdir -p /{WORK}\ncd /{WORK}\n{commands}",
                       check=False, timeout_s=300)
    print(f"$ {commands}{done.stdout[:2000]}{done.stderr}")
    assert done.returncode == 0 or not check, commands
    return done.stdout


def install_package(machines: list[Machine], package: Path) -> None:
    def install(machine: Machine) -> None:
        shutil.copy(package, machine.root / "tmp/grove.deb")
        machine.run("dpkg", "--install", "/tmp/grove.deb")

    with ThreadPoolExecutor(len(machines)) as pool:
        list(pool.map(install, machines))


class Example:
    def __init__(self, cleanup: ExitStack, folder: Path, package: Path) -> None:
        cleanup.enter_context(own_network())
        for address in *REPLICAS, *HOSTS, BROKER:
            subprocess.run(["ip", "address", "add", f"{address}/32", "dev", "lo"], check=True)
        self.package = package
        self.fleet = Fleet(cleanup, folder / "fleet", REPLICAS + HOSTS)
        self.own = Machine(cleanup, folder / "own")
        self.work = self.own.root / WORK
        self.broker_log = folder / "broker.log"
        (folder / "broker.conf").write_text(
            f"listener 1883 {BROKER}\nuser root\nallow_anonymous true\nlog_type subscribe\n")
        with self.broker_log.open("w") as log:
            spawn(cleanup, [shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", folder / "broker.conf"],
                  stderr=log)
        self.next_round = 0
        self.first_rounds: dict[str, int] = {}  # By sensor: from here on, every reading must count.

    def follow(self, page: str, heading: str, by_hand: Optional[dict[str, Deed]] = None) -> None:
        """Does each numbered step. `by_hand` has what is told in words, by some words of its step."""
        deeds = dict(by_hand or {})
        for step in numbered_steps(page, heading):
            told = [words for words in deeds if words in step.text]
            assert told or step.commands, f"the test does not know this step of {page}: {step.text}"
            for words in told:
                deeds.pop(words)()
            if step.shown:  # A reader repeats such a command until it shows what the page does.
                assert step.commands.startswith("grove status")
                wait_until(lambda: has_lines(shell(self.own, step.commands, check=False), step.shown),
                           step.shown, timeout_s=120)
            elif step.commands:
                shell(self.own, step.commands)
        assert not deeds, f"{page} has no such steps"

    def prepare(self, hosts: list[str], *others: Machine) -> None:
        def log_in() -> None:
            keys = self.own.root / "root/.ssh"
            shutil.rmtree(keys, ignore_errors=True)
            keys.mkdir()
            for name in "key", "known_hosts":
                shutil.copy(self.fleet.folder / name, keys)
            (keys / "config").write_text(self.fleet.ssh_settings(Path("/root/.ssh")))

        machines = [*(self.fleet.machines[host] for host in hosts), *others]
        self.follow("deploy.md", "Prepare the machines", {
            "Install": lambda: install_package(machines, self.package), "time server": nothing,
            "log in": log_in, "ports": nothing})

    def prepare_new(self, hosts: list[str]) -> None:
        for host in hosts:
            self.fleet.boot(host)
        self.prepare(hosts)

    def describe(self) -> None:
        lists = code_blocks("tutorial.md", "sh")[0].partition("grove import")[0]
        self.prepare(REPLICAS + HOSTS, self.own)
        self.follow("deploy.md", "Describe the machines", {"lists of points": lambda: shell(self.own, lists)})

    def deploy(self) -> None:
        self.describe()
        self.follow("deploy.md", "Install", {"safe copy": nothing, "Set up": nothing})
        self.await_two_copies()

    def await_two_copies(self) -> None:
        def has_them() -> bool:
            log = self.fleet.machines[HOSTS[0]].run("journalctl", "--unit=grove-gateway@building").stdout
            return re.findall(r"\] (serving.*|standing by.*)", log)[-1:] == ["serving, with a second copy"]

        wait_until(has_them, "the gateway's first host to serve, with a second copy", timeout_s=120)

    def upgrade(self, package: Path) -> None:
        before = self.fleet.units()
        shutil.copy(package, self.work / "grove.deb")
        no_concern = ["changelog", "just restored", "Stop each", "Start the senders", "0.7.0", "tenants"]
        self.follow("upgrade.md", "Upgrading", {
            "Take a backup": lambda: self.follow("backup.md", "Back up now"),
            **dict.fromkeys(no_concern, nothing)})
        after = self.fleet.units()
        assert after.keys() == before.keys() and not after.items() & before.items(), "a unit is as it was"
        self.await_two_copies()

    def grove(self, *words: str, check: bool = True) -> str:
        return self.own.run("grove", *words, "--dir", f"/{WORK}/site", check=check).stdout

    def status(self) -> Json:
        """Empty while no replica answers."""
        return json.loads(self.grove("status", "--json", check=False) or "{}")

    def floors(self) -> dict[str, str]:
        """By sensor."""
        rows = [line.split(",") for line in (self.work / "points.csv").read_text().splitlines()[1:]]
        return {row[0]: row[4] for row in rows}

    def start_devices(self) -> None:
        wait_until(lambda: " grove/" in self.broker_log.read_text(), "the gateway to subscribe")
        campus = wait_until(lambda: self.status().get("campus"), "the campus")
        self.origin_ms, self.round_ms = campus["origin_unix_us"] // 1000, campus["round_us"] // 1000

    def publish(self) -> None:
        """Publishes once for each sensor and round, up to two rounds ahead. With no round left out, the
        gateway need not wait for its lateness. Readings from before a sensor was in service may be refused.
        """
        last = int(time.time() * 1000 - self.origin_ms) // self.round_ms + 2
        for sensor, floor in self.floors().items():
            rounds = range(self.next_round if sensor in self.first_rounds else 0, last + 1)
            self.first_rounds.setdefault(sensor, last)
            lines = "".join(f"{value_of(sensor, at)} {self.origin_ms + int((at + 0.5) * self.round_ms)}\n"
                            for at in rounds)
            topic = f"grove/{'ground' if floor == '0' else 'upper'}-bus/{sensor}"
            if lines:
                subprocess.run(["mosquitto_pub", "-h", BROKER, "-q", "1", "-l", "-t", topic], input=lines,
                               text=True, check=True)
        self.next_round = last + 1

    def check(self) -> None:
        """That all that was published is final and exact."""
        wait_until(lambda: self.status().get("rounds", {}).get("final_below", 0) >= self.next_round,
                   "final rounds", timeout_s=120)
        wanted: dict[tuple[str, int], list[int]] = {}
        for sensor, floor in self.floors().items():
            for at in range(self.first_rounds[sensor], self.next_round):
                wanted.setdefault((floor, at), []).append(value_of(sensor, at))
        rows = map(json.loads, self.grove("results", "--final", "--format", "jsonl").splitlines())
        found = {(row["group"]["floor"], row["round"]):
                 (row["count"], float(row["sum"]), float(row["sum_squares"])) for row in rows}
        assert wanted
        for key, values in wanted.items():
            assert found[key] == (len(values), sum(values), sum(value**2 for value in values)), key

    def publish_and_check(self) -> None:
        self.publish()
        self.check()


def value_of(sensor: str, round_number: int) -> int:
    """Below the error code."""
    return (sum(sensor.encode()) + 7 * round_number) % 80
