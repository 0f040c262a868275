"""Neither history nor a round far ahead keeps a sensor from reporting the present."""
import shutil
import tarfile
from contextlib import ExitStack
from datetime import datetime, timedelta, timezone

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, ROUND_MS, Gateway, now_ms, round_at
from grove_client import Sender
from harness import STORED_SAMPLES, Cluster, sensor_names, small_campus, wait_until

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


@pytest.mark.parametrize("round_ms, hours", [(25, 48), (60_000, 11)])
def test_history_from_before_the_deployment_is_refused(cleanup: ExitStack, clusters: Clusters, round_ms: int,
                                                       hours: int) -> None:
    site = start(clusters, round_ms)
    rows = export(hours)
    done = site.run("send", "-", stdin=rows, check=False)
    first_day = rows.splitlines()[1].split()[0]
    assert done.returncode == 1 and f"grove import --origin {first_day}T" in done.stderr
    assert done.stdout.count("refused:late") == hours and site.results() == []
    expect_live_readings_saved(cleanup, site)


@pytest.mark.parametrize("round_ms", [25, 60_000])
def test_an_unused_lab_keeps_the_dates_of_a_few_rows(cleanup: ExitStack, clusters: Clusters,
                                                     round_ms: int) -> None:
    site = start(clusters, round_ms)
    text = export(3)
    assert site.run("send", "-", stdin=text).stdout.count(",saved") == 3
    rows = wait_until(lambda: len(rows := site.results("--window", "1h")) == 3 and rows, "the results")
    assert [datetime.fromisoformat(row["time"]) for row in rows] == [
        datetime.fromisoformat(line.split(",")[0]) for line in text.splitlines()[1:]]
    older = site.run("send", "-", stdin="time,f1-t.1\n2020-01-01T00:00Z,1\n", check=False)
    assert older.returncode == 1 and "refused:late" in older.stdout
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


@pytest.mark.parametrize("round_ms, names, rounds", [
    (60_000, NAMES[:1], [200]), (60_000, NAMES, [5]), (60_000, NAMES, [200, 201, 202]),
    (3_600_000, NAMES, [9]), (1000, NAMES, [0, FAR]), (1000, NAMES, [0, 1, FAR]),
    (25, NAMES[:2], [FAR, FAR + 1, FAR + 9000])])
def test_a_leap_of_any_length_or_share_leaves_the_present_open(cleanup: ExitStack, clusters: Clusters,
                                                               round_ms: int, names: list[str],
                                                               rounds: list[int]) -> None:
    site = start(clusters, round_ms)
    done = site.run("send", "-", stdin="round,sensor,value\n" + "".join(
        f"{number},{name},7\n" for number in rounds for name in names))
    assert done.stdout.count(",saved") == len(names) * len(rounds) and "stay open" in done.stderr
    wait_until(lambda: 0 not in rounds or round_at(site, now_ms()) > 1, "a free round")
    expect_live_readings_saved(cleanup, site)
    rows = site.results("--from", rounds[-1])
    assert [(row["round"], row["count"]) for row in rows] == [(rounds[-1], len(names))]


def test_so_does_a_dated_row_some_minutes_ahead(cleanup: ExitStack, clusters: Clusters) -> None:
    site = start(clusters, 60_000, sensors=1)
    ahead = datetime.now(timezone.utc) + timedelta(minutes=8)
    assert ",saved" in site.run("send", "-", stdin=f"time,f1-t.0\n{ahead},20\n").stdout
    expect_live_readings_saved(cleanup, site)


@pytest.mark.parametrize("round_ms, far", [(60_000, 200), (1000, FAR)])
def test_so_does_a_program_that_has_all_sensors(cleanup: ExitStack, clusters: Clusters, round_ms: int,
                                                far: int) -> None:
    site = start(clusters, round_ms)
    with Sender(site.dir, NAMES) as sender:
        for number in range(far, far + 5):
            assert not sender.send(number, [1, 2, 3]).wait().unsaved
    expect_live_readings_saved(cleanup, site)


@pytest.mark.parametrize("rounds", [[0, 5], [0, 15, 30, 45], [0, 1, 2, 40, 41], [0, 1, FAR, FAR + 1],
                                    [*range(500), FAR], [300, *range(301, 700)]])
def test_a_replay_with_gaps_becomes_final(clusters: Clusters, rounds: list[int]) -> None:
    site = start(clusters, 60_000)
    site.send([(number, name, 1) for number in rounds for name in NAMES])
    assert [row["round"] for row in site.final_results(rounds[-1]) if row["count"]] == rounds


def test_a_leap_becomes_final_once_it_is_vouched_for(clusters: Clusters) -> None:
    site = start(clusters)
    with Sender(site.dir, NAMES) as sender:
        sender.send(FAR, [1, 2, 3]).wait()
        assert site.results("--final") == []
        sender.skip_to(FAR + 1)
        assert [row["count"] for row in site.final_results(FAR)] == [3]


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
    with tarfile.open(STORED_SAMPLES / "locked-by-0.3.0.tar.xz") as sample:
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
