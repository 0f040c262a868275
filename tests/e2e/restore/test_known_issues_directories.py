"""An open fault of edits that are made from two directories."""
import shutil
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, Gateway, readable
from gateway_steps import serving
from harness import Json, wait_until
from site_steps import apply, await_round, open_gate, put
from tenant_rooms import bearer, totals
from tenants import rented_to


@pytest.mark.xfail(reason="only the directory that made an edit has its date")
@pytest.mark.parametrize("has_the_edit", [True, False])
def test_an_undone_edit_from_another_directory_keeps_its_date(cleanup: ExitStack, clusters: Clusters,
                                                              tmp_path: Path, has_the_edit: bool) -> None:
    def let_to(tenant: str) -> Json:
        return {**rented_to(tenant), "group_by": ["id"]}

    site = clusters.up(let_to("former"), "--replicas", 1)
    other = replace(site, dir=tmp_path / "other")
    shutil.copytree(site.dir, other.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    site.run("backup", tmp_path / "backup")
    await_round(site, 2)
    put(gateway, room=5)
    await_round(site, 2)
    apply(other, let_to("next"))
    if has_the_edit:
        shutil.copy(other.dir / "campus.numbered", site.dir)
    gateway.logged("version 2")
    await_round(site, 2)
    put(gateway, room=7)
    wait_until(lambda: readable(site) == 2, "the readings")
    restore(site, tmp_path / "backup", loses_disk=True)
    apply(site, let_to("next"))
    gateway.logged("They are sent again")
    open_gate(site)
    wait_until(lambda: readable(site) == 2, "the readings to count again", 60)
    assert sum(total for _, _, total in totals(site, bearer(site, "next"))) == 7
