"""One reading that is dated ahead of the clock gets no timely one refused."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from dated_senders import SEGMENTS, attach, flush, send_dated
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from site_steps import await_round, campus_of, present


def test_a_stray_closes_no_round_after_everybodys_goodbye(clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS, 1000), "--replicas", 1)
    await_round(site, 1)
    assert send_dated(site, "wxyz") == send_dated(site, "z", 50) == {"saved"}
    await_round(site, 4)
    assert send_dated(site, "wxy") == {"saved"}


def test_a_source_that_starts_shortly_before_a_stray_takes_the_present(cleanup: ExitStack,
                                                                       clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS, 1000), "--replicas", 1)
    others, first = attach(cleanup, site, "wxy"), await_round(site, 1)
    assert flush(others, range(first, first + 1)) == {"saved"}
    assert send_dated(site, "z") == send_dated(site, "z", 66) == {"saved"}
    await_round(site, 9)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="b"))
    await_round(site, 2)
    assert gateway.write(f"z value=7 {now_ms()}") == 204


@pytest.mark.parametrize("is_dated", [True, False])
def test_a_stray_of_most_sensors_uses_up_no_others_grace(cleanup: ExitStack, clusters: Clusters,
                                                         is_dated: bool) -> None:
    site = clusters.up(campus_of({**SEGMENTS, "c": ["v"]}, 1000, grace_s=6), "--replicas", 1)
    largest, second, third = senders = [attach(cleanup, site, names) for names in ("wxy", "z", "v")]
    first = largest.round_at() if is_dated else present(site)
    for sender in senders:
        assert flush(sender, range(first, first + 1)) == {"saved"}
    assert flush(largest, range(first + 300, first + 301)) == {"saved"}
    rounds = range(first + 1, await_round(site, 13))
    heard = flush(second, rounds)
    await_round(site, 2)
    assert heard | flush(third, rounds) == {"saved"}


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
