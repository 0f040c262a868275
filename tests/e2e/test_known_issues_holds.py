"""Open faults of held values."""
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from site_steps import await_round, campus_of, final_rows, put


def serving(gateway: Gateway) -> Gateway:
    wait_until(lambda: gateway.request("/ready")[0] == 200, "the gateway to serve")
    return gateway


def end(gateway: Gateway) -> None:
    gateway.process.terminate()
    try:
        gateway.process.wait(30)
    except subprocess.TimeoutExpired:
        gateway.crash()


@pytest.mark.xfail(reason="a gateway that restarted since a backup cannot tell its repeats", strict=False)
def test_the_repeats_of_a_backup_join_the_extremes_and_can_be_replaced(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"bus1": ["hot", "late"]}, metric={"hold_s": 900, "extremes": True})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 12))
    put(gateway, hot=90, late=10)
    first = await_round(site, 2)
    stamp = now_ms()
    last = await_round(site, 30) - 20
    site.run("backup", tmp_path / "backup")
    await_round(site, 15)
    end(gateway)
    gateway.start()
    serving(gateway)
    await_round(site, 15)
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    gateway.logged("was restored, and has lost")
    answer = serving(gateway).write(f"late value=20 {stamp}")
    assert {row["max"] for row in final_rows(site, first, last, "--tag", "id=hot")} == {"90.00"}
    sums = {row["sum"] for row in final_rows(site, first + 5, last, "--tag", "id=late")}
    assert answer != 204 or sums == {"20.00"}
