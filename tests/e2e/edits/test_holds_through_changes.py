"""Held values and their extremes through edits, handovers, pauses and fast clocks."""
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, round_at
from harness import Json, wait_until
from held_sensors import HELD, RANGED, await_renewal, await_repeats, serving
from site_steps import WIDER, apply, await_round, campus_of, final_rows, pause, present, put


@pytest.mark.parametrize("way", ["removal", "wider range", "no successor"])
def test_repeats_join_the_extremes_however_their_lease_ends(clusters: Clusters, cleanup: ExitStack,
                                                            way: str) -> None:
    campus = campus_of({"s": ["hot", "cold"]}, 100, RANGED, group_by=[])
    site, gateway = serving(clusters, cleanup, campus, 300)
    put(gateway, hot=90, cold=10)
    first = present(site) + 1
    await_repeats(site, 2, first + 10)
    if way != "no successor":
        sensors, metric = (["cold"], RANGED) if way == "removal" else (["hot", "cold"], RANGED | WIDER)
        apply(site, campus_of({"s": sensors}, 100, metric, group_by=[]))
        await_renewal(gateway)
    gateway.hand_over()
    assert [(row["count"], row["min"], row["max"]) for row in final_rows(site, first, first + 10)] == [
        (2, "10.00", "90.00")] * 10


def test_a_handover_confirms_the_repeats_that_do_not_fit_its_bequest(clusters: Clusters, cleanup: ExitStack,
                                                                     tmp_path: Path) -> None:
    names = [f"s{index}" for index in range(400)]
    site, gateway = serving(clusters, cleanup, campus_of({"s": names}, 25, RANGED, group_by=[]), 20)
    standby = Gateway(cleanup, site, *HTTP, "--lateness", 1, "--spool", tmp_path / "standby", name="standby",
                      segment="s")
    standby.logged("standing by")
    start = now_ms() + 1000
    lines = [f"{name} value={10 + (step + (name == 's0')) % 2} {start + 50 * step}"
             for step in range(60) for name in names]
    assert gateway.write(*lines) == 204
    first = round_at(site, start)
    await_repeats(site, len(names), first + 121)
    gateway.hand_over()
    assert {(row["min"], row["max"]) for row in final_rows(site, first, first + 120)} == {("10.00", "11.00")}


def test_a_value_is_held_through_an_edit_of_its_metric(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["mild", "hot"]}, 100, HELD), 1)
    put(gateway, mild=21.53, hot=90)
    await_repeats(site, 2, present(site) + 2)
    apply(site, campus_of({"s": ["mild", "hot"]}, 100, {**HELD, "min": -20, "max": 50, "resolution": 0.1}))
    await_renewal(gateway)
    later = await_round(site, 20)
    assert [(row["group"]["id"], row["mean"]) for row in final_rows(site, later, later + 5)] == [
        ("mild", 21.5)] * 5


def test_a_flush_after_an_edit_gets_success_only_if_it_counts(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, HELD), 300)
    put(gateway, x=1)
    start = now_ms() + 200
    await_repeats(site, 1, round_at(site, start) + 10)
    apply(site, campus_of({"s": ["x"]}, 100, HELD | WIDER))
    await_renewal(gateway)
    status = gateway.write(*(f"x value={50 + step} {start + 100 * step}" for step in range(10)))
    gateway.hand_over()
    first = round_at(site, start)
    means = [row["mean"] for row in final_rows(site, first, first + 10)]
    assert status == (204 if means == list(range(50, 60)) else 400)


def test_values_from_before_a_pause_count(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, RANGED), 8)
    put(gateway, x=1)
    start = now_ms() + 200
    first = round_at(site, start)
    await_repeats(site, 1, first + 10)
    gateway.process.send_signal(signal.SIGSTOP)
    pause(9)
    gateway.process.send_signal(signal.SIGCONT)
    pause(0.3)
    put_lines = [f"x value={50 + step} {start + 100 * step}" for step in range(10)]
    wait_until(lambda: gateway.write(*put_lines) == 204, "the flush to be taken")
    assert [row["mean"] for row in final_rows(site, first, first + 10)] == list(range(50, 60))


def test_a_sender_that_is_ahead_leaves_room_for_held_values(clusters: Clusters, cleanup: ExitStack) -> None:
    names = [f"s{index}" for index in range(300)]
    campus = campus_of({"s": ["held", *names]}, 25)
    campus["segments"][0]["sensors"][0] |= HELD
    site, gateway = serving(clusters, cleanup, campus, 1)
    ahead = now_ms() + 50_000
    lines = [f"{name} value=1 {ahead + 25 * step}" for step in range(240) for name in names]
    assert gateway.write(*lines) == 204
    put(gateway, held=7)
    first = present(site) + 1
    assert [row["mean"] for row in final_rows(site, first, first + 40)] == [7] * 40


def test_an_edit_ends_after_many_bad_values(clusters: Clusters, cleanup: ExitStack) -> None:
    names, metric = [f"s{index}" for index in range(120)], {"hold_s": 1, "error_codes": [-1]}
    shape: Json = {"group_by": [], "origin": "2024-01-01T00:00:00Z"}
    site, gateway = serving(clusters, cleanup, campus_of({"s": names}, 2, metric, **shape), 300)
    start = now_ms() + 1000
    assert gateway.write(*(f"{name} value={5 if step == 2000 else -1} {start + 2 * step}"
                           for step in range(2001) for name in names)) == 400
    apply(site, campus_of({"s": [*names, "added"]}, 2, metric, **shape))
    await_renewal(gateway)


def test_rounds_of_24000_held_sensors_with_extremes_become_final(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    segments = {f"s{group}": [f"s{group}-{index}" for index in range(3000)] for group in range(8)}
    site = clusters.up(campus_of(segments, 25, {"hold_s": 900, "extremes": True}, group_by=[]),
                       "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="*").fully_ready()
    put(gateway, **{name: 1 for names in segments.values() for name in names})
    after_15_s = present(site) + 600
    wait_until(lambda: final_below(site) >= after_15_s, "15 s of rounds to be final", 25)
