"""Open faults that lose acknowledged readings, or the list of them, although a gateway has two copies."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import final_below
from harness import wait_until
from site_steps import campus_of, present, put, retire_unheard
from test_last_copies import NAMES, SECOND_COPY, acknowledge_unsent, flip_bit, host, listed, pair


@pytest.mark.xfail(reason="only the host that hears the refusal writes the list", strict=False)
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


@pytest.mark.xfail(reason="records behind a lost one cannot be folded", strict=False)
def test_the_readings_behind_bytes_that_both_copies_lost_are_listed(cleanup: ExitStack,
                                                                    clusters: Clusters) -> None:
    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    first.crash()
    second.crash()
    files = [max(site.dir.with_name(name).glob("journal/*.records")) for name in ("first", "second")]
    offset = files[0].stat().st_size * 6 // 10
    for file in files:
        flip_bit(file, (offset + 0.5) / file.stat().st_size)
    site.fault("start", "r-s")
    site.run("retire", "--segment", "s")
    first.start()
    second.start()
    assert NAMES[-1] in listed(site, "first")
