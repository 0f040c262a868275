"""Readings that a restored collector refuses are listed on each of a gateway's hosts."""
import shutil
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import final_below
from harness import wait_until
from journal_copies import SECOND_COPY, host
from site_steps import campus_of, present, put, retire_unheard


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
    second = host(cleanup, site, "second")
    second.logged(SECOND_COPY)
    site.fault("kill", "collector-1")
    put(first, x=2)
    shutil.rmtree(site.dir / "data/collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")

    def count_lists() -> int:
        retire_unheard(site)
        return len(list(tmp_path.glob("*/undelivered.csv")))

    wait_until(count_lists, "the primary's list")
    wait_until(lambda: count_lists() == 2, "the standby's list")
    lists = [tmp_path / name / "undelivered.csv" for name in ("first", "second")]
    assert lists[0].read_text() == lists[1].read_text() and ",x,2.00," in lists[1].read_text()

    # A list that a person has dealt with stays away.
    wait_until((tmp_path / "second/journal/listed").exists, "the standby to note that")
    lists[1].unlink()
    second.crash()
    second.start()
    second.logged(SECOND_COPY)
    assert not lists[1].exists()
