"""A value is not repeated past the moment at which its device may have died or changed it unseen."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, now_ms, round_at
from harness import wait_until
from past_rows import last_final_round
from payload_harness import Site
from site_steps import await_round, end, present
from sparkplug_nodes import EdgeNode, metric, payload


@pytest.mark.parametrize("topic, text", [("/availability", "offline"), ("", "nan")])
def test_a_queued_end_dates_from_the_last_sign_of_life(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                       topic: str, text: str) -> None:
    names = ["silent", "heard", "living"]
    site = Site(cleanup, clusters, {"temperature": names}, hold_s=3600)
    site.start("--mqtt", broker.url, "--topic", "site/#")
    for name in names:
        broker.publish(f"site/{name}", 21)
    wait_until(lambda: len(site.rounds("living")) > 2, "the values to be held")
    end(site.gateway)
    stopped = present(site.cluster)
    await_round(site.cluster, 4)
    heard_ms = now_ms()
    broker.publish("site/heard", f"22 {heard_ms}")
    for name in names[:2]:
        broker.publish(f"site/{name}{topic}", text)
    last = await_round(site.cluster, 4)
    site.gateway.start()
    assert last_final_round(site, "living", last + 1) == last
    assert last_final_round(site, "heard", last + 1) == round_at(site.cluster, heard_ms)
    assert last_final_round(site, "silent", last + 1) <= stopped


def test_a_gap_ends_a_value_that_is_stamped_after_its_payload(cleanup: ExitStack, clusters: Clusters,
                                                              broker: Broker, tmp_path: Path) -> None:
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.t"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 10)))
    await_round(site.cluster, 2)
    stamp = now_ms()
    node.call("publishNodeData", {"timestamp": stamp - 1, "metrics": [metric("t", 20, timestamp=stamp)]})
    node.call("publishBare", "lost", payload())
    last = await_round(site.cluster, 3)
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", payload())
    assert last_final_round(site, "plant.edge.t", last) == round_at(site.cluster, stamp)


def test_a_queued_will_spares_a_later_value_with_the_same_stamp(cleanup: ExitStack, clusters: Clusters,
                                                                broker: Broker) -> None:
    site = Site(cleanup, clusters, {"temperature": ["x"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--topic", "site/#")
    end(site.gateway)
    stamp = now_ms()
    for topic, text in ("x", f"2 {stamp}"), ("x/availability", "offline"), ("x", f"3 {stamp}"):
        broker.publish(f"site/{topic}", text)
    site.gateway.start()
    wait_until(lambda: sum(row["mean"] == 3 for row in site.rows()) > 3, "the later value to be held")
