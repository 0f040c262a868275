#!/usr/bin/python3
"""Times the administration of a made-up portfolio, from its lists to an added building.

    PYTHONPATH=tests/e2e/support bench/admin/portfolio.py [--buildings 5000] [--sensors 1000000]

Each sensor has its own row and name. Each building has a gateway on a machine of its own, a relay, and
one or two floors with a relay each. Only the replicas and the first building run, on loopback.
`grove install` is timed against a stand-in for ssh, which takes a second, and for which some
machines are away.
"""
import argparse
import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from bundle_steps import unpack
from gateway_harness import HTTP, Gateway
from harness import GROVE, Cluster, own_loopback, wait_until
from site_steps import put

METRICS = ["temperature,degC,-40,125,0.01", "humidity,%RH,0,100,0.01", "co2,ppm,0,10000,1",
           "power,W,0,500000,1", "valve,%,0,100,1"]
CITIES = 40
FIRST_BUILDINGS_SENSORS = 400
RUNNING = ["collector-1", "collector-2", "collector-3", "core", "city0", "b0", "b0-f1"]
SSH = """#!/bin/sh
case "$*" in *99.invalid*) sleep 15; echo "Connection timed out"; exit 255;; esac
sleep 1; echo started
"""


class Lists:
    def __init__(self, folder: Path) -> None:
        self.files = [folder / name for name in ("points.csv", "links.csv", "machines.csv")]
        self.buildings = 0
        self.append(["sensor,metric,unit,min,max,resolution,relay,backup,city,building,floor"],
                    ["a,b,mbps", "core,collector,1000"],
                    ["name,address,segments,options", *map(self.machine, RUNNING[:4])])
        for city in range(CITIES):
            self.append([], [f"city{city},core,100"], [self.machine(f"city{city}")])

    @staticmethod
    def machine(node: str) -> str:
        return f"{node},{own_loopback(RUNNING.index(node)) if node in RUNNING else node + '.invalid'},,"

    def append(self, *lines: list[str]) -> None:
        for file, own in zip(self.files, lines):
            with file.open("a") as out:
                out.writelines(line + "\n" for line in own)

    def add_building(self, sensors: int) -> list[str]:
        """Returns its sensors."""
        name, city = f"b{self.buildings}", f"city{self.buildings % CITIES}"
        floors = [1, 2] if self.buildings % 5 >= 3 else [1]
        self.buildings += 1
        points = []
        for index in range(sensors):
            room, metric = index // len(METRICS), METRICS[index % len(METRICS)]
            floor = floors[room % len(floors)]
            points.append(f"{name}-room{room}-{metric.split(',')[0]},{metric},{name}-f{floor},{name},"
                          f"{city},{name},{floor}")
        relays = [f"{name}-f{floor}" for floor in floors]
        self.append(points, [f"{name},{city},2", *(f"{relay},{name},10" for relay in relays)],
                    [*map(self.machine, [name, *relays]),
                     f"g-{name},g-{name}.invalid,{name}-*,--influx 8086"])
        return [point.split(",")[0] for point in points]


def timed(what: str, *arguments: object, status: int = 0, path: str = os.environ["PATH"]) -> None:
    started = time.monotonic()
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen([str(GROVE), *map(str, arguments)], stdout=output, stderr=output,
                                   env={**os.environ, "PATH": path})
        _, outcome, usage = os.wait4(process.pid, 0)
        output.seek(0)
        assert os.waitstatus_to_exitcode(outcome) == status, output.read()[-2000:]
    print(f"{what}: {time.monotonic() - started:.1f} s, "
          f"{usage.ru_utime + usage.ru_stime:.1f} s of processor, {usage.ru_maxrss * 1024 / 1e6:.0f} MB",
          flush=True)


def bundles_of(site: Cluster) -> set[tuple[Path, int]]:
    return {(file, file.stat().st_mtime_ns) for file in site.dir.glob("bundles/*.bundle")}


def start_nodes(cleanup: ExitStack, site: Cluster) -> None:
    for folder in [*site.dir.glob("replicas/*"), *(site.dir / "relays" / name for name in RUNNING[3:])]:
        home = shutil.copytree(folder, site.dir.parent / "machines" / folder.name)
        program = GROVE.with_name("grove-relay" if folder.parent.name == "relays" else "grove-collector")
        node = cleanup.enter_context(subprocess.Popen([program, home / "settings.json"],
                                                      stderr=cleanup.enter_context((home / "log").open("w"))))
        cleanup.callback(node.kill)
    site.first_status()
    wait_until(lambda: site.run("results", "--last", "1s", check=False).returncode == 0, "the replicas", 120)


def print_memory(what: str, gateway: Gateway) -> None:
    status = Path(f"/proc/{gateway.process.pid}/status").read_text()
    mb = {name: int(size) * 1024 / 1e6 for name, size in re.findall(r"(\w+):\s+(\d+) kB", status)}
    print(f"{what}: {mb['VmRSS']:.1f} MB resident, of which {mb['RssFile']:.1f} are the program and its "
          f"libraries; at most {mb['VmHWM']:.1f}", flush=True)


def measure(cleanup: ExitStack, folder: Path, buildings: int, sensors: int, installs: bool) -> None:
    lists, site = Lists(folder), Cluster(folder / "site", folder / "campus.json")
    names = lists.add_building(FIRST_BUILDINGS_SENSORS)
    weights = [random.lognormvariate(0, 1) for _ in range(buildings - 1)]
    each = (sensors - len(names)) / (sum(weights) or 1)
    for weight in weights:
        lists.add_building(max(2 * len(METRICS), round(weight * each)))
    import_command = ["import", *lists.files, "--group-by", "building,floor", "--round-ms", 1000,
                      "-o", site.campus_file]
    timed("import", *import_command)
    timed("init", "init", site.campus_file, "--dir", site.dir)
    before = bundles_of(site)
    print(f"{len(before)} bundles: {sum(file.stat().st_size for file, _ in before) / 1e6:.0f} MB", flush=True)

    start_nodes(cleanup, site)
    gateway = Gateway(cleanup, unpack(site, "g-b0.invalid"), *HTTP, segment="b0-*")
    put(gateway.ready(), **dict.fromkeys(names, 1))
    print_memory(f"a gateway of {len(names)} sensors", gateway)

    lists.add_building(FIRST_BUILDINGS_SENSORS)
    timed("import with a building more", *import_command)
    timed("apply", "apply", site.campus_file, "--dir", site.dir)
    print(f"{len(bundles_of(site) - before)} bundles were written")
    gateway.logged("version 2")
    print_memory("the gateway after the edit", gateway)
    cleanup.close()
    if installs:
        (folder / "ssh").write_text(SSH)
        (folder / "ssh").chmod(0o755)
        timed("install", "install", "--dir", site.dir, status=int(buildings >= 99),
              path=f"{folder}:{os.environ['PATH']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buildings", type=int, default=5000)
    parser.add_argument("--sensors", type=int, default=1_000_000)
    parser.add_argument("--install", action="store_true", help="also time the first install, for minutes")
    arguments = parser.parse_args()
    random.seed(1)
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as cleanup:
        measure(cleanup, Path(scratch), arguments.buildings, arguments.sensors, arguments.install)


if __name__ == "__main__":
    main()
