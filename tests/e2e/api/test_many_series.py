"""Rounds of so many series that streams send them in parts, read by as many clients as a replica serves."""
from concurrent.futures import ThreadPoolExecutor

from clusters import Clusters
from grove_client import Query, Reader, Sender
from harness import Json, small_campus

SERIES = 4097
ROUNDS = 2


def test_a_crowd_gets_whole_rounds_from_pages_and_streams(clusters: Clusters) -> None:
    campus: Json = {**small_campus(floors=1), "group_by": ["id"]}
    names = [f"s{number}" for number in range(SERIES)]
    campus["segments"][0]["sensors"] = [{"name": name, "metric": "temperature", "tags": {"id": name}}
                                        for name in names]
    cluster = clusters.up(campus, "--replicas", 1)
    with Sender(cluster.dir, names) as sender:
        for number in range(ROUNDS):
            sender.send(number, [place % 100 for place in range(SERIES)])
    expected = [(number, name, place % 100) for number in range(ROUNDS) for place, name in enumerate(names)]

    def is_read_whole(client: int) -> bool:
        reader, query = Reader.of(cluster.dir), Query(to_round=ROUNDS, final_only=True)
        streamed = (row for update in reader.follow(query) for row in update.rows)
        rows = reader.results(query) if client % 2 else streamed
        return [(row.round, row.group["id"], row.mean) for row in rows] == expected

    assert [(row["round"], row["group"]["id"], row["mean"]) for row in cluster.final_results(ROUNDS - 1)
            ] == expected
    with ThreadPoolExecutor(32) as pool:
        assert all(pool.map(is_read_whole, range(32)))
