"""Grove's history through a real Prometheus, against sums made here from the readings themselves."""
import itertools
import re
import select
import socket
import time
from contextlib import ExitStack
from datetime import datetime, timezone
from pathlib import Path
from statistics import fmean, median, pvariance
from typing import Callable, Iterator

import pytest
import yaml  # type: ignore[import]

from api_calls import get_text, request
from clusters import Clusters
from harness import ROOT, Cluster, Json, sensor_names, small_campus, wait_until
from prometheus_harness import Prometheus
from remote_reads import DAY, HOUR, ORIGIN, remote_read

GAP = range(100 * 24, 103 * 24)
FIGURES: dict[str, Callable[[list[int]], float]] = {
    "grove_mean": fmean, "grove_variance": pvariance, "grove_min": min, "grove_max": max}


def value_of(hour: int, sensor: int) -> int:
    return 17 + (hour * hour + 5 * sensor) % 11


def values_before(end: float, length: float, sensors: range = range(2)) -> list[int]:
    hours = range(max(0, -int((ORIGIN - end + length) // HOUR)), -int((ORIGIN - end) // HOUR))
    return [value_of(hour, sensor) for hour in hours if hour not in GAP for sensor in sensors]


@pytest.fixture(scope="module")
def year(module_clusters: Clusters) -> Cluster:
    campus: Json = {**small_campus(), "origin": "2016-01-01T00:00:00Z", "round_ms": 1000 * HOUR,
                    "group_by": ["building", "floor"]}
    campus["metrics"][0].update(bands=[20, 24], extremes=True)
    for segment, building in zip(campus["segments"], ["north", "north", "south"]):
        segment["tags"]["building"] = building
    cluster = module_clusters.up(campus)
    names = list(enumerate(sensor_names(campus)))
    cluster.send((hour, name, value_of(hour, index))
                 for hour in range(366 * 24) if hour not in GAP for index, name in names)
    return cluster


@pytest.fixture(scope="module")
def prometheus(year: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Prometheus]:
    with ExitStack() as cleanup:
        yield Prometheus(cleanup, tmp_path_factory.mktemp("prometheus"), remote_read(year))


@pytest.mark.parametrize("first, last, step", [
    (DAY, 366 * DAY, DAY), (HOUR, 366 * DAY, HOUR), (1234.567, 300 * DAY, 100_003),
    (99 * DAY, 104 * DAY, 60)])
def test_a_point_has_the_step_before_it(prometheus: Prometheus, first: float, last: int, step: int) -> None:
    times = [round(ORIGIN + first + index * step, 3) for index in range(int((last - first) // step) + 1)]
    steps = {end: values for end in times if (values := values_before(end, step))}

    def points(query: str) -> dict[float, float]:
        return prometheus.points(query, ORIGIN + first, ORIGIN + last, step)

    for name, figure in FIGURES.items():
        assert points(name + '{tag_floor="1"}') == pytest.approx({end: figure(steps[end]) for end in steps})
    assert points('grove_readings{tag_floor!~"2|3"} > 0') == {end: len(steps[end]) for end in steps}
    assert sum(points('grove_band_readings{tag_floor="1", from="20"}').values()) == sum(
        20 <= value < 24 for values in steps.values() for value in values)


@pytest.mark.parametrize("step", [HOUR, DAY, 3 * DAY, 30 * DAY])
def test_a_sum_over_a_range_has_each_reading_once(prometheus: Prometheus, step: int) -> None:
    query = 'sum_over_time(grove_readings{tag_floor="1"}[7d] offset 1d)'
    times = range(ORIGIN + 60 * DAY, ORIGIN + 121 * DAY, step)
    assert prometheus.points(query, times[0], times[-1], step) == {
        end: len(values_before(end - DAY, 7 * DAY)) for end in times}
    whole, = prometheus.ask("sum(sum_over_time(grove_readings[365d]))", time=ORIGIN + 366 * DAY)
    assert int(whole["value"][1]) == 6 * (365 * 24 - len(GAP))


@pytest.mark.parametrize("step, length", [(2419, HOUR), (600, 615), (100_003, DAY + 7), (DAY, 5 * HOUR)])
def test_a_range_has_its_own_rounds_whatever_the_step(prometheus: Prometheus, step: int, length: int) -> None:
    times = range(ORIGIN + 10 * DAY + 17, ORIGIN + 17 * DAY, step)
    ranges = {end: values for end in times if (values := values_before(end, length))}

    def points(query: str) -> dict[float, float]:
        return prometheus.points(query % f'{{tag_floor="1"}}[{length}s]', times[0], times[-1], step)

    def means(end: int) -> list[float]:
        return [fmean(ranges[end][first:first + 2]) for first in range(0, len(ranges[end]), 2)]

    assert points("sum_over_time(grove_readings%s)") == {end: len(ranges[end]) for end in ranges}
    assert points("max_over_time(grove_max%s)") == {end: max(ranges[end]) for end in ranges}
    assert points("max_over_time(grove_mean%s)") == {end: max(means(end)) for end in ranges}
    assert points("quantile_over_time(0.5, grove_mean%s)") == {end: median(means(end)) for end in ranges}
    assert points("count_over_time(grove_readings%s)") == {end: len(means(end)) for end in ranges}


@pytest.mark.parametrize("past_the_hour", [0, 100, 1234])
def test_a_subquery_may_start_at_any_time(prometheus: Prometheus, past_the_hour: int) -> None:
    now = ORIGIN + 20 * DAY + past_the_hour
    ends = [end for end in range(ORIGIN, now + 1, 6 * HOUR) if end >= now - 2 * DAY]
    for inner, length in ('grove_readings{tag_floor="1"}', 6 * HOUR), (
            'sum_over_time(grove_readings{tag_floor="1"}[150m])', 9000):
        series, = prometheus.ask(inner + "[2d:6h]", time=now)
        assert series["values"] == [[end, str(len(values_before(end, length)))] for end in ends]


def test_names_and_labels_are_those_of_a_scrape(prometheus: Prometheus, year: Cluster) -> None:
    scraped = {frozenset([("__name__", name), *re.findall(r'(\w+)="([^"]*)"', labels)]) for name, labels in
               re.findall(r"^(\w+)\{(metric=.*)\}", get_text(year.api_urls()[0] + "/metrics"), re.M)
               if name != "grove_reading_age_seconds"}
    read = prometheus.ask('{metric="temperature"}', start=ORIGIN + DAY, end=ORIGIN + DAY, step=DAY)
    assert {frozenset(series["metric"].items()) for series in read} == scraped


def test_expressions_weigh_the_series_by_their_readings(prometheus: Prometheus) -> None:
    end, step = ORIGIN + 366 * DAY, 2 * DAY
    mean = "(sum(grove_mean * grove_readings) / sum(grove_readings))"
    shown = []
    for query in [
            mean,
            f"sum((grove_variance + grove_mean ^ 2) * grove_readings) / sum(grove_readings) - {mean} ^ 2",
            "sum by (tag_building) (grove_mean * grove_readings) / sum by (tag_building) (grove_readings)",
            "sum by (from, below) (grove_band_readings) / on () group_left () sum(grove_band_readings)",
            "sum(grove_readings) / sum(grove_expected_readings)", "avg(grove_complete)"]:
        for series in prometheus.ask(query, start=ORIGIN + step, end=end, step=step):
            assert len(series["values"]) >= 182
            shown.append(float(series["values"][-1][1]))
    whole, north, south = (values_before(end, step, sensors) for sensors in (range(6), range(4), range(4, 6)))
    shares = [fmean(low <= value < high for value in whole) for low, high in [(24, 99), (0, 20), (20, 24)]]
    assert shown == pytest.approx([fmean(whole), pvariance(whole), fmean(north), fmean(south), *shares, 1, 1])


def test_a_filled_outage_leaves_no_hole(clusters: Clusters, cleanup: ExitStack, tmp_path: Path) -> None:
    origin = int(time.time()) - 600
    cluster = clusters.up({**small_campus(), "round_ms": 1000,
                           "origin": datetime.fromtimestamp(origin, timezone.utc).isoformat()})
    prometheus = Prometheus(cleanup, tmp_path, {**remote_read(cluster), "scrape_configs": [{
        "job_name": "grove", "scrape_interval": "500ms",
        "static_configs": [{"targets": [url[7:] for url in cluster.api_urls()]}]}]})
    away, others = sensor_names(cluster.campus())[:2], sensor_names(cluster.campus())[2:]

    def minutes(name: str) -> list[float]:
        series = prometheus.ask(name + '{job="", tag_floor="1"}', start=origin, end=origin + 600, step=60)
        return [float(value) for one in series for _, value in one["values"]]

    cluster.send((number, name, 20) for number in range(600) for name in others)
    wait_until(lambda: prometheus.ask('grove_readings{job="grove", tag_floor="1"} == 0'), "the scraped hole")
    assert (minutes("grove_mean"), minutes("grove_complete")) == ([], [0] * 10)
    cluster.send((number, name, number // 60) for number in range(600) for name in away)
    assert (minutes("grove_mean"), minutes("grove_readings")) == (list(range(10)), [120] * 10)
    wait_until(lambda: minutes("grove_complete") == [1] * 10, "complete minutes")


def test_past_the_retention_steps_and_hours_have_whole_minutes(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path
) -> None:
    campus: Json = {**small_campus(floors=1), "origin": "2016-01-01T00:00:00Z", "round_ms": 1000,
                    "retention_s": 1}
    campus["metrics"][0]["bands"] = [20]
    cluster = clusters.up(campus, "--replicas", 1)
    cluster.send((number, name, number % 60) for number in range(HOUR) for name in sensor_names(campus))
    later = itertools.count(HOUR)

    def is_dropped() -> bool:
        cluster.send(zip(itertools.repeat(next(later)), sensor_names(campus), [0, 0]))
        return bool(cluster.status()["rounds"]["first_kept"] > 2000)

    wait_until(is_dropped, "retention")
    prometheus = Prometheus(cleanup, tmp_path, remote_read(cluster))
    counts = prometheus.points('grove_band_readings{below="20"}', ORIGIN + 90, ORIGIN + 1800, 90)
    assert list(counts.values()) == [40, 80] * 10
    assert "needs each round" in str(prometheus.answer("max_over_time(grove_mean[10m])", time=ORIGIN + 1200))
    row, = cluster.results("--window", "all", "--hours", "fri 00:07-00:10")
    assert (row["bands"], row["expected"]) == ([120, 240], 360)


def test_what_cannot_be_answered_is_refused(prometheus: Prometheus, year: Cluster) -> None:
    for body in b"", b"text", b"\x03\x08\x0a\x7f\x00", b"\xff\xff\xff\x7f":
        with request(year.api_urls()[0] + "/api/v1/read", {"Content-Encoding": "snappy"}, body) as answer:
            assert answer.status == 400
    seconds = prometheus.answer("max_over_time(grove_mean[20d:1s])", time=ORIGIN + 301 * DAY)
    assert "choose fewer series or a longer step" in str(seconds)


def test_a_hung_replica_delays_only_queries_of_the_history(cleanup: ExitStack, tmp_path: Path) -> None:
    """The manual's settings, towards a port that takes connections and never answers."""
    hung = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    block = re.search(r"```yaml\n(remote_read:.*?)```", (ROOT / "docs/monitoring.md").read_text(), re.S)
    assert block
    entry, = yaml.safe_load(block[1])["remote_read"]
    del entry["authorization"], entry["tls_config"]
    entry["url"] = f"http://127.0.0.1:{hung.getsockname()[1]}/api/v1/read"
    prometheus = Prometheus(cleanup, tmp_path, {"remote_read": [entry]})
    for group in yaml.safe_load((ROOT / "packaging/prometheus/alerts.yml").read_text())["groups"]:
        for rule in group["rules"]:
            prometheus.ask(rule["expr"])
    assert select.select([hung], [], [], 0)[0] == []
    assert prometheus.answer('grove_mean{job=""}')["warnings"]
