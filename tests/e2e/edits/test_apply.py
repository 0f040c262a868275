"""grove apply."""
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from clusters import Clusters
from harness import GROVE, Cluster, Json, grove, is_running, sensor_names, small_campus, wait_until


def apply(cluster: Cluster, campus: Json) -> str:
    cluster.campus_file.write_text(json.dumps(campus))
    said = cluster.run("apply", cluster.campus_file).stdout
    wait_until(lambda: cluster.status()["ready"], "every relay to be in the plan")
    return said


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_relays_links_and_sensors_come_and_go(clusters: Clusters, links: str) -> None:
    cluster = clusters.up(small_campus(floors=3), "--links", links)
    cluster.send_and_check(range(0, 5))
    old_results, old_nodes = cluster.final_results(4), cluster.nodes()
    assert "Nothing differs" in apply(cluster, small_campus(floors=3))

    grown = small_campus(floors=4, sensors=3)
    grown["links"][0]["mbps"] = 1
    assert "version 2" in apply(cluster, grown)
    assert all(cluster.nodes()[name] == node and is_running(node["pid"]) for name, node in old_nodes.items())
    cluster.send_and_check(range(5, 10))

    grown_nodes = cluster.nodes()
    assert "version 3" in apply(cluster, small_campus(floors=2))
    assert [name for name, node in grown_nodes.items() if not is_running(node["pid"])] == ["f3", "f4"]
    cluster.send_and_check(range(10, 15))

    cluster.down()
    cluster.up()
    assert cluster.final_results(4) == old_results
    cluster.send_and_check(range(15, 20))


def test_a_floor_without_a_source_holds_up_no_result(cluster: Cluster) -> None:
    old_floors = sensor_names(cluster.campus())
    apply(cluster, {**small_campus(floors=4), "grace_s": 3600})
    cluster.send((number, name, 1) for number in range(5) for name in old_floors)
    assert sum(row["count"] for row in cluster.final_results(4)) == 5 * len(old_floors)
    cluster.send_and_check(range(5, 10))


def test_a_running_source_loses_nothing_across_an_edit(cluster: Cluster) -> None:
    names, rounds = sensor_names(cluster.campus()), 400
    readings = cluster.dir.with_name("readings.csv")
    rows = (f"{number},{name},1\n" for number in range(rounds) for name in names)
    readings.write_text("round,sensor,value\n" + "".join(rows))
    edited = small_campus()
    edited["relays"].append("hub")
    edited["links"][0] = {"a": "hub", "b": "collector", "mbps": 100}
    edited["links"] += [{"a": "hub", "b": relay, "mbps": 100} for relay in ("f1", "f2")]
    with subprocess.Popen([GROVE, "send", readings, "--dir", cluster.dir, "--rate", "100"],
                          stdout=subprocess.PIPE, text=True) as send:
        try:
            cluster.final_results(5)
            apply(cluster, edited)
            verdicts = send.communicate(timeout=60)[0]
        finally:
            send.kill()
    assert verdicts.count(",saved\n") == rounds * len(names)
    totals = [(row["count"], row["sum"]) for row in cluster.final_results(rounds - 1)]
    assert totals == [(2, "2.00")] * rounds * 3


def test_a_wrong_file_changes_nothing(cluster: Cluster) -> None:
    wrong = small_campus()
    wrong["links"].append({"a": "f1", "b": "nowhere", "mbps": 1})
    cluster.campus_file.write_text(json.dumps(wrong))
    refused = cluster.run("apply", cluster.campus_file, check=False)
    assert refused.returncode != 0 and "nowhere" in refused.stderr
    assert cluster.status()["campus"]["version"] == 1


def files_of(cluster: Cluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in cluster.dir.rglob("*")
            if path.is_file() and path.relative_to(cluster.dir).parts[0] not in ("data", "logs")}


def test_a_dry_run_lists_the_changes_and_makes_none(cluster: Cluster) -> None:
    before = files_of(cluster)
    edited: Json = {**small_campus(floors=4, sensors=1), "retention_s": 60}
    edited["links"][0]["mbps"] = 1
    cluster.campus_file.write_text(json.dumps(edited))
    said = cluster.run("apply", cluster.campus_file, "--dry-run").stdout
    for change in ["would be at version 2", "retention_s: 0 -> 60", "relays added (1): f4",
                   "links changed (1): collector - f1", "links retired (1): collector - f3",
                   "segments added (1): bus4", "sensors retired (3): f1-t.1, f2-t.1, f3-t.1",
                   "needs --delete-results"]:
        assert change in said
    assert files_of(cluster) == before and cluster.status()["campus"]["version"] == 1


def test_only_an_edit_that_deletes_results_must_be_confirmed(cluster: Cluster) -> None:
    edits = [(7200, True), (9000, False), (3600, True), (0, False)]
    for version, (retention_s, deletes) in enumerate(edits, 1):
        cluster.campus_file.write_text(json.dumps({**small_campus(), "retention_s": retention_s}))
        if deletes:
            assert "--delete-results" in cluster.run("apply", cluster.campus_file, check=False).stderr
            assert f"would be at version {version + 1}" in cluster.run("apply", cluster.campus_file,
                                                                       "--dry-run").stdout
        said = cluster.run("apply", cluster.campus_file, *["--delete-results"] * deletes).stdout
        assert f"now at version {version + 1}" in said


def processes_of(cluster: Cluster) -> set[int]:
    found = subprocess.run(["pgrep", "-f", f"{cluster.dir}/.*/settings.json"], capture_output=True)
    return set(map(int, found.stdout.split()))


def expect_running_as_listed(cluster: Cluster, relays: list[str]) -> None:
    nodes = cluster.nodes()
    assert [name for name, node in nodes.items() if node["role"] == "relay"] == relays
    assert processes_of(cluster) == {node["pid"] for node in nodes.values()}


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_an_apply_that_died_before_its_last_step_is_repeated(clusters: Clusters, links: str) -> None:
    cluster = clusters.up(small_campus(floors=2), "--links", links)
    for step, floors in enumerate([4, 2]):
        unwritten = {path: path.read_bytes() for path in cluster.dir.glob("campus.*")}
        apply(cluster, small_campus(floors=floors))
        for path, content in unwritten.items():
            path.write_bytes(content)
        assert f"now at version {step + 2}" in apply(cluster, small_campus(floors=floors))
        expect_running_as_listed(cluster, cluster.campus()["relays"])
        cluster.send_and_check(range(step * 5, step * 5 + 5))


def die_amid_the_links(cluster: Cluster, campus: Json, tools: Path) -> None:
    """Runs `grove apply` with an `ip` that carries out two lines of its batch and then kills the caller."""
    (tools / "ip").write_text(f'#!/bin/sh\nsed 2q | {shutil.which("ip")} "$@"\nkill -9 $PPID\n')
    (tools / "ip").chmod(0o755)
    cluster.campus_file.write_text(json.dumps(campus))
    died = grove("apply", cluster.campus_file, "--dir", cluster.dir, check=False,
                 prefix=["env", f"PATH={tools}:{os.environ['PATH']}"])
    assert died.returncode == -9


@pytest.mark.parametrize("next_floors", [4, 2])
def test_an_apply_that_died_amid_the_links_is_repeated_or_undone(clusters: Clusters, tmp_path: Path,
                                                                 next_floors: int) -> None:
    cluster = clusters.up(small_campus(floors=2), "--links", "kernel")
    die_amid_the_links(cluster, small_campus(floors=4), tmp_path)
    apply(cluster, small_campus(floors=next_floors))
    expect_running_as_listed(cluster, cluster.campus()["relays"])
    cluster.send_and_check(range(5))


def test_a_lab_that_missed_an_edit_starts_and_then_takes_it(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up(small_campus(floors=2), "--links", "kernel")
    die_amid_the_links(cluster, small_campus(floors=4), tmp_path)
    cluster.down()
    assert "Run `grove apply`" in cluster.run("up", cluster.dir / "campus.as-written.json").stderr
    apply(cluster, small_campus(floors=4))
    cluster.send_and_check(range(5))
