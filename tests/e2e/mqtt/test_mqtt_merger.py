"""A gateway adds another's segments to its own, or gives some up, while their devices go on publishing."""
import socket
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
from mqtt_moves import merge, stop_for_split
from mqtt_steps import count, start, two_segments, values
from site_steps import await_round, campus_of


def test_a_merger_counts_the_timed_readings_of_its_gap(cleanup: ExitStack, clusters: Clusters,
                                                       broker: Broker) -> None:
    campus = campus_of({"s1": ["held", "timed", "untimed"], "s2": ["b"]}, 500, group_by=["id"])
    campus["segments"][0]["sensors"][0]["hold_s"] = 3600
    site = clusters.up(campus, "--replicas", 1)
    stamp = now_ms() + 3000
    # The broker sends 4,096 at a time.
    merge(cleanup, site, broker, {"untimed": [1] * 9000, "held": [f"2 {stamp}"], "timed": [f"3 {stamp}"]})
    wait_until(lambda: values(site, "timed") == [3] and values(site, "held"), "the queued readings")
    assert values(site, "untimed") == []


def test_a_new_spool_with_more_sensors_reads_its_predecessors_queue(cleanup: ExitStack, clusters: Clusters,
                                                                    broker: Broker) -> None:
    site = two_segments(clusters)
    start(cleanup, site, broker, "old", "s1").hand_over()
    broker.publish("site/a", f"1 {now_ms() + 3000}")
    start(cleanup, site, broker, "new", "s2 s1")
    wait_until(lambda: values(site, "a") == [1], "the queued reading")
    await_round(site, 8)
    count(site, broker, "moved", 2)
    assert values(site, "a") == [1]


def test_a_split_gateway_gives_up_its_sensors_before_it_reads_its_queue(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    """While it kept them, nobody would be subscribed to their topics."""
    site = two_segments(clusters)
    old, new = stop_for_split(cleanup, site, broker)
    broker.publish("grove/s1/a", 1)
    old.start()
    wait_until(old.verdicts, "its verdict")
    assert old.verdicts()[0]["verdict"] == "refused:unknown_sensor"
    new.ready()
    broker.publish("grove/s1/a", f"2 {now_ms() + 3000}")
    wait_until(lambda: 2 in values(site, "a"), "the later reading")
    assert values(site, "a") == [2]


def test_a_split_goes_on_without_a_broker_that_does_not_answer(cleanup: ExitStack, clusters: Clusters,
                                                               broker: Broker) -> None:
    old, new = stop_for_split(cleanup, two_segments(clusters), broker)
    silent = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    old.command[old.command.index(broker.url)] = f"mqtt://127.0.0.1:{silent.getsockname()[1]}"
    old.start()
    wait_until(lambda: "granted" in new.log_file.read_text(), "the new gateway's lease", 60)
