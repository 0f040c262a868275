"""A collector that is lost with its addresses is restored at new ones."""
import json
import shutil
from pathlib import Path

from clusters import Clusters, Machines
from harness import grove, own_loopback, small_campus, wait_until
from site_steps import open_gate


def test_a_backup_is_restored_at_a_new_address(clusters: Clusters, machines: Machines,
                                               tmp_path: Path) -> None:
    campus = {**small_campus(floors=1), "addresses": {"collector": own_loopback(0), "f1": own_loopback(1)}}
    site = clusters.prepare(campus)
    site.run("init", site.campus_file, "--replicas", 1)
    for folder in "replicas/1", "relays/f1":
        machines.start(site.dir / folder)
    site.first_status()
    site.send_and_check(range(3))
    grove("backup", tmp_path / "backup", "--settings", machines.root / "1/settings.json")
    old_key = (machines.root / "1/key.pem").read_text()
    for name, process in machines.processes.items():
        process.kill()
        process.wait()
        shutil.rmtree(machines.root / name)

    moved = {**campus, "addresses": {"collector": own_loopback(9), "f1": own_loopback(1)}}
    site.campus_file.write_text(json.dumps({**moved, "grace_s": 61}))
    assert "runs another campus" in site.run("init", site.campus_file, check=False).stderr
    site.campus_file.write_text(json.dumps(moved))
    said = site.run("init", site.campus_file).stdout
    assert "`grove restore` a backup" in said and "has never run" in said
    assert (site.dir / f"bundles/{own_loopback(9)}.bundle").exists()
    assert (site.dir / "replicas/1/key.pem").read_text() != old_key
    assert not (site.dir / "replicas/1/data/founder").exists()

    new_machine = shutil.copytree(site.dir / "replicas/1", tmp_path / "new/replicas/1")
    grove("restore", tmp_path / "backup", "--settings", new_machine / "settings.json")
    machines.start(new_machine)
    machines.start(site.dir / "relays/f1")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica")
    site.run("apply", site.campus_file)
    open_gate(site)
    assert set(site.send([(3, "f1-t.0", 1)]).values()) == {"saved"}
    assert sum(row["count"] for row in site.results()) == 7
