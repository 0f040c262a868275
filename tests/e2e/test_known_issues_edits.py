"""Open faults around edits of the campus."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from edit_harness import acknowledge, one_segment, remote_gateway
from gateway_harness import counted, readable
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


@pytest.mark.xfail(reason="`expected` changes with the edit, but the id only with the lease", strict=False)
def test_count_stays_within_expected_while_a_gateway_misses_an_edit(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    campus = one_segment("f1")
    site = clusters.up(campus, "--replicas", 1)
    gateway = remote_gateway(cleanup, site)
    site.fault("kill", "f1")
    campus["segments"][0]["tags"]["floor"] = "2"
    apply(site, campus)
    acknowledge(gateway, "f1-t.0")
    site.fault("start", "f1")
    gateway.tally(1)
    assert counted(site, gateway) == (1, 1)
    assert [row for row in site.results() if row["count"] > row["expected"]] == []
