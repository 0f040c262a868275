"""Open faults in the dates of senders' rows."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from dated_senders import SEGMENTS, attach, flush
from site_steps import await_round, campus_of, present


@pytest.mark.xfail(reason="bare round numbers with such a gap are taken for a replay")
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
