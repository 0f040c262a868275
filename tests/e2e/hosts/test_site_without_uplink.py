"""A site goes on by itself where that is safe."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from harness import wait_until
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of, end


@pytest.mark.xfail(raises=AssertionError, reason="only the collector can let a host go on alone")
def test_a_host_that_stops_in_order_lets_its_partner_go_on(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["meter"]}), "--replicas", 1)
    first = host(cleanup, site, "first", "s").ready()
    second = host(cleanup, site, "second", "s")
    second.logged(SECOND_COPY)
    site.down()
    end(second)
    wait_until(lambda: takes(first, "meter"), "a write with one host", timeout_s=15)
