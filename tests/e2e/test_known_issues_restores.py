"""Open faults of restores."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from grove_client import Sender
from harness import Cluster, wait_until
from site_steps import campus_of
from test_gateway_ownership import serving


def restore(site: Cluster, backup: Path) -> None:
    site.fault("kill", "collector-1")
    site.run("restore", backup)
    site.fault("start", "collector-1")


@pytest.mark.xfail(reason="nothing shows that a sender's restored lease had been closed", strict=False)
def test_a_binding_sender_that_closed_after_the_backup_can_start_again(
    clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    with Sender(site.dir, ["x"], binding=True):
        site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup")
    Sender(site.dir, ["x"], binding=True, attach_timeout_s=40).close()


@pytest.mark.xfail(reason="nothing shows that a gateway was retired after the backup", strict=False)
def test_no_round_waits_for_a_gateway_that_was_retired_after_the_backup(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    site.run("backup", tmp_path / "backup")
    gateway.crash()
    site.run("retire", "--segment", "a")
    restore(site, tmp_path / "backup")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    wait_until(lambda: site.status()["sensors"]["expected"] == 0, "the retirement to hold", 35)
