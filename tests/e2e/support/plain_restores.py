"""Restores of a running cluster from its backup."""
from pathlib import Path

from harness import Cluster, wait_until


def restore(site: Cluster, backup: Path) -> None:
    site.fault("kill", "collector-1")
    site.run("restore", backup)
    site.fault("start", "collector-1")


def restore_and_wait(site: Cluster, backup: Path) -> None:
    restore(site, backup)
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
