"""Open faults of campuses that go by the clock."""
import pytest

from clusters import Clusters
from dated_senders import send_dated
from gateway_harness import now_ms
from site_steps import apply, await_round, campus_of


@pytest.mark.xfail(reason="a sender reads every row by the newest metric")
def test_an_upload_from_before_a_new_unit_counts(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 1000), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "x")
    await_round(site, 1)
    rows = f"time,sensor,value\n{now_ms() // 1000},x,7\n"
    await_round(site, 2)
    apply(site, campus_of({"s": ["x"]}, 1000, {"unit": "degF"}))
    assert ",saved" in site.run("send", "-", stdin=rows).stdout
