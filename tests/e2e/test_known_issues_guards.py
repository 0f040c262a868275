"""Open faults of a gateway's keys."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from site_steps import put
from test_hosts_keys import CAMPUS, is_refused, without_second_key
from test_known_issues_hosts import host


@pytest.mark.xfail(reason="keys are checked only when two hosts connect", strict=False)
def test_a_host_gets_no_copy_of_a_segment_that_its_gateway_gains_without_its_key(cleanup: ExitStack,
                                                                                 clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    first = host(cleanup, without_second_key(site), "first", "s1", "--name", "g").ready()
    second = host(cleanup, site, "second", "s*", "--name", "g").fully_ready()
    put(second, y=1)
    assert is_refused(first, by=second)
