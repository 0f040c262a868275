"""A move, or a change of brokers, ends only the holds whose news could be missed."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
from mqtt_hold_checks import is_held
from mqtt_moves import await_end_of_hold, held, serve
from mqtt_steps import count, other_broker, values
from site_steps import apply, await_round, end


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "left out"])
def test_a_broker_that_is_gone_ends_only_the_holds_that_came_from_it(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path, is_replaced: bool
) -> None:
    site = clusters.up(held({"s": ["a", "b", "bridged"]}), "--replicas", 1)
    old, new = (other_broker(cleanup, tmp_path / name) for name in ("old", "new"))
    gateway = serve(cleanup, site, broker, "only", "s", "--mqtt", old.url, "--topic", "site/+").ready()
    gateway.logged("(?s)subscribed.*subscribed")
    for source, sensor, value in (old, "a", 1), (broker, "a", 2), (broker, "b", 1), (old, "b", 2):
        count(site, source, sensor, value)
    broker.publish("site/bridged", 1)
    old.publish("site/bridged", 1)
    count(site, old, "b", 3)
    end(gateway)
    serve(cleanup, site, broker, "only", "s", *["--mqtt", new.url] * is_replaced, "--topic", "site/+").ready()
    await_end_of_hold(site, "b")
    assert is_held(site, "a")
    assert is_replaced or is_held(site, "bridged")


def test_a_move_to_another_gateway_ends_a_hold_whichever_way_its_value_came(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = clusters.up(held({"s1": ["a", "posted", "published"], "s2": ["b"]}), "--replicas", 1)
    first, second = (serve(cleanup, site, broker, name, name, "--topic", "site/+", "--influx", 0).ready()
                     for name in ("s1", "s2"))
    before = now_ms()
    for sensor in "posted", "published":
        count(site, broker, sensor, 1)
    first.write(f"published value=3 {before}")
    assert first.write("posted value=2") == 204
    apply(site, held({"s1": ["a"], "s2": ["b", "posted", "published"]}))
    second.logged("granted 3 sensors")
    await_end_of_hold(site, "published")
    await_end_of_hold(site, "posted")


def test_a_restart_between_the_copies_under_two_topics_keeps_a_moved_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    gateway = serve(cleanup, site, broker, "only", "s*").ready()
    reading = f"2 {now_ms()}"
    broker.publish("grove/s1/moved", reading)
    wait_until(lambda: values(site, "moved"), "the value")
    end(gateway)
    broker.publish("grove/s2/moved", reading)
    gateway.start()
    wait_until(lambda: "refused:unknown_sensor" in gateway.verdict_file.read_text(), "a refusal")
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    gateway.logged("version 2")
    assert is_held(site, "moved")


def test_a_steady_value_stays_held_at_the_broker_that_it_has_failed_over_to(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = clusters.up(held({"s": ["a", "witness"]}), "--replicas", 1)
    old, new = (other_broker(cleanup, tmp_path / name) for name in ("old", "new"))
    gateway = serve(cleanup, site, broker, "only", "s", "--mqtt", old.url, "--topic", "site/+").ready()
    gateway.logged("(?s)subscribed.*subscribed")
    count(site, old, "a", 7)
    await_round(site, 15)
    broker.publish("site/a", 7)
    count(site, broker, "witness", 1)
    end(gateway)
    serve(cleanup, site, broker, "only", "s", "--mqtt", new.url, "--topic", "site/+").ready()
    assert is_held(site, "a")
