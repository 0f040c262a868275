"""Open faults of clocks that are ahead."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import now_ms
from site_steps import campus_of, present
from test_holds_through_changes import HELD, serving
from test_holds_under_new_ids import assert_flushed, edit, flush, ten_final_rows


@pytest.mark.xfail(reason="an edit takes effect after the rounds that any sender has closed", strict=False)
def test_a_sender_that_is_ahead_delays_no_added_sensor(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["a"], "t": ["b"]}, 100, HELD), 300)
    site.send([(present(site) + 400, "b", 1)])
    edit(site, gateway, campus_of({"s": ["a", "x"], "t": ["b"]}, 100, HELD))
    start = now_ms() + 200
    flush(gateway, start)
    assert_flushed(ten_final_rows(site, gateway, start), HELD)
