"""Open faults of standbys that the campus names."""
from contextlib import ExitStack

import pytest

from conftest import Clusters, Machines
from gateway_harness import final_below
from harness import wait_until
from site_steps import apply, await_round, end, put
from test_moved_gateway import entries, gateway_of, start, with_held_sensor


@pytest.mark.xfail(reason="only a standby that runs can leave the line", strict=False)
def test_no_round_waits_for_a_stopped_standby_that_the_campus_has_dropped(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    campus = with_held_sensor({"a": ["held"], "c": ["z"]}, {"one": ["a"], "spare": ["a"], "two": ["c"]})
    site = start(clusters, machines, campus)
    one, two = gateway_of(cleanup, site, "one", "a").ready(), gateway_of(cleanup, site, "two", "c").ready()
    spare = gateway_of(cleanup, site, "spare", "a")
    spare.logged("standing by")
    end(spare)
    apply(site, {**campus, "gateways": entries({"two": ["c"]})})
    one.logged("version 2")
    one.hand_over()
    last = await_round(site, 10)
    put(two, z=1)
    two.hand_over()
    wait_until(lambda: final_below(site) >= last, "final rounds", 15)
