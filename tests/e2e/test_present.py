"""Neither history nor a round far ahead keeps a sensor from reporting the present."""
from contextlib import ExitStack
from datetime import datetime, timedelta, timezone

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from grove_client import Sender
from harness import Cluster, sensor_names, small_campus, wait_until

FAR = 5_000_000
NAMES = sensor_names(small_campus(floors=1, sensors=3))


def start(clusters: Clusters, round_ms: int = 1000, sensors: int = 3) -> Cluster:
    return clusters.up({**small_campus(floors=1, sensors=sensors), "round_ms": round_ms}, "--replicas", 1)


def expect_live_readings_saved(cleanup: ExitStack, site: Cluster) -> None:
    names = sensor_names(site.campus())
    gateway = Gateway(cleanup, site, *HTTP).ready()
    assert gateway.write(*(f"{name} value=1" for name in names)) == 204
    gateway.hand_over()
    assert gateway.tally(len(names)) == {"saved": len(names)}


def export(hours: int) -> str:
    first = datetime.now(timezone.utc).replace(minute=0, second=0, microsecond=0) - timedelta(days=40)
    return "time,f1-t.0\n" + "".join(f"{first + timedelta(hours=hour)},20\n" for hour in range(hours))


@pytest.mark.parametrize("round_ms, hours", [(25, 48), (60_000, 2)])
def test_history_from_before_the_deployment_is_refused(cleanup: ExitStack, clusters: Clusters, round_ms: int,
                                                       hours: int) -> None:
    site = start(clusters, round_ms)
    done = site.run("send", "-", stdin=export(hours), check=False)
    assert done.returncode == 1 and "grove import --origin" in done.stderr
    assert done.stdout.count("refused:late") == hours and site.results() == []
    expect_live_readings_saved(cleanup, site)


def test_refused_history_can_still_be_replayed_from_round_zero(clusters: Clusters) -> None:
    site = start(clusters)
    assert site.run("send", "-", stdin=export(48), check=False).returncode == 1
    done = site.run("send", "-", "--replay", stdin=export(48))
    assert done.stdout.splitlines()[1:] == [f"{number},f1-t.0,saved" for number in range(48)]


@pytest.mark.parametrize("sensors, near", [(3, []), (3, NAMES), (1, [])])
def test_one_row_far_ahead_is_refused(cleanup: ExitStack, clusters: Clusters, sensors: int,
                                      near: list[str]) -> None:
    site = start(clusters, sensors=sensors)
    verdicts = site.send([*((0, name, 1) for name in near), (FAR, "f1-t.0", 1)])
    assert verdicts == {**{(0, name): "saved" for name in near}, (FAR, "f1-t.0"): "refused:beyond_horizon"}
    wait_until(lambda: round_at(site, now_ms()) > 0, "the next round")
    expect_live_readings_saved(cleanup, site)


def test_a_library_refuses_it_too(cleanup: ExitStack, clusters: Clusters) -> None:
    site = start(clusters)
    with Sender(site.dir, ["f1-t.0"]) as sender:
        assert sender.send(FAR, [1]).wait().unsaved == {"f1-t.0": "refused:beyond_horizon"}
    expect_live_readings_saved(cleanup, site)


def test_replays_run_ahead_of_the_clock_and_others_join_them(clusters: Clusters) -> None:
    site = start(clusters)
    sparse = [(number, "f1-t.0", 1) for number in range(0, 20_000, 900)]
    most = [(number, name, 1) for number in (FAR, 2 * FAR) for name in NAMES[:2]]
    for rows in (sparse, most, [(2 * FAR + 5, "f1-t.2", 1)]):
        assert list(site.send(rows).values()) == ["saved"] * len(rows)
    assert list(site.send([(3 * FAR, "f1-t.2", 1)], "--replay").values()) == ["saved"]
