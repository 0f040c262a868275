"""Open faults of a gateway's keys."""
import shutil
from contextlib import ExitStack
from dataclasses import replace

import pytest

from conftest import Clusters
from site_steps import campus_of, pause
from test_known_issues_hosts import SECOND_COPY, host


@pytest.mark.xfail(reason="hosts prove themselves by the key of any one segment", strict=False)
def test_a_host_with_one_segments_key_gets_no_copy_of_the_others(cleanup: ExitStack,
                                                                 clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s1": ["x"], "s2": ["y"]}), "--replicas", 1)
    partial = replace(site, dir=site.dir.with_name("partial"))
    shutil.copytree(site.dir, partial.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    shutil.rmtree(partial.dir / "segments/s2")
    host(cleanup, site, "first", "s*", "--name", "g").fully_ready()
    second = host(cleanup, partial, "second", "s1", "--name", "g")
    pause(8)
    assert SECOND_COPY not in second.log_file.read_text()
