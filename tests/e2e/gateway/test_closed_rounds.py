"""A held value whose own round is closed gets no success, since the next could take its place."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, readable
from harness import wait_until
from held_edits import edit
from held_sensors import HELD, serving
from mqtt_holds import held_site
from site_steps import await_round, campus_of, put


@pytest.mark.parametrize("way", ["a new gateway", "an added sensor"])
def test_values_from_before_a_lease_are_refused(clusters: Clusters, cleanup: ExitStack, way: str) -> None:
    whole = campus_of({"s": ["k", "x"], "t": ["clock"]}, 100, HELD)
    first = whole if way == "a new gateway" else campus_of({"s": ["k"], "t": ["clock"]}, 100, HELD)
    site, gateway = serving(clusters, cleanup, first, 300)
    start = now_ms()
    site.send([(await_round(site, 15), "clock", 1)])
    put(gateway, k=1)
    wait_until(lambda: readable(site) >= 2, "a later round")
    if first is whole:
        gateway.hand_over()
        gateway = Gateway(cleanup, site, *HTTP, segment="s", name="next")
    else:
        edit(site, gateway, whole)
    put(gateway, k=1)
    assert [gateway.write(f"x value=5{step} {start + 100 * step}") for step in range(3)] == [400] * 3


def test_held_values_from_just_before_a_start_count_or_get_no_success(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"s": ["k", "x"]}, 1000, {"hold_s": 600}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    put(gateway, k=1)
    before_ms = now_ms()
    gateway.hand_over()
    gateway = Gateway(cleanup, site, *HTTP, segment="s", name="next").ready()
    taken = {value for value, unix_ms in [(7, before_ms), (8, before_ms + 1000)]
             if gateway.write(f"x value={value} {unix_ms}") == 204}
    gateway.hand_over()
    assert taken <= {row["mean"] for row in site.results("--tag", "id=x")}


def test_a_held_value_past_the_lateness_gets_204_only_if_it_counts(cleanup: ExitStack,
                                                                   clusters: Clusters) -> None:
    site = held_site(cleanup, clusters, "ahu")
    site.gateway = Gateway(cleanup, site.cluster, "--influx", 0, "--lateness", 1).ready()
    stamp = now_ms()
    wait_until(lambda: final_below(site.cluster) > site.round_at(stamp / 1000) + 2, "its round to be final")
    answers = [site.gateway.write(f"ahu value={value} {stamp + 600 * value}") for value in (0, 1)]
    wait_until(lambda: len(site.gateway.verdicts()) == 2 and site.rounds("ahu"), "the verdicts")
    assert answers[0] != 204 or any(float(row["sum"]) == 0 for row in site.rows())
