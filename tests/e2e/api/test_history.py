"""History by its own dates: `origin`, time zones, and what it takes of the disk."""
import json
import random
import re
import time
from contextlib import ExitStack
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest

from api_calls import get_text, request
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, counted, now_ms
from grove_client import Query, Reader
from harness import Cluster, Json, grove, sensor_names, small_campus, wait_until

ORIGIN = datetime(2016, 1, 1, tzinfo=timezone.utc)
STEP = timedelta(minutes=15)
PER_HOUR = 4


def send_export(cluster: Cluster, times: list[datetime]) -> list[str]:
    """The verdicts of a logger's file, in which each row holds 20 and 22."""
    export = cluster.dir.parent / "export.csv"
    export.write_text('"date","f1-t.0","f1-t.1"\n' + "".join(f'"{when:%F %T}","20","22"\n' for when in times))
    lines = cluster.run("send", export, "--time-zone", "UTC").stdout.splitlines()
    return [line.rpartition(",")[2] for line in lines[1:]]


def dated_campus(clusters: Clusters) -> Cluster:
    return clusters.up({**small_campus(floors=1), "origin": "2016-01-01T01:00:00+01:00"}, "--replicas", 1)


@pytest.fixture(scope="module")
def year(module_clusters: Clusters) -> Cluster:
    """A row every 15 minutes, for three weeks around each of 2016's changes of the clocks in Europe."""
    cluster = dated_campus(module_clusters)
    times = [ORIGIN + timedelta(days=day) + step * STEP
             for day in (75, 292) for step in range(21 * 24 * PER_HOUR)]
    assert send_export(cluster, times) == ["saved"] * 2 * len(times)
    return cluster


def hours(cluster: Cluster, window: str, since: str, until: str, zone: str) -> list[tuple[str, float]]:
    """When each window starts, and how many hours of readings it holds."""
    rows = cluster.results("--window", window, "--since", since, "--until", until, "--time-zone", zone)
    return [(row["time"].replace(":00.000", ""), row["count"] / 2 / PER_HOUR) for row in rows]


def test_days_follow_both_changes_of_the_clocks(year: Cluster) -> None:
    assert hours(year, "1d", "2016-03-26", "2016-03-29", "Europe/Brussels") == [
        ("2016-03-26T00:00+01:00", 24), ("2016-03-27T00:00+01:00", 23), ("2016-03-28T00:00+02:00", 24)]
    assert hours(year, "1d", "2016-10-29", "2016-11-01", "Europe/Brussels") == [
        ("2016-10-29T00:00+02:00", 24), ("2016-10-30T00:00+02:00", 25), ("2016-10-31T00:00+01:00", 24)]
    assert hours(year, "1d", "2016-03-27", "2016-03-28", "UTC") == [("2016-03-27T00:00Z", 24)]


def test_weeks_start_on_monday(year: Cluster) -> None:
    assert hours(year, "1w", "2016-03-20", "2016-04-04", "Europe/Brussels") == [
        ("2016-03-20T00:00+01:00", 24), ("2016-03-21T00:00+01:00", 167), ("2016-03-28T00:00+02:00", 168)]
    assert hours(year, "1w", "2016-10-24", "2016-11-07", "Europe/Brussels") == [
        ("2016-10-24T00:00+02:00", 169), ("2016-10-31T00:00+01:00", 168)]
    assert hours(year, "1w", "2016-03-20", "2016-03-28", "UTC") == [
        ("2016-03-20T00:00Z", 24), ("2016-03-21T00:00Z", 168)]


def test_months_are_the_calendars(year: Cluster) -> None:
    assert hours(year, "1mo", "2016-03-01", "2016-11-08", "Europe/Brussels") == [
        ("2016-03-01T00:00+01:00", 16 * 24 - 2), ("2016-04-01T00:00+02:00", 5 * 24 + 2),
        ("2016-10-01T00:00+02:00", 13 * 24 - 1), ("2016-11-01T00:00+01:00", 7 * 24)]
    assert hours(year, "3mo", "2016-01-01", "2016-07-01", "UTC") == [
        ("2016-01-01T00:00Z", 16 * 24), ("2016-04-01T00:00Z", 5 * 24)]
    for wrong in "mo", "0mo", "1.5mo", "-1mo", "99999999999999999999mo":
        assert "in whole months" in year.run("results", f"--window={wrong}", check=False).stderr


def test_midnight_may_be_skipped_or_come_twice(year: Cluster) -> None:
    assert hours(year, "1d", "2016-03-26", "2016-03-28", "Asia/Beirut") == [
        ("2016-03-26T00:00+02:00", 24), ("2016-03-27T01:00+03:00", 23)]
    assert hours(year, "1d", "2016-11-05", "2016-11-07", "America/Havana") == [
        ("2016-11-05T00:00-04:00", 24), ("2016-11-06T00:00-04:00", 25)]


def test_hours_are_the_zones_and_keep_their_length(year: Cluster) -> None:
    assert hours(year, "1h", "2016-10-30", "2016-10-31", "Europe/Brussels")[2:4] == [
        ("2016-10-30T02:00+02:00", 1), ("2016-10-30T02:00+01:00", 1)]
    assert hours(year, "1h", "2016-03-20", "2016-03-21", "Asia/Kolkata")[1] == ("2016-03-20T01:00+05:30", 1)


def test_python_takes_a_zone_and_a_wrong_one_is_named(year: Cluster) -> None:
    query = Query(window="1d", since="2016-10-30", until="2016-10-31", time_zone="Europe/Brussels")
    assert [row.count for row in Reader.of(year.dir).results(query)] == [25 * 2 * PER_HOUR]
    answer = request(f"{year.api_urls()[0]}/v1/results?window=1d&time_zone=Europe/Brusels")
    assert answer.status == 400 and "Europe/Brusels" in answer.read().decode()


def test_history_keeps_its_dates_and_live_readings_follow(clusters: Clusters, cleanup: ExitStack) -> None:
    cluster = dated_campus(clusters)
    assert send_export(cluster, [ORIGIN - STEP]) == ["refused:late"] * 2
    assert send_export(cluster, [ORIGIN + timedelta(days=10) + step * STEP for step in range(8)]) == [
        "saved"] * 16
    cluster.down()
    cluster.up()
    assert send_export(cluster, [datetime.now(timezone.utc)]) == ["saved"] * 2

    gateway = Gateway(cleanup, cluster, *HTTP, *QUICK).ready()
    assert gateway.write(f"air,sensor=f1-t.0 value=30 {now_ms() + 500}") == 204
    assert gateway.tally(1) == {"saved": 1}
    assert counted(cluster, gateway) == (19, 9 * 42 + 30)
    days = cluster.results("--window", "1d", "--until", "2017-01-01")
    assert [(row["time"], row["count"], row["mean"], row["status"]) for row in days] == [
        ("2016-01-11T00:00:00.000Z", 16, 21, "final")]
    assert [row["count"] for row in cluster.results("--last", "1h", "--window", "all")] == [3]


@pytest.mark.parametrize("origin, cause", [
    ("2016-01-01 00:00", "a time with its zone"), ("1969-12-31T00:00:00Z", "from 1970"),
    ("2016-01-02T00:00:00Z", "must stay 2016-01-01T00:00:00Z")])
def test_a_bad_or_changed_origin_is_refused(year: Cluster, tmp_path: Path, origin: str, cause: str) -> None:
    edit = tmp_path / "edit.json"
    edit.write_text(json.dumps({**year.campus(), "origin": origin}))
    done = year.run("apply", edit, check=False)
    assert done.returncode != 0 and cause in done.stderr


def disk(cluster: Cluster) -> Json:
    return cluster.status()["replica"]["disk"]


def test_the_plan_foresees_the_disk_and_the_status_says_when_it_is_full(clusters: Clusters) -> None:
    campus: Json = {**small_campus(floors=2, sensors=1), "group_by": ["room"]}
    for index, segment in enumerate(campus["segments"]):
        segment["sensors"] = [{"name": f"r{index}-{room}", "metric": "temperature", "count": 4,
                               "tags": {"room": f"{index}-{room}"}} for room in range(50)]
    cluster = clusters.up(campus, "--replicas", 1)
    planned = json.loads(grove("plan", cluster.campus_file, "--json").stdout)["disk_bytes_per_day"]
    text = grove("plan", cluster.campus_file).stdout
    assert "for fixed-width records" in text and f"{planned / 1e9:.1f} GB a day" in text

    before = wait_until(lambda: disk(cluster)["used_bytes"], "the disk to be measured")
    rounds = 2000
    draw = random.Random(1)
    names = sensor_names(campus)
    cluster.send((number, name, draw.randrange(-4000, 12500) / 100)
                 for number in range(rounds) for name in names)
    expected = planned * rounds / (40 * 86400)
    wait_until(lambda: disk(cluster)["used_bytes"] - before > 0.6 * expected, "the growth to be measured")
    found = wait_until(lambda: (now := disk(cluster))["full_in_s"] and now, "a forecast")
    assert found["used_bytes"] - before < 1.2 * expected
    assert found["full_in_s"] == pytest.approx(
        86400 * found["free_bytes"] / found["growth_bytes_per_day"], rel=0.01)
    assert datetime.fromisoformat(found["full_at"]).timestamp() == pytest.approx(
        time.time() + found["full_in_s"], abs=60)
    assert re.search(r"Disks +replica 1: .* a day; full in about", cluster.run("status").stdout)
    assert re.search(r"^grove_disk_full_in_seconds \d", get_text(f"{cluster.api_urls()[0]}/metrics"), re.M)


def test_one_wrong_clock_cannot_keep_the_log_from_retention(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 600}, "--replicas", 1)
    two_days = 2 * 86400 * 40
    assert cluster.send([(two_days, "f1-t.0", 20)]) == {(two_days, "f1-t.0"): "refused:beyond_horizon"}
    assert cluster.send([(1, "f2-t.0", 20), (two_days, "f2-t.0", 20)]) == {
        (1, "f2-t.0"): "saved", (two_days, "f2-t.0"): "refused:beyond_horizon"}
    cluster.send_and_check(range(1000, 1003))
    assert cluster.results("--from", 2000) == []
