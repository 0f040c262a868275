"""Replacement replicas that start before the restore are given nothing that it would discard."""
import shutil
from contextlib import ExitStack
from pathlib import Path

from conftest import Clusters
from harness import Cluster, wait_until
from site_steps import campus_of, put
from test_gateway_ownership import pair
from test_gateway_restores import sums


def replace_the_machine(site: Cluster) -> None:
    """The first bundle leaves the replica nothing but the mark of a founder."""
    data = next(site.dir.glob("**/synced")).parent
    shutil.rmtree(data)
    data.mkdir()
    (data / "founder").touch()


def test_a_standby_joins_no_second_founding(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    first, twin = pair(cleanup, site)
    site.run("backup", tmp_path / "backup")
    site.down()
    put(first, x=5)
    twin.process.terminate()
    twin.process.wait()
    replace_the_machine(site)
    site.up()
    twin.start()
    assert twin.logged("begun again with nothing|granted")[0] != "granted"
    assert twin.write("x value=7") == 503
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    wait_until(lambda: sums(site) == [("x", 5)], "the spooled reading", 60)
    twin.logged("was restored|standing by")


def test_a_standby_serves_a_collector_that_was_bootstrapped(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    first, twin = pair(cleanup, site)
    first.crash()
    site.down()
    replace_the_machine(site)
    site.run("bootstrap", "collector-1")
    site.up()
    put(twin, x=7)
    wait_until(lambda: sums(site) == [("x", 7)], "the reading")
