"""Repeats of held values join the extremes even if their gateway cannot see to it."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from held_sensors import RANGED, await_repeats, serving
from site_steps import campus_of, final_rows, present, put


@pytest.mark.parametrize("way", ["retirement", "fewer sensors"])
def test_the_collector_confirms_the_repeats_that_no_gateway_will(clusters: Clusters, cleanup: ExitStack,
                                                                 way: str) -> None:
    campus = campus_of({"s": ["hot", "cold"]}, 100, RANGED, group_by=[])
    site, gateway = serving(clusters, cleanup, campus, 300)
    put(gateway, hot=80, cold=10)
    await_repeats(site, 2, present(site) + 1)
    put(gateway, hot=90)
    first = present(site) + 1
    await_repeats(site, 2, first + 10)
    gateway.crash()
    if way == "retirement":
        site.run("retire", "--segment", "s")
    else:
        spool = ("--spool", site.dir / "gateways" / "s")
        narrower = Gateway(cleanup, site, *HTTP, *spool, "--sensors", "cold", name="narrower", segment="s")
        narrower.logged("granted 1 sensors")
        narrower.hand_over()
    assert [(row["count"], row["min"], row["max"]) for row in final_rows(site, first, first + 10)] == [
        (2, "10.00", "90.00")] * 10
