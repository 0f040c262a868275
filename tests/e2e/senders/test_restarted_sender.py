"""A sender that is restarted under its token hears `saved` only for what counts."""
import random
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from binding_senders import run
from clusters import Clusters
from grove_client import GroveError, Sender, Verdict
from harness import Cluster, wait_until
from site_steps import campus_of, final_rows


def heard(sender: Sender, number: int, **values: int) -> set[Verdict]:
    return set(sender.send(number, values).wait(30).verdicts.values())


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


def test_a_refusal_stands_though_the_collector_never_heard_of_it(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = Sender(site.dir, ["x"], token=77, max_buffer_bytes=1)
    site.fault("kill", "r-s")
    receipts = [first.send(number, [number], block=False) for number in range(3)]
    first.abandon()
    site.fault("start", "r-s")
    assert [receipt.verdicts.get("x") for receipt in receipts] == [None, *[Verdict.OVERLOADED] * 2]
    for _ in range(2):
        again = Sender(site.dir, ["x"], token=77, token_was_granted=True)
        verdicts = [again.send(number, [number]).wait(30).verdicts["x"] for number in range(4)]
        again.abandon()
        assert verdicts == [Verdict.SAVED, Verdict.LATE, Verdict.LATE, Verdict.SAVED]
    assert [row["round"] for row in final_rows(site, 0, 4)] == [0, 3]


@pytest.mark.parametrize("binding", [False, True])
def test_neighbours_may_have_close_tokens(cleanup: ExitStack, clusters: Clusters, binding: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    first = run(cleanup, site, ["y"], binding, is_first=True)
    assert heard(first, 0, y=1) == {Verdict.SAVED}
    with Sender(site.dir, ["x"], binding=binding, token=78) as neighbour:
        assert heard(neighbour, 1, x=2) == {Verdict.SAVED}
    first.abandon()
    assert heard(run(cleanup, site, ["y"], binding), 0, y=1) == {Verdict.SAVED}


def test_a_token_that_is_refused_leaves_the_record_alone(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    first = run(cleanup, site, ["y"], True, is_first=True)
    assert heard(first, 0, y=1) == {Verdict.SAVED}
    first.abandon()
    with pytest.raises(GroveError, match="not_allowed"):
        Sender(site.dir, ["x"], binding=True, token=77)
    assert heard(run(cleanup, site, ["y"], True), 0, y=1) == {Verdict.SAVED}


@pytest.mark.parametrize("binding", [False, True])
@pytest.mark.parametrize("was_granted", [False, True])
def test_a_lease_and_a_record_of_0_7_0_carry_on(cleanup: ExitStack, clusters: Clusters, binding: bool,
                                                was_granted: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    first = run(cleanup, site, ["y"], binding, is_first=True)
    assert heard(first, 0, y=1) == {Verdict.SAVED}
    first.abandon()
    # 0.7.0 added the segment's id, so with this token it would have left that very lease and record.
    [record] = site.dir.glob("senders/*")
    token = int(record.stem, 16) - 1
    with Sender(site.dir, ["y"], binding=binding, token=token, token_was_granted=was_granted) as second:
        assert heard(second, 0, y=1) == heard(second, 1, y=2) == {Verdict.SAVED}
    assert list(site.dir.glob("senders/*")) == []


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


@pytest.mark.parametrize("binding", [False, True])
def test_only_the_row_that_counted_is_saved(cleanup: ExitStack, clusters: Clusters, binding: bool) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    first = run(cleanup, site, ["x", "y"], binding, is_first=True)
    assert heard(first, 0, x=1, y=2) == heard(first, 2, x=3) == {Verdict.SAVED}
    assert heard(first, 1, x=9) == heard(first, 2, y=9) == {Verdict.LATE}
    assert heard(first, 3, x=1, y=2) == heard(first, 4, x=5) == {Verdict.SAVED}
    first.abandon()
    for _ in range(2):
        again = run(cleanup, site, ["x", "y"], binding)
        assert heard(again, 0, x=1, y=2) == {Verdict.SAVED}
        assert heard(again, 1, x=9) == heard(again, 2, y=9) == heard(again, 3, x=2, y=1) == {Verdict.EXPIRED}
        assert heard(again, 4, x=5) == heard(again, 5, y=6) == {Verdict.SAVED}
        again.abandon()
    run(cleanup, site, ["x", "y"], binding).close(30)
    assert list((site.dir / "senders").iterdir()) == []


def test_a_round_that_was_beyond_the_horizon_is_not_saved(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y", "z"]}), "--replicas", 1)
    first = run(cleanup, site, ["x"], False, is_first=True)
    far = first.round_at() + 10_000
    assert heard(first, far, x=1) == {Verdict.BEYOND_HORIZON}
    first.skip_to(far + 1)
    assert heard(first, far + 1, x=2) == {Verdict.SAVED}
    first.abandon()
    second = run(cleanup, site, ["x"], False)
    assert (heard(second, far, x=1), heard(second, far + 1, x=2)) == ({Verdict.EXPIRED}, {Verdict.SAVED})


def test_a_row_that_never_left_is_not_saved_once_its_round_is_passed(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = run(cleanup, site, ["x"], True, is_first=True)
    site.fault("kill", "r-s")
    first.send(0, [1])
    first.send(1, [1])
    wait_until(lambda: sum(file.stat().st_size for file in site.dir.glob("senders/*")) == 32, "both digests")
    first.abandon()
    site.fault("start", "r-s")
    second = run(cleanup, site, ["x"], True)
    assert heard(second, 1, x=2) == {Verdict.SAVED}
    second.abandon()
    third = run(cleanup, site, ["x"], True)
    assert heard(third, 0, x=1) == heard(third, 1, x=1) == {Verdict.EXPIRED}


def test_runs_from_two_directories_hear_no_false_saved(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    copy = shutil.copytree(site.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "logs"))
    first = run(cleanup, site, ["x"], True, is_first=True)
    site.fault("kill", "r-s")
    first.send(0, [1])
    wait_until(lambda: any(file.stat().st_size for file in site.dir.glob("senders/*")), "its digest")
    first.abandon()
    site.fault("start", "r-s")
    second = run(cleanup, Cluster(copy, site.campus_file), ["x"], True)
    assert heard(second, 0, x=2) == {Verdict.SAVED}
    second.abandon()
    assert heard(run(cleanup, site, ["x"], True), 0, x=1) == {Verdict.EXPIRED}


@pytest.mark.parametrize("binding", [False, True])
def test_runs_at_once_hear_saved_only_for_their_own_rows(
    cleanup: ExitStack, clusters: Clusters, binding: bool
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    twins = {1: run(cleanup, site, ["x"], binding, is_first=True), 2: run(cleanup, site, ["x"], binding)}
    for number in range(6):
        order = (1, 2) if number % 2 else (2, 1)
        verdicts = [heard(twins[value], number, x=value) for value in order]
        assert verdicts == [{Verdict.SAVED}, {Verdict.EXPIRED}]
    assert [row["sum"] for row in final_rows(site, 0, 6)] == ["2.00", "1.00"] * 3


def test_a_restart_with_no_record_still_delivers(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = run(cleanup, site, ["x"], True, is_first=True)
    assert heard(first, 0, x=1) == {Verdict.SAVED}
    first.abandon()
    shutil.rmtree(site.dir / "senders", ignore_errors=True)
    (site.dir / "senders").touch()  # So no new one can be written either.
    second = run(cleanup, site, ["x"], True)
    assert (heard(second, 0, x=1), heard(second, 1, x=2)) == ({Verdict.EXPIRED}, {Verdict.SAVED})
    assert [row["sum"] for row in final_rows(site, 0, 2)] == ["1.00", "2.00"]


def test_a_long_run_keeps_a_short_record_of_its_last_rounds(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = run(cleanup, site, ["x"], False, is_first=True)
    for number in range(300_000):
        first.send(number, [number % 100])
        if number % 50_000 == 0:
            first.flush(60)
    first.flush(60)
    first.abandon()
    assert sum(file.stat().st_size for file in site.dir.glob("senders/*")) <= 4 << 20
    second = run(cleanup, site, ["x"], False)
    assert heard(second, 1, x=1) == {Verdict.EXPIRED}
    assert heard(second, 170_001, x=1) == heard(second, 299_999, x=99) == {Verdict.SAVED}


def crash_with_a_backlog(cleanup: ExitStack, clusters: Clusters) -> tuple[Cluster, list[dict[str, float]]]:
    """Its segment is thin, so its live, empty rounds go ahead of its backlog. Gives its rows by round."""
    names, others = [f"x{index}" for index in range(200)], [f"y{index}" for index in range(300)]
    campus = campus_of({"s": names, "t": others}, 25, group_by=[])
    campus["segments"][0]["mbps"] = 0.05
    site = clusters.up(campus, "--replicas", 1)
    rest = Sender(site.dir, others)
    cleanup.callback(rest.abandon)
    first = run(cleanup, site, names, True, is_first=True)
    site.fault("kill", "r-s")
    draw = random.Random(1)
    rows = [{name: draw.randrange(10_000) / 100 for name in names} for _ in range(4000)]
    for number, row in enumerate(rows):
        first.send(number, row)
    site.fault("start", "r-s")

    def has_leapt() -> bool:
        number = len(rows)
        rows.append({"x0": 1})
        rest.send(number, [1] * len(others))
        first.send(number, rows[-1])
        return any(row["count"] > len(others) for row in site.results("--from", 4000))
    wait_until(has_leapt, "a live round to pass the backlog")
    first.abandon()
    return site, rows


def test_the_rounds_past_a_draining_backlog_are_not_open(cleanup: ExitStack, clusters: Clusters) -> None:
    site, rows = crash_with_a_backlog(cleanup, clusters)
    assert (run(cleanup, site, list(rows[0]), True).first_open_round or 0) > 4000


@pytest.mark.parametrize("has_record", [True, False])
def test_a_full_buffer_refuses_no_round_that_was_saved_ahead_of_a_backlog(
    cleanup: ExitStack, clusters: Clusters, has_record: bool
) -> None:
    site, rows = crash_with_a_backlog(cleanup, clusters)
    counted = [row["round"] for row in site.results("--from", 4000) if row["count"] > 300]
    if not has_record:
        shutil.rmtree(site.dir / "senders")
    second = Sender(site.dir, rows[0], binding=True, token=77, token_was_granted=True, max_buffer_bytes=1)
    cleanup.callback(second.abandon)
    receipts = [second.send(number, row, block=False) for number, row in enumerate(rows)]
    assert counted and not any(receipts[number].unsaved for number in counted)


@pytest.mark.parametrize("has_record", [True, False])
def test_a_full_buffer_refuses_only_rounds_that_no_run_has_sent(
    cleanup: ExitStack, clusters: Clusters, has_record: bool
) -> None:
    """The others may still be on their way."""
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = run(cleanup, site, ["x"], False, is_first=True)
    site.fault("kill", "r-s")
    for number in range(5):
        first.send(number, [1])
    wait_until(lambda: sum(file.stat().st_size for file in site.dir.glob("senders/*")) == 80, "its digests")
    first.abandon()
    if not has_record:
        shutil.rmtree(site.dir / "senders")
    site.fault("start", "r-s")
    with Sender(site.dir, ["x"], token=77, token_was_granted=True, max_buffer_bytes=1) as second:
        site.fault("kill", "r-s")
        receipts = [second.send(number, [1], block=False) for number in range(7)]
        site.fault("start", "r-s")
    saved, rest = (5, Verdict.OVERLOADED) if has_record else (1, Verdict.EXPIRED)
    assert [receipt.verdicts["x"] for receipt in receipts] == [Verdict.SAVED] * saved + [rest] * (7 - saved)
    assert [row["round"] for row in final_rows(site, 0, saved)] == list(range(saved))


def test_the_rounds_that_a_stray_has_taken_are_not_open(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y", "z"]}), "--replicas", 1)
    with Sender(site.dir, ["x"]) as wrong:
        near = wrong.round_at() + 3000
        assert heard(wrong, near, x=9) == {Verdict.SAVED}
        wrong.skip_to(near + 100_000)
        assert heard(wrong, near + 100_000, x=9) == {Verdict.SAVED}
    sender = run(cleanup, site, ["x"], True, is_first=True)
    assert sender.first_open_round == near + 100_001, "a replay could get there at once"
    sender.round_at()
    assert sender.first_open_round == near + 1
    assert heard(sender, near + 1, x=1) == {Verdict.SAVED}
