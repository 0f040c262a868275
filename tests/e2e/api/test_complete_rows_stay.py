"""A row that has been complete stays so."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable, round_at
from harness import wait_until
from held_edits import edit
from held_sensors import serving
from past_rows import rows_of
from site_steps import WIDER, apply, await_round, campus_of, put


def test_a_move_to_a_longer_lateness_reopens_no_row_of_an_earlier_id(clusters: Clusters,
                                                                     cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["a", "x"], "t": ["b"]}), 5)
    slow = Gateway(cleanup, site, *HTTP, "--lateness", 300, segment="t", name="slow").ready()
    put(gateway, x=1)
    last = await_round(site, 1)
    edit(site, gateway, campus_of({"s": ["a", "x"], "t": ["b"]}, metric=WIDER))

    def completeness() -> set[bool]:
        return {row["complete"] for row in site.results("--to", last, "--tag", "id=x")}

    wait_until(lambda: completeness() == {True}, "the first id's rows to be complete")
    apply(site, campus_of({"s": ["a"], "t": ["b", "x"]}, metric=WIDER))
    slow.logged("granted 2 sensors")
    await_round(site, 10)
    assert completeness() == {True}


def test_rows_stay_complete_when_a_retired_gateways_successor_comes(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"a": ["x", "y"], "b": ["z"]})
    site = clusters.up(campus, "--replicas", 1)
    other = Gateway(cleanup, site, *HTTP, name="other", segment="b").ready()
    lost = Gateway(cleanup, site, *HTTP, name="lost", segment="a").ready()
    await_round(site, 3)
    put(lost, x=1)
    wait_until(lambda: readable(site) == 1, "the reading")
    lost.crash()
    await_round(site, 30)
    unix_ms = now_ms()
    number = round_at(site, unix_ms)
    assert other.write(f"z value=1 {unix_ms}") == 204
    await_round(site, 10)
    put(other, z=1)
    wait_until(lambda: readable(site) == 3, "a later reading")
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "new"
    apply(site, campus)
    site.run("retire", "--segment", "a", "--force")
    wait_until(lambda: rows_of(site, number)["x"]["complete"], "the former id's row to be complete")
    successor = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "successor", segment="a").ready()
    put(successor, y=1)
    wait_until(lambda: readable(site) == 4, "the successor's reading")
    assert rows_of(site, number)["x"]["complete"]
