"""A sender that is restarted under its token hears `saved` only for what counts."""
import pytest

from conftest import Clusters
from grove_client import Sender, Verdict
from site_steps import campus_of, final_rows


@pytest.mark.parametrize("binding", [False, True])
def test_rounds_that_were_refused_as_overloaded_stay_refused(clusters: Clusters, binding: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = Sender(site.dir, ["x"], binding=binding, token=77, max_buffer_bytes=10_000)
    try:
        site.fault("kill", "r-s")
        receipts = [first.send(number, [number], block=False) for number in range(90)]
        site.fault("start", "r-s")
        receipts += [first.send(number, [number]) for number in range(90, 100)]
        first.flush(60)
    finally:
        first.abandon()
    verdicts = [receipt.verdicts["x"] for receipt in receipts]
    assert set(verdicts) == {Verdict.SAVED, Verdict.OVERLOADED}

    with Sender(site.dir, ["x"], binding=binding, token=77, token_was_granted=True) as second:
        receipts = [second.send(number, [number]) for number in range(100)]
    assert [receipt.verdicts["x"] for receipt in receipts] == [
        Verdict.LATE if verdict == Verdict.OVERLOADED else verdict for verdict in verdicts]
    assert [row["round"] for row in final_rows(site, 0, 100)] == [
        number for number, verdict in enumerate(verdicts) if verdict == Verdict.SAVED]


def test_a_full_buffer_refuses_no_round_that_was_saved(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = Sender(site.dir, ["x"], token=77)
    try:
        for number in range(2000):
            first.send(number, [1])
        first.flush(60)
    finally:
        first.abandon()
    with Sender(site.dir, ["x"], token=77, token_was_granted=True, max_buffer_bytes=1) as second:
        receipts = [second.send(number, [1], block=False) for number in range(2000)]
    assert {receipt.verdicts["x"] for receipt in receipts} == {Verdict.SAVED}
