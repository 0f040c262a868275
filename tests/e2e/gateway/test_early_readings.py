"""A reading that is ahead of the clock at a handover or a move costs no other reading, and no held value."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from harness import Json, wait_until
from held_sensors import HELD, await_renewal
from site_steps import apply, await_round, campus_of, final_rows, put

EARLY_MS = 8000
PARTS: dict[str, tuple[str, list[str]]] = {
    "same": ("?", ["?"]), "split": ("?", ["a", "b"]), "wider": ("a", ["?"]), "later": ("?", [])}


@pytest.mark.parametrize("metric", [{}, HELD], ids=["plain", "held"])
@pytest.mark.parametrize("parts", PARTS)
def test_the_rounds_before_an_early_reading_stay_open(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path, parts: str, metric: Json
) -> None:
    site = clusters.up(campus_of({"s": ["a", "b"]}, 100, metric), "--replicas", 1)

    def start(name: str, sensors: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--lateness", 3, "--sensors", sensors,
                       "--spool", tmp_path / name, segment="s", name=name)

    before, after = PARTS[parts]
    holder = start("holder", before).ready()
    put(holder, a=1)
    await_round(site, 2)  # A held value is then repeated past the early reading's round.
    standbys = [start(f"standby{number}", sensors) for number, sensors in enumerate(after)]
    for standby in standbys:
        standby.logged("standing by")
    early = now_ms() + EARLY_MS
    assert holder.write(f"a value=9 {early}") == 204
    holder.hand_over()
    takers = [standby.ready() for standby in standbys or [start("later", before)]]

    stamp = now_ms() + 500
    assert takers[0].write(f"a value=2 {stamp}") == 204
    assert takers[-1].write(f"b value=30 {stamp}") == 204
    first = round_at(site, stamp)
    sums = [sum(float(row["sum"]) for row in final_rows(site, one, one + 1)) for one in (first, first + 5)]
    assert sums == [32, 32 if metric else 0]
    assert final_rows(site, round_at(site, early), round_at(site, early) + 1)[0]["sum"] == "9.00"


@pytest.mark.parametrize("metric", [{}, HELD], ids=["plain", "held"])
@pytest.mark.parametrize("others", [["other"], []], ids=["served", "new"])
def test_they_stay_open_in_a_move_to_another_gateway(
    clusters: Clusters, cleanup: ExitStack, others: list[str], metric: Json
) -> None:
    def campus(moved: bool) -> Json:
        return campus_of({"s": ["b"] + ["a"] * (not moved), "t": ["bystander"] + others + ["a"] * moved}, 100,
                         metric)

    def start(segment: str, *options: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--lateness", 3, *options, segment=segment, name=segment).ready()

    site = clusters.up(campus(moved=False), "--replicas", 1)
    giver = start("s")
    serving = start("t") if others else None
    put(giver, a=1)
    await_round(site, 2)  # A held value is then repeated past the early reading's round.
    early = now_ms() + EARLY_MS
    assert giver.write(f"a value=9 {early}") == 204
    apply(site, campus(moved=True))
    receiver = serving or start("t")
    await_renewal(giver)
    stamp = now_ms() + 500
    wait_until(lambda: receiver.write(f"a value=2 {stamp}") == 204, "the receiver to take the reading")
    first = round_at(site, stamp)
    assert [row["sum"] for row in final_rows(site, first, first + 6)] == ["2.00"] * (6 if metric else 1)
    assert final_rows(site, round_at(site, early), round_at(site, early) + 1)[0]["sum"] == "9.00"


@pytest.mark.parametrize("metric", [{}, HELD], ids=["plain", "held"])
def test_they_stay_open_in_a_new_segment(clusters: Clusters, cleanup: ExitStack, metric: Json) -> None:
    campus = campus_of({"s": ["b", "a"]}, 100, metric)
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 3, segment="*").fully_ready()
    put(gateway, a=1)
    early = now_ms() + EARLY_MS
    assert gateway.write(f"a value=9 {early}") == 204
    segment = campus["segments"][0]
    campus["segments"].append({**segment, "name": "t", "sensors": [segment["sensors"].pop()]})
    apply(site, campus)
    gateway.logged("t: the collector granted")
    stamp = now_ms() + 500
    assert gateway.write(f"a value=2 {stamp}") == 204
    first = round_at(site, stamp)
    assert [row["sum"] for row in final_rows(site, first, first + 6)] == ["2.00"] * (6 if metric else 1)
    assert final_rows(site, round_at(site, early), round_at(site, early) + 1)[0]["sum"] == "9.00"
