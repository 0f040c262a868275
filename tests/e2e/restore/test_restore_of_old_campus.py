"""Restores of a backup whose campus, or whose history, is not the gateway's."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_copies import sums
from gateway_harness import HTTP, QUICK, Broker, Gateway
from gateway_steps import serving
from harness import wait_until
from site_steps import apply, campus_of, pause, put

ROLL_CALL_S = 30


def test_rounds_wait_for_the_edit_that_added_a_gateways_relay(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    serving(Gateway(cleanup, site, *HTTP, *QUICK, name="old", segment="a"))
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"a": ["x"], "b": ["y"]}))
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="b"))
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    put(gateway, y=5)
    site.fault("start", "collector-1")
    pause(ROLL_CALL_S + 5)
    assert "waits for `grove apply`" in site.run("status").stdout
    site.run("apply", site.campus_file)
    wait_until(lambda: sums(site) == [("y", 5)], "the spooled reading", 60)


def test_a_segment_that_comes_late_costs_no_session(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, broker: Broker
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--mqtt", broker.url, segment="*")).fully_ready()
    gateway.hand_over()
    site.run("backup", tmp_path / "backup")
    for node in "r-b", "collector-1":
        site.fault("kill", node)
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    gateway.start()
    wait_until(lambda: "subscribed" in gateway.log_file.read_text(), "the gateway to serve one segment", 90)
    site.fault("start", "r-b")
    gateway.logged("b: the collector granted")
    put(gateway, y=1)
    wait_until(lambda: sums(site) == [("y", 1)], "the reading")
    broker.publish("grove/a/x", 2)
    wait_until(lambda: sums(site) == [("x", 2), ("y", 1)], "the message")
    assert gateway.log_file.read_text().count("subscribed") == 1
