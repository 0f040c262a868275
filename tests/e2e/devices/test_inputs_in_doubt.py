"""Where a message looks the same in two cases, the gateway takes the side on which nothing wrong counts."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Broker, Gateway, now_ms
from harness import Json, wait_until
from mqtt_holds import held_site, is_held
from mqtt_moves import MOVED, held, merge, paused, serve
from mqtt_steps import count, other_broker, start, two_segments, values
from payload_harness import Site
from site_steps import apply, await_round, campus_of, end, final_rows, put
from sparkplug_nodes import EdgeNode, aliased, metric, payload


def await_refusal(gateway: Gateway, cause: str) -> None:
    wait_until(lambda: cause in gateway.verdict_file.read_text(), f"a refusal with '{cause}'")


@pytest.mark.parametrize("field, cause", [({"StatusCode": 7}, "use a mapping"), ({"W_SF": -1}, "scale"),
                                          ({"bemerkung": "Fühler defekt"}, "bad_quality"),
                                          ({"remarque": "Défaut sonde"}, "bad_quality")])
def test_a_value_is_refused_beside_a_field_that_may_void_it(cleanup: ExitStack, clusters: Clusters,
                                                            broker: Broker, field: Json, cause: str) -> None:
    site = Site(cleanup, clusters, {"power": ["inverter.W"]})
    site.start("--mqtt", broker.url)
    broker.publish("grove/bus1/inverter", json.dumps({"W": 5000, **field}))
    await_refusal(site.gateway, cause)
    broker.publish("grove/bus1/inverter", json.dumps({"W": 7, "hinweis": "kein Fehler", "profil": "défaut"}))
    site.expect({"inverter.W": "7"})


def test_no_birth_at_qos_0_reads_the_backlog_after_a_crash(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.t", "plant.edge.u"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 1), metric("u", None, alias=1)))
    site.expect({"plant.edge.t": "1"})
    site.gateway.crash()
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 2, now_ms()))
    site.gateway.start()
    await_refusal(site.gateway, "asked for a rebirth")
    assert not site.rounds("plant.edge.u")


def test_a_copy_of_a_dead_devices_last_reading_is_not_held(cleanup: ExitStack, clusters: Clusters,
                                                           broker: Broker) -> None:
    site = held_site(cleanup, clusters, "ahu")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    reading = f"21 {now_ms()}"
    for topic, text in ("ahu", reading), ("ahu/availability", "offline"), ("ahu", reading):
        broker.publish(f"site/{topic}", text)
    assert not is_held(site, broker, "ahu")


def test_an_untimed_reading_is_refused_as_its_sensor_moves(cleanup: ExitStack, clusters: Clusters,
                                                           broker: Broker) -> None:
    site = two_segments(clusters)
    first, second = (start(cleanup, site, broker, name, name) for name in ("s1", "s2"))
    count(site, broker, "b", 1)
    with paused(second):
        apply(site, MOVED)
        first.logged("version 2")
        broker.publish("site/moved", 2)
    count(site, broker, "b", 3)
    await_refusal(second, '"moved","verdict":"refused')
    assert not values(site, "moved")


def test_a_hold_from_a_broker_ends_at_a_sensors_move(cleanup: ExitStack, clusters: Clusters,
                                                     broker: Broker) -> None:
    site = clusters.up(held({"s1": ["a", "moved"], "s2": ["b"]}), "--replicas", 1)
    _, second = (serve(cleanup, site, broker, name, name, "--topic", "site/+").ready()
                 for name in ("s1", "s2"))
    count(site, broker, "moved", 2)
    apply(site, held({"s1": ["a"], "s2": ["b", "moved"]}))
    second.logged("granted 2 sensors")
    last = await_round(site, 20)
    assert not final_rows(site, last - 1, last, "--tag", "id=moved")


def test_a_left_out_brokers_backlog_is_refused_for_a_sensor_that_was_heard_meanwhile(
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
    assert values(site, "a") == [1, 2]


def test_a_merger_counts_no_untimed_reading_of_its_gap(cleanup: ExitStack, clusters: Clusters,
                                                       broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = merge(cleanup, site, broker, {"a": [1]})
    wait_until(gateway.verdicts, "its verdict")
    assert gateway.verdicts()[0]["verdict"] == "refused:duplicate"


def test_a_retained_reading_from_before_the_first_start_does_not_count_when_it_comes_again(
        cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["hall.t"]}, 500, {"hold_s": 3600}), "--replicas", 1)
    mapping = tmp_path / "mapping.json"
    mapping.write_text(json.dumps({"topics": "dev/#", "wills": {"topic": "dev/+/t", "payload": "gone"}}))
    broker.publish("dev/hall/t", 21, options=["--retain"])
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--mapping", mapping, "--lateness", 1, segment="s")
    gateway.logged("subscribed")
    await_round(site, 4)
    broker.publish("dev/hall/t", 21, options=["--retain"])
    await_refusal(gateway, "which a bridge publishes again")
    assert not values(site, "hall.t")


def test_a_late_bad_value_ends_a_newer_values_hold(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, metric={"hold_s": 600}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    bad = f"x value=999 {now_ms()}"
    await_round(site, 2)
    put(gateway, x=22)
    gateway.write(bad)
    last = await_round(site, 20)
    gateway.hand_over()
    assert not any(row["count"] for row in site.results("--from", last - 5, "--to", last, "--tag", "id=x"))
