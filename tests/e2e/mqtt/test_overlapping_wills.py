"""Wills whose topic lies under a filter for readings."""
import json
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Broker, Gateway
from harness import wait_until
from mqtt_steps import values
from site_steps import await_round, campus_of, end, final_rows


def test_a_retained_will_among_the_readings_topics_ends_a_hold_after_a_restart(
        cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["hall.t"]}, 500, {"hold_s": 3600}), "--replicas", 1)
    mapping = tmp_path / "mapping.json"
    mapping.write_text(json.dumps({"topics": "dev/#", "wills": {"topic": "dev/+/status", "payload": "gone"}}))
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--mapping", mapping, "--lateness", 1, segment="s")
    gateway.ready()
    broker.publish("dev/hall/t", 21)
    wait_until(lambda: len(values(site, "hall.t")) > 2, "the value to be held")
    end(gateway)
    broker.publish("dev/hall/status", "gone", options=["-q", 0, "--retain"])
    gateway.start()
    gateway.logged("subscribed")
    later = await_round(site, 10)
    assert final_rows(site, later - 2, later) == []
