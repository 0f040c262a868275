"""What the operator's tools do when machines change their addresses, leave and return."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters, Machines
from fleet import Machine
from gateway_harness import free_port
from harness import Cluster, Json, grove, own_loopback, wait_until
from site_steps import apply, campus_of


def lone_site(clusters: Clusters, machines: Machines, **fields: object) -> tuple[Cluster, Json]:
    addresses = {"collector": own_loopback(0), "r-a": own_loopback(1)}
    campus = campus_of({"a": ["x"]}, 100, None, addresses=addresses, **fields)
    site = clusters.prepare(campus)
    site.run("init", site.campus_file, "--replicas", 1)
    machines.start(site.dir / "replicas/1")
    machines.start(site.dir / "relays/r-a")
    site.first_status()
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica")
    return site, campus


def bundle_of(site: Cluster, host: str) -> Json:
    bundle: Json = json.loads((site.dir / f"bundles/{host}.bundle").read_text())
    return bundle


def test_a_lone_replica_that_moves_gets_a_new_key_and_founds_nothing(clusters: Clusters,
                                                                     machines: Machines) -> None:
    site, campus = lone_site(clusters, machines)
    before = bundle_of(site, own_loopback(0))["files"]
    campus["addresses"]["collector"] = own_loopback(9)
    apply(site, campus)
    after = bundle_of(site, own_loopback(9))["files"]
    assert before["replicas/1/key.pem"] != after["replicas/1/key.pem"]
    assert "replicas/1/data/founder" not in after


def test_a_relay_far_from_the_collector_makes_the_replicas_bundles_due(clusters: Clusters,
                                                                       machines: Machines) -> None:
    site, campus = lone_site(clusters, machines)
    addresses = {**campus["addresses"], "r-b": own_loopback(2)}
    grown = campus_of({"a": ["x"], "b": ["y"]}, 100, None, addresses=addresses)
    grown["links"][1].update(a="r-b", b="r-a")
    site.campus_file.write_text(json.dumps(grown))
    assert f"{own_loopback(0)}.bundle" in site.run("apply", site.campus_file).stdout


def test_no_replica_is_restored_where_its_bundle_is_made(clusters: Clusters, machines: Machines) -> None:
    site, _ = lone_site(clusters, machines)
    grove("backup", machines.root / "backup", "--settings", machines.root / "1/settings.json")
    before = sorted(site.dir.glob("replicas/1/data/*"))
    for command in ["restore", str(machines.root / "backup")], ["bootstrap", "collector-1"]:
        refusal = site.run(*command, check=False)
        assert refusal.returncode != 0 and "--settings" in refusal.stderr
    assert sorted(site.dir.glob("replicas/1/data/*")) == before


def test_a_machine_that_returns_gets_no_lower_version(clusters: Clusters, machines: Machines) -> None:
    gateway = {"name": "g", "host": "h", "segments": ["a"], "options": []}
    site, campus = lone_site(clusters, machines, gateways=[gateway])
    for _ in range(3):
        site.run("rotate", "--token", "api")
    apply(site, {**campus, "gateways": []})
    installed = bundle_of(site, "h")["campus_version"]
    (site.dir / "bundles/h.bundle").unlink()
    apply(site, campus)
    assert bundle_of(site, "h")["campus_version"] > installed


def test_a_machine_with_a_new_address_can_lose_its_units(cleanup: ExitStack, clusters: Clusters,
                                                         machines: Machines, package: Path,
                                                         tmp_path: Path) -> None:
    machine = Machine(cleanup, tmp_path / own_loopback(2))
    shutil.copy(package, machine.root / "var/cache/grove.deb")
    machine.run("dpkg", "--install", "/var/cache/grove.deb")
    site, campus = lone_site(clusters, machines)
    gateway = {"name": "g", "segments": ["a"], "options": ["--influx", free_port()]}
    for host in "first", "second":
        apply(site, {**campus, "gateways": [{**gateway, "host": host}]})
        machine.run("grove", "install", "-", stdin=json.dumps(bundle_of(site, host)))
    apply(site, campus)
    machine.run("grove", "install", "-", stdin=json.dumps(bundle_of(site, "second")))
    wait_until(lambda: not machine.units(), "the gateway to end")


def test_a_move_of_replicas_lends_no_date_to_an_edit_without_one(clusters: Clusters) -> None:
    """A restore brings such an edit back with the date of the next record, and a move's is round 0."""
    def records_after_move(place: int) -> list[str]:
        campus["addresses"]["collector"] = own_loopback(place)
        site.campus_file.write_text(json.dumps(campus))
        site.run("init", site.campus_file)
        return sorted(record.name for record in (site.dir / "edits").iterdir())

    campus = campus_of({"a": ["x"]}, addresses={"collector": own_loopback(0), "r-a": own_loopback(1)})
    site = clusters.prepare(campus)
    site.run("init", site.campus_file, "--replicas", 1)
    assert (records_after_move(2), records_after_move(3)) == (["2"], ["2", "3"])
    (site.dir / "edits/3").unlink()
    assert records_after_move(4) == ["2"]
