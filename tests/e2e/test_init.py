"""grove init: nodes that are started by hand, each from a copy of its own folder."""
import json
import shutil
import signal
import stat
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from harness import Json, own_loopback, small_campus, wait_until, with_addresses


def test_copied_folders_run_the_job_and_take_an_edit(clusters: Clusters, machines: Machines) -> None:
    site = clusters.prepare(with_addresses(small_campus(floors=2)))
    site.run("init", site.campus_file)
    for secret in [*site.dir.rglob("*key*"), *site.dir.rglob("*.token")]:
        assert stat.S_IMODE(secret.stat().st_mode) & 0o077 == 0, secret
    for folder in [*site.dir.glob("replicas/*"), *site.dir.glob("relays/*")]:
        machines.start(folder)
    site.send_and_check(range(0, 3))

    site.campus_file.write_text(json.dumps(with_addresses(small_campus(floors=3))))
    to_copy = [Path(line.strip()) for line in site.run("apply", site.campus_file).stdout.splitlines()[2:]]
    assert [settings.parent.name for settings in to_copy] == ["f1", "f2", "f3"]
    for settings in to_copy[:2]:
        shutil.copy(settings, machines.root / settings.parent.name)
        machines.processes[settings.parent.name].send_signal(signal.SIGHUP)
    machines.start(to_copy[2].parent)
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
