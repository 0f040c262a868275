"""Open faults of senders."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from grove_client import Verdict
from harness import Cluster, wait_until
from site_steps import campus_of
from test_restarted_sender import heard, run


@pytest.mark.xfail(reason="a directory's record of sent rows knows of no run from another", strict=False)
def test_runs_from_two_directories_hear_no_false_saved(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    copy = shutil.copytree(site.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "logs"))
    first = run(cleanup, site, ["x"], True, is_first=True)
    site.fault("kill", "r-s")
    first.send(0, [1])
    wait_until(lambda: any(file.stat().st_size for file in site.dir.glob("senders/*")), "its digest")
    first.abandon()
    site.fault("start", "r-s")
    second = run(cleanup, Cluster(copy, site.campus_file), ["x"], True)
    assert heard(second, 0, x=2) == {Verdict.SAVED}
    second.abandon()
    assert heard(run(cleanup, site, ["x"], True), 0, x=1) != {Verdict.SAVED}
