"""grove init: nodes that are started by hand, each from a copy of its own folder."""
import json
import re
import shutil
import signal
import stat
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from harness import Json, grove, own_loopback, small_campus, wait_until, with_addresses


def test_copied_folders_run_the_job_and_take_an_edit(clusters: Clusters, machines: Machines) -> None:
    site = clusters.prepare(with_addresses(small_campus(floors=2)))
    site.run("init", site.campus_file)
    for secret in [*site.dir.rglob("*key*"), *site.dir.rglob("*.token"), *site.dir.glob("bundles/*")]:
        assert stat.S_IMODE(secret.stat().st_mode) & 0o077 == 0, secret
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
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
