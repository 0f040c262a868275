"""Known issues of the readings that a gateway takes."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from site_steps import apply, await_round, campus_of, put
from untimed_writes import LINE, counted


@pytest.mark.xfail(reason="a gateway with no open seat takes nothing")
def test_a_late_reading_counts_after_its_gateway_is_emptied(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").fully_ready()
    await_round(site, 2)
    line = f"{LINE} {now_ms()}"
    await_round(site, 2)
    apply(site, campus_of({"s": [], "t": ["y"]}))
    gateway.logged("version 2")
    await_round(site, 10)
    assert gateway.write(line) == 204


@pytest.mark.xfail(reason="its round is the former metric's, and it is read by the new one")
def test_a_held_value_counts_in_the_round_in_which_its_metric_changes(cleanup: ExitStack,
                                                                      clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]}, 5000, {"hold_s": 60})
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").fully_ready()
    await_round(site, 1)
    campus["metrics"][0]["name"] = campus["segments"][0]["sensors"][0]["metric"] = "other"
    apply(site, campus)
    gateway.logged("granted(.|\n)*granted")
    assert gateway.write(f"{LINE} {now_ms()}") == 204


@pytest.mark.xfail(reason="a lease with no sensor left is closed at once")
@pytest.mark.parametrize("others", [{}, {"u": ["other"]}])
def test_a_late_reading_counts_after_its_segment_is_emptied(cleanup: ExitStack, clusters: Clusters,
                                                            others: dict[str, list[str]]) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"], **others}, grace_s=1), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, "t", *HTTP, "--lateness", 600, segment="s"))
    put(gateway, x=1, y=1)
    await_round(site, 2)
    line = f"x value=2 {now_ms()}"
    await_round(site, 2)
    apply(site, campus_of({"s": [], "t": ["y"], **others}, grace_s=1))
    gateway.logged("version 2")
    await_round(site, 10)
    assert (gateway.write(line), gateway.write(f"x value=3 {now_ms()}")) == (204, 400)
    assert counted(site, gateway)["x"] == [1, 2]
