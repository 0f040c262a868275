"""Replicas begin a log only when the operator says that the deployment is new."""
import json
import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from fleet import Fleet
from harness import Cluster, grove, own_loopback, small_campus, wait_until, with_addresses


def waits_for_a_log(site: Cluster) -> bool:
    return "no replica holds a log" in site.run("status", check=False).stdout


def test_machines_that_are_all_replaced_wait_for_the_restore(clusters: Clusters, machines: Machines,
                                                             tmp_path: Path) -> None:
    site = clusters.prepare(with_addresses(small_campus(floors=1)))
    site.run("init", site.campus_file)
    folders = [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]
    for folder in folders:
        machines.start(folder)
    site.send_and_check(range(3))
    results = site.final_results(2)

    def backs_up() -> bool:
        shutil.rmtree(tmp_path / "backup", ignore_errors=True)
        settings = machines.root / "1/settings.json"
        return grove("backup", tmp_path / "backup", "--settings", settings, check=False).returncode == 0

    wait_until(backs_up, "a backup of a replica that has caught up")

    def stop_all() -> None:
        for process in machines.processes.values():
            process.kill()
            process.wait()

    stop_all()
    shutil.rmtree(machines.root)
    for replica in site.dir.glob("replicas/*"):
        (replica / "data/founder").touch()  # As in the folders of earlier releases.
    for folder in folders:
        machines.start(folder)
    wait_until(lambda: waits_for_a_log(site), "the replicas to ask for a restore")

    stop_all()
    for number in "123":
        grove("restore", tmp_path / "backup", "--settings", machines.root / number / "settings.json")
    for folder in folders:
        machines.restart(folder.name)
    assert site.final_results(2) == results


def test_an_address_is_corrected_before_the_first_start(clusters: Clusters, machines: Machines) -> None:
    campus = with_addresses(small_campus(floors=1))
    typo = {**campus["addresses"], **{f"collector-{n}": own_loopback(10 + n) for n in (1, 2, 3)}}
    site = clusters.prepare({**campus, "addresses": typo})
    site.run("init", site.campus_file)
    site.campus_file.write_text(json.dumps(campus))
    assert "--new" in site.run("init", site.campus_file).stdout
    for folder in [site.dir / "replicas/1", *site.dir.glob("relays/*")]:
        machines.start(folder)
    for number in "23":
        machines.start(site.dir / "replicas" / number, founds=False)
    site.send_and_check(range(3))


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
def test_a_repair_leaves_its_files_to_the_replicas_user(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(small_campus(floors=1), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    site.down()
    data, nobody = site.dir / "data/collector-1", 65534
    os.chown(data.parent, nobody, nobody)

    def owners() -> set[tuple[int, int]]:
        return {(file.stat().st_uid, file.stat().st_gid) for file in [data, *data.rglob("*")]}

    for command in ["restore", str(tmp_path / "backup")], ["bootstrap", "collector-1"]:
        shutil.rmtree(data)
        site.run(*command)
        assert owners() == {(nobody, nobody)}
    site.run("restore", tmp_path / "backup")
    assert owners() == {(nobody, nobody)}


def test_the_first_install_can_be_repeated_for_a_replacement(clusters: Clusters, cleanup: ExitStack,
                                                             package: Path, tmp_path: Path) -> None:
    host = own_loopback(0)
    fleet = Fleet(cleanup, tmp_path / "fleet", [host])
    addresses = {"collector": host, "f1": f"{host}:7500"}
    site = clusters.prepare({**small_campus(floors=1), "addresses": addresses})
    site.prefix = ["env", f"PATH={fleet.path}"]
    machine = fleet.machines[host]
    shutil.copy(package, machine.root / "var/cache/grove.deb")
    machine.run("dpkg", "--install", "/var/cache/grove.deb")
    site.run("init", site.campus_file, "--replicas", 1)

    def refusals() -> int:
        return machine.run("journalctl").stdout.count("holds no log")

    site.run("install", check=False)
    wait_until(refusals, "the replica to refuse")
    site.run("install", "--new")
    site.send_and_check(range(3))
    bundle = site.dir / f"bundles/{host}.bundle"
    machine.run("grove", "install", "--new", "-", stdin=bundle.read_text())
    assert [row["count"] for row in site.final_results(2)] == [2, 2, 2]

    machine.run("systemctl", "stop", "grove-collector@1")
    machine.run("rm", "-r", "/var/lib/grove/replicas")
    bundle.with_suffix(".installed").unlink()
    before = refusals()
    site.run("install", "--new", check=False)
    wait_until(lambda: refusals() > before, "the replacement to refuse")
