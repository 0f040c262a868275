"""Sensors that move while their devices publish to a broker."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import Cluster, wait_until
from mqtt_moves import MOVED, TAG, await_end_of_hold, held, paused, serve
from mqtt_peers import NO_SUBSCRIPTION_IDS, PUBACK, ScriptedBroker
from mqtt_steps import count, start, two_segments, values
from site_steps import apply, await_round, end, final_rows
from sparkplug_nodes import EdgeNode, metric, payload


def count_some(site: Cluster, broker: Broker, sensor: str, value: int) -> None:
    """Publishes the value until it counts."""
    def counts() -> bool:
        broker.publish(f"site/{sensor}", value)
        return value in values(site, sensor)
    wait_until(counts, f"{value} to count")


def test_what_the_old_gateway_has_counted_does_not_count_at_a_new_one_that_lags(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    start(cleanup, site, broker, "first", "s1")
    second = start(cleanup, site, broker, "second", "s2")
    count(site, broker, "b", 1)
    with paused(second):
        for value in range(2, 5):
            count(site, broker, "moved", value)
        apply(site, MOVED)
        count(site, broker, "a", 5)
    second.logged("version 2")
    count_some(site, broker, "moved", 7)
    assert [value for value in values(site, "moved") if value != 7] == [2, 3, 4]


def test_a_hold_does_not_go_to_a_gateway_that_cannot_hear_its_will(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    _, second = (serve(cleanup, site, broker, name, name, "--mapping", mapping).ready()
                 for name in ("s1", "s2"))
    count(site, broker, "moved", 2)
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    second.logged("granted 2 sensors")
    broker.publish("gone/moved", "lost")
    await_end_of_hold(site, "moved")


def test_a_moved_sensors_node_is_asked_for_a_birth(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                   tmp_path: Path) -> None:
    site = clusters.up(held({"s1": ["a", TAG], "s2": ["b"]}), "--replicas", 1)
    _, second = (serve(cleanup, site, broker, name, name, "--sparkplug").ready() for name in ("s1", "s2"))
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 20)))
    wait_until(lambda: values(site, TAG) and second.verdicts(), "both to read the birth")
    apply(site, held({"s1": ["a"], "s2": ["b", TAG]}))
    node.await_request()
    node.call("publishNodeBirth", payload(metric("t", 30)))
    wait_until(lambda: values(site, TAG).count(30) > 1, "the new value to be held")


@pytest.mark.parametrize("is_early", [True, False], ids=["new topic before the edit", "old topic after it"])
def test_a_bad_value_under_the_other_segments_topic_ends_a_moved_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, is_early: bool
) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    gateway = serve(cleanup, site, broker, "only", "s*").ready()
    broker.publish("grove/s1/moved", 2)
    wait_until(lambda: values(site, "moved"), "the value")

    def is_refused(segment: str) -> bool:
        broker.publish(f"grove/{segment}/moved", "bad" if is_early else 3)
        return "refused:unknown_sensor" in gateway.verdict_file.read_text()

    if is_early:
        wait_until(lambda: is_refused("s2"), "a refusal")
        last = await_round(site, 5)
        assert final_rows(site, last - 1, last, "--tag", "id=moved"), "another segment has ended the hold"
        end(gateway)
        gateway.start()
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    if not is_early:
        wait_until(lambda: is_refused("s1"), "a refusal")
    await_end_of_hold(site, "moved")


def test_a_backlog_counts_under_the_topic_that_was_right_before_a_move(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, segment="s*").fully_ready()
    broker.publish("grove/s1/a", 1)
    wait_until(lambda: values(site, "a"), "a reading")
    end(gateway)
    broker.publish("grove/s1/moved", f"2 {now_ms()}")
    apply(site, MOVED)
    gateway.start()
    wait_until(lambda: values(site, "moved") == [2], "the backlog")


def test_a_message_waits_for_its_moving_sensors_seat(cleanup: ExitStack, clusters: Clusters) -> None:
    site = two_segments(clusters)
    first = Gateway(cleanup, site, "--influx", 0, name="first", segment="s1").ready()
    broker = ScriptedBroker(cleanup, NO_SUBSCRIPTION_IDS)
    second = Gateway(cleanup, site, "--mqtt", broker.url, "--lateness", 60, name="second", segment="s2")
    broker.open_session(present=False, requests=1)
    with paused(first):
        apply(site, MOVED)
        second.logged("version 2")
        broker.publish(1, "grove/s2/moved", f"1 {now_ms()}")
        assert broker.expect(PUBACK)[2:] == b"\x80"  # It holds up no other message.
        await_round(site, 2)
    wait_until(lambda: values(site, "moved"), "the reading")


def test_a_held_value_whose_own_round_is_closed_gets_no_success(cleanup: ExitStack,
                                                                clusters: Clusters) -> None:
    site = clusters.up(held({"s": ["a"]}), "--replicas", 1)
    stamp = now_ms()
    gateway = Gateway(cleanup, site, "--influx", 0, "--lateness", 1, segment="s").ready()
    final_rows(site, 0, await_round(site, 5))
    end(gateway)
    broker = ScriptedBroker(cleanup, NO_SUBSCRIPTION_IDS)
    Gateway(cleanup, site, "--mqtt", broker.url, "--lateness", 60, segment="s")
    broker.open_session(present=False, requests=1)
    for packet_id, text, reply in (1, f"1 {stamp}", b"\x80"), (2, "2", b""):
        broker.publish(packet_id, "grove/s/a", text)
        assert broker.expect(PUBACK)[2:] == reply


@pytest.mark.parametrize("other_value", [2, 3], ids=["a copy", "another value"])
def test_a_value_under_the_new_topic_ends_a_moved_hold_only_if_it_differs(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, other_value: int
) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    gateway = serve(cleanup, site, broker, "only", "s*").ready()
    stamp = now_ms()
    broker.publish("grove/s1/moved", f"2 {stamp}")
    broker.publish("grove/s2/moved", f"{other_value} {stamp}")
    wait_until(lambda: "refused:unknown_sensor" in gateway.verdict_file.read_text(), "a refusal")
    wait_until(lambda: values(site, "moved"), "the value")
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    gateway.logged("version 2")
    if other_value != 2:
        return await_end_of_hold(site, "moved")
    last = await_round(site, 20)
    assert final_rows(site, last - 1, last, "--tag", "id=moved")
