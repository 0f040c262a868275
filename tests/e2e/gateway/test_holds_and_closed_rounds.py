"""Readings ahead of the clock close no round to an edit, and a closed round's value gets no success."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, round_at
from harness import Cluster, Json, wait_until
from held_edits import FLUSHED, assert_flushed, edit, flush, on_floor, repeat_ten_rounds, ten_final_rows
from held_sensors import HELD, RANGED, await_repeats, serving
from site_steps import WIDER, await_round, campus_of, end, final_rows, present
from wrong_clocks import share_a_clock


def flushed_final_rows(site: Cluster, gateway: Gateway, start: int, sensor: str) -> list[Json]:
    """A goodbye would wait for the early value, so a restart with a short lateness seals the rounds."""
    first = round_at(site, start)
    options = "--from", first, "--to", first + 10, "--tag", f"id={sensor}"
    wanted = [(1, value) for value in FLUSHED]
    wait_until(lambda: [(row["count"], row["mean"]) for row in site.results(*options)] == wanted, "the flush")
    end(gateway)
    gateway.command[gateway.command.index("--lateness") + 1] = 1
    gateway.start()
    return final_rows(site, first, first + 10)


@pytest.mark.parametrize("metric", [HELD, RANGED], ids=["sums", "extremes"])
def test_an_early_value_freezes_no_sensor_at_an_edit(clusters: Clusters, cleanup: ExitStack,
                                                     metric: Json) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, metric), 300)
    repeat_ten_rounds(site, gateway)
    assert gateway.write(f"x value=99 {now_ms() + 55_000}") == 204
    edit(site, gateway, campus_of({"s": ["x"]}, 100, metric | WIDER))
    start = now_ms()
    flush(gateway, start)
    assert_flushed(flushed_final_rows(site, gateway, start, "x"), metric)


@pytest.mark.parametrize("metric", [HELD, {}], ids=["held", "plain"])
def test_a_sensor_counts_from_its_edit_after_early_rows(clusters: Clusters, cleanup: ExitStack,
                                                        metric: Json) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, metric), 300)
    assert gateway.write(f"x value=99 {now_ms() + 55_000}") == 204
    edit(site, gateway, campus_of({"s": ["x"]}, 100, metric | WIDER))
    edit(site, gateway, campus_of({"s": ["new", "x"]}, 100, metric | WIDER))
    start = now_ms() + 200
    for step in range(10):
        assert gateway.write(f"new value={50 + step} {start + 100 * step}") == 204
    assert_flushed(flushed_final_rows(site, gateway, start, "new"), metric)


def test_a_goodbye_waits_for_the_rows_that_an_edit_has_hastened(clusters: Clusters,
                                                                cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100), 300)
    assert gateway.write(f"x value=99 {now_ms() + 12_000}") == 204
    edit(site, gateway, campus_of({"s": ["new", "x"]}, 100))
    gateway.hand_over()
    assert final_below(site) <= present(site) + 12


def test_a_value_gets_its_empty_round_from_before_an_edit(clusters: Clusters, cleanup: ExitStack) -> None:
    before, after = on_floor(1, HELD), on_floor(2, HELD | WIDER)
    for campus in (before, after):
        campus["segments"][0]["sensors"].append({"name": "y", "metric": "t", "tags": {"floor": "0"}})
    site, gateway = serving(clusters, cleanup, before, 300)
    start = now_ms()
    assert gateway.write(f"y value=1 {start}") == 204
    await_repeats(site, 1, round_at(site, start) + 10)
    edit(site, gateway, after)
    assert [gateway.write(f"x value=5{step} {start + 100 * step}") for step in range(3)] == [204] * 3
    rows = [row for row in ten_final_rows(site, gateway, start) if row["group"]["floor"] == "1"]
    assert [(row["count"], row["mean"]) for row in rows] == [(1, 50), (1, 51)] + [(1, 52)] * 8


def test_a_value_from_a_wrong_clock_draws_no_repeats_at_an_edit(clusters: Clusters, cleanup: ExitStack,
                                                                tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 100, HELD))
    wrong, set_clocks = share_a_clock(site, tmp_path)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 300, segment="s", prefix=wrong).ready()
    repeat_ten_rounds(site, gateway)
    set_clocks("+3600")
    wait_until(lambda: gateway.write(f"x value=99 {now_ms() + 3_650_000}") == 204, "the leap")
    set_clocks("+0")
    wait_until(lambda: gateway.write(f"x value=60 {now_ms() + 600_000}") == 400, "the clocks to return")
    edit(site, gateway, campus_of({"s": ["x"]}, 100, HELD | WIDER))
    assert 1 not in {row["mean"] for row in site.results("--from", present(site) + 300, "--to", 30_000)}
    edit(site, gateway, campus_of({"s": ["new", "x"]}, 100, HELD | WIDER))
    start = now_ms() + 200
    flush(gateway, start)
    for step in range(10):
        assert gateway.write(f"new value={50 + step} {start + 100 * step}") == 204
    rows = ten_final_rows(site, gateway, start)
    for name in ("x", "new"):
        assert_flushed([row for row in rows if row["group"]["id"] == name], HELD)


def test_a_value_that_gets_success_after_a_restore_is_in_its_final_round(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path
) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}, 100, HELD), 300)
    start = repeat_ten_rounds(site, gateway)
    site.run("backup", tmp_path / "backup")
    standby = Gateway(cleanup, site, *HTTP, "--lateness", 300, "--spool", tmp_path / "standby",
                      name="standby", segment="s")
    standby.logged("standing by")
    gateway.hand_over()
    await_repeats(site, 1, await_round(site, 10))
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    wait_until(lambda: standby.request("/ready")[0] == 200, "the standby to serve")
    assert [standby.write(f"x value=5{step} {start + 100 * step}") for step in range(3)] == [204] * 3
    standby.hand_over()
    first = round_at(site, start)
    wait_until(lambda: final_below(site) >= first + 10, "the roll call to end", 90)
    rows = [(row["count"], row["mean"]) for row in final_rows(site, first, first + 10)]
    assert rows == [(1, 50), (1, 51)] + [(1, 52)] * 8
