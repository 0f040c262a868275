"""A reading that is minutes ahead closes no round, though with long rounds it is only a few rounds ahead."""
import time

import pytest

from conftest import Clusters
from gateway_harness import final_below
from grove_client import Sender, Verdict
from site_steps import campus_of

AHEAD_S = 540
OTHERS = ["b", "c", "d", "e"]


@pytest.mark.parametrize("program", ["command", "dated library", "numbered library"])
def test_one_early_reading_closes_no_round(clusters: Clusters, program: str) -> None:
    site = clusters.up(campus_of({"s": ["a"], "t": OTHERS}, round_ms=5000), "--replicas", 1)
    with Sender(site.dir, OTHERS) as others:
        first = others.round_at()
        assert not others.send(first, [20] * 4).wait().unsaved
        early = others.round_at(time.time() + AHEAD_S)
        assert site.send([(first, "a", 20)]) == {(first, "a"): "saved"}
        if program == "command":
            rows = f"time,sensor,value\n{int(time.time()) + AHEAD_S},a,20\n"
            assert ",saved" in site.run("send", "-", stdin=rows).stdout
        else:
            with Sender(site.dir, ["a"]) as wrong:
                if program == "dated library":
                    wrong.round_at()
                assert not wrong.send(early, [20]).wait().unsaved
    assert final_below(site) < early - 50
    with Sender(site.dir, ["a", *OTHERS]) as mended:
        receipt = mended.send(first + 50, [20] * 5).wait()
    assert set(receipt.verdicts.values()) == {Verdict.SAVED}
