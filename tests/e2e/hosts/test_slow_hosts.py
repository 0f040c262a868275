"""A gateway's host whose disk is far slower than its partner's is left out and named, until it is well."""
import os
from contextlib import ExitStack
from typing import Callable

import pytest

from clusters import Clusters
from harness import wait_until
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of, tamper

# The verdict needs a partner that is ten times quicker for eight seconds, which a busy machine may put off.
PATIENCE_S = 240


@pytest.mark.parametrize("role", ["serving", "standby"])
def test_a_host_with_a_slow_disk(cleanup: ExitStack, clusters: Clusters, role: str) -> None:
    site = clusters.up(campus_of({"s": ["meter"]}), "--replicas", 1)
    first = host(cleanup, site, "first", "s").ready()
    second = host(cleanup, site, "second", "s")
    second.logged(SECOND_COPY)
    slow, healthy = (first, second) if role == "serving" else (second, first)

    def under_load(holds: Callable[[], bool], what: str) -> None:
        wait_until(lambda: takes(healthy, "meter") and holds(), what, PATIENCE_S)

    def is_named() -> bool:
        return any("has a slow disk on its host" in problem and "keeps no copy" in problem
                   for problem in site.status()["problems"])

    with ExitStack() as fault:
        tamper(fault, slow.process.pid, "fsync,fdatasync", "delay_exit=1000000", "-o", os.devnull)
        under_load(lambda: is_named() and healthy.metric("copies") == 1 and healthy.metric("attached") == 1,
                   "the healthy host to go on alone")
        assert slow.metric("sync_seconds_total") >= 3
        wait_until(lambda: takes(slow, "meter"), "the slow host to pass a write on", PATIENCE_S)
    under_load(lambda: not is_named() and healthy.metric("copies") == 2, "the second copy to return")
