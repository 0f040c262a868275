"""A deployment's directory lets replicas begin a log only once."""
import json
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from clusters import Clusters, Machines
from harness import (GROVE, STORED_SAMPLES, Cluster, grove, own_loopback, small_campus,
                     wait_until, with_addresses)
from wrong_clocks import with_clock


def init(clusters: Clusters, replicas: int = 3) -> Cluster:
    campus = with_addresses(small_campus(floors=1))
    if replicas == 1:
        campus["addresses"] = {"collector": own_loopback(0), "f1": own_loopback(1)}
    site = clusters.prepare(campus)
    site.run("init", site.campus_file, "--replicas", replicas)
    return site


def copy_of(site: Cluster, *options: str) -> Cluster:
    subprocess.run(["cp", "--archive", *options, site.dir, site.dir.with_name("copy")], check=True)
    return Cluster(site.dir.with_name("copy"), site.campus_file)


def stop_all(machines: Machines) -> None:
    for process in machines.processes.values():
        process.kill()
        process.wait()


def start_new_machines(site: Cluster, machines: Machines) -> None:
    stop_all(machines)
    shutil.rmtree(machines.root, ignore_errors=True)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)


def assert_founds_nothing(site: Cluster) -> None:
    wait_until(lambda: "The replicas are empty" in site.run("status", check=False).stderr, "every replica")
    wait_until(lambda: "no replica holds a log" in site.run("status").stdout, "the replicas to meet")
    assert site.status()["replica"]["term"] == 0


@pytest.mark.parametrize("replicas", [1, 3])
def test_machines_that_are_all_replaced_from_the_oldest_copy_wait_for_the_restore(
    clusters: Clusters, machines: Machines, tmp_path: Path, replicas: int
) -> None:
    site = init(clusters, replicas)
    copy = copy_of(site)
    start_new_machines(site, machines)
    site.first_status()
    site.send_and_check(range(3))
    results = site.final_results(2)

    def backs_up() -> bool:
        shutil.rmtree(tmp_path / "backup", ignore_errors=True)
        settings = machines.root / "1/settings.json"
        return grove("backup", tmp_path / "backup", "--settings", settings, check=False).returncode == 0

    wait_until(backs_up, "a backup of a replica that has caught up")
    start_new_machines(copy, machines)
    copy.run("init", site.campus_file)
    assert_founds_nothing(copy)
    assert "has had a log" in site.run("found", check=False).stderr
    assert site.status()["replica"]["term"] == 0
    shutil.rmtree(site.dir)
    shutil.copytree(copy.dir, site.dir)
    assert_founds_nothing(site)

    stop_all(machines)
    for folder in site.dir.glob("replicas/*"):
        grove("restore", tmp_path / "backup", "--settings", machines.root / folder.name / "settings.json")
    for name in machines.processes:
        machines.restart(name)
    assert site.final_results(2) == results


@pytest.mark.parametrize("release", ["0.2.0", "0.7.0"])
def test_the_first_bundle_of_an_earlier_release_founds_nothing(clusters: Clusters, machines: Machines,
                                                               release: str) -> None:
    site = init(clusters, 1)
    data = site.dir / "replicas/1/data"
    shutil.rmtree(data)
    if release == "0.2.0":
        shutil.unpack_archive(STORED_SAMPLES / "first_log_0_2_0.tar.xz", data.parent)
    else:
        data.mkdir()
        (data / "founder").touch()
    start_new_machines(site, machines)
    assert_founds_nothing(site)


@pytest.mark.parametrize("doubt", ["a copy", "hard links", "an old snapshot"])
def test_a_directory_in_doubt_founds_when_told_to_and_only_once(clusters: Clusters, machines: Machines,
                                                                tmp_path: Path, doubt: str) -> None:
    site = init(clusters)
    if doubt == "an old snapshot":
        site.prefix = ["env", "NO_FAKE_STAT=1", *with_clock(tmp_path / "clock", "+2d")]
    else:
        site = copy_of(site, *(["--link"] if doubt == "hard links" else []))
    start_new_machines(site, machines)
    assert_founds_nothing(site)
    assert "Founded" in site.run("found").stdout
    Cluster(site.dir, site.campus_file).send_and_check(range(3))
    assert "already" in site.run("found").stdout
    assert len(site.final_results(2)) == 3
    start_new_machines(site, machines)
    wait_until(lambda: "has had a log" in site.run("found", check=False).stderr, "the refusal")
    assert site.status()["replica"]["term"] == 0


@pytest.mark.parametrize("command", ["status", "results", "sensors", "apply", "rotate"])
def test_a_directory_that_has_met_the_log_of_its_copy_founds_no_other(clusters: Clusters, machines: Machines,
                                                                      command: str) -> None:
    site = init(clusters, 1)
    copy = copy_of(site)
    start_new_machines(site, machines)
    wait_until(lambda: copy.run("found", check=False).returncode == 0, "the founding")
    arguments = {"apply": [str(site.campus_file)], "rotate": ["bus1"]}.get(command, [])
    wait_until(lambda: site.run(command, *arguments, check=False).returncode == 0, "an answer")
    start_new_machines(site, machines)
    wait_until(lambda: "no replica holds a log" in site.run("status", check=False).stdout, "an empty replica")
    assert "has had a log" in site.run("found", check=False).stderr


def test_the_status_founds_nothing(clusters: Clusters, machines: Machines) -> None:
    site = init(clusters, 1)
    start_new_machines(site, machines)
    assert_founds_nothing(site)


@pytest.mark.parametrize("others_lose", ["their log files", "their disks", "all but their terms"])
def test_a_replica_that_has_lost_only_its_log_files_founds_nothing(clusters: Clusters, machines: Machines,
                                                                   others_lose: str) -> None:
    site = init(clusters)
    start_new_machines(site, machines)
    site.first_status()
    site.send_and_check(range(3))
    stop_all(machines)
    for file in list(machines.root.rglob("*.log")):
        file.unlink()
    if others_lose == "all but their terms":
        for file in [*machines.root.rglob("synced"), *machines.root.rglob("*.checkpoint")]:
            file.unlink()
    if others_lose == "their disks":
        for data in list(machines.root.glob("[23]/data")):
            shutil.rmtree(data)
    for name in machines.processes:
        machines.restart(name)

    def outcome() -> list[str]:
        return re.findall("no replica holds a log|leader in term", site.run("status", check=False).stdout)

    assert set(wait_until(outcome, "the replicas to meet")) == {"no replica holds a log"}
    refusal = site.run("found", check=False)
    assert "has had a log" in (refusal.stdout if others_lose == "all but their terms" else refusal.stderr)
    assert set(outcome()) == {"no replica holds a log"}

    stop_all(machines)
    bootstrap = ("bootstrap", "collector-1", "--settings", machines.root / "1/settings.json")
    assert "keeps results of the earlier history" in grove(*bootstrap, check=False).stderr
    for blocks in list(machines.root.rglob("blocks")):
        shutil.rmtree(blocks)
    grove(*bootstrap)
    for name in machines.processes:
        machines.restart(name)
    site.send_and_check(range(3))


def test_no_log_is_founded_while_a_replica_is_away(clusters: Clusters, machines: Machines) -> None:
    site = init(clusters)
    for folder in "replicas/1", "replicas/2", "relays/f1":
        machines.start(site.dir / folder)
    wait_until(lambda: site.run("status", check=False).stdout.count("in term 0") == 2, "two replicas")
    assert "does not answer" in site.run("found", check=False).stderr
    machines.start(site.dir / "replicas/3")
    site.first_status()
    site.send_and_check(range(3))


def test_a_replica_that_runs_in_the_directory_uses_up_its_mark(clusters: Clusters,
                                                               machines: Machines) -> None:
    site = init(clusters, 1)
    machines.processes["1"] = subprocess.Popen([GROVE.with_name("grove-collector"),
                                                site.dir / "replicas/1/settings.json"])
    machines.start(site.dir / "relays/f1")
    assert set(site.send([(0, "f1-t.0", 1)]).values()) == {"saved"}
    stop_all(machines)
    assert not list(site.dir.glob("replicas/1/data/founder*"))


def test_an_address_is_corrected_before_the_first_start(clusters: Clusters, machines: Machines) -> None:
    campus = with_addresses(small_campus(floors=1))
    typo = {**campus["addresses"], **{f"collector-{n}": own_loopback(10 + n) for n in (1, 2, 3)}}
    site = clusters.prepare({**campus, "addresses": typo})
    site.run("init", site.campus_file)
    site.campus_file.write_text(json.dumps(campus))
    assert "restore" not in site.run("init", site.campus_file).stdout
    start_new_machines(site, machines)
    site.first_status()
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


def fake_ssh(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "ssh").write_text("#!/bin/sh\ncat > /dev/null; echo started\n")
    (tmp_path / "ssh").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")


def shows_listings(folder: Path) -> bool:
    os.utime(folder, (0, folder.stat().st_mtime))
    os.listdir(folder)
    return folder.stat().st_atime != 0


@pytest.mark.parametrize("keeps_access_times", [True, False])
def test_an_install_on_replaced_machines_founds_no_second_log(
        clusters: Clusters, machines: Machines, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
        keeps_access_times: bool) -> None:
    fake_ssh(tmp_path, monkeypatch)
    site = init(clusters, 1)
    if not keeps_access_times:
        subprocess.run(f"chattr +A {shlex.quote(str(site.dir / 'uncopied'))}", shell=True, check=False)
    copy = copy_of(site)
    start_new_machines(site, machines)
    wait_until(lambda: copy.run("found", check=False).returncode == 0, "the founding")
    start_new_machines(site, machines)
    wait_until(lambda: "no replica holds a log" in site.run("status", check=False).stdout, "an empty replica")
    site.run("install", check=False)
    assert site.status()["replica"]["term"] == 0


def test_an_install_founds_the_log_of_a_directory_without_copies(
        clusters: Clusters, machines: Machines, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    fake_ssh(tmp_path, monkeypatch)
    site = init(clusters, 1)
    start_new_machines(site, machines)
    assert_founds_nothing(site)
    assert ("Founded" if shows_listings(tmp_path) else "grove found") in site.run("install").stderr


def test_an_install_waits_for_replicas_that_are_slow_to_start(
        clusters: Clusters, machines: Machines, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    fake_ssh(tmp_path, monkeypatch)
    site = init(clusters)
    with subprocess.Popen([GROVE, "install", "--dir", site.dir], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True) as install:
        assert install.stdout and "Every machine has its bundle.\n" in install.stdout
        start_new_machines(site, machines)
        said = install.communicate()[1]
    assert ("Founded" if shows_listings(tmp_path) else "The replicas are empty") in said
