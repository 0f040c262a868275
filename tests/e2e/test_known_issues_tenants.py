"""Open faults of tenants' tokens."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from harness import Json, wait_until
from site_steps import apply, await_round, campus_of, put
from test_gateway_ownership import serving
from test_tenants_through_edits import bearer, totals


@pytest.mark.xfail(reason="an edit that is applied again loses its first date", strict=False)
def test_a_restore_gives_no_rounds_to_the_past_tenant(cleanup: ExitStack, clusters: Clusters,
                                                      tmp_path: Path) -> None:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"a": ["x"]}, 200)
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    def await_reading() -> None:
        wait_until(lambda: any(row["sum"] == "11.00" for row in site.results("--final")), "the reading")

    site = clusters.up(let_to("acme"), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="a"))
    acme = bearer(site, "acme")
    site.run("backup", tmp_path / "backup")
    apply(site, let_to("beta"))
    await_round(site, 10)
    put(gateway, x=11)
    await_reading()
    site.fault("wipe", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.run("start", "collector-1")
    apply(site, let_to("beta"))
    await_reading()
    site.run("token", "resume")
    assert (1, 1, 11) not in totals(site, acme)
