"""grove init: nodes that are started by hand, each from a copy of its own folder."""
import json
import re
import shutil
import signal
import stat
import subprocess
from pathlib import Path

import pytest

from clusters import Clusters, Machines
from harness import (GROVE, STORED_SAMPLES, Cluster, Json, grove, kernel_links_available, own_loopback,
                     small_campus, wait_until, with_addresses)


def test_copied_folders_run_the_job_and_take_an_edit(clusters: Clusters, machines: Machines) -> None:
    site = clusters.prepare(with_addresses(small_campus(floors=2)))
    site.run("init", site.campus_file)
    for secret in [*site.dir.rglob("*key*"), *site.dir.rglob("*.token"), *site.dir.glob("bundles/*")]:
        assert stat.S_IMODE(secret.stat().st_mode) & 0o077 == 0, secret
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    site.send_and_check(range(0, 3))

    site.campus_file.write_text(json.dumps(with_addresses(small_campus(floors=3))))
    assert re.findall(r"grove-relay@(\w+)", site.run("apply", site.campus_file).stdout) == ["f1", "f2", "f3"]
    for relay in ("f1", "f2"):
        shutil.copy(site.dir / "relays" / relay / "settings.json", machines.root / relay)
        machines.processes[relay].send_signal(signal.SIGHUP)
    machines.start(site.dir / "relays/f3")
    wait_until(lambda: site.status()["ready"], "the new relay to join")
    site.send_and_check(range(3, 6))


def test_the_first_folders_are_no_backup_and_destroy_no_log(clusters: Clusters, machines: Machines,
                                                            tmp_path: Path) -> None:
    campus = with_addresses(small_campus(floors=1))
    campus["addresses"]["collector-4"] = own_loopback(9)
    site = clusters.prepare(campus)
    site.run("init", site.campus_file, "--replicas", 4)
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.first_status()
    site.send_and_check(range(3))
    results = site.final_results(2)
    assert "holds no log" in site.run("backup", tmp_path / "backup", check=False).stderr

    for folder in site.dir.glob("replicas/*"):
        machines.processes[folder.name].send_signal(signal.SIGSTOP)
        shutil.copytree(folder, machines.root / folder.name, dirs_exist_ok=True)
        machines.processes[folder.name].kill()
    for folder in site.dir.glob("replicas/*"):
        machines.restart(folder.name)
    assert site.final_results(2) == results


def lone_replica(clusters: Clusters, host: str) -> Cluster:
    addresses = {"collector": host, "f1": own_loopback(1)}
    site = clusters.prepare({**small_campus(floors=1), "addresses": addresses})
    site.run("init", site.campus_file, "--replicas", 1)
    return site


@pytest.fixture
def from_0_2_0(clusters: Clusters, machines: Machines) -> Cluster:
    """Its replica has the first log of that release, and has saved three rounds in a copy of its folder."""
    site = lone_replica(clusters, own_loopback(0))
    shutil.rmtree(site.dir / "replicas/1/data")
    shutil.unpack_archive(STORED_SAMPLES / "first_log_0_2_0.tar.xz", site.dir / "replicas/1")
    for folder in ("replicas/1", "relays/f1"):
        machines.start(site.dir / folder)
    wait_until(lambda: site.run("found", check=False).returncode == 0, "the replica")
    site.send_and_check(range(3))
    machines.processes["1"].terminate()
    machines.processes["1"].wait()
    return site


def test_after_an_upgrade_the_folders_destroy_no_log(from_0_2_0: Cluster, machines: Machines) -> None:
    site = from_0_2_0
    site.run("init", site.dir / "campus.as-written.json")
    shutil.copytree(site.dir / "replicas/1", machines.root / "1", dirs_exist_ok=True)
    machines.restart("1")
    assert [row["count"] for row in site.final_results(2)] == [2, 2, 2]


@pytest.mark.parametrize("ran_under_an_old_release", [False, True])
def test_a_replica_stops_if_a_first_log_was_copied_over_its_own(from_0_2_0: Cluster, machines: Machines,
                                                                ran_under_an_old_release: bool) -> None:
    home = machines.root / "1"
    if ran_under_an_old_release:
        next(home.glob("data/disk-*")).unlink()
        (home / "data/blocks").rename(home / "data/results")
    shutil.copytree(from_0_2_0.dir / "replicas/1", home, dirs_exist_ok=True)
    for _ in range(2):
        done = subprocess.run([machines.programs["1"], home / "settings.json"], capture_output=True,
                              text=True, timeout=30)
        assert done.returncode == 1 and "two histories" in done.stderr


def test_an_upgrade_keeps_the_log_of_a_replica_that_runs_in_the_directory(from_0_2_0: Cluster,
                                                                          machines: Machines) -> None:
    site, data = from_0_2_0, from_0_2_0.dir / "replicas/1/data"
    shutil.rmtree(data)
    shutil.move(machines.root / "1/data", data)
    site.run("init", site.campus_file)
    shutil.move(data, machines.root / "1/data")
    machines.restart("1")
    assert [row["count"] for row in site.final_results(2)] == [2, 2, 2]


@pytest.mark.skipif(not kernel_links_available(), reason="it needs root and namespaces")
@pytest.mark.parametrize("host, listens_on", [("db3", "0.0.0.0"), ("localhost", "127.0.0.1"),
                                              ("127.0.1.1", "127.0.1.1")])
def test_a_machines_own_name_is_not_taken_for_loopback(clusters: Clusters, tmp_path: Path, host: str,
                                                       listens_on: str) -> None:
    site = lone_replica(clusters, host)
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 db3\n")
    script = ('ip link set lo up; mount --bind "$1" /etc/hosts; "$2" "$3" & trap "kill $!" EXIT; '
              "until ss -ltnH | grep -q :7401; do kill -0 $!; sleep 0.05; done; ss -ltnH")
    sockets = subprocess.check_output(
        ["unshare", "--mount", "--net", "sh", "-ec", script, "sh", tmp_path / "hosts",
         GROVE.with_name("grove-collector"), site.dir / "replicas/1/settings.json"], text=True, timeout=30)
    assert {line.split()[3] for line in sockets.splitlines()} == {f"{listens_on}:7400", f"{listens_on}:7401"}


@pytest.mark.parametrize("change, cause", [
    ({"f2": None}, 'no entry for "f2"'),
    ({"f2": "gate:http"}, 'the address of "f2"'),
    ({"f2": "gate:70000"}, 'the address of "f2"'),
    ({"f2": "gate:7401", "collector-1": "gate"}, "would both listen"),
    ({"f9": "gate"}, '"f9"'),
])
def test_wrong_addresses_are_named(clusters: Clusters, change: Json, cause: str) -> None:
    campus = with_addresses(small_campus())
    changed = {**campus["addresses"], **change}
    campus["addresses"] = {name: address for name, address in changed.items() if address}
    site = clusters.prepare(campus)
    assert cause in site.run("init", site.campus_file, check=False).stderr
    assert not site.dir.exists()


@pytest.mark.parametrize("change, cause", [
    ({"segments": ["bus9*"]}, "no segment 'bus9*'"),
    ({"host": ""}, '"host" must be'),
    ({"name": "a_20b"}, "would have one unit"),
    ({"name": "a b"}, "another gateway has that name"),
])
def test_wrong_gateways_are_named(clusters: Clusters, change: Json, cause: str) -> None:
    gateway: Json = {"name": "a b", "host": "gate", "segments": ["bus*"], "options": ["--influx", "8086"]}
    gateways = [gateway, {**gateway, "name": "second", **change}]
    site = clusters.prepare({**with_addresses(small_campus()), "gateways": gateways})
    assert cause in site.run("init", site.campus_file, check=False).stderr
    assert not site.dir.exists()


def test_a_bundle_that_was_cut_short_is_refused(clusters: Clusters) -> None:
    site = clusters.prepare(with_addresses(small_campus()))
    site.run("init", site.campus_file)
    half = next(site.dir.glob("bundles/*")).read_text()[:900]
    assert "damaged" in grove("install", "-", stdin=half, check=False).stderr
