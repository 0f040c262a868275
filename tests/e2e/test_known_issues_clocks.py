"""Open faults of clocks that are ahead."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms
from harness import Cluster
from site_steps import campus_of, pause, present
from test_clocks import share_a_clock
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


@pytest.mark.xfail(reason="no process can tell this from an outage of that length", strict=False)
def test_a_start_of_all_under_a_wrong_clock_closes_no_future_round(clusters: Clusters, cleanup: ExitStack,
                                                                   tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 1000))
    wrong, set_clocks = share_a_clock(site, tmp_path)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="s", prefix=wrong).ready()
    pause(2)
    gateway.crash()
    site.down()
    set_clocks("+600")
    Cluster(site.dir, site.campus_file, wrong).up()
    gateway.start()
    gateway.ready()
    pause(5)
    set_clocks("+0")
    assert final_below(site) <= present(site) + 1
