"""Skipped readings: counts are always exact, and names travel where there is room."""
import random

from api_calls import get_json, get_text
from clusters import Clusters
from grove_client import Reader
from harness import Cluster, sensor_names, small_campus

ROUNDS = 3000
DEAD = "f1-t.7"


def send_half(clusters: Clusters, link_mbps: float) -> tuple[Cluster, list[set[str]]]:
    """Skips half of the readings, and all but the first of one sensor. Returns each round's skips."""
    campus = small_campus(floors=1, sensors=40)
    campus["links"][0]["mbps"] = link_mbps
    names = sensor_names(campus)
    draw = random.Random(1)
    skipped = [set[str]()] + [{DEAD, *draw.sample(names, draw.randrange(15, 25))} for _ in range(1, ROUNDS)]
    cluster = clusters.up(campus)
    cluster.send((number, name, draw.randrange(100))
                 for number in range(ROUNDS) for name in names if name not in skipped[number])
    rows = cluster.final_results(ROUNDS - 1)
    assert [row["count"] for row in rows] == [len(names) - len(absent) for absent in skipped]
    return cluster, skipped


def test_a_link_with_room_names_every_skip(clusters: Clusters) -> None:
    cluster, skipped = send_half(clusters, link_mbps=100)
    for number in range(1, ROUNDS, 100):
        answer = get_json(f"{cluster.api_urls()[0]}/v1/rounds/{number}/missing")
        assert "unnamed" not in answer
        assert {one["sensor"] for one in answer["missing"]} == skipped[number]


def test_a_full_link_names_the_dead_and_says_how_many_more_skipped(clusters: Clusters) -> None:
    cluster, skipped = send_half(clusters, link_mbps=0.03)
    rounds = f"{cluster.api_urls()[0]}/v1/rounds"
    unnamed = {}
    for number in range(1, ROUNDS, 100):
        answer = get_json(f"{rounds}/{number}/missing")
        named = {one["sensor"] for one in answer["missing"]}
        assert named <= skipped[number] and len(named) + answer.get("unnamed", 0) == len(skipped[number])
        if "unnamed" in answer and DEAD in named:
            unnamed[number] = answer["unnamed"]
    assert len(unnamed) > 10

    number, count = unnamed.popitem()
    assert get_text(f"{rounds}/{number}/missing?format=csv").count(",final,,,temperature\n") == count
    assert "unnamed" not in get_json(f"{rounds}/{number}/missing?tag=floor=9")
    assert Reader.of(cluster.dir).missing(number).unnamed == count
