"""A held sensor's late values replace the repeats of a backup from before an edit or a handover."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from gateway_steps import pair, serving
from harness import wait_until
from site_steps import apply, await_round, campus_of, put


@pytest.mark.parametrize("extremes", [False, True])
@pytest.mark.parametrize("change", ["edit", "handover"])
def test_a_timely_held_value_counts_after_its_lease_was_lost(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, change: str, extremes: bool
) -> None:
    held = {"hold_s": 3600, "extremes": extremes}
    site = clusters.up(campus_of({"a": ["x"]}, 100, held), "--replicas", 1)
    if change == "edit":
        gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a"))
    else:
        gateway, twin = pair(cleanup, site, "--lateness", 600, segment="a")

    def values(first: int, end: int) -> list[tuple[int, float]]:
        rows = site.results("--tag", "id=x", "--from", first, "--to", end)
        return [(row["count"], float(row["sum"] or 0)) for row in rows]

    put(gateway, x=1)
    await_round(site, 5)
    late_ms = now_ms()
    late = round_at(site, late_ms)
    wait_until(lambda: values(late, late + 10) == [(1, 1)] * 10, "the repeats")
    site.run("backup", tmp_path / "backup")
    assert gateway.write(f"x value=4 {late_ms + 500}") == 204
    wait_until(lambda: values(late + 5, late + 10) == [(1, 4)] * 5, "an amendment that the backup lacks")
    if change == "edit":
        apply(site, campus_of({"a": ["x", "y"]}, 100, held))
        gateway.logged("granted 2 sensors")
    else:
        gateway.hand_over()
        gateway = serving(twin)
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    site.first_status()
    site.run("apply", site.campus_file)
    put(gateway, x=3)
    assert gateway.write(f"x value=2 {late_ms}") == 204
    wait_until(lambda: values(late - 1, late + 10) == [(1, 1)] + [(1, 2)] * 5 + [(1, 4)] * 5, "each value")


@pytest.mark.parametrize("returns", ["before", "after"])
def test_a_retired_gateway_amends_and_prolongs_the_repeats_of_the_backup(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, returns: str
) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"]}, 100, {"hold_s": 3600}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a"))

    def values(sensor: str, first: int, end: int) -> list[tuple[int, float]]:
        rows = site.results("--tag", f"id={sensor}", "--from", first, "--to", end)
        return [(row["count"], float(row["sum"] or 0)) for row in rows]

    put(gateway, x=1, y=5)
    await_round(site, 5)
    late_ms = now_ms()
    late = round_at(site, late_ms)
    wait_until(lambda: values("x", late, late + 10) == [(1, 1)] * 10, "the repeats")
    site.run("backup", tmp_path / "backup")
    assert gateway.write(f"x value=4 {late_ms + 500}") == 204
    end = await_round(site, 20)
    delivered = {"x": [(1, 1)] * 5 + [(1, 4)] * (end - late - 5), "y": [(1, 5)] * (end - late)}
    wait_until(lambda: {one: values(one, late, end) for one in "xy"} == delivered, "what the backup lacks")
    gateway.crash()
    site.run("retire", "--segment", "a")
    if returns == "before":
        gateway.start()
        gateway.logged("granted")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    if returns == "after":
        gateway.start()
    site.first_status()
    wait_until(lambda: values("x", end - 1, end) == [(1, 4)], "the gateway to send again")
    assert {one: values(one, late, end) for one in "xy"} == delivered
