"""Open faults of the gateway's MQTT and Sparkplug inputs."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
from payload_harness import Site
from test_mqtt_inputs import stop
from test_sparkplug import EdgeNode, metric, payload, quality

TAG = "plant.edge.t"


def held_site(cleanup: ExitStack, clusters: Clusters, sensor: str) -> Site:
    return Site(cleanup, clusters, {"temperature": [sensor, "witness"]}, hold_s=3600)


def is_held(site: Site, broker: Broker, sensor: str, witness_topic: str = "site/witness") -> bool:
    """Whether it counts a few rounds after all that was published so far."""
    broker.publish(witness_topic, 1)
    wait_until(lambda: len(site.rounds("witness")) > 6, "the witness to be held")
    return sorted(site.rounds("witness"))[4] in site.rounds(sensor)


@pytest.mark.xfail(reason="a retained will is heeded again at each connection", strict=False)
def test_an_old_will_spares_a_newer_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain"])
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    site.gateway.start()
    site.gateway.ready()
    assert is_held(site, broker, "ahu")


@pytest.mark.xfail(reason="these words of a device's death are not understood", strict=False)
@pytest.mark.parametrize("topic, words", [("site/hall", '{"online": false}'),
                                          ("site/hall/status", '{"state": "offline", "reason": "lwt"}')])
def test_a_device_that_says_it_is_offline_is_not_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, topic: str, words: str
) -> None:
    site = held_site(cleanup, clusters, "hall")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    broker.publish("site/hall", 21)
    wait_until(lambda: site.rounds("hall"), "the value")
    broker.publish(topic, words)
    assert not is_held(site, broker, "hall")


@pytest.mark.xfail(reason="an older, historical value is held past a birth that says null", strict=False)
def test_history_revives_no_dead_sensor(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, TAG)
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    before = now_ms() + 1000
    wait_until(lambda: now_ms() > before + 1500, "the value to be history")
    node.call("publishNodeBirth", payload(metric("t", None)))
    node.call("publishNodeData", payload(metric("t", 77, timestamp=before, isHistorical=True)))
    assert not is_held(site, broker, TAG)


@pytest.mark.xfail(reason="a good value with the time of its last change is taken for a retry", strict=False)
def test_a_tag_that_comes_back_good_is_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, TAG)
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 19)))
    changed = now_ms() + 1
    node.call("publishNodeData", payload(metric("t", 20, timestamp=changed)))
    node.call("publishNodeData", payload(metric("t", 20, timestamp=now_ms() + 2, properties=quality(500))))
    node.call("publishNodeData", payload(metric("t", 20, timestamp=changed, properties=quality(192))))
    assert is_held(site, broker, TAG)


@pytest.mark.xfail(reason="a death at the old broker ends the holds of a birth at the new one", strict=False)
def test_a_late_death_spares_a_node_that_has_failed_over(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    (tmp_path / "second").mkdir()
    second = Broker(cleanup, tmp_path / "second")
    site = held_site(cleanup, clusters, TAG)
    site.start("--mqtt", broker.url, "--mqtt", second.url, "--sparkplug", "--topic", "site/+")
    site.gateway.logged("(?s)subscribed.*subscribed")
    old, new = EdgeNode(cleanup, broker, tmp_path), EdgeNode(cleanup, second, tmp_path / "second")
    for value, node in enumerate((old, new), 20):
        node.call("publishNodeBirth", payload(metric("t", value)))
        wait_until(lambda: any(float(row["sum"]) == value for row in site.rows()), "the birth's value")
    old.process.kill()
    old.process.wait()
    assert is_held(site, broker, TAG)


@pytest.mark.xfail(reason="packet ids that wrap in an outage pass for reused ones", strict=False)
def test_drops_are_told_though_the_ids_wrap(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nmax_queued_messages 1000")
    site = Site(cleanup, clusters, {"temperature": ["busy", "last"]})
    site.start("--mqtt", broker.url)
    stop(site.gateway)
    broker.publish("grove/bus1/busy", *[1] * 66_000)
    site.gateway.start()
    site.gateway.tally(900)
    broker.publish("grove/bus1/last", 1)
    wait_until(lambda: site.rounds("last"), "a later reading")
    assert "has dropped" in site.gateway.log_file.read_text()
