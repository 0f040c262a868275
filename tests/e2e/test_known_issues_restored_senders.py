"""A restore brings back what had ended since the backup."""
from pathlib import Path

import pytest

from conftest import Clusters
from grove_client import Sender
from site_steps import campus_of


@pytest.mark.xfail(reason="a sender cannot show that its closed lease is over", strict=False)
def test_a_binding_sender_that_closed_after_the_backup_can_start_again(clusters: Clusters,
                                                                       tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    with Sender(site.dir, ["x"], binding=True) as sender:
        sender.send_at(None, [1]).wait(30)
        site.run("backup", tmp_path / "backup")
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    with Sender(site.dir, ["x"], binding=True, attach_timeout_s=40) as sender:
        sender.send_at(None, [2]).wait(30)
    assert [row["sum"] for row in site.results() if row["count"]] == ["1.00", "2.00"]
