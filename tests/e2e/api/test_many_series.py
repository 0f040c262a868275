"""Rounds of so many series that streams send them in parts, read by as many clients as a replica serves."""
from concurrent.futures import ThreadPoolExecutor

from api_calls import get_text, request
from clusters import Clusters
from grove_client import Query, Reader, Sender
from harness import Json, small_campus, wait_until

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


def test_stored_rounds_give_the_same_rows_from_the_caches_and_without_them(clusters: Clusters) -> None:
    campus: Json = {**small_campus(floors=1), "group_by": ["id"]}
    names = [f"s{number}" for number in range(300)]
    campus["segments"][0]["sensors"] = [{"name": name, "metric": "temperature", "tags": {"id": name}}
                                        for name in names]
    cluster = clusters.up(campus, "--replicas", 1)
    with Sender(cluster.dir, names) as sender:
        for number in range(80):
            sender.send(number, [(place + number) % 100 for place in range(len(names))])
    cluster.final_results(79)
    urls = [f"{cluster.api_urls()[0]}/v1/results?format=csv&to=80&{more}"
            for more in ("from=1", "from=40", "from=3&top=5", "from=3&group_by=")]
    from_memory = [get_text(url) for url in urls]
    cluster.down()
    cluster.up()
    wait_until(lambda: cluster.run("results", "--to", 1, check=False).returncode == 0, "an answer")
    for is_fresh in False, False, True:
        for url, rows in zip(urls, from_memory):
            with request(url, {"Cache-Control": "no-cache"} if is_fresh else None) as answer:
                assert answer.read().decode() == rows
