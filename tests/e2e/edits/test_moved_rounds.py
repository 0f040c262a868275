"""A sensor that moves or leaves keeps its open rounds."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable, round_at
from gateway_steps import serving
from harness import wait_until
from site_steps import apply, await_round, campus_of, end, final_rows

ROUNDS = 20


@pytest.mark.parametrize("held", [False, True], ids=["plain", "held"])
@pytest.mark.parametrize("before, after", [
    ({"a": ["k", "x"], "b": []}, {"a": ["k"], "b": ["x"]}),
    ({"a": ["k", "x"], "b": ["y"]}, {"a": ["k"], "b": ["y", "x"]}),
    ({"a": ["x"], "b": ["y"]}, {"a": [], "b": ["y", "x"]}),
], ids=["to an empty segment", "to a sealed one", "leaving none behind"])
def test_late_readings_from_before_a_move_count(clusters: Clusters, cleanup: ExitStack, held: bool,
                                                before: dict[str, list[str]],
                                                after: dict[str, list[str]]) -> None:
    metric = {"hold_s": 600, "extremes": True} if held else {}
    site = clusters.up(campus_of(before, 100, metric), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="*").fully_ready()
    origin_ms = site.status()["campus"]["origin_unix_us"] // 1000
    punctual = [name for name in "ky" if any(name in sensors for sensors in before.values())]

    def lines(names: list[str], value: int, rounds: range) -> list[str]:
        return [f"{name} value={value} {origin_ms + 100 * at + 50}" for at in rounds for name in names]

    last = await_round(site, ROUNDS + 5)
    first = lines(["x"], 1, range(1)) + lines(punctual, 1, range(last))
    wait_until(lambda: gateway.write(*first) == 204, "the first write")
    wait_until(lambda: readable(site) >= len(first), "the readings")
    apply(site, campus_of(after, 100, metric))
    gateway.logged(f"b: the collector granted {len(after['b'])} sensors")
    late = lines(["x"], 7, range(1, ROUNDS + 1))
    wait_until(lambda: gateway.write(*late) != 503, "an answer")
    assert gateway.write(*late) == 204
    assert gateway.write(*lines(["x"], 1, range(1)), *lines(punctual, 1, range(last))) == 204, "a retry"
    gateway.hand_over()
    rows = final_rows(site, 0, ROUNDS + 1)
    assert [(row["count"], row["mean"]) for row in rows if row["group"]["id"] == "x"] == [
        (1, 1), *[(1, 7)] * ROUNDS]
    assert {(row["count"], row["mean"]) for row in rows if row["group"]["id"] != "x"} == {(1, 1)}


@pytest.mark.parametrize("held, restarts", [(False, False), (True, False), (True, True)])
def test_late_readings_of_a_removed_sensor_count_while_its_relay_is_down(
        clusters: Clusters, cleanup: ExitStack, held: bool, restarts: bool) -> None:
    metric = {"hold_s": 600} if held else {}
    site = clusters.up(campus_of({"a": ["k", "x"]}, 100, metric), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a").fully_ready()
    await_round(site, 2)
    unix_ms = now_ms()
    await_round(site, 2)
    site.fault("kill", "r-a")
    apply(site, campus_of({"a": ["k"]}, 100, metric))
    gateway.logged("now at version 2")
    if restarts:
        end(gateway)
        gateway.start()
        serving(gateway)
    await_round(site, 2)
    assert gateway.write(f"x value=7 {unix_ms}") == 204
    assert gateway.write("x value=8") == 400
    removed = await_round(site, 2)
    await_round(site, 20)
    site.fault("start", "r-a")
    gateway.logged("granted 1 sensor")
    gateway.hand_over()
    rows = [row for row in site.results() if row["count"]]
    assert {(row["count"], row["mean"]) for row in rows} == {(1, 7)}
    assert rows[0]["round"] == round_at(site, unix_ms) and rows[-1]["round"] <= removed
    assert (len(rows) > 1) == held
