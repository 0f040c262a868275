"""What is published while sensors pass from one gateway's session at a broker to another's."""
import json
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms, round_at
from harness import wait_until
from mqtt_moves import MOVED, await_end_of_hold, held, merge, paused, serve, stop_for_split
from mqtt_steps import await_count, count, count_arrived, launch, other_broker, start, two_segments, values
from site_steps import apply, await_round, end, pause
from sparkplug_nodes import EdgeNode, metric, payload


def await_refusal(gateway: Gateway, sensor: str, verdict: str = "refused:duplicate") -> None:
    wait_until(lambda: any((line["sensor"], line["verdict"]) == (sensor, verdict)
                           for line in gateway.verdicts()), f"{verdict} for {sensor}")


def test_a_split_counts_what_was_published_while_the_old_gateway_was_down(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    old, new = stop_for_split(cleanup, site, broker)
    broker.publish("grove/s1/a", f"1 {now_ms()}")
    broker.publish("grove/s1/moved", 7)
    old.start()
    new.ready()
    broker.publish("grove/s1/a", f"2 {now_ms() + 3000}")
    wait_until(lambda: values(site, "a") == [1, 2], "both readings")
    await_refusal(new, "moved")
    assert values(site, "moved") == []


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
    wait_until(lambda: values(site, "a") == [1, 2], "both readings")


def test_a_split_counts_the_held_values_that_came_while_the_old_gateway_was_down(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = clusters.up(held({"s1": ["a"], "s2": ["b"]}), "--replicas", 1)
    old = start(cleanup, site, broker, "old", "s2 s1 --name old --verdicts all").fully_ready()
    launch(cleanup, site, broker, "new", "s1").logged("listening ahead")
    count(site, broker, "a", 1)
    end(old)
    stamps = {}
    for value in 2, 3:
        await_round(site, 3)
        stamps[value] = now_ms()
        broker.publish("site/a", f"{value} {stamps[value]}")
    await_round(site, 3)
    # So it reads its queue before the collector can tell it where its seat ends.
    site.fault("kill", "r-s1")
    old.command.remove("s1")
    old.start()
    count(site, broker, "b", 4)
    site.fault("start", "r-s1")
    expected = {(round_at(site, stamp), value) for value, stamp in stamps.items()}
    wait_until(lambda: expected <= {(row["round"], row["mean"]) for row in site.results("--tag", "id=a")},
               "each value in its own round")


def test_a_gateway_that_serves_others_gets_what_a_stopped_one_gives_up(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    old = start(cleanup, site, broker, "old", "s1")
    new = start(cleanup, site, broker, "new", "s2 s1 --verdicts all")
    new.logged("listening ahead")
    count(site, broker, "a", 1)
    end(old)
    broker.publish("site/a", f"2 {now_ms()}")
    await_refusal(new, "a", "refused:held")
    await_round(site, 6)
    old.command += ["--sensors", "moved"]
    old.start()
    wait_until(lambda: values(site, "a") == [1, 2], "each reading, once")


def test_an_overheard_value_is_not_held_past_its_device(cleanup: ExitStack, clusters: Clusters,
                                                        broker: Broker) -> None:
    site = clusters.up({**held({"s1": ["a"], "s2": ["b"]}), "grace_s": 1}, "--replicas", 1)
    old = serve(cleanup, site, broker, "old", "s2", "s1").fully_ready()
    new = serve(cleanup, site, broker, "new", "s1")
    new.logged("listening ahead")
    end(old)
    old.command.remove("s1")
    await_round(site, 2)
    broker.publish("grove/s1/a", f"1 {now_ms()}")
    broker.publish("grove/s1/a/availability", "offline")
    await_round(site, 30)
    old.start()
    wait_until(lambda: values(site, "a"), "the value")
    await_end_of_hold(site, "a")
    assert values(site, "a") == [1]


def test_listening_ahead_spares_a_session_that_is_named_after_the_user(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = two_segments(clusters)
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nuse_username_as_clientid true")
    old = start(cleanup, site, broker, "old", "s1 --mqtt-user gateway")
    end(old)
    broker.publish("site/a", 1, options=["-u", "device"])
    new = launch(cleanup, site, broker, "new", "s1 --name new --sensors a --mqtt-user gateway")
    new.logged("opens no second")
    old.start()
    wait_until(lambda: values(site, "a") == [1], "the queued reading")


def test_a_new_spool_reads_the_queues_of_two_predecessors(cleanup: ExitStack, clusters: Clusters,
                                                          broker: Broker) -> None:
    site = two_segments(clusters)
    for name in "s1", "s2":
        start(cleanup, site, broker, name, f"{name} --topic {name}/+").hand_over()
    for topic in "s1/a", "s2/b":
        broker.publish(topic, f"1 {now_ms() + 3000}")
    new = start(cleanup, site, broker, "new", "s1 s2 --topic s1/+ s2/+")
    wait_until(lambda: values(site, "a") and values(site, "b"), "both queues")
    assert "keeps what came" not in new.log_file.read_text()


def test_a_gateway_that_adds_the_segments_of_one_that_has_left_reads_its_queue(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    first, second = (serve(cleanup, site, broker, name, name).ready() for name in ("s1", "s2"))
    first.hand_over()
    end(second)
    stamp = now_ms() + 3000
    # The broker sends 4,096 at a time.
    broker.publish("grove/s1/moved", *[7] * 9000)
    broker.publish("grove/s1/a", f"1 {stamp}")
    second.command.insert(second.command.index("gateway") + 1, "s1")
    second.start()
    wait_until(lambda: values(site, "a") == [1], "the queued reading")
    await_refusal(second, "moved")
    assert values(site, "moved") == []


# Two sessions share no place in the stream, so a reading that either may have counted gets a refusal.

def test_an_untimed_reading_is_refused_while_its_sensor_moves(cleanup: ExitStack, clusters: Clusters,
                                                              broker: Broker) -> None:
    site = two_segments(clusters)
    first, second = (start(cleanup, site, broker, name, name) for name in ("s1", "s2"))
    count(site, broker, "b", 1)
    with paused(second):
        apply(site, MOVED)
        first.logged("version 2")
        broker.publish("site/moved", 2)
    await_refusal(first, "moved", "refused:unknown_sensor")
    await_refusal(second, "moved")
    count(site, broker, "b", 3)
    assert values(site, "moved") == []


def test_a_reading_with_an_age_counts_at_one_gateway_at_most(cleanup: ExitStack, clusters: Clusters,
                                                             broker: Broker) -> None:
    site = two_segments(clusters)
    _, second = (start(cleanup, site, broker, name, f"{name} --verdicts all") for name in ("s1", "s2"))
    await_round(site, 4)
    before_ms = now_ms()
    await_round(site, 2)
    apply(site, MOVED)
    count_arrived(site, broker, second, "moved", 1)
    with paused(second):
        age_s = (now_ms() - before_ms) / 1000
        broker.publish("site/moved", json.dumps({"value": 2, "age_s": age_s}))
        broker.publish("site/a", 3)
        pause(age_s + 1)
    await_count(site, "a", 3)
    wait_until(lambda: values(site, "moved")[-1] == 2, "the new gateway to count it")
    assert values(site, "moved") == [1, 2]


def test_a_brokers_value_is_not_held_across_a_move(cleanup: ExitStack, clusters: Clusters,
                                                   broker: Broker) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    _, second = (serve(cleanup, site, broker, name, name, "--topic", "site/+").ready()
                 for name in ("s1", "s2"))
    count(site, broker, "moved", 2)
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    second.logged("granted 2 sensors")
    await_end_of_hold(site, "moved")


def test_a_merger_refuses_an_untimed_reading_of_its_gap(cleanup: ExitStack, clusters: Clusters,
                                                        broker: Broker) -> None:
    site = two_segments(clusters)
    await_refusal(merge(cleanup, site, broker, {"a": [1]}), "a")
    assert values(site, "a") == []


def test_a_handover_with_no_second_host_refuses_an_untimed_reading_of_its_gap(
        cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = two_segments(clusters)
    first = start(cleanup, site, broker, "first", "s1")
    count(site, broker, "a", 1)
    first.hand_over()
    broker.publish("site/a", 2)
    await_refusal(start(cleanup, site, broker, "second", "s1"), "a")
    count(site, broker, "moved", 3)
    assert values(site, "a") == [1]


def test_a_left_out_brokers_untimed_backlog_is_refused_after_a_sparkplug_reading(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    both = f"s1 --mqtt {other.url} --verdicts all"
    gateway = start(cleanup, site, broker, "only", both)
    gateway.logged(f"subscribed at the broker 127.0.0.1:{other.port}")
    count(site, other, "a", 1)
    end(gateway)
    (tmp_path / "names.csv").write_text("name,sensor\nplant.edge.t,moved\n")
    gateway = start(cleanup, site, broker, "only", f"s1 --sparkplug --aliases {tmp_path / 'names.csv'}")
    EdgeNode(cleanup, broker, tmp_path).call("publishNodeBirth", payload(metric("t", 2)))
    wait_until(lambda: values(site, "moved"), "the birth")
    end(gateway)
    other.publish("site/a", 3)
    await_refusal(start(cleanup, site, broker, "only", both), "a")
    assert values(site, "a") == [1]
