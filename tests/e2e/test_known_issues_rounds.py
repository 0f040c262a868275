"""Open faults at the round of an edit, and at the newest round."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from site_steps import WIDER, apply, await_round, campus_of, present
from test_known_issues_strays import attach, flush


@pytest.mark.xfail(reason="the old id ends at once, and the new one starts a round later", strict=False)
def test_a_senders_reading_counts_in_the_round_of_an_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    segments = {"s": ["x"], "other": ["y"]}
    site = clusters.up(campus_of(segments, 5000), "--replicas", 1)
    Gateway(cleanup, site, *HTTP, segment="other").ready()
    site.send([(present(site), "x", 1)])
    number = await_round(site, 1)
    apply(site, campus_of(segments, 5000, WIDER))
    assert site.send([(number, "x", 2)]) == {(number, "x"): "saved"}


@pytest.mark.xfail(reason="the present is judged only at an entry of the log", strict=False)
def test_the_last_minute_has_an_early_reading_once_its_time_has_come(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}, 1000), "--replicas", 1)
    fast, punctual = attach(cleanup, site, "x"), attach(cleanup, site, "y")
    first = present(site)
    assert flush(fast, range(first, first + 1)) == flush(punctual, range(first, first + 1)) == {"saved"}
    early = await_round(site, 2) + 3
    assert flush(fast, range(early, early + 1)) == {"saved"}
    await_round(site, 8)
    assert early in [row["round"] for row in site.results("--last", "1m") if row["count"]]
