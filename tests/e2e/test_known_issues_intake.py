"""Known issues of the readings that a gateway takes."""
from contextlib import ExitStack

import pytest
from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import apply, await_round, campus_of
from test_untimed_retries import LINE


@pytest.mark.xfail(reason="a lease with no sensor left is closed at once", strict=False)
def test_a_late_reading_counts_after_its_segment_is_emptied(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, "t", *HTTP, segment="s").fully_ready()
    await_round(site, 2)
    line = f"{LINE} {now_ms()}"
    await_round(site, 2)
    apply(site, campus_of({"s": [], "t": ["y"]}))
    gateway.logged("version 2")
    await_round(site, 10)
    assert gateway.write(line) == 204
