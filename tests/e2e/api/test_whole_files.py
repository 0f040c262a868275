"""A file of results has all of its rows, since its readers see no header that says that more follows."""
import csv
import json

import pytest

from api_calls import get_text, request
from clusters import Clusters
from harness import sensor_names, small_campus

ROUNDS, FLOORS = 2500, 10


@pytest.fixture(scope="module")
def url(module_clusters: Clusters) -> str:
    cluster = module_clusters.up({**small_campus(FLOORS, sensors=1), "round_ms": 1000,
                                  "origin": "2016-01-01T00:00:00Z"}, "--replicas", 1)
    cluster.send((number, name, 20) for number in range(ROUNDS) for name in sensor_names(cluster.campus()))
    return f"{cluster.api_urls()[0]}/v1/results?"


@pytest.mark.parametrize("choice, rounds", [
    ("", range(ROUNDS)), ("since=2016-01-01T00:00:10Z&to=2400", range(10, 2400)),
    ("last=2300s", range(200, ROUNDS)), ("window=2s", range(0, ROUNDS, 2))])
def test_one_answer_has_every_row_once(url: str, choice: str, rounds: range) -> None:
    wanted = [number for number in rounds for _ in range(FLOORS)]
    table = csv.DictReader(get_text(f"{url}format=csv&{choice}").splitlines())
    assert [int(row["round"]) for row in table] == wanted
    lines = get_text(f"{url}format=jsonl&{choice}").splitlines()
    assert [json.loads(line)["round"] for line in lines] == wanted
    assert len(get_text(f"{url}format=table&{choice}").splitlines()) == 1 + len(wanted)


def test_a_limit_still_gives_pages(url: str) -> None:
    with request(f"{url}format=csv&limit=100") as answer:
        assert (len(answer.read().splitlines()), answer.headers["Grove-Next-From"]) == (101, "10")
