"""A retired gateway returns after a restore, while the relay of one of its segments is down."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, QUICK, Gateway
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from site_steps import apply, await_round, campus_of, pause, put


def test_it_sends_that_segments_readings_through_another(cleanup: ExitStack, clusters: Clusters,
                                                         tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, "--spool", tmp_path / "spool", segment="*"))
    gateway.fully_ready()
    site.run("backup", tmp_path / "backup")
    await_round(site, 2)
    put(gateway, x=7, y=8)
    wait_until(lambda: values(site, "x") and values(site, "y"), "their delivery")
    gateway.crash()
    site.run("retire", "--segment", "a", "--segment", "b")
    site.fault("kill", "r-b")
    restore(site, tmp_path / "backup", False)
    gateway.start()
    wait_until(lambda: (values(site, "x"), values(site, "y")) == ([7], [8]), "both readings")
    wait_until(lambda: (tmp_path / "spool/former-journal").exists(), "it to begin anew")
    assert not (tmp_path / "spool/undelivered.csv").exists()


def test_so_it_does_if_an_edit_removes_the_silent_segment_first(cleanup: ExitStack, clusters: Clusters,
                                                                tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="*")).fully_ready()
    site.run("backup", tmp_path / "backup")
    await_round(site, 2)
    put(gateway, x=7, y=8)
    wait_until(lambda: values(site, "x") and values(site, "y"), "their delivery")
    gateway.crash()
    site.run("retire", "--segment", "a", "--segment", "b")
    apply(site, campus_of({"a": ["x"]}))
    restore(site, tmp_path / "backup", False)
    site.first_status()
    apply(site, campus_of({"a": ["x"]}))
    site.fault("kill", "r-a")
    gateway.start()
    pause(12)  # It hears of its retirement by the API, and of nothing else.
    site.fault("start", "r-a")
    wait_until(lambda: (values(site, "x"), values(site, "y")) == ([7], [8]), "both readings")
