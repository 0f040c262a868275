"""Held values and retries beside edits and full spools, and what a gateway makes of odd lines and clocks."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, ROUND_MS, Gateway, now_ms
from harness import Cluster, small_campus, wait_until
from wrong_clocks import with_clock


@pytest.fixture
def floor(clusters: Clusters) -> Cluster:
    return clusters.up(small_campus(floors=1, sensors=3), "--replicas", 1)


def await_ready(gateway: Gateway) -> Gateway:
    wait_until(lambda: gateway.request("/ready")[0] == 200, "the gateway to serve")
    return gateway


def saved(gateway: Gateway) -> list[str]:
    """The sensors of all saved readings, up to a last one that this sends."""
    def sensors() -> list[str]:
        return [line["sensor"] for line in gateway.verdicts() if line["verdict"] == "saved"]

    assert gateway.write(f"f1-t.2 value=1 {now_ms() + 4 * ROUND_MS}") == 204
    wait_until(lambda: "f1-t.2" in sensors(), "the last reading")
    return sensors()[:-1]


def test_nothing_of_a_broken_request_or_line_is_saved(cleanup: ExitStack, floor: Cluster) -> None:
    gateway = await_ready(Gateway(cleanup, floor, *HTTP))
    for broken in ("", "1.2.3"):
        lines = f"f1-t.0 value=1\nf1-t.1 value={broken}"
        assert gateway.request("/api/v3/write_lp?accept_partial=false", lines)[0] == 400
    assert gateway.write('f1-t.0,bad value=1,note="x', "f1-t.0 value=3", '"', "f1-t.1 value=4") == 400
    assert saved(gateway) == ["f1-t.1"]


def test_a_clock_that_was_never_set_refuses_no_true_time(
    cleanup: ExitStack, floor: Cluster, tmp_path: Path
) -> None:
    clock = with_clock(tmp_path / "clock", f"{946_685_400 - now_ms() // 1000:+d}")
    gateway = await_ready(Gateway(cleanup, floor, *HTTP, prefix=clock))
    assert gateway.request("/api/v3/write_lp", f"f1-t.0 value=1 {now_ms()}")[0] == 204
