"""A gateway's sensors are served in another session for a while: by address, by client id or by a merger."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker
from harness import wait_until
from mqtt_moves import TAG, await_end_of_hold, held, serve
from mqtt_steps import count, count_arrived, other_broker, start, two_segments, values
from site_steps import apply, campus_of, end
from sparkplug_nodes import EdgeNode, metric, payload


def test_a_client_id_that_is_changed_back_counts_nothing_twice(cleanup: ExitStack, clusters: Clusters,
                                                               broker: Broker) -> None:
    site = two_segments(clusters)
    for sensor, value, words in ("a", 1, "s1"), ("a", 2, "s1 --mqtt-client-id x"), ("moved", 3, "s1"):
        gateway = start(cleanup, site, broker, "first", words)
        count(site, broker, sensor, value)
        end(gateway)
    assert values(site, "a") == [1, 2]


def test_a_kept_client_id_goes_to_the_brokers_new_address(cleanup: ExitStack, clusters: Clusters,
                                                          broker: Broker) -> None:
    site = two_segments(clusters)
    for value, words in (1, "s1"), (2, "s1 s2"):
        gateway = start(cleanup, site, broker, "first", words)
        count(site, broker, "b" if value == 2 else "moved", value)
        end(gateway)
    broker.publish("site/a", 3)
    broker.url = broker.url.replace("127.0.0.1", "localhost")
    start(cleanup, site, broker, "first", "s1 s2")
    count(site, broker, "b", 4)
    assert values(site, "a") == [3]


@pytest.mark.parametrize("change", ["address", "id"])
def test_a_new_session_asks_the_known_nodes_for_births(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path, change: str
) -> None:
    site = clusters.up(held({"s": [TAG]}), "--replicas", 1)
    gateway = serve(cleanup, site, broker, "only", "s", "--sparkplug").ready()
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 20)))
    wait_until(lambda: values(site, TAG), "the value")
    end(gateway)
    if change == "address":
        broker.url = broker.url.replace("127.0.0.1", "localhost")
    serve(cleanup, site, broker, "only", "s", "--sparkplug", *["--mqtt-client-id", "x"] * (change == "id"))
    node.await_request()


def test_a_hold_ends_with_its_session(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = clusters.up(held({"s": ["a"]}), "--replicas", 1)
    gateway = serve(cleanup, site, broker, "only", "s", "--topic", "site/+").ready()
    count(site, broker, "a", 1)
    end(gateway)
    broker.publish("site/a", 2)
    serve(cleanup, site, broker, "only", "s", "--topic", "site/+", "--mqtt-client-id", "x")
    await_end_of_hold(site, "a")


def test_a_merger_ends_the_other_queues_holds_and_a_split_counts_nothing_twice(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    campus = held({"s1": ["a", "plain", "witness"], "s2": ["b"]})
    campus["segments"][0]["sensors"][1]["hold_s"] = 0
    site = clusters.up(campus, "--replicas", 1)
    first, second = (serve(cleanup, site, broker, name, name, "--topic", "site/+").ready()
                     for name in ("s1", "s2"))
    for sensor in "a", "b":
        count(site, broker, sensor, 1)
    count(site, broker, "plain", 1)
    end(second)
    second = serve(cleanup, site, broker, "s2", "s1", "s2", "--topic", "site/+").ready()
    first.hand_over()
    second.logged("s1: the collector granted")
    await_end_of_hold(site, "a")
    count_arrived(site, broker, second, "plain", 2)

    first.start()
    first.logged("standing by")
    end(second)
    serve(cleanup, site, broker, "s2", "s2", "--topic", "site/+")
    first.ready()
    count_arrived(site, broker, first, "witness", 3)
    assert values(site, "plain") == [1, 2]


def test_a_segment_that_is_added_and_passed_on_in_one_absence_counts_once(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    first = start(cleanup, site, broker, "first", "s1")
    count(site, broker, "a", 1)
    end(first)
    apply(site, campus_of({"s1": ["a", "moved"], "s2": ["b"], "s3": ["new"]}, 500, group_by=["id"]))
    second = start(cleanup, site, broker, "second", "s3")
    count(site, broker, "new", 2)
    second.hand_over()
    start(cleanup, site, broker, "first", "s1 s3")
    count(site, broker, "a", 3)
    assert values(site, "new") == [2]


def test_the_backlog_of_a_broker_that_was_left_out_counts_unless_it_may_be_a_copy(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    both = f"s1 --mqtt {other.url}"
    for words, source, value in (both, other, 1), ("s1", broker, 2):
        gateway = start(cleanup, site, broker, "only", words)
        if words == both:
            gateway.logged("(?s)subscribed.*subscribed")
        count(site, source, "moved", value)
        end(gateway)
    other.publish("site/moved", 2)  # As a bridge would.
    other.publish("site/a", 3)
    start(cleanup, site, broker, "only", both).logged("(?s)subscribed.*subscribed")
    count(site, other, "moved", 4)
    assert (values(site, "a"), values(site, "moved")) == ([3], [1, 2, 4])


def test_a_broker_that_the_predecessor_left_out_counts_nothing_twice(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    both = f"s1 --mqtt {other.url}"
    gateway = start(cleanup, site, broker, "first", both)
    gateway.logged("(?s)subscribed.*subscribed")
    count(site, other, "moved", 1)
    gateway.hand_over()
    gateway = start(cleanup, site, broker, "second", "s1")
    count(site, broker, "a", 2)
    other.publish("site/a", 2)  # As a bridge would.
    gateway.hand_over()
    start(cleanup, site, broker, "first", both).logged("(?s)subscribed.*subscribed")
    count(site, other, "moved", 3)
    assert values(site, "a") == [2]


def test_a_broker_that_is_left_out_on_both_sides_of_a_handover_counts_nothing_twice(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    both = f"s1 --mqtt {other.url}"
    gateway = start(cleanup, site, broker, "first", both)
    gateway.logged("(?s)subscribed.*subscribed")
    count(site, other, "moved", 1)
    gateway.hand_over()
    gateway = start(cleanup, site, broker, "second", "s1")
    count(site, broker, "a", 2)
    other.publish("site/a", 2)  # As a bridge would.
    gateway.hand_over()
    end(start(cleanup, site, broker, "first", "s1"))
    start(cleanup, site, broker, "first", both).logged("(?s)subscribed.*subscribed")
    count(site, other, "moved", 3)
    assert values(site, "a") == [2]
