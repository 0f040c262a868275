"""Open faults of a broker's untimed readings and held values, while sensors pass between gateways."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
from mqtt_moves import MOVED, held, merge, paused, serve, stop_for_split
from mqtt_steps import count, start, two_segments, values
from site_steps import apply, await_round, final_rows


@pytest.mark.xfail(reason="the two sessions share no place in the stream")
def test_an_untimed_reading_counts_while_its_sensor_moves(cleanup: ExitStack, clusters: Clusters,
                                                          broker: Broker) -> None:
    site = two_segments(clusters)
    first, second = (start(cleanup, site, broker, name, name) for name in ("s1", "s2"))
    count(site, broker, "b", 1)
    with paused(second):
        apply(site, MOVED)
        first.logged("version 2")
        broker.publish("site/moved", 2)
    count(site, broker, "b", 3)
    assert values(site, "moved") == [2]


@pytest.mark.xfail(reason="news of it could be missed between the two sessions")
def test_a_value_from_a_broker_is_held_across_a_move(cleanup: ExitStack, clusters: Clusters,
                                                     broker: Broker) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    _, second = (serve(cleanup, site, broker, name, name, "--topic", "site/+").ready()
                 for name in ("s1", "s2"))
    count(site, broker, "moved", 2)
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    second.logged("granted 2 sensors")
    last = await_round(site, 20)
    assert final_rows(site, last - 1, last, "--tag", "id=moved")


@pytest.mark.xfail(reason="the two sessions share no place in the stream")
def test_a_merger_counts_an_untimed_reading_of_its_gap(cleanup: ExitStack, clusters: Clusters,
                                                       broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = merge(cleanup, site, broker, {"a": [1]})
    wait_until(gateway.verdicts, "its verdict")
    assert gateway.verdicts()[0]["verdict"] == "saved"


@pytest.mark.xfail(reason="the successor does not learn which messages were counted")
def test_a_handover_with_no_second_host_counts_an_untimed_reading_of_its_gap(
        cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = two_segments(clusters)
    first = start(cleanup, site, broker, "first", "s1")
    count(site, broker, "a", 1)
    first.hand_over()
    broker.publish("site/a", 2)
    start(cleanup, site, broker, "second", "s1")
    count(site, broker, "moved", 3)
    assert values(site, "a") == [1, 2]


@pytest.mark.xfail(reason="a gateway subscribes only once it has a sensor")
def test_a_split_counts_a_timed_reading_from_between_the_two_subscriptions(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    old, new = stop_for_split(cleanup, site, broker)
    with paused(new):
        old.start()
        old.logged("subscribed")
        broker.publish("grove/s1/a", f"1 {now_ms()}")
    new.ready()
    broker.publish("grove/s1/a", f"2 {now_ms() + 3000}")
    wait_until(lambda: 2 in values(site, "a"), "the later reading")
    assert values(site, "a") == [1, 2]


@pytest.mark.xfail(reason="only the old gateway's queue has it")
def test_a_split_counts_what_was_published_while_the_old_gateway_was_down(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    old, new = stop_for_split(cleanup, site, broker)
    broker.publish("grove/s1/a", f"1 {now_ms()}")
    old.start()
    new.ready()
    broker.publish("grove/s1/a", f"2 {now_ms() + 3000}")
    wait_until(lambda: 2 in values(site, "a"), "the later reading")
    assert values(site, "a") == [1, 2]
