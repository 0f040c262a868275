"""What is in doubt does not count, and the status says so."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import Cluster, wait_until
from mqtt_holds import TAG, held_site, is_held, stop
from mqtt_moves import held, serve
from mqtt_peers import CONNACK, CONNECT, NO_SUBSCRIPTION_IDS, PINGREQ, PUBACK, ScriptedBroker
from mqtt_steps import await_count, two_segments, values
from payload_harness import Site
from site_steps import await_round, final_rows, pause
from sparkplug_nodes import EdgeNode, aliased, metric, payload


def await_problem(site: Cluster, words: str, is_there: bool = True) -> None:
    wait_until(lambda: (words in str(site.status()["problems"])) == is_there, f"news of '{words}'")


@pytest.mark.parametrize("packet_id, dup", [(1, True), (4, True), (3, False), (1, False)])
def test_a_resend_counts_once_whatever_its_id_and_flag(cleanup: ExitStack, clusters: Clusters, packet_id: int,
                                                       dup: bool) -> None:
    site, broker = two_segments(clusters), ScriptedBroker(cleanup)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, segment="s1")
    broker.open_session(present=False)
    for number in 1, 2:
        broker.publish(number, "grove/s1/moved", str(number), properties=broker.subscriptions["grove/s1/#"])
        broker.expect(PINGREQ)
    broker.publish(3, "grove/s1/a", "9", properties=broker.subscriptions["grove/s1/#"])
    await_count(site, "a", 9)
    broker.connection.close()
    broker.open_session(present=True)
    broker.publish(packet_id, "grove/s1/a", "9", dup, broker.subscriptions["grove/s1/#"])
    assert broker.expect(PUBACK)[2:] == b"\x83"
    broker.publish(packet_id + 1, "grove/s1/a", "8", properties=broker.subscriptions["grove/s1/#"])
    await_count(site, "a", 8)
    assert values(site, "a") == [9, 8]
    assert not [words for words in ("dropped", "old state") if words in gateway.log_file.read_text()]


@pytest.mark.parametrize("answers", [True, False], ids=["refuses", "hangs up"])
def test_a_broker_without_mqtt_5_is_a_problem(cleanup: ExitStack, clusters: Clusters, answers: bool) -> None:
    def is_told() -> bool:
        broker.accept()
        broker.expect(CONNECT)
        if answers:
            broker.send(CONNACK, b"\0\1")
        broker.connection.close()
        return "MQTT 5" in str(site.status()["problems"])

    site, broker = two_segments(clusters), ScriptedBroker(cleanup)
    Gateway(cleanup, site, "--mqtt", broker.url, segment="s1")
    wait_until(is_told, "the status to tell")
    broker.open_session(present=False)
    await_problem(site, "MQTT 5", is_there=False)


@pytest.mark.parametrize("dies_again, queues", [(False, "true"), (True, "true"), (True, "false")])
def test_an_old_will_at_qos_0_ends_a_newer_hold_since_it_hides_a_second_death(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, dies_again: bool, queues: str
) -> None:
    broker = Broker(cleanup, tmp_path, f"allow_anonymous true\nqueue_qos0_messages {queues}")
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain", "-q", 0])
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    broker.publish("gone/ahu", *["lost"] * dies_again, options=["--retain", "-q", 0])
    site.gateway.start()
    site.gateway.ready()
    assert not is_held(site, broker, "ahu")
    await_problem(site.cluster, "counts nothing for ahu")


def test_a_second_death_at_qos_0_in_a_long_absence_ends_the_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain", "-q", 0])
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    broker.publish("gone/ahu", "lost", options=["--retain", "-q", 0])
    last = site.round_at(now_ms() / 1000)
    pause(23)
    site.gateway.start()
    site.gateway.ready()
    assert not is_held(site, broker, "ahu")
    await_problem(site.cluster, "counts nothing for ahu")
    assert max(site.rounds("ahu")) <= last


def test_a_return_and_a_second_death_in_one_absence_leave_no_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain", "-q", 0])
    stop(site.gateway)
    broker.publish("site/ahu", 21)
    broker.publish("gone/ahu", "online", "lost", options=["--retain", "-q", 0])
    site.gateway.start()
    site.gateway.ready()
    assert not is_held(site, broker, "ahu")


def test_a_last_reading_is_held_again_once_each_will_is_taken_back(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["back", "cached", "witness"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mapping", "zigbee2mqtt", "--topic", "zigbee2mqtt/#", "grove/bus1/#")
    reading = json.dumps({"temperature": 21, "last_seen": now_ms()})
    for topic, text in [("back", reading), ("cached", reading), ("back/availability", "offline"),
                        ("cached/availability", "offline"), ("bridge/state", "offline"),
                        ("bridge/state", "online"), ("back/availability", '{"state": "online"}'),
                        ("back", reading), ("cached", reading)]:
        broker.publish(f"zigbee2mqtt/{topic}", text)
    assert is_held(site, broker, "back", "grove/bus1/witness")
    assert max(site.rounds("cached")) <= min(site.rounds("witness"))
    await_problem(site.cluster, "counts nothing for cached until")
    broker.publish("zigbee2mqtt/cached", '{"temperature": 21}')
    await_problem(site.cluster, "counts nothing", is_there=False)


def test_a_will_numbered_below_its_birth_ends_a_hold_within_a_short_lateness(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = clusters.up(held({"s": [TAG]}), "--replicas", 1)
    serve(cleanup, site, broker, "only", "s", "--sparkplug").ready()
    node = EdgeNode(cleanup, broker, tmp_path)
    session = {"name": "bdSeq", "datatype": 8}
    node.call("publishBare", "spBv1.0/plant/NBIRTH/edge",
              payload({"name": "t", "datatype": 10, "doubleValue": 20}, session | {"longValue": 1}))
    wait_until(lambda: len(values(site, TAG)) > 2, "the value to be held")
    node.call("publishBare", "spBv1.0/plant/NDEATH/edge", payload(session | {"longValue": 0}))
    last = await_round(site, 10)
    assert not final_rows(site, last - 1, last)
    await_problem(site, "awaits a Sparkplug birth of plant/edge")


def test_a_birth_that_is_lost_at_a_bridge_swaps_no_sensors(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.u", "witness"]})
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 1, alias=1), metric("u", 2, alias=2)))
    site.expect({TAG: "1", "plant.edge.u": "2"})
    (tmp_path / "far").mkdir()
    Broker(cleanup, tmp_path / "far", f"connection link\naddress 127.0.0.1:{broker.port}\ntopic # out 1")
    await_problem(site.cluster, "awaits a Sparkplug birth of plant/edge")
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 7, now_ms()))
    assert site.gateway.tally(3) == {"saved": 2, "refused:malformed": 1}


def test_an_old_queue_behind_the_answer_to_a_ping_counts_once(cleanup: ExitStack, clusters: Clusters) -> None:
    site, broker = two_segments(clusters), ScriptedBroker(cleanup, NO_SUBSCRIPTION_IDS)
    for value, name in enumerate(("first", "second"), 2):
        gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--spool", site.dir.parent / name, name=name,
                          segment="s1")
        broker.open_session(present=name == "second", requests=1)
        broker.expect(PINGREQ)
        broker.publish(1, "grove/s1/a", "1")  # The second time, the broker has loaded an old state.
        broker.publish(2, "grove/s1/moved", f"{value} {now_ms()}")
        wait_until(lambda: value in values(site, "moved"), "a later reading")
        await_count(site, "a", 1)
        if name == "first":
            gateway.crash()
            site.run("retire", "--force", "--segment", "s1")
    assert values(site, "a") == [1]
