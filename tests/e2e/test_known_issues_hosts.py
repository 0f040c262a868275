"""Open faults of a gateway's hosts."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway, now_ms
from harness import Cluster, wait_until
from site_steps import campus_of, put
from test_gateway_ownership import serving

SECOND_COPY = "as the second copy"


def host(cleanup: ExitStack, site: Cluster, name: str, segment: str, *options: object) -> Gateway:
    return Gateway(cleanup, site, *HTTP, *QUICK, "--spool", site.dir.parent / name, *options, name=name,
                   segment=segment)


def takes(gateway: Gateway, sensor: str) -> bool:
    return gateway.write(f"{sensor} value=1 {now_ms()}") == 204


@pytest.mark.xfail(reason="a copy that has restarted cannot be told from an old disk", strict=False)
def test_a_host_that_restarts_just_as_the_other_is_lost_serves(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = serving(host(cleanup, site, "first", "s"))
    second = host(cleanup, site, "second", "s")
    second.logged(SECOND_COPY)
    put(first, x=1)
    second.crash()
    first.crash()
    second.start()
    wait_until(lambda: takes(second, "x"), "the survivor to take a reading", 20)
