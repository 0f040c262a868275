"""A bootstrap whose clock is behind an earlier restore's."""
from pathlib import Path

from clocked_restores import restore
from clusters import Clusters
from harness import wait_until
from site_steps import campus_of, present


def test_a_relay_that_runs_on_follows_a_bootstrap(clusters: Clusters, tmp_path: Path) -> None:
    def is_saved() -> bool:
        row = f"round,x\n{present(site)},1\n"
        return site.run("send", "--connect-timeout", 5, "-", stdin=row, check=False).returncode == 0

    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup", 1, "+2h")
    wait_until(is_saved, "the relay to follow")
    site.fault("wipe", "collector-1")
    site.run("bootstrap", "collector-1")
    site.fault("start", "collector-1")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    wait_until(is_saved, "the relay to follow again", 15)
