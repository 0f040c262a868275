"""An added sensor counts from its edit's own round, whatever else that edit does."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from site_steps import apply, await_round, campus_of


@pytest.mark.parametrize("other", ["removal", "new range"])
def test_an_added_sensor_counts_at_once(cleanup: ExitStack, clusters: Clusters, other: str) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, 3000), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    await_round(site, 1)
    apply(site, campus_of({"s": ["y", "z"]}, 3000, {"max": 7777} if other == "new range" else {}))
    line = f"z value=1 {now_ms()}"
    gateway.logged("version 2")
    assert wait_until(lambda: {gateway.write(line)} - {503}, "the sensor's seat") == {204}
