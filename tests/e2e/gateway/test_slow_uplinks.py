"""Gateways whose uplink is slow."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_copies import copy_of
from gateway_harness import readable
from gateway_steps import serving
from harness import Json, wait_until
from second_hosts import host
from site_steps import apply, await_round, campus_of, put
from slow_links import Uplink
from tenant_rooms import bearer, totals


def test_a_gateway_that_lags_an_edit_counts_nothing_for_the_former_tenant(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"s": ["x"]}, group_by=["tenant"])
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    site = clusters.up(let_to("acme"), "--replicas", 1)
    acme = bearer(site, "acme")
    remote, uplink = copy_of(site, tmp_path / "remote"), Uplink(cleanup)
    uplink.carry(remote.dir / "deployment.json")
    gateway = serving(host(cleanup, remote, "gateway", "s"))
    uplink.delay_s = 10
    apply(site, let_to("beta"))
    await_round(site, 30)
    put(gateway, x=11)
    wait_until(lambda: readable(site), "the reading")
    assert sum(total for _, _, total in totals(site, acme)) == 0
