"""The Python client reads from running clusters, and works once installed."""
import re
import shutil
import subprocess
import sys
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Callable, Iterable

import pytest

from clusters import Clusters, Machines
from grove_client import ApiError, Query, Reader, Sender, Unavailable
from harness import ROOT, Cluster, sensor_names, small_campus, with_addresses

SENSORS = sensor_names(small_campus())
ROUNDS = 300


@pytest.fixture(scope="module")
def filled(module_clusters: Clusters) -> Cluster:
    """Every sensor but f2-t.1 reads 22.1 in every round."""
    cluster = module_clusters.up()
    with Sender(cluster.dir, SENSORS) as sender:
        for number in range(ROUNDS):
            sender.send(number, {name: "22.1" for name in SENSORS if name != "f2-t.1"})
    return cluster


def test_pages_join_into_the_rows_of_grove_results(filled: Cluster) -> None:
    rows = list(Reader.of(filled.dir).results(page_rows=50))
    assert len(rows) == 3 * ROUNDS
    fields = [(row.round, row.group, row.count, str(row.sum), str(row.sum_squares), row.mean) for row in rows]
    assert fields == [
        (row["round"], row["group"], row["count"], row["sum"], row["sum_squares"], row["mean"])
        for row in filled.results()]


@pytest.mark.parametrize("query", [Query(last="2s"), Query(window="1s"), Query(last="3s", window="1s"),
                                   Query(since=datetime.fromtimestamp(0, timezone.utc), to_round=100)])
def test_the_size_of_a_page_changes_nothing(filled: Cluster, query: Query) -> None:
    reader = Reader.of(filled.dir)
    assert list(reader.results(query, page_rows=2)) == list(reader.results(query)) != []


def test_last_takes_in_no_rounds_that_come_between_its_pages(cluster: Cluster) -> None:
    cluster.send_and_check(range(500))
    rows = Reader.of(cluster.dir).results(Query(last="10s", group_by=()), page_rows=100)
    first = next(rows)
    cluster.send_and_check(range(500, 600))
    assert [row.round for row in [first, *rows]] == list(range(100, 500))
    assert first.complete and first.missing == 0


def test_filters_and_roll_ups_are_exact(filled: Cluster) -> None:
    reader = Reader.of(filled.dir)
    (row,) = reader.results(Query(to_round=ROUNDS, metric="temperature", tags={"floor": ["1", "2"]},
                                  group_by=(), window="all"))
    assert (row.count, row.expected, row.end_round, row.variance) == (3 * ROUNDS, 4 * ROUNDS, ROUNDS, 0)
    assert (row.sum, row.sum_squares) == (Decimal("22.1") * row.count, Decimal("488.41") * row.count)
    assert row.time and row.time.timestamp() * 1e6 == reader.status()["campus"]["origin_unix_us"]
    assert [(row.round, row.count) for row in reader.latest(Query(group_by=()))] == [(ROUNDS - 1, 5)]


def test_missing_sensors_are_named(filled: Cluster) -> None:
    assert Reader.of(filled.dir).missing(7) == (7, "final", [("f2-t.1", "bus2", "temperature")])


def test_a_wrong_query_raises_the_replicas_message(filled: Cluster) -> None:
    with pytest.raises(ApiError, match="nothing") as raised:
        next(Reader.of(filled.dir).follow(Query(metric="nothing")))
    assert raised.value.status == 400


def test_a_stream_resumes_where_another_stopped(filled: Cluster) -> None:
    reader = Reader.of(filled.dir)
    first = next(reader.follow(Query(from_round=10)))
    rest = reader.follow(Query(from_round=first.resume_from, to_round=13))
    assert [update.rows[0].round for update in [first, *rest]] == [10, 11, 12]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_reading_goes_on_when_its_replica_fails(cluster: Cluster, fault: str) -> None:
    stream = Reader.of(cluster.dir).follow(Query(to_round=40, final_only=True), patience_s=60)
    with Sender(cluster.dir, SENSORS) as sender:
        for number in range(40):
            sender.send(number, [number] * len(SENSORS))
            assert [(row.round, row.sum) for row in next(stream).rows] == [(number, Decimal(2 * number))] * 3
            if number == 20:
                cluster.fault(fault, "collector-1")
    assert list(stream) == []
    assert len(list(Reader.of(cluster.dir, timeout_s=2).results())) == 3 * 40


def test_an_open_round_is_provisional_and_an_outage_is_reported(cluster: Cluster) -> None:
    reader = Reader.of(cluster.dir, timeout_s=1)
    with Sender(cluster.dir, SENSORS[:2]) as sender:
        sender.send(0, [1, 2])
        update = next(reader.follow())
    assert not update.is_final and sum(row.count for row in update.rows) == 2
    cluster.down()
    with pytest.raises(Unavailable, match="refused"):
        reader.latest()
    with pytest.raises(Unavailable, match="refused"):
        next(reader.follow(patience_s=0.2))


def test_a_real_deployment_is_read_over_tls(clusters: Clusters, machines: Machines) -> None:
    cluster = clusters.prepare(with_addresses(small_campus()))
    cluster.run("init", cluster.campus_file)
    for folder in [*cluster.dir.glob("replicas/*"), *cluster.dir.glob("relays/*")]:
        machines.start(folder)
    cluster.first_status()
    with Sender(cluster.dir, SENSORS) as sender:
        sender.send(0, [1] * len(SENSORS))
    assert [row.sum for row in Reader.of(cluster.dir).results()] == [2, 2, 2]
    with pytest.raises(ApiError) as raised:
        Reader(cluster.api_urls(), token="wrong", authority=cluster.dir / "keys" / "authority.pem").latest()
    assert raised.value.status == 401


def test_the_installed_package_runs_the_example_in_its_page(cluster: Cluster, tmp_path: Path) -> None:
    shutil.copytree(ROOT / "clients" / "python", tmp_path / "package")
    subprocess.run([sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv"],
                   cwd=tmp_path, check=True)
    python = tmp_path / "venv" / "bin" / "python"
    subprocess.run([python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "./package"],
                   cwd=tmp_path, check=True)
    shutil.rmtree(tmp_path / "package")
    assert list((tmp_path / "venv").glob("lib/*/site-packages/grove_client/py.typed"))

    page = (ROOT / "docs" / "python-client.md").read_text()
    example = re.findall(r"```python\n(.*?)```", page, re.DOTALL)[0]
    (tmp_path / "run").symlink_to(cluster.dir)
    printed = subprocess.run([python, "-I", "-c", example], cwd=tmp_path, check=True, stdout=subprocess.PIPE,
                             text=True, timeout=60).stdout
    assert printed == "f1-t.0 saved\nf1-t.1 refused:out_of_range\n{'floor': '1'} 1 21.50\n"


def test_a_time_without_a_zone_is_in_the_given_one(filled: Cluster) -> None:
    reader = Reader.of(filled.dir)
    origin = datetime.fromtimestamp(reader.status()["campus"]["origin_unix_us"] / 1e6, timezone.utc)
    on_the_wall = origin.replace(tzinfo=None) + timedelta(hours=5, minutes=45, seconds=1)
    query = Query(until=on_the_wall, time_zone="Asia/Kathmandu", group_by=())
    assert [row.round for row in reader.results(query)] == list(range(40))
    printed = filled.results("--until", on_the_wall.isoformat(" "), "--time-zone", "Asia/Kathmandu")
    assert len(printed) == 3 * 40


def test_rows_name_their_unit_and_a_wrong_tag_value_warns(filled: Cluster) -> None:
    reader = Reader.of(filled.dir)
    assert {row.unit for row in reader.latest()} == set(reader.arrays()["unit"]) == {"degC"}
    wrong = Query(tags={"floor": "zwölf"})
    reads: list[Callable[[Query], Iterable[object]]] = [
        reader.results, reader.latest, lambda query: reader.follow(replace(query, to_round=9))]
    for read in reads:
        with pytest.warns(UserWarning, match="No series has floor='zwölf': the campus has 1, 2, 3"):
            assert not list(read(wrong))
    assert "No series has floor='twelve'" in filled.run("results", "--tag", "floor=twelve").stderr


def test_a_tag_with_no_values_does_not_select_everything(filled: Cluster) -> None:
    with pytest.raises(ValueError, match="floor"):
        list(Reader.of(filled.dir).results(Query(tags={"floor": []})))
