"""An edit that a restore has undone comes back with its date."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway, final_below, readable
from harness import Json, wait_until
from site_steps import apply, await_round, campus_of, pause, put
from test_gateway_ownership import serving
from test_tenants_through_edits import bearer, totals


@pytest.mark.parametrize("group_by", [["id"], ["id", "tenant"]])
def test_each_tenant_reads_only_their_own_time_again(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                                     group_by: list[str]) -> None:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"a": ["x"]}, 200, group_by=group_by)
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    def sums() -> list[float]:
        wait_until(lambda: readable(site) == 3, "the readings")
        return [sum(total for _, _, total in totals(site, bearer(site, tenant))) for tenant in tenants]

    tenants = "first", "second", "third"
    site = clusters.up(let_to(tenants[0]), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    site.run("backup", tmp_path / "backup")
    for version, tenant in enumerate(tenants, 1):
        if version > 1:
            apply(site, let_to(tenant))
            gateway.logged(f"version {version}")
        await_round(site, 3)
        put(gateway, x=10 * version)
        wait_until(lambda: readable(site) == version, "the reading")
    site.fault("wipe", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.run("start", "collector-1")
    apply(site, let_to(tenants[-1]))
    assert sums() == [10, 20, 30]
