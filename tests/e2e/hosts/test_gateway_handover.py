"""A successor loses nothing of a broker's, whatever else happens to its segments."""
import time
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Broker, Gateway, now_ms, round_at
from gateway_steps import ALL, add_sensor, apart, apply, pair, serving, total
from harness import wait_until
from site_steps import put


@pytest.mark.parametrize("way", ["handover", "crash"])
def test_a_successor_keeps_the_readings_of_a_segment_that_is_out_of_reach(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, way: str
) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    first, twin = pair(cleanup, site, "--mqtt", broker.url, segment="bus*")
    first.fully_ready()
    site.fault("kill", "f2")
    first.crash() if way == "crash" else first.hand_over()
    twin.ready()
    broker.publish("grove/bus2/f2-t.0", 1, *(f"2 {now_ms() + 100 * step}" for step in range(5, 10)))
    broker.publish("grove/bus1/f1-t.0", 100)
    assert twin.tally(1) == {"saved": 1}
    assert twin.write("f1-t.1 value=20", "f2-t.1 value=40") == 204
    twin.crash()
    twin.start()
    site.fault("start", "f2")
    wait_until(lambda: total(site) == 171, "the other segment's readings")


@pytest.mark.parametrize("lease", ["its first", "an heir"])
def test_a_moved_sensor_that_must_wait_holds_up_no_other(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, lease: str
) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    add_sensor(site, "hall")
    old = serving(Gateway(cleanup, site, *HTTP, name="old"))
    new = Gateway(cleanup, site, *HTTP, *ALL, "--mqtt", broker.url, segment="bus2").ready()
    if lease == "its first":
        new.hand_over()
    old.crash()
    campus = site.campus()
    campus["segments"][1]["sensors"].append(campus["segments"][0]["sensors"].pop())
    apply(site, campus)
    new.start() if lease == "its first" else new.logged("now at version 3")
    assert serving(new.ready()).write("f2-t.0 value=1") == 204
    assert new.tally(1) == {"saved": 1}
    broker.publish("grove/bus2/hall", 2)
    broker.publish("grove/bus2/f2-t.1", 4)
    # A new journal cannot tell whether the old gateway has counted an untimed reading.
    refusals = {"refused:duplicate": 1} if lease == "its first" else {}
    assert new.tally(2 + len(refusals)) == {"saved": 2, **refusals}
    old.start()
    put(new, hall=8)
    wait_until(lambda: total(site) == (13 if refusals else 15), "each reading that was not refused")


def test_a_broker_keeps_what_a_stalled_segment_has_no_room_for(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    options = (*HTTP, *ALL, "--mqtt", broker.url, "--spool-readings", 20)
    gateway = serving(Gateway(cleanup, site, *options, segment="bus*")).fully_ready()
    site.fault("kill", "f1")
    start_ms = now_ms()
    broker.publish("grove/bus1/f1-t.0", *(f"1 {start_ms + 25 * step}" for step in range(20)))
    wait_until(lambda: gateway.metric("spooled_readings") == 20, "the spool to fill")
    wait_until(lambda: gateway.write("f2-t.0 value=100") == 204, "bus2 to go on alone")
    for step in range(3):
        broker.publish("grove/bus1/f1-t.1", f"1 {start_ms + 25 * step}")
        time.sleep(0.2)
    site.fault("start", "f1")
    assert gateway.tally(24) == {"saved": 24}


@pytest.mark.parametrize("edit", ["another segment", "extremes"])
def test_a_sensor_keeps_its_open_rounds_and_its_held_value_under_a_new_id(
    cleanup: ExitStack, clusters: Clusters, edit: str
) -> None:
    campus = apart()
    campus["segments"][0]["sensors"] += [
        {"name": "hall", "metric": "temperature"}, {"name": "door", "metric": "temperature", "hold_s": 600}
    ]
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="bus*")).fully_ready()
    start_ms = now_ms()
    lines = [f"hall value=1 {start_ms}", f"hall value=2 {start_ms + 50_000}", "door value=0"]
    assert gateway.write(*lines) == 204
    if edit == "extremes":
        campus["metrics"][0]["extremes"] = True
    else:
        campus["segments"][1]["sensors"] += [campus["segments"][0]["sensors"].pop() for _ in range(2)]
    apply(site, campus)
    gateway.logged("now at version 2")
    assert gateway.write(f"hall value=4 {start_ms + 50}", f"hall value=8 {now_ms() + 50}") == 204
    assert gateway.write(f"hall value=16 {start_ms}", f"hall value=32 {start_ms + 50_000}") == 400
    later = round_at(site, now_ms() + 200)
    wait_until(lambda: any(row["round"] == later and row["count"] for row in site.results()), "a repeat")
    wait_until(lambda: total(site) == 15, "each reading once")
