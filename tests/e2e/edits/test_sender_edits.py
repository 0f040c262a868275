"""Senders, which the C++ library's feeds carry, through edits of the campus and through restarts."""
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Barrier
from typing import Optional

import pytest

from clusters import Clusters
from grove_client import GroveError, Sender, Unavailable
from harness import Cluster, Json, wait_until
from site_steps import WIDER, apply, await_round, campus_of, final_rows, present

SEGMENTS = {"a": ["x", "y"], "b": ["z"]}
NAMES = ["x", "y", "z"]
CLOSED = 2**62


def retagged() -> Json:
    campus = campus_of(SEGMENTS)
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "other"
    return campus


EDITS = {
    "range": [campus_of(SEGMENTS, metric={"min": 50})],
    "resolution": [campus_of(SEGMENTS, metric={"resolution": 1})],
    "extremes": [campus_of(SEGMENTS, metric={"extremes": True})],
    "tag": [retagged()],
    "segment": [campus_of({"a": ["y"], "b": ["z", "x"]})],
    "removal": [campus_of({"a": ["y"], "b": ["z"]})],
    "removal and return": [campus_of({"a": ["y"], "b": ["z"]}), campus_of(SEGMENTS)],
    "two in a row": [campus_of(SEGMENTS, metric=WIDER), campus_of({"a": [], "b": NAMES})],
}


def start(cleanup: ExitStack, site: Cluster, granted: bool = False, timeout_s: float = 30) -> Sender:
    sender = Sender(site.dir, NAMES, binding=True, token=77, token_was_granted=granted,
                    attach_timeout_s=timeout_s)
    cleanup.callback(sender.abandon)
    return sender


def sums(site: Cluster, end: int) -> list[tuple[int, str, str]]:
    return sorted((row["round"], row["group"]["id"], row["sum"]) for row in final_rows(site, 0, end))


@pytest.mark.parametrize("kind", EDITS)
def test_a_binding_sender_that_was_stopped_delivers_under_its_lease(
    cleanup: ExitStack, clusters: Clusters, kind: str
) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    first = start(cleanup, site)
    first.send(0, [21.25] * 3).wait(30)
    first.abandon()
    for campus in EDITS[kind]:
        apply(site, campus)
    with start(cleanup, site, granted=True) as second:
        receipts = [second.send(number, [21.25] * 3) for number in range(3)]
    assert [receipt.verdicts for receipt in receipts] == [dict.fromkeys(NAMES, "saved")] * 3
    assert sums(site, 3) == [(number, name, "21.25") for number in range(3) for name in NAMES]


def test_stored_rounds_ahead_of_the_clock_outlast_an_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    start(cleanup, site).abandon()
    apply(site, campus_of(SEGMENTS, metric=WIDER))
    with start(cleanup, site, granted=True) as second:
        assert second.first_open_round == CLOSED
        assert second.send(0, [1] * 3).wait(30).unsaved == {}
        assert second.send(present(site) + 500, [1] * 3).wait(30).unsaved == {}


@pytest.mark.parametrize("is_fenced", [False, True])
def test_an_ordinary_restart_hears_of_what_was_saved_before_its_lease_ended(
    cleanup: ExitStack, clusters: Clusters, is_fenced: bool
) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    first = Sender(site.dir, NAMES, token=77)
    cleanup.callback(first.abandon)
    first.send(0, [1] * 3).wait(30)
    first.abandon()
    if is_fenced:
        Sender(site.dir, ["x"]).close(30)
    else:
        apply(site, retagged())
    with Sender(site.dir, NAMES, token=77, token_was_granted=True) as second:
        receipts = [second.send(number, [1] * 3) for number in range(2)]
    assert receipts[0].verdicts == dict.fromkeys(NAMES, "saved")
    assert receipts[1].unsaved == dict.fromkeys("xy", "refused:fenced" if is_fenced else "refused:retired")


def test_a_run_that_got_one_segment_before_an_edit_can_give_it_back(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    Sender(site.dir, ["x", "y"], binding=True, token=77).abandon()
    apply(site, campus_of(SEGMENTS, metric=WIDER))
    with start(cleanup, site) as second:
        assert second.first_open_round == CLOSED
    Sender(site.dir, NAMES, binding=True).close(30)


def test_a_new_token_takes_the_newest_ids(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    apply(site, campus_of(SEGMENTS, metric=WIDER))
    start(cleanup, site).abandon()
    with start(cleanup, site, granted=True) as second:
        assert second.first_open_round != CLOSED
        assert second.send(present(site) + 1, [150] * 3).wait(30).unsaved == {}


def test_a_restart_after_an_edit_waits_for_the_collector(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    start(cleanup, site).abandon()
    apply(site, campus_of(SEGMENTS, metric=WIDER))
    site.fault("kill", "r-a")
    with pytest.raises(Unavailable):
        start(cleanup, site, granted=True, timeout_s=0.5)
    site.fault("start", "r-a")
    assert start(cleanup, site, granted=True).send(0, [1] * 3).wait(30).unsaved == {}


def test_a_running_binding_sender_is_told_to_stop(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    sender = start(cleanup, site)
    apply(site, retagged())
    acknowledged = present(site)
    wait_until(lambda: sender.first_open_round == CLOSED, "word of the edit", 10)
    assert sender.send(acknowledged, [1] * 3).wait(30).unsaved == {}
    later = sender.send(await_round(site, 55), [1] * 3).wait(30)
    assert later.verdicts == {"x": "refused:retired", "y": "refused:retired", "z": "saved"}
    wait_until(lambda: sender.stopped == {"a": "retired"}, "its goodbye")
    sender.close(30)
    with Sender(site.dir, NAMES, binding=True) as successor:
        assert successor.send(present(site) + 200, [1] * 3).wait(30).unsaved == {}


@pytest.mark.parametrize("binding", [False, True])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_sender_follows_its_segment_to_another_relay(
    cleanup: ExitStack, clusters: Clusters, binding: bool, is_cut_off: bool
) -> None:
    campus = campus_of(SEGMENTS)
    site = clusters.up(campus, "--replicas", 1)
    sender = Sender(site.dir, ["x"], binding=binding)
    cleanup.callback(sender.abandon)
    if is_cut_off:
        site.fault("kill", "r-a")
    before = sender.send(0, [1])
    campus["segments"][0]["relays"] = ["r-b"]
    apply(site, campus)
    wait_until(lambda: sender.relays == {"a": "r-b"}, "the new relay", 8)
    assert [receipt.wait(30).verdicts for receipt in (before, sender.send(1, [1]))] == [{"x": "saved"}] * 2


def test_a_standby_takes_no_segment_past_one_that_is_held(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    with Sender(site.dir, ["x", "y"], binding=True):
        with pytest.raises(Unavailable):
            start(cleanup, site, timeout_s=1)
        Sender(site.dir, ["z"], binding=True, attach_timeout_s=5).close(30)


def test_binding_twins_that_start_together_serve_in_turn(clusters: Clusters) -> None:
    names = [f"x{index}" for index in range(8)]
    site = clusters.up(campus_of({f"s{name}": [name] for name in names}), "--replicas", 1)
    together = Barrier(2)

    def serve(token: Optional[int]) -> None:
        together.wait(30)
        Sender(site.dir, names, binding=True, token=token, attach_timeout_s=5).close(30)

    with ThreadPoolExecutor(2) as pool:
        for attempt in range(1, 3):
            list(pool.map(serve, [attempt * 1000, attempt * 1000 + 500]))


def test_a_sender_that_has_left_one_segment_delivers_the_other(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    first = start(cleanup, site)
    site.fault("kill", "r-b")
    receipt = first.send(0, [1, 2, 3])
    wait_until(lambda: "x" in receipt.verdicts, "a verdict")
    with pytest.raises(TimeoutError):
        first.close(2)
    site.fault("start", "r-b")
    with start(cleanup, site, granted=True) as second:
        assert second.send(0, [1, 2, 3]).wait(30).verdicts == dict.fromkeys(NAMES, "saved")
    assert sums(site, 1) == [(0, "x", "1.00"), (0, "y", "2.00"), (0, "z", "3.00")]


def test_a_standby_that_is_refused_a_segment_gives_back_the_rest(clusters: Clusters, tmp_path: Path) -> None:
    """Its copy of the campus is from before an edit of the second segment."""
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    stale = shutil.copytree(site.dir, tmp_path / "stale", ignore=shutil.ignore_patterns("data", "logs"))
    campus = campus_of(SEGMENTS)
    campus["segments"][1]["sensors"][0]["tags"]["id"] = "other"
    apply(site, campus)
    with pytest.raises(GroveError, match="'b' was refused"):
        Sender(stale, NAMES, binding=True, token=77)
    with Sender(site.dir, NAMES, binding=True, token=88, attach_timeout_s=10) as sender:
        assert sender.send(present(site) + 200, [1] * 3).wait(30).unsaved == {}


def test_a_sender_that_fails_to_attach_gives_back_a_segment_once_it_is_in_reach(clusters: Clusters) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)

    class CutOff(Sender):
        def _attach(self, timeout_s: Optional[float]) -> None:
            wait_until(lambda: self._native.segments()[0].attached, "the first segment")
            site.run("fault", "kill", "r-a")
            super()._attach(0.1)

    with Sender(site.dir, ["z"], binding=True), pytest.raises(Unavailable) as failure:
        CutOff(site.dir, NAMES, binding=True)
    with pytest.raises(Unavailable) as retry:
        Sender(site.dir, NAMES, binding=True, attach_timeout_s=0.1)
    site.run("start", "r-a")
    Sender(site.dir, ["x", "y"], binding=True).close()
    Sender(site.dir, NAMES, binding=True).close()
    assert "may still hold 'a'" in str(failure.value)
    assert str(failure.value).split("token ")[1] == str(retry.value).split("token ")[1]
