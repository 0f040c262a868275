"""A restore under a clock that is wrong."""
from pathlib import Path

from harness import Cluster, wait_until
from wrong_clocks import with_clock


def restore(site: Cluster, backup: Path, replicas: int, lead: str = "") -> None:
    """The one without a lead finds no log."""
    names = [f"collector-{number + 1}" for number in range(replicas)]
    for name in names:
        site.fault("kill" if lead else "wipe", name)
    prefix = with_clock(backup.with_name("clock"), lead) if lead else []
    Cluster(site.dir, site.campus_file, prefix).run("restore", backup)
    for name in names:
        site.fault("start", name)
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replicas to answer")
