"""Backups of damaged blocks, and by another user."""
import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

from clusters import Clusters
from harness import GROVE, first_ports
from site_steps import campus_of
from troubled_streams import with_damaged_block

NOBODY = 65534


def test_a_lost_block_prevents_no_backup_of_the_rest(clusters: Clusters, tmp_path: Path) -> None:
    done = with_damaged_block(clusters, 1).run("backup", tmp_path / "backup", check=False)
    assert (tmp_path / "backup").exists(), done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_a_backup_as_root_prevents_none_by_the_folders_owner(cleanup: ExitStack, clusters: Clusters) -> None:
    def as_owner(*arguments: object) -> None:
        subprocess.run([home / "grove", *map(str, arguments), "--dir", home / "run"], cwd=home, user=NOBODY,
                       group=NOBODY, extra_groups=[], check=True, timeout=60)

    site = clusters.prepare(campus_of({"s": ["x"]}))
    home = Path(cleanup.enter_context(TemporaryDirectory()))  # Only root may enter pytest's folders.
    os.chown(home, NOBODY, NOBODY)
    for file in site.campus_file, GROVE, GROVE.with_name("grove-relay"), GROVE.with_name("grove-collector"):
        shutil.copy(file, home)
    cleanup.callback(as_owner, "down")
    as_owner("up", site.campus_file.name, "--replicas", 1, "--first-port", first_ports[site.dir])
    as_owner("backup", "daily")
    subprocess.run([GROVE, "backup", "daily", "--dir", "run"], cwd=home, check=True, timeout=60)
    as_owner("backup", "daily")
