"""Held values count through a restore that undoes an edit."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from plain_restores import restore
from site_steps import apply, await_round, campus_of, pause, put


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
    gateway.logged("(?s)version 2.*granted 1 sensors")
    restore(site, tmp_path / "backup")
    gateway.logged("was restored")
    site.run("apply", site.campus_file)
    put(gateway, x=3)
    assert gateway.write(f"x value=2 {late_ms}") == 204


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
    gateway.logged("was restored")
    site.run("apply", site.campus_file)
    rounds = ("--tag", "id=x", "--from", first, "--to", first + 15)
    wait_until(lambda: [row["count"] for row in site.results(*rounds)] == [1] * 15, "the repeats", 8)
