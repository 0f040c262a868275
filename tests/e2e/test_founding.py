"""A deployment's directory lets replicas begin a log only once."""
import json
import os
import shutil
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from harness import Cluster, grove, own_loopback, small_campus, wait_until, with_addresses


def marks(site: Cluster) -> int:
    bundles = [json.loads(file.read_text())["files"] for file in site.dir.glob("bundles/*.bundle")]
    paths = [*site.dir.glob("replicas/*/data/*"), *(Path(path) for files in bundles for path in files)]
    return [path.name for path in paths].count("founder")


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
    assert "--new" in site.run("init", site.campus_file).stdout and marks(site) == 0
    site.run("init", site.campus_file, "--new")
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.send_and_check(range(3))
    assert "has run" in site.run("init", site.campus_file, "--new", check=False).stderr and marks(site) == 0


@pytest.mark.parametrize("command", ["status", "sensors", "apply", "rotate"])
def test_the_marks_go_with_the_first_answer(clusters: Clusters, machines: Machines, command: str) -> None:
    addresses = {"collector": own_loopback(0), "f1": own_loopback(1)}
    site = clusters.prepare({**small_campus(floors=1), "addresses": addresses})
    site.run("init", site.campus_file, "--replicas", 1)
    site.run("status", check=False)
    assert marks(site) == 2
    machines.start(site.dir / "replicas/1")
    arguments = {"apply": [str(site.campus_file)], "rotate": ["bus1"]}.get(command, [])

    def removes_them() -> bool:
        assert f"{own_loopback(0)}.bundle" not in site.run(command, *arguments, check=False).stdout
        return marks(site) == 0

    wait_until(removes_them, "the marks to go")
    assert f"{own_loopback(0)}.bundle" not in site.run("apply", site.campus_file).stdout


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


def test_the_marks_go_once_they_are_all_installed(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.prepare(with_addresses(small_campus(floors=1)))
    site.run("init", site.campus_file)
    site.prefix = ["env", f"PATH={tmp_path}:{os.environ['PATH']}"]
    ssh = tmp_path / "ssh"
    for unreachable, left in (own_loopback(2), 6), ("none", 0):
        ssh.write_text(f'#!/bin/sh\ncat > /dev/null\n[ "$4" != {unreachable} ]\n')
        ssh.chmod(0o755)
        site.run("install", check=False)
        assert marks(site) == left
    assert site.run("install").stdout == "Every machine has its bundle.\n"
