"""Retries without timestamps that a gateway does not recognize."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from site_steps import apply, await_round, campus_of
from test_untimed_retries import LINE, SENSORS, ask, await_answer, counted, serve


@pytest.mark.xfail(reason="an unanswered write is known by its steps, which the edit changes", strict=False)
def test_an_untimed_retry_counts_once_after_an_edit_of_the_scale(cleanup: ExitStack,
                                                                 clusters: Clusters) -> None:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    gateway = serve(cleanup, site)
    cleanup.enter_context(await_answer(ask(gateway, LINE)))
    gateway.crash()
    apply(site, campus_of(SENSORS, metric={"min": -1}))
    gateway.start()
    gateway.ready()
    await_round(site, 2)
    gateway.write(LINE)
    assert counted(site, gateway) == {"x": [21]}
