"""Upgrades a loaded deployment of 0.2.0 by the steps of docs/operations.md, on machines with a real systemd.

It needs that release's programs and library in one folder, and its sources, so it runs only when named:
    OLD_BUILD=../grove-0.2.0/build OLD_SOURCES=../grove-0.2.0 python3 -m pytest -s tests/e2e/upgrade_check.py
"""
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from conftest import Clusters
from fleet import Fleet, Machine
from gateway_harness import free_port, now_ms
from harness import GROVE, Cluster, Json, own_loopback, small_campus, wait_until

OLD_BUILD = Path(os.environ["OLD_BUILD"]).resolve()
OLD_SOURCES = Path(os.environ["OLD_SOURCES"]).resolve()
OLD_PYTHON = {**os.environ, "PYTHONPATH": str(OLD_SOURCES / "clients/python/src")}
HOSTS = [own_loopback(index) for index in range(6)]  # Three replicas, then three floors.
SENSORS = 2000
GATEWAY = "grove-gateway@bus1"
SENDER = """
import os, sys, time
from grove_client import Sender
with Sender(sys.argv[1], [f"f3-t.{index}" for index in range(int(sys.argv[2]))]) as sender:
    receipts, first = [], sender.round_at(None)
    while not os.path.exists(sys.argv[3]):
        time.sleep(0.02)
        while first + len(receipts) <= sender.round_at(None):
            receipts.append(sender.send(first + len(receipts), [3] * int(sys.argv[2])))
assert not any(receipt.unsaved for receipt in receipts)
print(len(receipts))
"""


def old_grove(site: Cluster, *arguments: object) -> str:
    command = [str(OLD_BUILD / "grove"), *map(str, arguments), "--dir", str(site.dir)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def install_old(machine: Machine, package: Path, site: Cluster, unit: str, *paths: str) -> None:
    """As that release's manual says, with the old programs in place of the package's."""
    if not (machine.root / "var/cache/grove.deb").exists():
        shutil.copy(package, machine.root / "var/cache/grove.deb")
        machine.run("dpkg", "--install", "/var/cache/grove.deb")
        for program in ("grove", "grove-relay", "grove-collector"):
            shutil.copy(OLD_BUILD / program, machine.root / "usr/bin")
    (machine.root / "var/lib/grove").mkdir(exist_ok=True)
    subprocess.run(["cp", "-a", "--parents", *paths, machine.root / "var/lib/grove"], cwd=site.dir,
                   check=True)
    machine.run("chown", "-R", "grove:", "/var/lib/grove")
    machine.run("systemctl", "enable", "--now", unit)


class Devices(threading.Thread):
    """Floor 1 posts a 1 from ten sensors for each round, and tries again until it is acknowledged."""

    def __init__(self, port: int) -> None:
        super().__init__(daemon=True)
        self.url = f"http://127.0.0.1:{port}/write?precision=ms"
        self.acknowledged = 0
        self.stop = threading.Event()

    def run(self) -> None:
        while not self.stop.wait(0.05):
            time_ms = now_ms()
            body = "\n".join(f"air,sensor=f1-t.{index} value=1 {time_ms}" for index in range(10)).encode()
            wait_until(lambda: self.post(body), "the gateway")
            self.acknowledged += 10

    def post(self, body: bytes) -> bool:
        try:
            return bool(urllib.request.urlopen(self.url, body).status == 204)
        except OSError:
            return False


def totals(site: Cluster, floor: int) -> tuple[int, float]:
    rows = [row for row in site.results("--final", "--window", "all") if row["group"]["floor"] == str(floor)]
    return (rows[0]["count"], float(rows[0]["sum"])) if rows else (0, 0)


def run_the_old_examples(site: Cluster, folder: Path) -> None:
    page = (OLD_SOURCES / "docs/python-client.md").read_text()
    example = re.findall(r"```python\n(.*?)```", page, re.DOTALL)[0]
    example = example.replace('"run"', repr(str(site.dir))).replace("f1-", "f2-").replace('"1"', '"2"')
    program = folder / "send-readings"
    subprocess.run(["g++", "-std=c++20", OLD_SOURCES / "examples/send_readings/send_readings.cpp",
                    "-o", program, f"-I{OLD_SOURCES}/include", f"-L{OLD_BUILD}", "-lgrove"], check=True)
    new_python = {**os.environ, "PYTHONPATH": ":".join(sys.path)}
    for python, library in ((OLD_PYTHON, OLD_BUILD), (new_python, GROVE.parent)):
        time.sleep(0.1)  # Each takes a round of its own.
        assert b"f2-t.0 saved" in subprocess.check_output([sys.executable, "-c", example], env=python)
        time.sleep(0.1)
        printed = subprocess.check_output([program, site.dir, "f2-t.0=21.5"], text=True,
                                          env={"LD_LIBRARY_PATH": str(library)})
        assert printed.endswith(",f2-t.0,saved\n")


def old_final_results(site: Cluster) -> list[Json]:
    lines = old_grove(site, "results", "--final", "--format", "jsonl").splitlines()
    return [json.loads(line) for line in lines]


def test_the_upgrade_loses_nothing(clusters: Clusters, cleanup: ExitStack, package: Path,
                                   tmp_path: Path) -> None:
    fleet, port = Fleet(cleanup, tmp_path / "fleet", HOSTS), free_port()
    names = ["collector-1", "collector-2", "collector-3", "f1", "f2", "f3"]
    campus = {**small_campus(sensors=SENSORS), "addresses": dict(zip(names, HOSTS)), "grace_s": 20}
    site = clusters.prepare(campus)
    machines = list(fleet.machines.values())
    replicas, floors = machines[:3], machines[3:]

    old_grove(site, "init", site.campus_file)
    for number in (1, 2, 3):
        install_old(replicas[number - 1], package, site, f"grove-collector@{number}", f"replicas/{number}")
        install_old(floors[number - 1], package, site, f"grove-relay@f{number}", f"relays/f{number}")
    wait_until(lambda: ", leader" in site.run("status", check=False).stdout, "the old release")
    arguments = floors[0].root / "etc/grove/gateway-bus1.conf"
    arguments.parent.mkdir()
    arguments.write_text(f"ARGUMENTS=bus1 --influx {port} --lateness 5\n")
    install_old(floors[0], package, site, GATEWAY, "segments/bus1", "deployment.json", "campus.numbered",
                "keys/authority.pem", "keys/read.token")
    devices = Devices(port)
    devices.start()
    with (tmp_path / "rounds").open("w") as rounds:
        sender = cleanup.enter_context(subprocess.Popen(
            [sys.executable, "-c", SENDER, site.dir, str(SENSORS), tmp_path / "stop"],
            env=OLD_PYTHON, stdout=rounds))
    cleanup.callback(sender.kill)
    old_results = wait_until(lambda: old_final_results(site)[900:], "final results", timeout_s=90)
    old_rounds = ["--from", old_results[0]["round"], "--to", old_results[-1]["round"] + 1, "--final"]

    def has_the_old_results() -> bool:
        rows = [{field: row[field] for field in old_results[0]} for row in site.results(*old_rounds)]
        return bool(rows[:len(old_results)] == old_results)

    def install(machine: Machine, *options: str) -> None:
        bundle = site.dir / f"bundles/{HOSTS[machines.index(machine)]}.bundle"
        machine.run("grove", "install", "-", *options, stdin=bundle.read_text())

    settings = "--settings=/var/lib/grove/replicas/{}/settings.json"
    replicas[0].run("grove", "backup", "/var/backups/grove", settings.format(1))
    for machine in machines:
        machine.run("dpkg", "--install", "/var/cache/grove.deb")
    site.run("init", site.dir / "campus.as-written.json")
    stopped_at = time.monotonic()
    for machine in replicas:
        machine.run("systemctl", "stop", "grove-collector@*")
    for machine in floors + replicas:
        install(machine, "--restart")
    wait_until(lambda: site.run("status", check=False).stdout and site.status()["ready"], "the new release")
    print(f"\nsaving paused for {time.monotonic() - stopped_at:.1f} s")
    wait_until(lambda: site.status()["rounds"]["final_below"] > old_results[-1]["round"] + 400,
               "later rounds")
    unsaved = devices.acknowledged - site.results("--window", "all", "--tag", "floor=1")[0]["count"]
    assert unsaved > 0
    floors[0].run("systemctl", "restart", GATEWAY)
    before = devices.acknowledged
    wait_until(lambda: devices.acknowledged > before + 500, "the new gateway")

    (tmp_path / "stop").touch()
    assert sender.wait(60) == 0
    run_the_old_examples(site, tmp_path)
    gateway = {"name": "bus1", "host": HOSTS[3], "segments": ["bus1"],
               "options": ["--influx", port, "--lateness", 5]}
    site.campus_file.write_text(json.dumps({**campus, "gateways": [gateway]}))
    site.run("apply", site.campus_file)
    for machine in machines:
        install(machine)
    devices.stop.set()
    devices.join()
    sent = int((tmp_path / "rounds").read_text()) * SENSORS
    wait_until(lambda: totals(site, 1)[0] >= devices.acknowledged, "the gateway's readings")
    assert (totals(site, 1), totals(site, 3)) == ((devices.acknowledged,) * 2, (sent, 3 * sent))
    assert has_the_old_results()
    print(f"{sent} sent and {devices.acknowledged} posted readings count once; {unsaved} were spooled")

    floors[0].run("systemctl", "stop", GATEWAY)
    for number, machine in enumerate(replicas, 1):
        machine.run("systemctl", "stop", "grove-collector@*")
        if number > 1:
            shutil.copytree(replicas[0].root / "var/backups/grove", machine.root / "var/backups/grove")
        machine.run("grove", "restore", "/var/backups/grove", settings.format(number))
        machine.run("chown", "-R", "grove:", "/var/lib/grove")
    for machine in replicas:
        install(machine)
    wait_until(has_the_old_results, "the backup's results")
    assert totals(site, 3)[0] < sent
