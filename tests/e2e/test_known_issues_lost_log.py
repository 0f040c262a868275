"""Open faults of a restore that finds no log to read, and of the time of an edit."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below, readable
from harness import wait_until
from site_steps import apply, await_round, campus_of, present, put
from test_early_sender import beside_early_sender
from test_gateway_ownership import serving
from test_restore_gate import problems, restore


@pytest.mark.xfail(reason="its successor ends the wait for its sensors", strict=False)
def test_rounds_wait_for_a_gateway_that_came_and_left_after_the_backup(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    first = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    put(first, x=1)
    first.hand_over()
    twin = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin", segment="s"))
    restore(site, tmp_path / "backup", loses_disk=True)
    put(twin, x=2)
    wait_until(lambda: readable(site) == 1, "the successor's reading")
    assert final_below(site) == 0 and "Since a restore" in problems(site)


@pytest.mark.xfail(reason="the early sender's rows are complete, so no edit may reach them", strict=False)
def test_an_early_sender_puts_off_no_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    site, _ = beside_early_sender(cleanup, clusters)
    apply(site, campus_of({"live": ["a", "b"], "cellar": ["logger", "new"]}, 1000))
    number = present(site) + 30
    assert site.send([(number, "new", 1)]) == {(number, "new"): "saved"}


@pytest.mark.xfail(reason="uploads that trail the clock pass for an import", strict=False)
def test_an_edit_between_uploads_is_not_dated_back(clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]})
    site = clusters.up(campus, "--replicas", 1)
    for later in 40, 110:
        site.send([(await_round(site, later) - 30, "x", 1)])
    before = present(site) - 5
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "next"
    apply(site, campus)
    site.send([(before, "x", 2)])
    assert not [row for row in site.results() if row["count"] and row["group"]["id"] == "next"]
