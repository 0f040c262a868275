"""Open faults of a gateway's hosts."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway, now_ms
from harness import Cluster, wait_until
from site_steps import campus_of
from test_gateway_ownership import serving

SECOND_COPY = "as the second copy"


def host(cleanup: ExitStack, site: Cluster, name: str, segment: str, *options: object) -> Gateway:
    return Gateway(cleanup, site, *HTTP, *QUICK, "--spool", site.dir.parent / name, *options, name=name,
                   segment=segment)


def takes(gateway: Gateway, sensor: str) -> bool:
    return gateway.write(f"{sensor} value=1 {now_ms()}") == 204


@pytest.mark.xfail(reason="the host that leads decides", strict=False)
def test_hosts_that_each_have_a_sensor_of_their_own_serve_both(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    serving(host(cleanup, site, "first", "s", "--name", "g", "--sensors", "x"))
    second = host(cleanup, site, "second", "s", "--name", "g", "--sensors", "y")
    second.logged(SECOND_COPY)
    wait_until(lambda: takes(second, "x") and takes(second, "y"), "both sensors to be served", 10)
