"""A part that is far slower than its healthy peer is named in the status."""
import os
from contextlib import ExitStack

import pytest

from clusters import Clusters
from harness import Cluster, wait_until
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of, tamper

SYNCS = "fsync,fdatasync"
A_SECOND_LATER = "delay_exit=1000000"
PATIENCE_S = 15


def names(site: Cluster, *words: str) -> bool:
    return any(all(word in problem for word in words) for problem in site.status()["problems"])


@pytest.mark.xfail(reason="nothing measures a host's syncs")
def test_a_gateways_host_with_a_slow_disk(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["meter"]}), "--replicas", 1)
    first = host(cleanup, site, "first", "s").ready()
    second = host(cleanup, site, "second", "s")
    second.logged(SECOND_COPY)
    tamper(cleanup, second.process.pid, SYNCS, A_SECOND_LATER, "-o", os.devnull)
    wait_until(lambda: takes(first, "meter") and names(site, "slow", "disk"), "its name", PATIENCE_S)
