"""Parked readings that a second edit makes late."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import wait_until
from site_steps import apply, await_round, campus_of, pause, put
from test_two_edits import campus_with, edit, serving_gateway


@pytest.mark.xfail(reason="a relay cannot convert a late reading to its former id's scale", strict=False)
def test_a_parked_reading_counts_after_an_edit_of_group_and_scale(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_with(), "--replicas", 1)
    gateway = serving_gateway(cleanup, site)
    site.fault("kill", "r-a")
    edit(site, campus_with(new={}), gateway)
    gateway.write(f"steady value=1 {now_ms()}", f"new value=7 {now_ms()}")
    edit(site, campus_with(new={"max": 200, "tags": {"id": "elsewhere"}}), gateway)
    site.fault("start", "r-a")
    assert gateway.tally(3) == {"saved": 3}


@pytest.mark.xfail(reason="a segment's first lease opens no round before its ids' edit", strict=False)
def test_a_parked_reading_of_a_new_segment_counts_after_a_second_edit(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["steady"], "a2": [], "b": ["clock"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--verdicts", "all", segment="a*").ready()
    put(gateway, steady=1)
    site.fault("kill", "r-a2")
    campus = campus_of({"a": ["steady"], "a2": ["new"], "b": ["clock"]})
    edit(site, campus, gateway)
    put_ms = now_ms()
    gateway.write(f"steady value=1 {put_ms}", f"new value=7 {put_ms}")
    campus["segments"][1]["sensors"][0]["tags"]["id"] = "elsewhere"
    edit(site, campus, gateway)
    site.fault("start", "r-a2")
    assert gateway.tally(3) == {"saved": 3}


@pytest.mark.xfail(reason="the collector waits only 10 s for a moved sensor's next lease", strict=False)
def test_a_sensor_keeps_its_open_rounds_while_its_new_segment_is_cut_off(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="*").ready()
    origin_ms = site.status()["campus"]["origin_unix_us"] // 1000
    lines = [f"y value=1 {origin_ms + 100 * number}" for number in range(await_round(site, 10))]
    wait_until(lambda: gateway.write(*lines, f"x value=1 {now_ms()}") == 204, "the first write")
    wait_until(lambda: readable(site) > len(lines), "the readings")
    site.fault("kill", "r-b")
    apply(site, campus_of({"a": [], "b": ["y", "x"]}))
    gateway.logged("a: every reading is delivered")
    pause(11)
    site.fault("start", "r-b")
    gateway.logged("b: the collector granted 2 sensors")
    assert gateway.write(f"x value=7 {origin_ms + 500}") == 204
