"""Gateways of held sensors, and the repeats of their values."""
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from harness import Cluster, Json, wait_until

HELD: Json = {"hold_s": 900}
RANGED: Json = {**HELD, "extremes": True}


def serving(clusters: Clusters, cleanup: ExitStack, campus: Json, lateness: int) -> tuple[Cluster, Gateway]:
    site = clusters.up(campus, "--replicas", 1)
    return site, Gateway(cleanup, site, *HTTP, "--lateness", lateness, segment="s").ready()


def await_renewal(gateway: Gateway) -> None:
    wait_until(lambda: gateway.log_file.read_text().count("granted") >= 2, "the next lease", 60)


def await_repeats(site: Cluster, count: int, number: int) -> None:
    rounds = "--from", number, "--to", number + 1
    wait_until(lambda: sum(row["count"] for row in site.results(*rounds)) == count, "the repeats")
