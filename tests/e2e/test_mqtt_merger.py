"""A gateway adds another's segments to its own, while their devices go on publishing."""
from contextlib import ExitStack

from conftest import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import Cluster, wait_until
from site_steps import campus_of, end
from test_mqtt_moves import paused
from test_mqtt_sessions import values


def merge(cleanup: ExitStack, site: Cluster, broker: Broker, messages: dict[str, list[object]],
          *options_of_first: object) -> Gateway:
    """The messages are published while neither gateway reads."""
    first, second = (Gateway(cleanup, site, "--mqtt", broker.url, "--spool", site.dir.parent / name, *more,
                             "--verdicts", "all", name=name, segment=name).ready()
                     for name, more in (("s1", options_of_first), ("s2", ())))
    end(second)
    second.command.insert(second.command.index("gateway") + 1, "s1")
    second.start()
    second.logged("standing by")
    with paused(second):
        first.hand_over()
        for sensor, payloads in messages.items():
            broker.publish(f"grove/s1/{sensor}", *payloads)
    second.logged("subscribed")
    return second


def test_a_merger_counts_the_timed_readings_in_the_other_queue(cleanup: ExitStack, clusters: Clusters,
                                                               broker: Broker) -> None:
    campus = campus_of({"s1": ["held", "timed", "untimed"], "s2": ["b"]}, 500, group_by=["id"])
    campus["segments"][0]["sensors"][0]["hold_s"] = 3600
    site = clusters.up(campus, "--replicas", 1)
    stamp = now_ms() + 3000
    # The broker sends 4,096 at a time.
    gateway = merge(cleanup, site, broker,
                    {"untimed": [1] * 9000, "held": [f"2 {stamp}"], "timed": [f"3 {stamp}"]})
    gateway.logged("has read the queue of grove-s1 ")
    wait_until(lambda: values(site, "timed") == [3], "the queued reading")
    assert values(site, "untimed") == values(site, "held") == []
    wait_until(lambda: '"held"' in gateway.verdict_file.read_text(), "the held value's verdict")


def test_a_merger_stays_out_of_a_session_that_another_gateway_may_have(cleanup: ExitStack, clusters: Clusters,
                                                                       broker: Broker) -> None:
    site = clusters.up(campus_of({"s1": ["a"], "s2": ["b"]}, 500, group_by=["id"]), "--replicas", 1)
    gateway = merge(cleanup, site, broker, {"a": [f"1 {now_ms() + 3000}"]}, "--mqtt-client-id", "own")
    gateway.logged("for the client id own,")
    broker.publish("grove/s2/b", f"2 {now_ms() + 3000}")
    wait_until(lambda: values(site, "b"), "a later reading")
    assert "the queue of" not in gateway.log_file.read_text()


def run(cleanup: ExitStack, site: Cluster, broker: Broker, name: str, *segments: str) -> Gateway:
    return Gateway(cleanup, site, *segments[1:], "--mqtt", broker.url, "--spool", site.dir.parent / name,
                   name=name, segment=segments[0]).ready()


def three_segments(clusters: Clusters) -> Cluster:
    segments = {"s1": ["a"], "s2": ["b"], "s3": ["c"]}
    return clusters.up(campus_of(segments, 500, group_by=["id"]), "--replicas", 1)


def test_a_merger_of_three_reads_both_other_queues(cleanup: ExitStack, clusters: Clusters,
                                                   broker: Broker) -> None:
    site = three_segments(clusters)
    *others, third = (run(cleanup, site, broker, name, name) for name in ("s1", "s2", "s3"))
    end(third)
    for other in others:
        other.hand_over()
    for topic in "grove/s1/a", "grove/s2/b":
        broker.publish(topic, f"1 {now_ms() + 3000}")
    run(cleanup, site, broker, "s3", "s1", "s2", "s3")
    wait_until(lambda: values(site, "a") and values(site, "b"), "both readings")


def test_a_merger_leaves_a_queue_that_has_another_segments_readings(cleanup: ExitStack, clusters: Clusters,
                                                                    broker: Broker) -> None:
    site = three_segments(clusters)
    for name, segment in ("third", "s3"), ("first", "s1"):
        end(run(cleanup, site, broker, name, segment))
    run(cleanup, site, broker, "first", "s1", "s2").hand_over()  # It has kept the id grove-s1.
    third = run(cleanup, site, broker, "third", "s1", "s3")
    third.logged("for the client id grove-s1,")
    broker.publish("grove/s3/c", f"1 {now_ms() + 3000}")
    wait_until(lambda: values(site, "c"), "a later reading")
    assert "the queue of" not in third.log_file.read_text()
