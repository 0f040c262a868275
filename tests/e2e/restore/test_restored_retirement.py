"""A restore undoes a retirement, in a segment that the successor has never reached."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import restore
from gateway_copies import sums
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from site_steps import await_round, await_unheard, campus_of, put, retire_unheard


def test_the_retired_gateway_yields_to_its_successor(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    first = serving(Gateway(cleanup, site, *HTTP, segment="*")).fully_ready()
    site.run("backup", tmp_path / "backup")
    site.fault("kill", "r-a")
    first.crash()
    site.run("retire", "--segment", "a", "--segment", "b")
    twin = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "successor", name="twin", segment="*")
    wait_until(lambda: twin.request("/ready")[0] == 200, "the successor to serve", 60)
    site.fault("kill", "collector-1")
    put(twin, y=1)
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    site.fault("start", "r-a")
    first.start()
    first.logged("has been retired")
    assert "retired" not in twin.log_file.read_text()
    await_round(site, 2)  # The retired gateway may have sent the present round.
    line = f"x value=2 {now_ms()}"
    wait_until(lambda: twin.write(line) == 204, "the successor to serve both", 60)
    wait_until(lambda: sums(site) == [("x", 2), ("y", 1)], "both readings")


@pytest.mark.parametrize("restores_again", [False, True])
def test_it_takes_none_of_the_successors_rounds_if_it_reports_first(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, restores_again: bool
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    first = serving(Gateway(cleanup, site, *HTTP, segment="*")).fully_ready()
    site.run("backup", tmp_path / "backup")
    first.crash()
    site.run("retire", "--segment", "a")
    twin = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "successor", name="twin", segment="*")
    wait_until(lambda: twin.request("/ready")[0] == 200, "the successor to serve", 60)
    put(twin, x=1)
    wait_until(lambda: sums(site) == [("x", 1)], "the reading")
    twin.crash()
    site.fault("kill", "collector-1")
    shutil.rmtree(site.dir / "data/collector-1")  # Otherwise the restore learns of the retirement.
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    first.start()
    await_unheard(site)
    await_round(site, 80)  # It waits for other hosts in any case.
    assert first.write(f"x value=5 {now_ms()}") == 503
    if restores_again:
        site.fault("kill", "collector-1")
        site.run("restore", tmp_path / "backup")
        site.fault("start", "collector-1")
        first.logged("the collector was restored")
        await_round(site, 30)

    twin.start()
    first.logged("has been retired")
    site.run("retire", "--unheard")
    wait_until(lambda: sums(site) == [("x", 1)], "the successor's reading", 90)


@pytest.mark.parametrize("loses_disk", [False, True])
@pytest.mark.parametrize("returns", ["before", "after"])
def test_what_it_delivered_between_the_backup_and_its_retirement_counts_again(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, loses_disk: bool, returns: str) -> None:
    def has_both() -> bool:
        if loses_disk:
            retire_unheard(site)
        return values(site, "x") == [7, 8]

    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "first", segment="s"))
    site.run("backup", tmp_path / "backup")
    await_round(site, 2)
    put(first, x=7)
    wait_until(lambda: values(site, "x") == [7], "its delivery")
    first.crash()
    site.run("retire", "--segment", "s")
    if returns == "before":
        first.start()
        first.logged("granted")
        put(first, x=8)
    else:
        put(serving(Gateway(cleanup, site, *HTTP, name="twin", segment="s")), x=8)
    restore(site, tmp_path / "backup", loses_disk)
    if returns == "after":
        first.start()
    if loses_disk:
        first.logged("former-journal: s:" if returns == "before" else "listening on")
    wait_until(has_both, "both readings", 60)
