"""Open faults of a gateway's hosts."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_steps import serving
from harness import wait_until
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of


@pytest.mark.xfail(reason="the host that leads decides")
def test_hosts_that_each_have_a_sensor_of_their_own_serve_both(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    serving(host(cleanup, site, "first", "s", "--name", "g", "--sensors", "x"))
    second = host(cleanup, site, "second", "s", "--name", "g", "--sensors", "y")
    second.logged(SECOND_COPY)
    wait_until(lambda: takes(second, "x") and takes(second, "y"), "both sensors to be served", 10)
