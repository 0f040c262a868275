"""Limits that do not hold yet."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from api_calls import get_text
from conftest import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from site_steps import campus_of
from test_resource_guards import peak_mb, replica_of

MAX_WORKING_MB = 256


@pytest.mark.xfail(reason="a list of sensors is made outside the limit on answers' memory", strict=False)
def test_a_list_of_sensors_keeps_to_the_memory_limit(clusters: Clusters) -> None:
    campus = campus_of({"bus": []}, 60_000, group_by=[])
    campus["segments"][0]["sensors"] = [{"name": "s", "metric": "t", "count": 300_000}]
    site = clusters.up(campus, "--replicas", 1)
    before = peak_mb(replica_of(site))
    get_text(f"{site.api_urls()[0]}/v1/sensors")
    assert peak_mb(replica_of(site)) - before < MAX_WORKING_MB


@pytest.mark.xfail(reason="a page's memory is reckoned by its rows, however long they are", strict=False)
def test_a_page_of_long_rows_keeps_to_the_memory_limit(clusters: Clusters) -> None:
    names = [f"s{number}" for number in range(1000)]
    tags = {f"tag{number}": "v" * 250 for number in range(12)}
    campus = campus_of({"bus": names}, 1000, group_by=["id", *tags])
    campus["segments"][0]["tags"] = tags
    site = clusters.up(campus, "--replicas", 1)
    site.send((number, name, 5) for number in range(100) for name in names)
    before = peak_mb(replica_of(site))
    get_text(f"{site.api_urls()[0]}/v1/results?limit=100000")
    assert peak_mb(replica_of(site)) - before < MAX_WORKING_MB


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
