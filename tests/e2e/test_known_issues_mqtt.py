"""Open faults of the gateway's MQTT and Sparkplug inputs."""
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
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
