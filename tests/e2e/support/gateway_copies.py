"""A gateway with a directory of its own, and the sums that it delivers."""
import shutil
from pathlib import Path

from harness import Cluster


def sums(site: Cluster) -> list[tuple[str, float]]:
    return sorted((row["group"]["id"], float(row["sum"])) for row in site.results() if row["count"])


def copy_of(site: Cluster, folder: Path) -> Cluster:
    """A directory that later edits do not reach."""
    shutil.copytree(site.dir, folder, ignore=shutil.ignore_patterns("data", "logs"))
    return Cluster(folder, site.campus_file)
