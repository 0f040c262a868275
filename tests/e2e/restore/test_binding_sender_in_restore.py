"""A restore with a binding sender."""
from pathlib import Path

from clusters import Clusters
from grove_client import Sender
from plain_restores import restore
from site_steps import campus_of


def test_a_binding_sender_that_closed_after_the_backup_can_start_again(
    clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    with Sender(site.dir, ["x"], binding=True):
        site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup")
    Sender(site.dir, ["x"], binding=True, attach_timeout_s=40).close()
