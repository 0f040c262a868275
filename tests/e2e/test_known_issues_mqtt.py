"""Open faults of the gateway's MQTT and Sparkplug inputs."""
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
from mqtt_peers import sized
from payload_harness import Site
from test_mqtt_inputs import held_site, is_held
from test_sparkplug import EdgeNode, aliased, metric, payload

TAG = "plant.edge.t"


@pytest.mark.xfail(reason="after a crash, a birth at QoS 0 may have been missed", strict=False)
def test_a_known_birth_reads_the_backlog_after_a_crash(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.u"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 1), metric("u", None, alias=1)))
    site.expect({TAG: "1"})
    site.gateway.crash()
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 2, now_ms()))
    site.gateway.start()
    wait_until(lambda: "malformed" in site.gateway.verdict_file.read_text() or site.rounds("plant.edge.u"),
               "the backlog to be read")
    assert site.rounds("plant.edge.u")


@pytest.mark.xfail(reason="a sequence that fits by chance hides a lost birth", strict=False)
def test_a_birth_that_is_lost_before_the_broker_swaps_no_sensors(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.u", "witness"]})
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 1, alias=1), metric("u", 2, alias=2)))
    site.expect({TAG: "1", "plant.edge.u": "2"})
    # This and 255 others never reach the gateway.
    node.call("publishBare", "lost", payload({"name": "u", "alias": 1}, {"name": "t", "alias": 2}))
    for _ in range(255):
        node.start_call("publishBare", "lost", payload())
    node.await_calls()
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 7, now_ms()))
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert len(site.rounds(TAG)) == 1


@pytest.mark.xfail(reason="a broker passes a publisher's resend on as a new message", strict=False)
def test_an_untimed_reading_that_its_publisher_resends_counts_once(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall", "witness"]})
    site.start("--mqtt", broker.url, "--topic", "site/+")
    for flags in 0x32, 0x3A:  # QoS 1, and then with DUP.
        with socket.create_connection(("127.0.0.1", broker.port), timeout=30) as publisher:
            publisher.sendall(b"\x10" + sized(b"\0\4MQTT\4\0\0\0\0\1p")
                              + bytes([flags]) + sized(b"\0\x09site/hall\0\1" + b"21"))
            with publisher.makefile("rb") as answers:
                answers.read(8)
        wait_until(lambda: site.rounds("hall"), "the reading")
        wait_until(lambda: site.round_at(now_ms() / 1000) > site.rounds("hall")[0] + 1, "another round")
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert len(site.rounds("hall")) == 1


@pytest.mark.xfail(reason="a device's resend and a cache's are the same bytes", strict=False)
def test_a_device_that_returns_with_its_last_reading_is_held_again(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    reading = f"21 {now_ms()}"
    for topic, text in ("ahu", reading), ("ahu/availability", "offline"), ("ahu", reading):
        broker.publish(f"site/{topic}", text)
    assert is_held(site, broker, "ahu")
