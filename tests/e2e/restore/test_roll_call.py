"""The first moments after a restore."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from gateway_steps import serving
from harness import wait_until
from site_steps import apply, await_round, campus_of, put


def test_a_gateway_serves_on_while_its_new_segment_waits(cleanup: ExitStack, clusters: Clusters,
                                                         tmp_path: Path) -> None:
    campus = campus_of({"a": ["x"], "new": ["y"]})
    campus["segments"][1]["relays"] = ["r-a"]
    site = clusters.up({**campus, "segments": campus["segments"][:1]}, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="*"))
    site.run("backup", tmp_path / "backup")
    site.fault("kill", "r-a")  # So the gateway gets no seat in the history that is lost.
    apply(site, campus)
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    site.fault("start", "r-a")
    put(gateway, x=1)
    wait_until(lambda: readable(site) == 1, "the reading", 8)
    apply(site, campus)
    gateway.logged("new: the collector was restored")
    await_round(site, 10)
    assert gateway.write(f"x value=2 {now_ms()}") == 204


def test_a_segment_that_is_new_since_the_restore_is_served_at_once(cleanup: ExitStack, clusters: Clusters,
                                                                   tmp_path: Path) -> None:
    campus = campus_of({"a": ["x"], "new": ["y"]})
    campus["segments"][1]["relays"] = ["r-a"]
    site = clusters.up({**campus, "segments": campus["segments"][:1]}, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="*"))
    site.run("backup", tmp_path / "backup")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    put(gateway, x=1)
    wait_until(lambda: readable(site) == 1, "the reading", 8)
    apply(site, campus)
    gateway.logged("new: the collector granted")
    assert "new: the collector was restored" not in gateway.log_file.read_text()
    await_round(site, 10)
    assert gateway.write(f"x value=2 {now_ms()}", f"y value=3 {now_ms()}") == 204
