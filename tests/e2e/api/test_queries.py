"""Random queries, rankings and complete rows, held against a computation from the readings."""
import json
import random
from collections import defaultdict
from contextlib import ExitStack
from fractions import Fraction
from itertools import islice
from typing import Iterable
from urllib.parse import urlencode

import pytest

from api_calls import events, following, get_json, request
from clusters import Clusters
from grove_client import Query, Reader, Sender
from harness import Cluster, Json, sensor_names, small_campus, wait_until

FLOORS = 4
PHASE = 1_583_020_837  # The Unix time of round 0. Rounds are 1 s long.
ROUNDS = [*range(400), *range(3500, 3800), *range(90_000, 90_200)]
END = ROUNDS[-1] + 1

Key = tuple[int, str, str]  # A row's first round, metric and group.
Sums = tuple[int, Fraction, Fraction]


def campus() -> Json:
    made: Json = {**small_campus(FLOORS), "round_ms": 1000, "origin": "2020-03-01T00:00:37Z",
                  "grace_s": 600}
    made["metrics"].append({"name": "humidity", "unit": "%RH", "min": 0, "max": 100, "resolution": 0.01})
    for floor, segment in enumerate(made["segments"], 1):
        segment["tags"]["building"] = "AB"[floor % 2]
        segment["sensors"].append({"name": f"f{floor}-rh", "metric": "humidity"})
    return made


NAMES = sensor_names(campus())


def value_of(number: int, name: str) -> Fraction | None:
    draw = random.Random(f"{number} {name}")
    return None if draw.random() < 0.2 else Fraction(draw.randrange(10_000), 100)


READINGS = [(number, name, value) for number in ROUNDS for name in NAMES
            if (value := value_of(number, name)) is not None]


def true_rows(rounds: range, window: int = 1, group_by: str = "floor",
              floors: str = "1234") -> dict[Key, Sums]:
    values = defaultdict(list)
    for number, name, value in READINGS:
        if number in rounds and name[1] in floors:
            group = {"floor": name[1], "building": "AB"[int(name[1]) % 2], "": ""}[group_by]
            first = max(rounds.start, number - (number + PHASE) % window)
            values[first, "humidity" if name.endswith("rh") else "temperature", group].append(value)
    return {key: (len(some), sum(some, Fraction()), sum((one * one for one in some), Fraction()))
            for key, some in values.items()}


def key_of(row: Json) -> Key:
    return row["round"], row["metric"], "".join(row["group"].values())


def sums_of(rows: Iterable[Json]) -> dict[Key, Sums]:
    """Of the rows with a reading. No row may come twice."""
    rows = list(rows)
    assert len({key_of(row) for row in rows}) == len(rows)
    return {key_of(row): (row["count"], Fraction(row["sum"]), Fraction(row["sum_squares"]))
            for row in rows if row["count"]}


def all_pages(urls: list[str], **parameters: object) -> list[Json]:
    rows: list[Json] = []
    while True:
        page = get_json(f"{urls[len(rows) % len(urls)]}/v1/results?{urlencode(parameters, doseq=True)}")
        rows += page["results"]
        if page["next_from"] is None:
            return rows
        parameters["from"] = page["next_from"]


@pytest.fixture(scope="module")
def filled(module_clusters: Clusters) -> Cluster:
    cluster = module_clusters.up(campus())
    verdicts = cluster.send((number, name, float(value)) for number, name, value in READINGS)
    assert set(verdicts.values()) == {"saved"}
    cluster.final_results(END - 1)
    return cluster


def test_any_range_window_and_grouping_is_exact(filled: Cluster) -> None:
    draw = random.Random(1)
    for _ in range(60):
        first, end = sorted(draw.sample(ROUNDS, 2))
        window = draw.choice([1, 1, 5, 7, 60, 61, 3600, 86_400])
        group_by, floors = draw.choice(["floor", "building", ""]), draw.choice(["1234", "2", "134"])
        rows = all_pages(filled.api_urls(), to=end, group_by=group_by, limit=draw.choice([97, 10_000]),
                         tag=[f"floor={floor}" for floor in floors],
                         **{"from": first, **({"window": f"{window}s"} if window > 1 else {})})
        assert sums_of(rows) == true_rows(range(first, end), window, group_by, floors)


def test_missing_sensors_are_those_without_a_reading(filled: Cluster) -> None:
    named_count = 0
    for number in [*random.Random(2).sample(ROUNDS, 100), 401, 50_000]:
        absent = {name for name in NAMES if number not in ROUNDS or value_of(number, name) is None}
        answer = get_json(f"{filled.api_urls()[0]}/v1/rounds/{number}/missing")
        named = {one["sensor"] for one in answer["missing"]}
        assert named <= absent and len(named) + answer.get("unnamed", 0) == len(absent)
        named_count += len(named)
    assert named_count > 100


def test_each_of_many_dashboards_gets_its_floors_stream(filled: Cluster, cleanup: ExitStack) -> None:
    url = f"{filled.api_urls()[1]}/v1/events?format=jsonl&metric=temperature&from={END - 1}"
    floors = [str(1 + reader % FLOORS) for reader in range(512)]
    streams = [cleanup.enter_context(request(f"{url}&tag=floor={floor}")) for floor in floors]
    assert {stream.status for stream in streams} == {200}
    truth = {floor: true_rows(range(END - 1, END), floors=floor) for floor in set(floors)}
    for floor, stream in zip(floors, streams):
        row = next(json.loads(event["data"]) for event in events(stream) if event["event"] == "final")
        assert sums_of([row]) == {key: sums for key, sums in truth[floor].items() if key[1] == "temperature"}
    assert request(f"{url}&tag=floor=1").status == 503
    assert cleanup.enter_context(request(url)).status == 200
    assert get_json(f"{filled.api_urls()[1]}/v1/latest")["results"]


def true_top(rows: dict[Key, Sums], count: int, by: str, sign: int) -> list[Key]:
    ranks = defaultdict(list)
    for key, (readings, total, squares) in rows.items():
        mean = total / readings
        ranks[key[:2]].append((sign * (mean if by == "mean" else squares / readings - mean * mean), key))
    return [key for _, some in sorted(ranks.items()) for _, key in sorted(some)[:count]]


@pytest.mark.parametrize("by", ["mean", "variance"])
def test_rankings_are_by_metric_and_window(filled: Cluster, by: str) -> None:
    whole = true_rows(range(3, END), 10 * END)
    rows = filled.results("--from", 3, "--top", 2, "--by", by)
    assert list(sums_of(rows).items()) == [(key, whole[key]) for key in true_top(whole, 2, by, -1)]
    rows = filled.results("--top", 3, "--by", by, "--lowest", "--window", "2s")
    assert [key_of(row) for row in rows] == true_top(true_rows(range(END), 2), 3, by, 1)


def test_the_library_ranks_groups(filled: Cluster) -> None:
    query = Query(group_by="building", top=99, by="variance", order="lowest")
    ranked = [(row.round, row.metric, row.group["building"]) for row in Reader.of(filled.dir).results(query)]
    assert ranked == true_top(true_rows(range(END), 10 * END, "building"), 99, "variance", 1)


@pytest.mark.parametrize("asked, advice", [
    ("results?top=0", "at least 1"), ("results?by=mean", "give top too"),
    ("results?top=1&by=max", "variance"),
    ("results?from=5.AQ&complete=true", "whole number"), ("events?complete=true&top=1", "cannot rank"),
    ("events?complete=true&from=5.AQ", "not an event's id"),
    ("events?complete=true&from=5.*", "not an event's id")])
def test_a_wrong_request_says_why(filled: Cluster, asked: str, advice: str) -> None:
    with request(f"{filled.api_urls()[0]}/v1/{asked}") as answer:
        assert answer.status == 400 and advice in answer.read().decode()


def as_final(rows: list[Json]) -> list[Json]:
    return sorted(({**row, "status": "final"} for row in rows), key=key_of)


class Floors:
    """A sender for each floor. Rounds wait for one that falls behind."""

    def __init__(self, clusters: Clusters, cleanup: ExitStack, **settings: object) -> None:
        self.cluster = clusters.up({**campus(), **settings})
        self.names = {floor: [name for name in NAMES if name[1] == floor] for floor in "1234"}
        self.senders = {floor: cleanup.enter_context(Sender(self.cluster.dir, names))
                        for floor, names in self.names.items()}
        self.send("1234", range(10))

    def send(self, floors: str, rounds: range) -> None:
        for floor in floors:
            rows = [[value_of(number, name) for name in self.names[floor]] for number in rounds]
            receipts = [self.senders[floor].send(number, [None if one is None else float(one) for one in row])
                        for number, row in zip(rounds, rows)]
            for receipt in receipts:
                receipt.wait()


def test_complete_rows_come_once_while_a_floor_is_away_and_replicas_fail(
        clusters: Clusters, cleanup: ExitStack) -> None:
    floors = Floors(clusters, cleanup)
    cluster = floors.cluster
    rows = cleanup.enter_context(following(cluster, "--complete"))
    minutes = cleanup.enter_context(
        following(cluster, "--complete", "--window", "1m", "--group-by", "building"))
    for replica in (1, 2, 3):
        end = 10 + 100 * replica
        floors.send("123", range(end - 100, end))
        due = {**true_rows(range(10)), **true_rows(range(end), floors="123")}
        due_minutes = true_rows(range(end - (end + PHASE) % 60), 60, "building", "13")
        wait_until(lambda: sums_of(rows) == due and sums_of(minutes) == due_minutes, "the complete rows")
        assert cluster.results("--complete") == [row for row in cluster.results() if row["complete"]]
        assert sums_of(all_pages(cluster.api_urls(), complete="true", limit=500)) == due
        assert "4" not in {row["group"]["floor"] for row in cluster.results("--complete", "--top", 4)}
        cluster.fault("kill", f"collector-{replica}")
        cluster.run("start", f"collector-{replica}")
    assert {row["status"] for row in rows if row["round"] >= 10} == {"provisional"}

    floors.send("4", range(10, end))
    final = cluster.final_results(end - 1)
    wait_until(lambda: len(rows) >= len(final), "the backlog")
    assert as_final(rows) == sorted(final, key=key_of)
    final_minutes = cluster.results("--final", "--window", "1m", "--group-by", "building")
    wait_until(lambda: len(minutes) >= len(final_minutes), "the backlog's minutes")
    assert as_final(minutes) == sorted(final_minutes, key=key_of)


def test_another_run_goes_on_from_a_position_and_ends_with_the_last_floor(
        clusters: Clusters, cleanup: ExitStack) -> None:
    floors = Floors(clusters, cleanup)
    floors.send("13", range(10, 50))
    floors.send("2", range(10, 30))
    reader = Reader.of(floors.cluster.dir)
    (first,) = islice(reader.follow(Query(complete_only=True, to_round=40)), 1)
    assert first.resume_from is None and not first.is_final
    whole = cleanup.enter_context(
        request(f"{floors.cluster.api_urls()[1]}/v1/events?complete=true&window=all"))
    floors.send("2", range(30, 50))
    floors.send("4", range(10, 50))
    updates = [first, *reader.follow(Query(complete_only=True, from_round=first.position, to_round=40))]
    rounds = defaultdict(list)
    for row in (row for update in updates for row in update.rows):
        rounds[row.metric, row.group["floor"]].append(row.round)
    assert list(rounds.values()) == [list(range(40))] * 2 * FLOORS
    assert sum(event["data"].count('"end_round": 50') for event in events(whole)) == 2 * FLOORS


def test_a_floor_that_is_away_past_the_retention_ends_no_stream(
        clusters: Clusters, cleanup: ExitStack) -> None:
    floors = Floors(clusters, cleanup, retention_s=2)
    cluster = floors.cluster
    rows = cleanup.enter_context(following(cluster, "--complete"))
    minutes = cleanup.enter_context(following(cluster, "--complete", "--window", "1m", "--from", "0"))
    wait_until(lambda: rows, "the first rows")
    floors.send("123", range(10, 200))
    wait_until(lambda: all(get_json(f"{url}/v1/status")["rounds"]["first_kept"] >= 100
                           for url in cluster.api_urls()), "retention")
    floors.send("4", range(10, 200))
    floors.send("1234", range(200, 210))
    wait_until(lambda: sums_of(minutes) == true_rows(range(203), 60), "all of the absence in its minutes")
    wait_until(lambda: true_rows(range(200, 210)).items() <= sums_of(rows).items(), "the newest rows")
    assert true_rows(range(210), floors="123").items() <= sums_of(rows).items()
    assert sums_of(rows).items() < true_rows(range(210)).items()
