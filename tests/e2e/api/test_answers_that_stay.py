"""Answers that no later edit or reading may change, and the window of /metrics."""
import json
import time
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path

import pytest

from api_calls import get_json, get_text, request
from browser_harness import send_floors
from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below
from gateway_steps import serving
from harness import Json, small_campus, wait_until
from page_steps import begun
from prometheus_harness import Prometheus
from remote_reads import DAY, ORIGIN, remote_read
from running_command import open_stream
from site_steps import apply, campus_of, present
from tenants import add_token, ask, tenants
from troubled_streams import is_dropped

HOUR_MS = 3_600_000
LONG_AGO = "2016-01-01T00:00:00Z"


def test_local_time_works_after_one_edit_has_added_bands_and_zones(clusters: Clusters) -> None:
    campus = campus_of({"a": ["x"]}, HOUR_MS, origin="2016-01-01T06:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    site.send_and_check(range(24))
    campus["metrics"][0]["bands"] = [20, 24]
    campus["segments"][0]["sensors"][0]["tags"]["time_zone"] = "America/Chicago"
    apply(site, campus)
    site.send_and_check(range(24, 72))
    rows = site.results("--window", "1d", "--time-zone", "local", "--since", "2016-01-03")
    assert [(row["time"], row["count"]) for row in rows] == [("2016-01-03T00:00:00.000-06:00", 24)]


def test_a_tag_still_groups_the_rounds_before_it_split_a_series(clusters: Clusters) -> None:
    campus: Json = {**small_campus(floors=2), "round_ms": HOUR_MS, "origin": LONG_AGO}
    for segment, tenant in zip(campus["segments"], "XY"):
        segment["tags"]["tenant"] = tenant
    site = clusters.up(campus, "--replicas", 1)
    site.send_and_check(range(48))
    campus["segments"][1]["sensors"].append({"name": "new", "metric": "temperature", "tags": {"tenant": "X"}})
    apply(site, campus)
    rows = site.results("--to", 24, "--window", "all", "--group-by", "tenant")
    assert [(row["group"]["tenant"], row["count"]) for row in rows] == [("X", 48), ("Y", 48)]


def test_prometheus_reads_across_an_edit_of_the_unit(cleanup: ExitStack, clusters: Clusters,
                                                     tmp_path: Path) -> None:
    campus = campus_of({"a": ["x"]}, HOUR_MS, origin=LONG_AGO)
    unit = campus["metrics"][0].pop("unit")
    site = clusters.up(campus, "--replicas", 1)
    site.send_and_check(range(36))
    campus["metrics"][0]["unit"] = unit
    apply(site, campus)
    site.send_and_check(range(36, 72))
    points = Prometheus(cleanup, tmp_path, remote_read(site)).points(
        "sum(sum_over_time(grove_readings[1d]))", ORIGIN + DAY, ORIGIN + 3 * DAY, DAY)
    assert list(points.values()) == [24, 24, 24]


def test_metrics_cover_at_least_a_minute(clusters: Clusters) -> None:
    site = clusters.up({**begun(timedelta(seconds=800)), "round_ms": 40_000}, "--replicas", 1)
    site.send_and_check(range(20))
    lines = get_text(f"{site.api_urls()[0]}/metrics").splitlines()
    assert min(float(line.split()[-1]) for line in lines if line.startswith("grove_window_seconds")) >= 60


def test_a_final_round_keeps_its_missing_names_when_a_later_one_gets_a_late_reading(
        cleanup: ExitStack, clusters: Clusters) -> None:
    def write(number: int) -> None:
        assert gateway.write(f"slow value=1 {origin_ms + 500 * number + 100}") == 204

    site = clusters.up(campus_of({"a": ["away"], "b": ["slow"]}, 500, group_by=[]), "--replicas", 1)
    origin_ms = site.status()["campus"]["origin_unix_us"] // 1000
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 4, segment="b"))
    sender = open_stream(cleanup, site)
    first = present(site) + 2
    watched = (first + 8) // 16 * 16 + 16
    late = watched + 14
    url = f"{site.api_urls()[0]}/v1/rounds/{watched}/missing"
    for number in range(first, late + 6):
        wait_until(lambda: time.time() * 1000 >= origin_ms + 500 * number, "the next round")
        if not watched - 4 <= number < watched + 4:
            sender.write(f"{number},away,1")
        if number != late:
            write(number)
    wait_until(lambda: final_below(site) > watched, "the round to be final")
    before = get_json(url)
    assert before["status"] == "final" and "away" in json.dumps(before["missing"])
    write(late)
    wait_until(lambda: final_below(site) > late, "the late reading's round to be final")
    assert get_json(url) == before


@pytest.mark.parametrize("kept", [{}, {"minute_retention_s": 8}], ids=["minutes", "hours"])
def test_retention_changes_no_total_of_either_tenant(clusters: Clusters, kept: Json) -> None:
    def count(token: str) -> int:
        answer = ask(f"{site.api_urls()[0]}/v1/results?window=all&to=7200", token)[1]
        return sum(row["count"] for row in json.loads(answer)["results"])

    site = clusters.up({**tenants("acme"), "retention_s": 8, **kept}, "--replicas", 1)
    former = add_token(site)
    send_floors(site, range(90), [1])
    apply(site, {**tenants("next"), "retention_s": 8, **kept})
    later = site.run("token", "add", "next", "--tag", "tenant=next").stdout.strip()
    send_floors(site, range(90, 7500), [2])
    assert (count(former), count(later)) == (180, 14_220)
    wait_until(lambda: is_dropped(site, "from=6000&window=1m" if kept else "from=6000"), "the rounds to go")
    assert (count(former), count(later)) == (180, 14_220)


def test_a_split_series_refuses_only_its_own_rounds_and_groups(clusters: Clusters) -> None:
    def counts(*options: object) -> list[tuple[str, int]]:
        rows = site.results("--window", "all", "--group-by", "tenant", *options)
        return [(row["group"]["tenant"], row["count"]) for row in rows]

    campus = tenants("X", "Y")
    site = clusters.up(campus, "--replicas", 1)
    site.send_and_check(range(10))
    campus["segments"][1]["sensors"].append({"name": "new", "metric": "temperature", "tags": {"tenant": "Z"}})
    apply(site, campus)
    site.send_and_check(range(10, 20))
    assert counts("--tag", "floor=1") == counts("--tag", "tenant=X") == [("X", 40)]
    for options in ["--group-by", "tenant"], ["--tag", "tenant=Y"], ["--tag", "tenant=Z"]:
        assert "since round 10" in site.run("results", "--to", 11, *options, check=False).stderr
    for path in "sensors?tag=tenant=Y", "ages?group_by=tenant":
        with request(f"{site.api_urls()[0]}/v1/{path}") as answer:
            assert answer.status == 400
    apply(site, tenants("X", "Y"))
    site.send_and_check(range(20, 30))
    assert len(get_json(f"{site.api_urls()[0]}/v1/latest?group_by=tenant")["results"]) == 2


def test_prometheus_adds_up_a_range_from_before_1970(cleanup: ExitStack, clusters: Clusters,
                                                     tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"]}, HOUR_MS, origin=LONG_AGO), "--replicas", 1)
    site.send_and_check(range(36))
    series, = Prometheus(cleanup, tmp_path, remote_read(site)).ask("sum_over_time(grove_readings[60y])",
                                                                   time=ORIGIN + 3 * DAY)
    assert series["value"][1] == "36"


def test_a_series_that_trails_by_minutes_has_a_mean_in_the_metrics(clusters: Clusters,
                                                                   cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["slow"]}, 1000, origin=LONG_AGO), "--replicas", 1)
    open_stream(cleanup, site).write(*(f"{number},slow,7" for number in range(100)))
    site.send((number, "x", 1) for number in range(300))
    wait_until(lambda: any(line.startswith("grove_mean") and "slow" in line
                           for line in get_text(f"{site.api_urls()[0]}/metrics").splitlines()), "its mean")


def test_a_former_tenants_missing_sensors_go_by_the_tags_of_their_time(clusters: Clusters) -> None:
    site = clusters.up(tenants("acme"), "--replicas", 1)
    token = add_token(site)
    site.send([(0, "f1-t.0", 1), (1, "f1-t.0", 1), (1, "f1-t.1", 1)])
    site.final_results(1)
    urls = [f"{site.api_urls()[0]}/v1/rounds/0/missing?tag=tenant={name}" for name in ("acme", "next")]
    before = [ask(url, token) for url in urls]
    apply(site, tenants("next"))
    assert before[0] != before[1] and [ask(url, token) for url in urls] == before


@pytest.mark.parametrize("steps", [["Y", "X"], ["X", "XY"]], ids=["replaced", "split"])
def test_removing_a_floor_leaves_its_rounds_with_their_tenant(clusters: Clusters, steps: list[str]) -> None:
    def with_meters(owners: str) -> Json:
        campus = tenants("X", "X")
        campus["segments"][1]["sensors"] = [{"name": name, "metric": "temperature", "tags": {"tenant": name}}
                                            for name in owners]
        return campus

    site = clusters.up(with_meters(steps[0]), "--replicas", 1)
    site.send_and_check(range(5))
    apply(site, with_meters(steps[1]))
    site.send_and_check(range(5, 10))
    apply(site, with_meters(""))
    first = 5 * steps.index("X")
    rows = site.results("--from", first, "--to", first + 5, "--window", "all", "--group-by", "tenant")
    assert [(row["group"], row["count"]) for row in rows] == [({"tenant": "X"}, 15)]
