"""A held sensor's new id amends the repeats that its former ids were given."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from harness import Json, wait_until
from held_edits import assert_flushed, edit, flush, on_floor, repeat_ten_rounds, ten_final_rows
from held_sensors import HELD, RANGED, await_repeats, serving
from site_steps import WIDER, apply, await_round, campus_of, put


@pytest.mark.parametrize("metric, edits", [
    (HELD, [(1, WIDER)]),
    (RANGED, [(1, {"min": -0.5, "resolution": 0.1})]),
    (RANGED, [(2, {})]),
    (RANGED, [(1, WIDER), (1, {"min": -0.5}), (1, {"extremes": False}), (1, {})]),
], ids=["range", "scale", "group", "four edits"])
def test_values_from_before_an_edit_count_one_by_one(clusters: Clusters, cleanup: ExitStack, metric: Json,
                                                     edits: list[tuple[int, Json]]) -> None:
    site, gateway = serving(clusters, cleanup, on_floor(1, metric), 300)
    start = repeat_ten_rounds(site, gateway)
    for floor, change in edits:
        edit(site, gateway, on_floor(floor, metric | change))
    flush(gateway, start)
    rows = ten_final_rows(site, gateway, start)
    assert_flushed(rows, metric)
    assert {row["group"]["floor"] for row in rows} == {"1"}


@pytest.mark.parametrize("floor, change", [(1, WIDER), (2, {})], ids=["range", "group"])
def test_a_backlog_counts_after_an_edit_that_the_gateway_missed(clusters: Clusters, cleanup: ExitStack,
                                                                floor: int, change: Json) -> None:
    site, gateway = serving(clusters, cleanup, on_floor(1, RANGED), 300)
    repeat_ten_rounds(site, gateway)
    gateway.crash()
    apply(site, on_floor(floor, RANGED | change))
    start = now_ms() + 200
    await_round(site, 15)
    gateway.start()
    await_repeats(site, 1, await_round(site, 20))
    gateway.crash()
    gateway.start()
    wait_until(lambda: gateway.write(f"x value=50 {start}") == 204, "the gateway to serve")
    flush(gateway, start)
    assert_flushed(ten_final_rows(site, gateway, start), RANGED)


def test_a_bad_value_ends_the_repeats_of_a_former_id(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, on_floor(1, RANGED), 300)
    start = repeat_ten_rounds(site, gateway)
    edit(site, gateway, on_floor(1, RANGED | WIDER))
    assert gateway.write(f"x value=-1 {start + 400}") == 400
    await_repeats(site, 0, round_at(site, start) + 10)
    assert [(row["mean"], row["min"]) for row in ten_final_rows(site, gateway, start)] == [(1, "1.00")] * 4


def test_repeats_that_a_new_range_excludes_stand(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, on_floor(1, HELD), 300)
    start = repeat_ten_rounds(site, gateway)
    edit(site, gateway, on_floor(1, HELD | {"min": 10}))
    assert gateway.write(f"x value=50 {start + 500}") == 204
    await_repeats(site, 1, await_round(site, 5))
    assert [row["mean"] for row in ten_final_rows(site, gateway, start)] == [1] * 5 + [50] * 5


def test_a_moved_sensors_earlier_values_get_no_success(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x", "a"], "t": ["b"]}, 100, RANGED), 300)
    receiver = Gateway(cleanup, site, *HTTP, "--lateness", 300, segment="t", name="receiver").ready()
    put(receiver, b=1)
    wait_until(lambda: any(row["count"] for row in site.results()), "the receiver's first round")
    put(gateway, x=1)
    start = now_ms() + 200
    await_repeats(site, 2, round_at(site, start) + 10)
    apply(site, campus_of({"s": ["a"], "t": ["b", "x"]}, 100, RANGED))
    receiver.logged("granted 2 sensors")
    assert [receiver.write(f"x value=5{step} {start + 100 * step}") for step in range(10)] == [400] * 10
    gateway.hand_over()
    rows = ten_final_rows(site, receiver, start)
    assert [(row["count"], row["max"]) for row in rows if row["group"]["id"] == "x"] == [(1, "1.00")] * 10


def test_a_value_counts_from_before_an_edit_of_two_settings(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, on_floor(1, HELD), 300)
    start = repeat_ten_rounds(site, gateway)
    edit(site, gateway, on_floor(2, HELD | WIDER))
    assert [gateway.write(f"x value=5{step} {start + 100 * step}") for step in range(3)] == [204] * 3
    assert [row["mean"] for row in ten_final_rows(site, gateway, start)] == [50, 51] + [52] * 8
