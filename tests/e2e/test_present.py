"""Neither history nor a round far ahead keeps a sensor from reporting the present."""
import shutil
import tarfile
from contextlib import ExitStack
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, ROUND_MS, Gateway, now_ms, round_at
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


def lock_out(site: Cluster, far: int) -> None:
    assert site.send([(far, "f1-t.0", 7)], "--replay") == {(far, "f1-t.0"): "saved"}


def test_a_saved_far_reading_leaves_the_present_open(cleanup: ExitStack, clusters: Clusters) -> None:
    site = start(clusters)
    lock_out(site, FAR)
    assert site.send([(0, "f1-t.0", 1), (FAR, "f1-t.0", 2)], "--replay") == {
        (0, "f1-t.0"): "saved", (FAR, "f1-t.0"): "refused:already_reported"}
    wait_until(lambda: round_at(site, now_ms()) > 0, "the next round")
    expect_live_readings_saved(cleanup, site)
    assert [(row["count"], row["mean"]) for row in site.results("--from", FAR)] == [(1, 7)]


def test_an_upgrade_frees_a_sensor_that_was_locked_out(cleanup: ExitStack, clusters: Clusters) -> None:
    """The sample is a lab of release 0.3.0 that has saved one row: 16000000,f1-t.0,7."""
    site = start(clusters, 60_000)
    site.down()
    shutil.rmtree(site.dir / "data/collector-1")
    with tarfile.open(Path(__file__).with_name("locked-by-0.3.0.tar.xz")) as sample:
        sample.extractall(site.dir)
    site.up()
    expect_live_readings_saved(cleanup, site)
    assert site.send([(16_000_000, "f1-t.0", 2)], "--replay") == {
        (16_000_000, "f1-t.0"): "refused:already_reported"}
    assert [(row["count"], row["mean"]) for row in site.results("--from", 16_000_000)] == [(1, 7)]


def test_a_gateway_spares_just_the_cell_of_a_far_reading(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up({**small_campus(floors=1, sensors=3), "grace_s": 1}, "--replicas", 1)
    far_ms = now_ms() + 20_000
    far = round_at(site, far_ms)
    lock_out(site, far)
    gateway = Gateway(cleanup, site, *HTTP, *QUICK).ready()
    assert gateway.write(f"f1-t.0 value=1 {far_ms - ROUND_MS}") == 204
    gateway.crash()
    gateway.start()
    assert gateway.ready().write(f"f1-t.0 value=1 {far_ms}") == 400
    assert gateway.write(f"f1-t.1 value=1 {far_ms}", f"f1-t.0 value=1 {far_ms + ROUND_MS}") == 204
    assert gateway.tally(4) == {"saved": 3, "refused:duplicate": 1}
    rows = [(row["round"] - far, row["count"], row["mean"]) for row in site.final_results(far + 1)]
    assert rows == [(-1, 1, 1), (0, 2, 4), (1, 1, 1)]


def test_replays_run_ahead_of_the_clock_and_others_join_them(clusters: Clusters) -> None:
    site = start(clusters)
    sparse = [(number, "f1-t.0", 1) for number in range(0, 20_000, 900)]
    most = [(number, name, 1) for number in (FAR, 2 * FAR) for name in NAMES[:2]]
    for rows in (sparse, most, [(2 * FAR + 5, "f1-t.2", 1)]):
        assert list(site.send(rows).values()) == ["saved"] * len(rows)
    assert list(site.send([(3 * FAR, "f1-t.2", 1)], "--replay").values()) == ["saved"]
