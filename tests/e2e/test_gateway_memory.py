"""An outage takes no more of a gateway's memory than its spool's limit suggests."""
import random
from contextlib import ExitStack

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import campus_of
from test_resource_guards import peak_mb

LIMIT_MIB = 128


def test_readings_in_few_of_many_rounds_fill_the_spool_before_the_memory(clusters: Clusters,
                                                                         cleanup: ExitStack) -> None:
    campus = campus_of({f"s{number}": [] for number in range(8)}, round_ms=1, group_by=[])
    for segment in campus["segments"]:
        segment["sensors"] = [{"name": segment["name"], "metric": "t", "count": 3000}]
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--spool-mib", LIMIT_MIB, segment="s*").fully_ready()
    site.fault("kill", "collector-1")
    lines = "\n".join(f"s{number}.{index} value={random.uniform(0, 99):.2f} @"
                      for number in range(8) for index in range(3000))
    while (status := gateway.write(lines.replace("@", str(now_ms())))) == 204:
        assert peak_mb(gateway.process.pid) < 4 * LIMIT_MIB
    assert status == 503
    assert LIMIT_MIB < peak_mb(gateway.process.pid) < 4 * LIMIT_MIB
