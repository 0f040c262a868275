"""A real deployment without systemd, whose nodes each run from a copy of their folder."""
import json
import re
import shutil
import signal
from pathlib import Path

from clusters import Clusters, Machines
from gateway_harness import Gateway, now_ms, round_at
from harness import Cluster, Json, own_loopback, wait_until
from site_steps import campus_of, final_rows, put


def campus_at(*places: int) -> Json:
    """It has a replica at each of these loopback addresses."""
    addresses = {f"collector-{index + 1}": own_loopback(place) for index, place in enumerate(places)}
    return campus_of({"s": ["x"]}, addresses={**addresses, "r-s": own_loopback(0)})


def node_folders(site: Cluster) -> list[Path]:
    """Those that the bundles have."""
    units = [unit for file in site.dir.glob("bundles/*.bundle")
             for unit in json.loads(file.read_text())["units"]]
    return [site.dir / {"collector": "replicas", "relay": "relays"}[unit["program"]] / unit["instance"]
            for unit in units]


def deploy(clusters: Clusters, machines: Machines) -> Cluster:
    site = clusters.prepare(campus_at(1, 2, 3))
    site.run("init", site.campus_file)
    install(site, machines)
    site.first_status()
    return site


def destroy(machines: Machines, name: str) -> None:
    process = machines.processes.pop(name)
    process.kill()
    process.wait()
    shutil.rmtree(machines.root / name)


def install(site: Cluster, machines: Machines) -> None:
    """Does what `grove install` does."""
    folders = node_folders(site)
    for name in machines.processes.keys() - {folder.name for folder in folders}:
        destroy(machines, name)
    for folder in folders:
        if folder.name not in machines.processes:
            machines.start(folder)
            continue
        for file in filter(Path.is_file, folder.iterdir()):
            Path(shutil.copy(file, machines.root / folder.name / "draft")).replace(
                machines.root / folder.name / file.name)
        machines.processes[folder.name].send_signal(signal.SIGHUP)


def voters(site: Cluster) -> list[int]:
    return [one["number"] for one in site.status()["replica"]["replicas"] if one["votes"]]


def await_health(site: Cluster) -> None:
    def is_well() -> bool:
        text = site.run("status", check=False).stdout
        return text.count(" in term ") == len(site.api_urls()) and not re.search(
            "cannot reach|without a vote|release [^ ]*:", text)

    wait_until(is_well, "every replica to serve", 90)


def expect_readings(site: Cluster, gateway: Gateway, values: list[int]) -> None:
    """Writes the last value. The final results must then have each of them once, in order."""
    put(gateway, x=values[-1])
    assert [float(row["sum"]) for row in final_rows(site, 0, round_at(site, now_ms()) + 1)] == values
