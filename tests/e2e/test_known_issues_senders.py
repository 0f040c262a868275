"""Open faults in the dates and the calibration of senders' rows. $GROVE_0_8 names the program of 0.8.0."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import now_ms
from harness import Cluster
from site_steps import apply, await_round, campus_of, present
from test_edit_dates import rented_to
from test_strays import SEGMENTS, attach, flush, send_dated
from test_tenants_through_edits import bearer, totals


def past_row(site: Cluster, sensor: str, value: int) -> str:
    """A file whose one row is dated after all that came before, and before all that follows."""
    await_round(site, 2)
    text = f"time,sensor,value\n{now_ms() // 1000},{sensor},{value}\n"
    await_round(site, 3)
    return text


@pytest.mark.xfail(reason="a sender reads every row by the newest calibration", strict=False)
def test_a_row_from_before_a_new_calibration_keeps_its_own(clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]}, 1000)
    site = clusters.up(campus, "--replicas", 1)
    await_round(site, 1)
    assert send_dated(site, "x") == {"saved"}
    row = past_row(site, "x", 21)
    campus["segments"][0]["sensors"][0]["scale"] = 2
    apply(site, campus)
    site.run("send", "-", stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == ["7.00", "21.00"]


@pytest.mark.xfail(reason="a converted log does not say that its senders go by the clock", strict=False,
                   run="GROVE_0_8" in os.environ)
def test_an_edit_just_after_an_upgrade_is_not_dated_back(clusters: Clusters,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier:
        earlier.setattr("harness.GROVE", Path(os.environ["GROVE_0_8"]))
        site = clusters.up(rented_to("former"), "--replicas", 1)
        for _ in range(7):
            await_round(site, 2)
            site.run("send", "-", stdin=f"time,sensor,value\n{now_ms() // 1000},room,1\n")
        site.down()
    site.up()
    row = past_row(site, "room", 2)
    apply(site, rented_to("next"))
    assert ",saved" in site.run("send", "-", stdin=row).stdout
    assert sum(total for _, _, total in totals(site, bearer(site, "next"))) == 0


@pytest.mark.xfail(reason="bare round numbers with such a gap are taken for a replay", strict=False)
def test_a_stray_among_bare_rounds_uses_up_no_others_grace(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({**SEGMENTS, "c": ["v"]}, 1000, grace_s=6), "--replicas", 1)
    largest, second, third = senders = [attach(cleanup, site, names) for names in ("wxy", "z", "v")]
    first = present(site)
    for sender in senders:
        assert flush(sender, range(first, first + 1)) == {"saved"}
    assert flush(largest, range(first + 300, first + 301)) == {"saved"}
    rounds = range(first + 1, await_round(site, 13))
    heard = flush(second, rounds)
    await_round(site, 2)
    assert heard | flush(third, rounds) == {"saved"}
