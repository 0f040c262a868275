"""Either member of a loaded gateway is lost, and each acknowledged reading still counts once."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from loaded_gateway import CAMPUS, FAULTS, LoadedGateway, lose_member
from site_steps import pause


@pytest.mark.parametrize("hosts", [2, 3])
@pytest.mark.parametrize("fault", FAULTS)
def test_intake_goes_on(cleanup: ExitStack, clusters: Clusters, fault: str, hosts: int) -> None:
    gateway = LoadedGateway(cleanup, clusters.up(CAMPUS, "--replicas", 1), hosts)
    for member in 0, 1:
        lose_member(gateway, fault, member)
    gateway.check_results()


@pytest.mark.parametrize("fault", FAULTS)
def test_an_outages_readings_survive(cleanup: ExitStack, clusters: Clusters, fault: str) -> None:
    gateway = LoadedGateway(cleanup, clusters.up(CAMPUS, "--replicas", 1), 2)
    for member in 0, 1:
        victim = gateway.await_members()[member]
        gateway.site.fault("kill", "collector-1")
        gateway.await_intake()
        with FAULTS[fault](victim, gateway.spools[victim]):
            pause(3.5)
            gateway.site.fault("start", "collector-1")
            gateway.await_intake()
        pause(1)
    gateway.await_members()
    gateway.check_results()
