"""What is sound behind bytes that every copy of a journal has lost is listed, and the status says so."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from harness import Cluster, Json, wait_until
from host_pairs import await_ready
from journal_copies import NAMES, await_list, host, lose_bytes, pair
from site_steps import campus_of, put


def await_status(site: Cluster) -> None:
    wait_until(lambda: "damaged disk" in site.run("status", check=False).stdout, "the status to name it")


@pytest.mark.parametrize("return_first", [False, True])
def test_a_pair_lists_the_readings_behind_the_damage(cleanup: ExitStack, clusters: Clusters,
                                                     return_first: bool) -> None:
    site, first, second = pair(cleanup, clusters)
    lose_bytes(site, {"first": first, "second": second})
    if not return_first:
        site.run("retire", "--segment", "s")
    first.start()
    second.start()
    if return_first:
        first.logged("(?s)is damaged.*confirming")
        second.logged("(?s)is damaged.*confirming")
        site.run("retire", "--segment", "s")
    await_list(site, "first")
    await_list(site, "second")
    await_ready(first)  # That can take longer than the lateness.
    put(first, n0=2)
    await_status(site)


@pytest.mark.parametrize("metric", [{}, {"hold_s": 60}])
def test_an_only_host_lists_them_once_it_is_retired(cleanup: ExitStack, clusters: Clusters,
                                                    metric: Json) -> None:
    site = clusters.up(campus_of({"s": NAMES}, metric=metric), "--replicas", 1)
    gateway = host(cleanup, site, "first").ready()
    lose_bytes(site, {"first": gateway})
    site.run("retire", "--segment", "s")
    gateway.start()
    await_list(site, "first")
    put(gateway, n0=2)
    await_status(site)
