"""A reading that is minutes ahead closes no round, though with long rounds it is only a few rounds ahead."""
import subprocess
import sys
import time
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import final_below
from grove_client import Sender, Verdict
from harness import ROOT, wait_until
from site_steps import campus_of, present
from wrong_clocks import with_clock

AHEAD_S = 540
OTHERS = ["b", "c", "d", "e"]


@pytest.mark.parametrize("program", ["command", "dated library", "numbered library", "binding library"])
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
            with Sender(site.dir, ["a"], binding=program == "binding library") as wrong:
                if program != "numbered library":
                    wrong.round_at()
                assert not wrong.send(early, [20]).wait().unsaved
    assert final_below(site) < early - 50
    with Sender(site.dir, ["a", *OTHERS]) as mended:
        receipt = mended.send(first + 50, [20] * 5).wait()
    assert set(receipt.verdicts.values()) == {Verdict.SAVED}


@pytest.mark.parametrize("binding", [False, True])
@pytest.mark.parametrize("step", ["send_at(None, [1, 1]).wait()", "skip_to(sender.round_at())"])
def test_a_wrong_clock_of_the_whole_campus_closes_no_round(
    clusters: Clusters, tmp_path: Path, binding: bool, step: str
) -> None:
    site = clusters.up(campus_of({"s": ["a", "b"]}), "--replicas", 1)
    program = (f"from grove_client import Sender\n"
               f"with Sender({str(site.dir)!r}, ['a', 'b'], binding={binding}) as sender:\n"
               f"    sender.{step}\n"
               f"    sender.send(sender.round_at() + 1, [1, 1]).wait()")
    prefix = [*with_clock(tmp_path / "clock", "+3600"), f"PYTHONPATH={ROOT}/clients/python/src"]
    subprocess.run([*prefix, sys.executable, "-c", program], check=True, timeout=60)
    with Sender(site.dir, ["a", "b"]) as mended:
        assert not mended.send(present(site) + 100, [2, 2]).wait(30).unsaved
    assert final_below(site) < present(site) + 200


@pytest.mark.parametrize("binding", [False, True])
def test_a_restart_vouches_for_no_leap_until_it_says_so(clusters: Clusters, binding: bool) -> None:
    site = clusters.up(campus_of({"s": ["a"]}), "--replicas", 1)
    first = Sender(site.dir, ["a"], binding=binding, token=77)
    try:
        early = first.round_at(time.time() + AHEAD_S)
        assert not first.send(early, [1]).wait(30).unsaved
    finally:
        first.abandon()
    with Sender(site.dir, ["a"], binding=binding, token=77, token_was_granted=True) as second:
        second.round_at()
        assert not second.send(early + 1, [1]).wait(30).unsaved
        assert final_below(site) < early - 1000
        second.skip_to(early + 2)
        wait_until(lambda: final_below(site) > early, "the rounds that it has vouched for")
