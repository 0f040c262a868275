"""An open fault of undelivered.csv."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from journal_copies import NAMES, await_list, host, lose_bytes
from site_steps import campus_of, put


@pytest.mark.xfail(reason="both the holds and the cargo behind the damage have it")
def test_a_held_value_from_before_lost_bytes_is_listed_once(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": NAMES}, metric={"hold_s": 60}), "--replicas", 1)
    gateway = host(cleanup, site, "first").ready()
    lose_bytes(site, {"first": gateway})
    site.run("retire", "--segment", "s")
    gateway.start()
    await_list(site, "first")
    put(gateway.ready(), n0=2)
    rows = (site.dir.with_name("first") / "undelivered.csv").read_text().splitlines()
    assert len(rows) == len(set(rows))
