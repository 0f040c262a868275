"""A restore with a binding sender, and an open fault of one under a wrong clock."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from grove_client import Sender
from harness import Cluster, wait_until
from site_steps import campus_of
from test_clocks import with_clock


def restore(site: Cluster, backup: Path) -> None:
    site.fault("kill", "collector-1")
    site.run("restore", backup)
    site.fault("start", "collector-1")


def test_a_binding_sender_that_closed_after_the_backup_can_start_again(
    clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    with Sender(site.dir, ["x"], binding=True):
        site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup")
    Sender(site.dir, ["x"], binding=True, attach_timeout_s=40).close()


@pytest.mark.xfail(reason="a gateway takes a lower history for an outdated answer", strict=False)
def test_a_gateway_follows_a_restore_after_one_under_a_fast_clock(cleanup: ExitStack, clusters: Clusters,
                                                                  tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="a").ready()
    site.run("backup", tmp_path / "backup")
    site.fault("kill", "collector-1")
    fast = Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+2h"))
    fast.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    gateway.logged("the collector was restored")
    site.fault("kill", "r-a")
    site.fault("wipe", "collector-1")
    site.run("restore", tmp_path / "backup")
    for node in "collector-1", "r-a":
        site.fault("start", node)
    wait_until(lambda: "A gateway has reported" in site.run("status", check=False).stdout, "its report", 15)
