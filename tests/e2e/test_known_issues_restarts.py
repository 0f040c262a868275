"""Open faults of sources that start again from what they had stored."""
import pytest

from conftest import Clusters
from grove_client import Sender, Verdict
from site_steps import campus_of


@pytest.mark.xfail(reason="a refusal is only in memory until the collector is reached", strict=False)
def test_a_row_that_was_overloaded_does_not_count_after_a_restart(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = Sender(site.dir, ["x"], token=77, max_buffer_bytes=1)
    site.fault("pause", "collector-1")
    receipts = [first.send(number, [number], block=False) for number in range(3)]
    first.abandon()
    site.fault("resume", "collector-1")
    assert receipts[2].verdicts["x"] == Verdict.OVERLOADED
    with Sender(site.dir, ["x"], token=77, token_was_granted=True) as second:
        again = [second.send(number, [number]).wait(30).verdicts["x"] for number in range(3)]
    assert again[2] != Verdict.SAVED
