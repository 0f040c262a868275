"""A gateway is retired while it runs."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from gateway_steps import serving
from harness import wait_until
from modbus_bus import Bus
from modbus_points import holding, point
from site_steps import campus_of


@pytest.mark.parametrize("attempt", range(4))  # A poll's result must meet the retirement.
def test_a_gateway_that_polls_goes_on_to_its_next_leases(
    cleanup: ExitStack, clusters: Clusters, attempt: int
) -> None:
    campus = campus_of({"a": ["x", "polled"], "b": ["y"]}, 25)
    campus["segments"][0]["sensors"][1]["tags"] |= point(Bus(cleanup, holding(7)), poll_s=0.05)
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--modbus", segment="*")).fully_ready()
    wait_until(lambda: readable(site), "a polled reading")
    site.fault("kill", "r-b")
    # It is still in the spool at the retirement, so the inputs must start again.
    assert gateway.write(f"x value=1 {now_ms() + 50_000}") == 204
    site.run("retire", "--force", "--segment", "a", "--segment", "b")
    gateway.logged("this gateway has been retired")
    site.fault("start", "r-b")
    gateway.logged("(?s)has been retired.*b: the collector granted")
    serving(gateway)
