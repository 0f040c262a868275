"""Damaged blocks and dropped rounds, as a stream meets them."""
from random import Random

from api_calls import request
from block_checks import flip_bit
from clusters import Clusters
from harness import Cluster, wait_until
from replica_checks import data_dir
from site_steps import campus_of

LONG_AGO = "2016-01-01T00:00:00Z"
ROUNDS = 30_000  # Enough for a flush.
SENSORS = [f"s{index}" for index in range(10)]


def with_damaged_block(clusters: Clusters, replicas: int) -> Cluster:
    site = clusters.up(campus_of({"a": SENSORS}, 1000, origin=LONG_AGO), "--replicas", replicas)
    dice = Random(1)
    site.send((number, name, dice.randrange(10_000) / 100) for number in range(ROUNDS) for name in SENSORS)
    folder = data_dir(site, "collector-1")
    flip_bit(wait_until(lambda: sorted(folder.glob("blocks/0-*.block")), "a block")[0])
    return site


def is_dropped(site: Cluster, query: str) -> bool:
    with request(f"{site.api_urls()[0]}/v1/results?{query}") as answer:
        return answer.status == 410
