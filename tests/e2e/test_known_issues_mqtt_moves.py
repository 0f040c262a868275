"""Open faults of the MQTT input around moves, mergers and changes of brokers."""
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import wait_until
from site_steps import apply, await_round, end, final_rows
from test_mqtt_merger import merge
from test_mqtt_moves import MOVED, held, paused, serve
from test_mqtt_other_sessions import other_broker
from test_mqtt_sessions import count, start, two_segments, values


@pytest.mark.xfail(reason="the two sessions share no place in the stream", strict=False)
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


@pytest.mark.xfail(reason="news of it could be missed between the two sessions", strict=False)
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


@pytest.mark.xfail(reason="a topic reaches only the sensors that its segment is known to have", strict=False)
def test_a_reading_under_the_new_topic_counts_before_the_edit_is_read(cleanup: ExitStack, clusters: Clusters,
                                                                      broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--verdicts", "all", segment="s*").ready()
    with paused(gateway):
        broker.publish("grove/s2/moved", f"2 {now_ms()}")
        apply(site, MOVED)
    wait_until(gateway.verdicts, "its verdict")
    assert gateway.verdicts()[0]["verdict"] == "saved"


@pytest.mark.xfail(reason="the two brokers may be bridged", strict=False)
def test_a_left_out_brokers_backlog_counts_for_a_sensor_that_was_heard_meanwhile(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    both = f"s1 --mqtt {other.url}"
    for words, source, value in (both, other, 1), ("s1", broker, 2):
        gateway = start(cleanup, site, broker, "only", words)
        gateway.logged(f"subscribed at the broker 127.0.0.1:{source.port}")
        count(site, source, "a", value)
        end(gateway)
    other.publish("site/a", 3)
    start(cleanup, site, broker, "only", both).logged("(?s)subscribed.*subscribed")
    count(site, other, "moved", 4)
    assert values(site, "a") == [1, 2, 3]


@pytest.mark.xfail(reason="the two sessions share no place in the stream", strict=False)
def test_a_merger_counts_an_untimed_reading_of_its_gap(cleanup: ExitStack, clusters: Clusters,
                                                       broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = merge(cleanup, site, broker, {"a": [1]})
    wait_until(gateway.verdicts, "its verdict")
    assert gateway.verdicts()[0]["verdict"] == "saved"
