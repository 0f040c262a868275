"""The minimum and maximum of a metric with `extremes`, on running clusters."""
import csv
import json
import math
import random
import re
from contextlib import ExitStack
from decimal import Decimal
from typing import Iterable, Optional

import pytest

from api_calls import get_json, get_text
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from grove_client import Query, Reader, Sender
from harness import Cluster, Json, grove, sensor_names, small_campus, wait_until

FIELDS = ("min", "max", "min_sensor", "max_sensor")
ROUNDS = 900
Readings = dict[int, dict[str, str]]  # By round and sensor.


def mixed_campus(floors: int = 3) -> Json:
    """Temperature has extremes, and humidity has none."""
    campus = small_campus(floors, sensors=5)
    campus["metrics"][0]["extremes"] = True
    campus["metrics"].append({"name": "humidity", "min": 0, "max": 100, "resolution": 0.01})
    campus["segments"][0]["sensors"].append({"name": "damp", "metric": "humidity"})
    return campus


SENSORS = sensor_names(mixed_campus())


def true_extremes(readings: Readings, rounds: Iterable[int], floor: Optional[str]) -> list[Optional[str]]:
    cells = [(Decimal(value), name) for number in rounds for name, value in readings[number].items()
             if name.startswith(f"f{floor or ''}")]
    if not cells:
        return [None] * 4
    cells.sort(key=lambda cell: SENSORS.index(cell[1]))
    low, high = min(cells, key=lambda cell: cell[0]), max(cells, key=lambda cell: cell[0])
    return [str(low[0]), str(high[0]), low[1], high[1]]


@pytest.fixture(scope="module")
def readings() -> Readings:
    """Two in five are skipped, and none is near the metric's min or 0."""
    draw = random.Random(1)
    return {number: {name: f"{draw.uniform(10, 30):.2f}" for name in SENSORS
                     if name == "damp" or draw.random() < 0.6} for number in range(ROUNDS)}


@pytest.fixture(scope="module")
def filled(module_clusters: Clusters, readings: Readings) -> Cluster:
    """A relay that forwards for another crashes in the middle of the readings."""
    cluster = module_clusters.up(mixed_campus())
    with Sender(cluster.dir, SENSORS) as sender:
        for number, row in readings.items():
            if number == ROUNDS // 3:
                wait_until(lambda: readable(cluster) > 0, "the first readings")
                cluster.fault("kill", "f1")
            sender.send(number, row)
    cluster.final_results(ROUNDS - 1)
    return cluster


@pytest.mark.parametrize("options", [(), ("--group-by", ""), ("--window", "5s"), ("--window", "700ms"),
                                     ("--window", "all", "--group-by", "", "--from", 7, "--to", 871)])
def test_they_are_exact_through_a_relay_crash(filled: Cluster, readings: Readings,
                                              options: tuple[object, ...]) -> None:
    rows = filled.results("--metric", "temperature", *options)
    assert rows
    for row in rows:
        rounds = range(row["round"], row.get("end_round", row["round"] + 1))
        assert [row[field] for field in FIELDS] == true_extremes(readings, rounds, row["group"].get("floor"))


def test_every_format_has_them_and_other_metrics_do_not(filled: Cluster) -> None:
    rows = filled.results()
    assert any(row["count"] == 0 for row in rows)
    assert all(("min" in row) == (row["metric"] == "temperature") for row in rows)
    expected = [[row.get(field) for field in FIELDS] for row in rows]

    table = csv.DictReader(filled.run("results", "--format", "csv").stdout.splitlines())
    assert [[row[field] or None for field in FIELDS] for row in table] == expected
    assert [line.split()[-4:] for line in filled.run("results").stdout.splitlines()] == [
        list(FIELDS), *([cell or "-" for cell in row] for row in expected)]
    assert "min" not in filled.run("results", "--format", "csv", "--metric", "humidity", "--to", 1).stdout
    assert get_json(filled.api_urls()[0] + "/v1/latest")["results"] == rows[-4:]

    reader = Reader.of(filled.dir)
    assert [[row.min, row.max, row.min_sensor, row.max_sensor] for row in reader.results()] == [
        [low and Decimal(low), high and Decimal(high), *names] for low, high, *names in expected]
    assert list(reader.arrays()["max"]) == pytest.approx([float(row[1] or math.nan) for row in expected],
                                                         rel=0, abs=0, nan_ok=True)
    assert "max" not in reader.arrays(Query(metric="humidity"))


def test_prometheus_gets_those_of_its_window(filled: Cluster, readings: Readings) -> None:
    found = re.findall(r'^grove_(min|max)\{metric="(\w+)",tag_floor="2"\} (\S+)$',
                       get_text(filled.api_urls()[0] + "/metrics"), re.MULTILINE)
    low, high = (float(str(value)) for value in true_extremes(readings, range(ROUNDS), "2")[:2])
    assert [(name, metric, float(value)) for name, metric, value in found] == [
        ("min", "temperature", low), ("max", "temperature", high)]


def test_a_late_reading_moves_them_in_a_provisional_window(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(mixed_campus(floors=1), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP).ready()
    start_ms = now_ms() + 100

    def extremes_after(total: int, *lines: str) -> list[str]:
        assert gateway.write(*lines) == 204
        wait_until(lambda: readable(site) == total, "the readings")
        (row,) = site.results("--metric", "temperature", "--window", "all")
        assert row["status"] == "provisional"
        return [row[field] for field in FIELDS]

    assert extremes_after(2, f"f1-t.0 value=21 {start_ms}", f"f1-t.1 value=22 {start_ms + 500}") == [
        "21.00", "22.00", "f1-t.0", "f1-t.1"]
    assert extremes_after(4, f"f1-t.3 value=-5.5 {start_ms}", f"f1-t.4 value=61 {start_ms}") == [
        "-5.50", "61.00", "f1-t.3", "f1-t.4"]


def test_an_edit_turns_them_on_from_its_round(cluster: Cluster) -> None:
    cluster.send_and_check(range(3))
    campus = cluster.campus()
    campus["metrics"][0]["extremes"] = True
    cluster.campus_file.write_text(json.dumps(campus))
    assert "metrics changed (1): temperature" in cluster.run("apply", cluster.campus_file, "--dry-run").stdout
    cluster.run("apply", cluster.campus_file)
    cluster.send_and_check(range(10, 13))
    for first, whole in ((0, (36, None, None)), (10, (18, "10.00", "17.00"))):
        (row,) = cluster.results("--from", first, "--window", "all", "--group-by", "")
        assert (row["count"], row["min"], row["max"]) == whole


def test_the_plan_charges_for_them_alone(clusters: Clusters) -> None:
    campus = mixed_campus(floors=1)
    campus["segments"][0]["mbps"] = 1000
    plan = json.loads(grove("plan", clusters.prepare(campus).campus_file, "--json").stdout)
    temperature_bytes, humidity_bytes = 1 + 3 + 4 + 2 * 2, 1 + 2 + 4
    assert plan["bound"] == pytest.approx(10e6 / (8 * (temperature_bytes + humidity_bytes)))

    campus["metrics"][0]["extremes"] = "yes"
    refused = grove("plan", clusters.prepare(campus).campus_file, check=False)
    assert refused.returncode != 0 and '"extremes" must be true or false' in refused.stderr
