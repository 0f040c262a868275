"""Open faults of many held values."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below
from harness import wait_until
from site_steps import campus_of, present, put


@pytest.mark.xfail(reason="each repeat with extremes takes three supplements of one thread", strict=False)
def test_rounds_of_24000_held_sensors_with_extremes_become_final(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    segments = {f"s{group}": [f"s{group}-{index}" for index in range(3000)] for group in range(8)}
    site = clusters.up(campus_of(segments, 25, {"hold_s": 900, "extremes": True}, group_by=[]),
                       "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="*").ready()
    put(gateway, **{name: 1 for names in segments.values() for name in names})
    after_15_s = present(site) + 600
    wait_until(lambda: final_below(site) >= after_15_s, "15 s of rounds to be final", 25)
