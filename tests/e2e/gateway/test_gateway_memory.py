"""An outage takes no more of a gateway's memory than its spool's limit suggests."""
import random
from contextlib import ExitStack
from itertools import count

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from resources import peak_mb
from site_steps import campus_of

LIMIT_MIB = 128


# With the second, the readings are as far apart as the machine makes them.
@pytest.mark.parametrize("most_ms_apart", [5, 60_000])
def test_readings_in_few_of_many_rounds_fill_the_spool_before_the_memory(
        clusters: Clusters, cleanup: ExitStack, most_ms_apart: int) -> None:
    campus = campus_of({f"s{number}": [] for number in range(8)}, round_ms=1, group_by=[])
    for segment in campus["segments"]:
        segment["sensors"] = [{"name": segment["name"], "metric": "t", "count": 3000}]
    site = clusters.up(campus, "--replicas", 1)
    options = ("--spool-mib", LIMIT_MIB, "--lateness", 3600)
    gateway = Gateway(cleanup, site, *HTTP, *options, segment="s*").fully_ready()
    site.fault("kill", "collector-1")
    lines = "\n".join(f"s{number}.{index} value={random.uniform(0, 99):.2f} @"
                      for number in range(8) for index in range(3000))
    times = (min(time, now_ms()) for time in count(now_ms(), most_ms_apart))
    while (status := gateway.write(lines.replace("@", str(next(times))))) == 204:
        assert peak_mb(gateway.process.pid) < 4 * LIMIT_MIB
    assert status == 503
    assert LIMIT_MIB < peak_mb(gateway.process.pid) < 4 * LIMIT_MIB
