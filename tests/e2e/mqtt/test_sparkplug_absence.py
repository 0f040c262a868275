"""A node at QoS 0 goes on while its gateway is away."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Broker, Gateway
from harness import wait_until
from mqtt_moves import HELD
from site_steps import await_round, campus_of, end
from sparkplug_nodes import EdgeNode, metric, payload


def test_an_absence_is_filled_only_with_the_values_that_the_rebirth_still_has(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    changed, steady = "plant.edge.changed", "plant.edge.steady"
    site = clusters.up(campus_of({"s": [changed, steady]}, 200, HELD), "--replicas", 1)

    def rounds(sensor: str, value: int) -> set[int]:
        return {row["round"] for row in site.results("--tag", f"id={sensor}") if row["mean"] == value}

    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--sparkplug", segment="s").ready()
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("changed", 20), metric("steady", 5)))
    wait_until(lambda: len(rounds(changed, 20)) > 2, "held values")
    before = rounds(changed, 20)
    end(gateway)
    absent = await_round(site, 3)
    node.call("publishNodeData", payload(metric("changed", 30)))
    await_round(site, 5)
    gateway.start()
    node.await_request()
    node.call("publishNodeBirth", payload(metric("changed", 30), metric("steady", 5)))
    wait_until(lambda: rounds(changed, 30) and absent + 2 in rounds(steady, 5), "the rebirth")
    wait_until(lambda: max(rounds(changed, 20)) < absent, "the old value to leave the absence")
    assert before <= rounds(changed, 20)
