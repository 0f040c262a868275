"""Limits that do not hold yet."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from site_steps import campus_of


@pytest.mark.xfail(reason="a gateway's start is quadratic in its segment's series", strict=False)
def test_the_work_of_a_gateways_start_grows_with_its_series(clusters: Clusters, cleanup: ExitStack) -> None:
    def processor_seconds(series: int) -> float:
        site = clusters.up(campus_of({"bus": [f"s{number}" for number in range(series)]}, 10_000),
                           "--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, segment="bus").ready()
        wait_until(lambda: gateway.write("s0 value=1") == 204, "a write")
        fields = Path(f"/proc/{gateway.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        gateway.crash()
        site.down()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    assert processor_seconds(100_000) < 15 * processor_seconds(10_000)
