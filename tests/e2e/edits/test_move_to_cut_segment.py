"""A sensor moves to a segment that is out of reach."""
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import wait_until
from site_steps import apply, await_round, campus_of, pause


def test_a_sensor_keeps_its_open_rounds_while_its_new_segment_is_cut_off(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="*").fully_ready()
    origin_ms = site.status()["campus"]["origin_unix_us"] // 1000
    lines = [f"y value=1 {origin_ms + 100 * number}" for number in range(await_round(site, 10))]
    wait_until(lambda: gateway.write(*lines, f"x value=1 {now_ms()}") == 204, "the first write")
    wait_until(lambda: readable(site) > len(lines), "the readings")
    site.fault("kill", "r-b")
    apply(site, campus_of({"a": [], "b": ["y", "x"]}))
    gateway.logged("version 2")
    pause(11)
    site.fault("start", "r-b")
    gateway.logged("b: the collector granted 2 sensors")
    assert gateway.write(f"x value=7 {origin_ms + 500}") == 204
