"""Readings from before an edit that a restore has undone can be sent again."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import Cluster, Json, wait_until
from site_steps import apply, await_round, campus_of, open_gate, put


def grouped(group: str) -> Json:
    campus = campus_of({"a": ["x", "y"]}, 200)
    campus["segments"][0]["sensors"][0]["tags"]["id"] = group
    return campus


def upload(site: Cluster, value: int) -> str:
    await_round(site, 3)
    rows = f"{now_ms()},x,{value}\n{now_ms()},y,0\n"
    await_round(site, 1)
    assert "refused" not in send(site, rows)
    return rows


def send(site: Cluster, rows: str) -> str:
    return site.run("send", "-", "--leeway", 0, stdin="time,sensor,value\n" + rows).stdout


def rows_of_x(site: Cluster) -> list[tuple[str, int, int, float]]:
    return [(row["group"]["id"], row["count"], row["expected"], row["mean"])
            for row in site.results() if row["count"] and row["group"]["id"] != "y"]


@pytest.mark.parametrize("source", ["sender", "gateway"])
def test_readings_around_a_regrouping_count_again(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                                  source: str) -> None:
    """The backup knows only a sender. The gateway has come since."""
    def report(value: int) -> str:
        if gateway is None:
            return upload(site, value)
        await_round(site, 3)
        put(gateway, x=value)
        wait_until(lambda: readable(site) == value + 1, "the reading")
        return ""

    site = clusters.up(grouped("first"), "--replicas", 1)
    upload(site, 1)
    site.run("backup", tmp_path / "backup")
    gateway = Gateway(cleanup, site, *HTTP, segment="a").ready() if source == "gateway" else None
    lost = report(2)
    apply(site, grouped("second"))
    if gateway:
        gateway.logged("granted(.|\n)*granted")
    lost += report(3)
    restore(site, tmp_path / "backup", loses_disk=True)
    apply(site, grouped("second"))
    if gateway:
        gateway.logged("the collector was restored")
    open_gate(site)
    if gateway:
        wait_until(lambda: readable(site) == 4, "the readings")
    else:
        assert "refused" not in send(site, lost)
    assert rows_of_x(site) == [("first", 1, 1, 1), ("first", 1, 1, 2), ("second", 1, 1, 3)]
