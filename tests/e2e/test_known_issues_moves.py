"""Open bugs in moves of gateways."""
from contextlib import ExitStack

import pytest

from conftest import Clusters, Machines
from gateway_harness import now_ms
from site_steps import apply, await_round, end, present, put
from test_moved_gateway import AWAITS, check_handover, entries, gateway_of, start, with_held_sensor


@pytest.mark.xfail(strict=False, reason="a lease that has begun to leave has no heir in its own gateway")
def test_a_move_that_is_taken_back_keeps_rounds_and_holds(cleanup: ExitStack, clusters: Clusters,
                                                          machines: Machines) -> None:
    campus = with_held_sensor({"a": ["held", "slow"], "b": ["y"]}, {"one": ["a", "b"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a", "b")
    put(one.ready(), held=5)
    first, late_ms = present(site) + 1, now_ms() + 100
    await_round(site, 3)
    apply(site, {**campus, "gateways": entries({"one": ["b"], "two": ["a"]})})
    end(one)
    one = gateway_of(cleanup, site, "one", "b")
    one.logged(AWAITS)
    apply(site, campus)
    end(one)
    one = gateway_of(cleanup, site, "one", "a", "b")
    one.logged("serving")
    assert one.write(f"slow value=9 {late_ms}") == 204
    check_handover(site, one, first, late_ms)
