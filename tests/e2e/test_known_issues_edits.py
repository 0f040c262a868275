"""Open faults around edits of the campus."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from edit_harness import acknowledge, one_segment, remote_gateway
from gateway_harness import readable
from harness import wait_until
from site_steps import apply


@pytest.mark.xfail(reason="a new relay's address reaches a gateway only in its bundle", strict=False)
def test_a_gateway_finds_its_new_relay_by_itself(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(one_segment("f1"), "--replicas", 1)
    gateway = remote_gateway(cleanup, site)
    apply(site, one_segment("f2"))
    wait_until(lambda: "lost relay" in gateway.log_file.read_text(), "the old relay to turn it away")
    acknowledge(gateway, "f1-t.0")
    wait_until(lambda: readable(site) == 1, "the reading to count", 12)
