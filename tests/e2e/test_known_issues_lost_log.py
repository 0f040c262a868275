"""Open faults of a restore that finds no log to read, and of the time of an edit."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below, readable
from harness import wait_until
from site_steps import campus_of, put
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
