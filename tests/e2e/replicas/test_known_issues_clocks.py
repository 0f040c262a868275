"""Open faults of campuses that go by the clock."""
import pytest

from clusters import Clusters
from dated_senders import send_dated
from gateway_harness import final_below, now_ms
from harness import wait_until
from site_steps import apply, await_round, campus_of


@pytest.mark.xfail(reason="a source cannot tell the collector that it is a replay")
def test_a_stated_replay_of_half_the_sensors_becomes_final(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}, 1000), "--replicas", 1)
    await_round(site, 1)
    send_dated(site, "xy")
    site.run("send", "-", "--replay", stdin="round,sensor,value\n500,x,1\n501,x,1\n")
    wait_until(lambda: final_below(site) > 500, "the replay to be final", 5)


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
