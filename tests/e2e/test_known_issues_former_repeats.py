"""Open faults of held values whose sensor gets a new id."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import now_ms, round_at
from site_steps import WIDER, apply, campus_of, final_rows, put
from test_holds_through_changes import HELD, await_renewal, await_repeats, serving


@pytest.mark.xfail(reason="a new id cannot withdraw the repeats of a former one", strict=False)
def test_values_from_before_an_edit_count_one_by_one(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, HELD), 300)
    put(gateway, x=1)
    start = now_ms() + 200
    first = round_at(site, start)
    await_repeats(site, 1, first + 10)
    apply(site, campus_of({"s": ["x"]}, 100, HELD | WIDER))
    await_renewal(gateway)
    for step in range(10):
        assert gateway.write(f"x value={50 + step} {start + 100 * step}") == 204
    gateway.hand_over()
    assert [row["mean"] for row in final_rows(site, first, first + 10)] == list(range(50, 60))
