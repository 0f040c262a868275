"""Known issues of the readings that a gateway takes."""
from contextlib import ExitStack

import pytest
from conftest import Clusters
from site_steps import await_round, campus_of
from test_untimed_retries import LINE, SENSORS, ask, counted, serve


@pytest.mark.xfail(reason="it looks just like a writer with a steady value", strict=False)
def test_an_untimed_retry_counts_once_if_a_proxy_has_lost_the_answer(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    gateway = serve(cleanup, site)
    with ask(gateway, LINE) as proxy:
        proxy.recv(1000)
    await_round(site, 2)
    gateway.write(LINE)
    assert counted(site, gateway) == {"x": [21]}
