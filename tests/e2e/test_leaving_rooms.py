"""A room leaves its tenant while its gateway is away, and the tenant keeps another."""
import signal
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from harness import Cluster, Json
from site_steps import apply, await_round, campus_of
from test_gateway_ownership import serving
from test_tenants_through_edits import ask, bearer


@pytest.fixture
def site(cleanup: ExitStack, clusters: Clusters) -> Cluster:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"s": ["room"], "t": ["kept"]}, 500, group_by=["tenant"])
        for segment, name in zip(campus["segments"], [tenant, "acme"]):
            segment["tags"] = {"tenant": name}
        return campus

    site = clusters.up(let_to("acme"), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="s"))
    gateway.process.send_signal(signal.SIGSTOP)
    cleanup.callback(gateway.process.send_signal, signal.SIGCONT)
    apply(site, let_to("zeta"))
    site.send([(await_round(site, 4), "kept", 7)])
    return site


def test_the_tenant_still_has_its_other_room(site: Cluster) -> None:
    assert ask(site, "status", bearer(site, "acme"))["sensors"]["total"] == 1


@pytest.mark.xfail(reason="the series is hidden wherever the room may yet count in it", strict=False)
def test_the_tenant_reads_its_other_room_meanwhile(site: Cluster) -> None:
    assert sum(row["count"] for row in ask(site, "results", bearer(site, "acme"))["results"]) == 1
