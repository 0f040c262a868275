"""Open faults of the MQTT input around moves, mergers and changes of brokers."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import wait_until
from mqtt_moves import MOVED, paused
from mqtt_steps import count, other_broker, start, two_segments, values
from site_steps import apply, end
from sparkplug_nodes import EdgeNode, metric, payload


@pytest.mark.xfail(reason="a topic reaches only the sensors that its segment is known to have")
def test_a_reading_under_the_new_topic_counts_before_the_edit_is_read(cleanup: ExitStack, clusters: Clusters,
                                                                      broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--verdicts", "all", segment="s*").ready()
    with paused(gateway):
        broker.publish("grove/s2/moved", f"2 {now_ms()}")
        apply(site, MOVED)
    wait_until(gateway.verdicts, "its verdict")
    assert gateway.verdicts()[0]["verdict"] == "saved"


@pytest.mark.xfail(reason="a Sparkplug reading voids the notes of every broker that is left out")
def test_a_left_out_brokers_backlog_counts_after_another_sensors_sparkplug_reading(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    both = f"s1 --mqtt {other.url}"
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
    start(cleanup, site, broker, "only", both)
    wait_until(lambda: values(site, "a") == [1, 3], "the backlog", 8)
