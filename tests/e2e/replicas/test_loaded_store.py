"""Replicas that flush, merge and answer at once. scripts/sanitize also runs this under ThreadSanitizer."""
import random
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from block_checks import block_files, total_count
from clusters import Clusters
from harness import Json, small_campus, wait_until
from replica_checks import data_dir, get, replicas_of

# A tail is sealed at about 6,000 rounds of these. Each is then enough work for several threads.
SERIES = 40
ROUNDS = 36_000
# A reading takes about 2 bytes, so only a merge makes a block of this size.
MERGED_BYTES = 900_000


def test_replicas_under_load_merge_to_the_same_blocks_while_they_are_read(clusters: Clusters) -> None:
    campus: Json = {**small_campus(floors=1), "group_by": ["id"]}
    names = [f"s{number}" for number in range(SERIES)]
    campus["metrics"] = [{"name": "power", "unit": "W", "min": 0, "max": 16_383, "resolution": 1}]
    campus["segments"][0]["sensors"] = [{"name": name, "metric": "power", "tags": {"id": name}}
                                        for name in names]
    cluster = clusters.up(campus)
    draw = random.Random(1).getrandbits
    rows = [[draw(14) for _ in names] for _ in range(ROUNDS)]

    def send() -> None:
        """Not with the Python client, which a build with a sanitizer lacks."""
        lines = (f"{number},{name},{value}\n" for number, row in enumerate(rows)
                 for name, value in zip(names, row))
        cluster.run("send", "-", stdin="round,sensor,value\n" + "".join(lines), timeout_s=300)

    def follow(url: str) -> bool:
        """A replica that has no leader for the moment refuses."""
        try:
            with urllib.request.urlopen(f"{url}/v1/sums?from=0&to={ROUNDS}", timeout=120) as stream:
                return bool(stream.read())
        except urllib.error.HTTPError:
            return False

    with ThreadPoolExecutor(4) as pool:
        streams = [pool.submit(wait_until, partial(follow, url), "a stream")
                   for url in cluster.api_urls()]
        sending = pool.submit(send)

        def have_all() -> bool:
            if sending.done():
                sending.result()
            return {total_count(cluster, replica) for replica in replicas_of(cluster)} == {SERIES * ROUNDS}

        wait_until(have_all, "every reading on every replica", 300)
        for work in sending, *streams:
            work.result()

    def have_merged_alike() -> bool:
        try:
            files = [{file.name: file.stat().st_size for file in block_files(data_dir(cluster, replica))}
                     for replica in replicas_of(cluster)]
        except FileNotFoundError:
            return False
        return all(own == files[0] for own in files) and max(files[0].values(), default=0) > MERGED_BYTES

    wait_until(have_merged_alike, "the same merged blocks on all replicas", 120)
    expected = {name: sum(column) for name, column in zip(names, zip(*rows))}
    for replica in replicas_of(cluster):
        page = wait_until(lambda: get(cluster, replica, "/v1/results?window=all"), f"{replica}'s answer")
        assert {row["group"]["id"]: int(row["sum"]) for row in page["results"]} == expected
