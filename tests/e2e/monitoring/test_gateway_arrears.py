"""The status says by how much a gateway is behind, and stops once it has caught up."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import Cluster, Json, small_campus, wait_until

SENSORS = 200


def behind_s(site: Cluster) -> int:
    troubles = site.status()["gateway_troubles"]
    return max((one["amount"] for one in troubles if one["kind"] == "behind_s"), default=0)


@pytest.mark.parametrize("round_ms, rounds", [(100, 300), (2000, 120)], ids=["waves", "supplements"])
def test_a_backlog_on_a_thin_segment_is_reported(cleanup: ExitStack, clusters: Clusters, round_ms: int,
                                                 rounds: int) -> None:
    campus: Json = {**small_campus(floors=1, sensors=SENSORS), "round_ms": round_ms,
                    "origin": "2020-01-01T00:00:00Z"}
    campus["segments"][0]["mbps"] = 0.08
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, "--verdicts", "none").ready()
    start_ms = now_ms() - rounds * round_ms
    lines = [f"f1-t.{sensor} value={(sensor + 1) * step ** 3 % 101} {start_ms + step * round_ms}"
             for step in range(rounds) for sensor in range(SENSORS)]
    assert gateway.write(*lines) == 204
    assert 5 <= wait_until(lambda: behind_s(site), "the report") <= (now_ms() - start_ms) / 1000
    assert "s behind, with" in site.run("status").stdout
    wait_until(lambda: readable(site) == rounds * SENSORS, "the backlog", timeout_s=60)
    wait_until(lambda: behind_s(site) == 0, "the report to end")
