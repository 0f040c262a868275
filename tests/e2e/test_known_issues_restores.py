"""Open faults of restores."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from grove_client import Sender
from harness import Cluster, wait_until
from site_steps import apply, await_round, campus_of, pause, put
from test_gateway_ownership import serving


def restore(site: Cluster, backup: Path) -> None:
    site.fault("kill", "collector-1")
    site.run("restore", backup)
    site.fault("start", "collector-1")


@pytest.mark.xfail(reason="nothing shows that a sender's restored lease had been closed", strict=False)
def test_a_binding_sender_that_closed_after_the_backup_can_start_again(
    clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    with Sender(site.dir, ["x"], binding=True):
        site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup")
    Sender(site.dir, ["x"], binding=True, attach_timeout_s=40).close()


@pytest.mark.xfail(reason="nothing shows that a gateway was retired after the backup", strict=False)
def test_no_round_waits_for_a_gateway_that_was_retired_after_the_backup(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    site.run("backup", tmp_path / "backup")
    gateway.crash()
    site.run("retire", "--segment", "a")
    restore(site, tmp_path / "backup")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    wait_until(lambda: site.status()["sensors"]["expected"] == 0, "the retirement to hold", 35)


@pytest.mark.xfail(reason="the history of deliveries does not follow a sensor to its new id", strict=False)
def test_a_timely_held_value_counts_after_a_restore_to_its_former_id(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"a": ["x"]}, 100, {"hold_s": 3600})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a"))
    put(gateway, x=1)
    await_round(site, 5)
    late_ms = now_ms()
    await_round(site, 20)
    site.run("backup", tmp_path / "backup")
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "elsewhere"
    apply(site, campus)
    gateway.logged("(?s)given up.*granted 1 sensors")
    restore(site, tmp_path / "backup")
    gateway.logged("the lease was ended")
    site.run("apply", site.campus_file)
    put(gateway, x=3)
    assert gateway.write(f"x value=2 {late_ms}") == 204


@pytest.mark.xfail(reason="a lost lease's undelivered repeats are dropped", strict=False)
def test_an_outage_is_filled_with_held_values_after_their_lease_was_lost(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    held = {"hold_s": 3600}
    site = clusters.up(campus_of({"a": ["x"]}, 100, held), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a"))
    put(gateway, x=1)
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"a": ["x", "y"]}, 100, held))
    gateway.logged("granted 2 sensors")
    first = await_round(site, 5) + 10
    site.fault("kill", "collector-1")
    for value in 2, 3, 4:
        put(gateway, x=value)
        pause(1.5)
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    gateway.logged("the lease was ended")
    site.run("apply", site.campus_file)
    rounds = ("--tag", "id=x", "--from", first, "--to", first + 15)
    wait_until(lambda: [row["count"] for row in site.results(*rounds)] == [1] * 15, "the repeats", 8)
