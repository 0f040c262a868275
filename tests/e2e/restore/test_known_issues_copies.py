"""Open faults that lose acknowledged readings, or the list of them, although a gateway has two copies."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import final_below
from harness import wait_until
from journal_copies import SECOND_COPY, host
from site_steps import campus_of, present, put, retire_unheard


@pytest.mark.xfail(reason="only the host that hears the refusal writes the list")
def test_both_hosts_list_what_a_restored_collector_refuses(cleanup: ExitStack, clusters: Clusters,
                                                           tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.fault("save-disk", "collector-1")
    ahead = present(site) + 500
    site.send([(ahead, "x", 1)], "--replay")
    wait_until(lambda: final_below(site) > ahead, "the replay to be final")
    site.run("backup", tmp_path / "backup")
    site.fault("restore-disk", "collector-1")
    site.down()
    site.up()

    first = host(cleanup, site, "first").ready()
    host(cleanup, site, "second").logged(SECOND_COPY)
    site.fault("kill", "collector-1")
    put(first, x=2)
    shutil.rmtree(site.dir / "data/collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")

    def count_lists() -> int:
        retire_unheard(site)
        return len(list(tmp_path.glob("*/undelivered.csv")))

    wait_until(count_lists, "the primary's list")
    wait_until(lambda: count_lists() == 2, "the standby's list", 10)
