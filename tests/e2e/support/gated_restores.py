"""Restores after which rounds wait for gateways."""
import shutil
from pathlib import Path
from typing import Sequence

from harness import Cluster, wait_until


def restore(site: Cluster, backup: Path, loses_disk: bool, options: Sequence[str] = ()) -> None:
    site.fault("kill", "collector-1")
    if loses_disk:
        shutil.rmtree(site.dir / "data/collector-1")
    site.run("restore", backup, *options)
    site.run("restore", backup, *options)  # The second finds only the backup's log.
    site.fault("start", "collector-1")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")


def problems(site: Cluster) -> str:
    return " ".join(site.status()["problems"])
