"""Open faults of writes over HTTP."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from site_steps import await_round, campus_of, put


@pytest.mark.xfail(reason="a retry and an equal new reading are the same bytes", strict=False)
def test_an_untimed_line_that_is_retried_counts_once(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "witness"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    put(gateway, witness=1)
    for _ in range(2):
        assert gateway.write("x value=21") == 204
        await_round(site, 2)
    gateway.hand_over()
    assert sum(row["count"] for row in site.results("--tag", "id=x")) == 1
