"""After a restore, rounds wait for gateways that the backup knows nothing of."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below, readable
from harness import Cluster, wait_until
from site_steps import campus_of, put
from test_gateway_ownership import serving


def restore(site: Cluster, backup: Path, loses_disk: bool) -> None:
    site.fault("kill", "collector-1")
    if loses_disk:
        shutil.rmtree(site.dir / "data/collector-1")
    site.run("restore", backup)
    site.run("restore", backup)  # The second finds only the backup's log.
    site.fault("start", "collector-1")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")


def problems(site: Cluster) -> str:
    return " ".join(site.status()["problems"])


@pytest.mark.parametrize("loses_disk", [False, True])
def test_the_status_names_the_wait_for_a_gateway_that_began_after_the_backup(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, loses_disk: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    put(gateway, x=1)
    wait_until(lambda: readable(site) == 1, "the reading")
    gateway.crash()
    restore(site, tmp_path / "backup", loses_disk)
    advice = "`grove retire --unheard`" if loses_disk else "`grove retire --segment s`"
    wait_until(lambda: advice in problems(site), "the advice")
    assert "has not reported since the restore" in site.run(*advice.strip("`").split()[1:]).stdout
    wait_until(lambda: "Since a restore" not in problems(site), "the wait to end")


def test_senders_end_the_wait_for_their_sensors_and_a_person_that_for_the_rest(clusters: Clusters,
                                                                               tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"], "idle": ["y"]}), "--replicas", 1)
    site.run("retire", "y")
    site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup", loses_disk=True)
    assert site.send([(0, "x", 1)]) == {(0, "x"): "saved"}
    assert final_below(site) == 0
    wait_until(lambda: "1 sensor of idle" in problems(site), "the status to name it")
    site.run("retire", "--unheard")
    wait_until(lambda: final_below(site) == 1, "the round to be final")


def test_no_round_waits_for_a_gateway_that_was_retired_after_the_backup(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    site.run("backup", tmp_path / "backup")
    gateway.crash()
    site.run("retire", "--segment", "a")
    restore(site, tmp_path / "backup", loses_disk=False)
    wait_until(lambda: site.status()["sensors"]["expected"] == 0, "the retirement to hold")
