"""Counts by band and by occupied hours, against sums made here from the readings themselves."""
import csv
import json
import math
import random
from collections import defaultdict
from contextlib import ExitStack
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Callable, Iterable, Sequence
from zoneinfo import ZoneInfo

import pytest

from api_calls import following, get_json
from browser_harness import Browser, expect, visit
from clusters import Clusters
from gateway_harness import Gateway
from harness import Cluster, Json, grove, sensor_names, small_campus, wait_until
from site_steps import apply

EDGES = [20, 24]
ORIGIN = datetime(2016, 3, 1, tzinfo=timezone.utc)
ROUND = timedelta(minutes=15)
# The clocks of Brussels, New York and Lord Howe change in these, the last by half an hour.
ROUNDS = [*range(10 * 96, 36 * 96), *range(240 * 96, 253 * 96)]
OWN_ZONES = {"2": "America/New_York", "3": "Australia/Lord_Howe"}


def with_bands(edges: Sequence[float], **more: object) -> Json:
    campus: Json = {**small_campus(), **more}
    campus["metrics"][0]["bands"] = edges
    return campus


def value_of(number: int, sensor: str) -> Decimal:
    return Decimal(random.Random(f"{number} {sensor}").choice(["-40", "19.99", "20", "23.99", "24", "125"]))


def counted(values: Iterable[Decimal], edges: Sequence[float]) -> list[int]:
    places = [sum(value >= edge for edge in edges) for value in values]
    return [places.count(band) for band in range(len(edges) + 1)]


def send(cluster: Cluster, rounds: Iterable[int]) -> list[Decimal]:
    names = sensor_names(cluster.campus())
    readings = [(number, name, value_of(number, name)) for number in rounds for name in names]
    assert set(cluster.send(readings).values()) == {"saved"}
    return [value for _, _, value in readings]


@pytest.fixture(scope="module")
def portfolio(module_clusters: Clusters) -> Cluster:
    campus = with_bands(EDGES, origin=ORIGIN.isoformat(), round_ms=900_000)
    for segment in campus["segments"][1:]:
        segment["tags"]["time_zone"] = OWN_ZONES[segment["tags"]["floor"]]
    cluster = module_clusters.up(campus, "--replicas", 1)
    send(cluster, ROUNDS)
    return cluster


def test_every_row_counts_its_readings_by_band(portfolio: Cluster) -> None:
    rows = portfolio.results("--to", ROUNDS[200], "--group-by", "", "--quantile", "0.5")
    assert len(rows) == 200
    for row in rows:
        values = sorted(value_of(row["round"], name) for name in sensor_names(portfolio.campus()))
        assert (row["bands"], row["band_edges"]) == (counted(values, EDGES), EDGES)
        assert (row["quantile_from"], row["quantile_below"]) in [(None, 20), (20, 24), (24, None)]
        assert (row["quantile_from"] or -math.inf) <= values[2] < (row["quantile_below"] or math.inf)


def test_every_format_has_them(portfolio: Cluster) -> None:
    names = sensor_names(portfolio.campus())
    low, middle, high = counted((value_of(number, name) for number in ROUNDS for name in names), EDGES)
    query = "results", "--window", "all", "--group-by", "", "--quantile", "0.95"
    row, = csv.DictReader(portfolio.run(*query, "--format", "csv").stdout.splitlines())
    assert list(row.values())[-4:] == [f"{low} {middle} {high}", "[20 24]", "24", ""]
    assert f"..20: {low}  20..24: {middle}  24..: {high}" in portfolio.run(*query).stdout


HOURS: dict[str, Callable[[datetime], bool]] = {
    "mon-fri 08:00-18:00": lambda time: time.weekday() < 5 and 8 <= time.hour < 18,
    "Sun 1:45-2:30": lambda time: time.weekday() == 6 and (1, 45) <= (time.hour, time.minute) < (2, 30),
    "sat-mon 22:00-06:00": lambda time: (
        (time.weekday() in (5, 6, 0) and time.hour >= 22) or (time.weekday() in (6, 0, 1) and time.hour < 6)),
    "tue, thu 09:00-10:00,23:00-24:00; saturday": lambda time: (
        (time.weekday() in (1, 3) and time.hour in (9, 23)) or time.weekday() == 5),
}


@pytest.mark.parametrize("hours", HOURS)
def test_hours_follow_each_buildings_clocks(portfolio: Cluster, hours: str) -> None:
    def floors_in(number: int) -> list[str]:
        zones = {"1": "Europe/Brussels", **OWN_ZONES}
        return [floor for floor, zone in zones.items()
                if HOURS[hours]((ORIGIN + number * ROUND).astimezone(ZoneInfo(zone)))]

    values = defaultdict(list, {
        number: [value_of(number, f"f{floor}-t.{index}") for floor in floors_in(number) for index in (0, 1)]
        for number in ROUNDS})
    for window in None, "1d", "1mo", "all":
        rows = portfolio.results("--hours", hours, "--time-zone", "Europe/Brussels", "--group-by", "",
                                 *(["--window", window] if window else []))
        assert sum(row["count"] for row in rows) == sum(map(len, values.values())) > 0
        for row in rows:
            rounds = range(row["round"], row.get("end_round", row["round"] + 1))
            own = [value for number in rounds for value in values[number]]
            assert (row["bands"], Decimal(row["sum"])) == (counted(own, EDGES), sum(own))
            assert row["expected"] == 2 * sum(len(floors_in(number)) for number in rounds)


@pytest.mark.parametrize("option, text", [
    *(("--hours", text) for text in ["", "weekdays", "mon 8-18", "8:00-8:00", "25:00-26:00", "8:00-9:00 mo"]),
    ("--quantile", "95")])
def test_a_wrong_question_is_refused(portfolio: Cluster, option: str, text: str) -> None:
    assert f"{option[2:]} must be" in portfolio.run("results", option, text, check=False).stderr


def test_streams_and_pages_keep_to_the_hours(portfolio: Cluster) -> None:
    query = "--hours", "mon 08:00-09:00", "--window", "1w", "--tag", "floor=2"
    rows = portfolio.results(*query, "--final")
    assert len(rows) >= 4 and {row["count"] for row in rows} == {0, 8}
    page = "/v1/results?hours=mon+08:00-09:00&window=1w&tag=floor=2&status=final"
    assert get_json(portfolio.api_urls()[0] + page)["results"] == rows
    for mode in "--final", "--complete":
        with following(portfolio, *query, mode) as followed:
            wait_until(lambda: followed == rows, "the same rows")


def test_a_window_across_an_edit_keeps_only_exact_counts(clusters: Clusters) -> None:
    cluster = clusters.up(with_bands([]), "--replicas", 1)
    values = [send(cluster, range(10))]
    for edges in [20, 22, 24], [18, 20, 24, 26], [21]:
        apply(cluster, with_bands(edges))
        values.append(send(cluster, range(10 * len(values), 10 * len(values) + 10)))

    def bands_of(first: int, end: int) -> tuple[Json, Json]:
        row, = cluster.results("--from", first, "--to", end, "--window", "all", "--group-by", "")
        assert row["count"] == 6 * (end - first)
        return row["band_edges"], row["bands"]

    assert bands_of(10, 20) == ([20, 22, 24], counted(values[1], [20, 22, 24]))
    assert bands_of(10, 30) == ([20, 24], counted(values[1] + values[2], [20, 24]))
    assert bands_of(0, 20) == bands_of(20, 40) == (None, None)


def test_the_bound_has_a_count_for_each_edge(tmp_path: Path) -> None:
    campus = small_campus(floors=1, sensors=100)
    campus["links"][0]["mbps"] = 0.1
    # A count takes one byte, the sum three and the squares five.
    for edges, record_bytes in ([], 9), (EDGES, 11):
        campus["metrics"][0]["bands"] = edges
        (tmp_path / "campus.json").write_text(json.dumps(campus))
        plan = json.loads(grove("plan", tmp_path / "campus.json", "--json").stdout)
        assert plan["bound"] == pytest.approx(100_000 / 8 / record_bytes, rel=1e-3)


def test_held_values_count_in_their_band(clusters: Clusters, cleanup: ExitStack) -> None:
    campus: Json = {**small_campus(floors=1), "round_ms": 100}
    campus["metrics"][0].update(bands=EDGES, hold_s=60)
    cluster = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, cluster, "--influx", 0, "--lateness", 1).ready()
    for lines, bands in ("f1-t.0 value=19\nf1-t.1 value=22", [1, 1, 0]), ("f1-t.0 value=30", [0, 1, 1]):
        assert gateway.write(lines) == 204
        wait_until(lambda: [row["bands"] for row in cluster.results("--final")].count(bands) > 3, "repeats")
    for row in cluster.results():
        assert Decimal(row["sum"]) == sum(count * value for count, value in zip(row["bands"], [19, 22, 30]))


def test_the_page_shows_the_share_in_range(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(with_bands(EDGES), "--replicas", 1)
    cluster.send((number, name, value) for number in range(10)
                 for name, value in zip(sensor_names(cluster.campus()), [21, 27, 22, 22, 19, 25]))
    visit(browser, cluster)
    expect(browser, "#charts .bands", "50% in 20 to under 24, 16.7% below, 33.3% from 24 up")
    expect(browser, "#groups tbody tr:nth-child(2)", "100% in 20 to under 24")
