"""The collector keeps what it has saved, through edits, wrong clocks and failing disks."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from harness import Cluster, is_running, small_campus, wait_until
from replica_checks import REPLICAS, data_dir, expect_results, get, save, segment_files, under_load
from site_steps import apply, final_rows, inject, pause
from wrong_clocks import with_clock

needs_tracing = pytest.mark.skipif(os.geteuid() != 0, reason="tracing another process needs root")
FIRST_ROUND = "/v1/results?from=0&to=1"


def test_a_replica_without_its_peers_drops_nothing(clusters: Clusters) -> None:
    """Its newest checkpoint has a retention that has since been ended."""
    site = clusters.up({**small_campus(), "retention_s": 12})
    seen: set[Path] = set()
    for number in range(10_000):
        save(site, range(number, number + 1))
        seen.update(site.dir.glob(f"data/{REPLICAS[0]}/checkpoints/*.checkpoint"))
        if len(seen) >= 3:
            break
    apply(site, small_campus())
    kept = get(site, REPLICAS[0], "/v1/results?limit=1")
    assert kept
    for replica in REPLICAS:
        site.fault("kill", replica)
    site.fault("start", REPLICAS[0])
    pause(14)
    for replica in REPLICAS[1:]:
        site.fault("start", replica)
    answer = wait_until(lambda: get(site, REPLICAS[0], "/v1/results?limit=1"), "an answer")
    assert answer["results"] == kept["results"]


def test_a_leap_of_the_clock_drops_nothing(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up({**small_campus(), "retention_s": 86_400}, "--replicas", 1)
    site.fault("kill", REPLICAS[0])
    Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+0")).fault("start", REPLICAS[0])
    for first in range(0, 1100, 100):
        save(site, range(first, first + 100))
    site.fault("kill", REPLICAS[0])
    Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+0")).fault("start", REPLICAS[0])
    save(site, range(1100, 1101))
    pause(2)
    (tmp_path / "next").write_text("+2d")
    (tmp_path / "next").replace(tmp_path / "clock")
    pause(4)
    expect_results(site, REPLICAS[0], range(100))


def test_a_start_with_the_clock_ahead_drops_nothing(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up({**small_campus(), "retention_s": 86_400}, "--replicas", 1)
    save(site, range(100))
    for start in 100, 101:  # The second start finds entries that have the wrong time.
        site.fault("kill", REPLICAS[0])
        Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+2d")).fault("start", REPLICAS[0])
        save(site, range(start, start + 1))
        pause(3)
        expect_results(site, REPLICAS[0], range(100))


def test_a_restore_leaves_time_to_end_its_retention(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up({**small_campus(), "retention_s": 600}, "--replicas", 1)
    save(site, range(100))
    site.run("backup", tmp_path / "backup")
    site.fault("kill", REPLICAS[0])
    site.run("restore", tmp_path / "backup")
    Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+2d")).fault("start", REPLICAS[0])
    save(site, range(100, 101))
    pause(3)
    expect_results(site, REPLICAS[0], range(100))
    apply(site, {**small_campus(), "retention_s": 300}, "--delete-results")
    wait_until(lambda: not get(site, REPLICAS[0], FIRST_ROUND), "a shorter retention to act at once")


def test_a_tag_that_joins_group_by_keeps_its_history(clusters: Clusters) -> None:
    campus = small_campus(floors=2)
    for segment, building in zip(campus["segments"], "AB"):
        segment["tags"] |= {"building": building, "side": "south"}
        segment["sensors"] += [{"name": building, "metric": "temperature", "tags": {"side": "north"}}]
    site = clusters.up(campus, "--replicas", 1)
    save(site, range(4))
    apply(site, {**campus, "group_by": ["building", "floor", "side"]})
    save(site, range(4, 6))
    assert [row["count"] for row in final_rows(site, 0, 6, "--window", "all", "--tag", "building=A",
                                               "--group-by", "building")] == [18]
    assert "before round 4" in site.run("results", "--tag", "side=north", check=False).stderr
    assert sum(row["count"] for row in final_rows(site, 4, 6, "--tag", "side=north")) == 4


@needs_tracing
def test_a_failed_sync_of_the_blocks_counts_nothing_twice(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    with under_load(site, range(1500)):
        wait_until(lambda: not get(site, REPLICAS[0], FIRST_ROUND), "retention to begin")
        # A commit syncs the folder for its new blocks, and again for its manifest.
        trace = inject(cleanup, site.nodes()[REPLICAS[0]]["pid"], data_dir(site, REPLICAS[0]) / "blocks",
                       "fsync,fdatasync", "error=EIO:when=2")
    end = 1500
    for _ in range(2):
        oldest = site.results()[:1]
        while site.results()[:1] == oldest or "INJECTED" not in trace.read_text():
            end += 1
            assert end < 10_000
            save(site, range(end - 1, end))
    assert sum(row["count"] for row in final_rows(site, 0, end, "--window", "all")) == 6 * end


@needs_tracing
def test_no_answer_counts_twice_while_the_blocks_cannot_sync(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    with under_load(site, range(1500)):
        wait_until(lambda: not get(site, REPLICAS[0], FIRST_ROUND), "retention to begin")
        trace = inject(cleanup, site.nodes()[REPLICAS[0]]["pid"], data_dir(site, REPLICAS[0]) / "blocks",
                       "fsync,fdatasync", "error=EIO:when=2+")
    end = 1500
    while "INJECTED" not in trace.read_text():
        end += 1
        assert end < 10_000
        save(site, range(end - 1, end))
    wait_until(lambda: " results: cannot sync" in site.run("status", check=False).stdout, "word of it")
    assert sum(row["count"] for row in final_rows(site, 0, end, "--window", "all")) == 6 * end


@needs_tracing
def test_a_replica_that_is_killed_as_it_takes_a_checkpoint_recovers(clusters: Clusters,
                                                                    cleanup: ExitStack) -> None:
    site, (victim, *others) = clusters.up({**small_campus(), "retention_s": 2}), REPLICAS
    with under_load(site, range(500)):
        pass
    site.fault("kill", victim)
    past = int(segment_files(site, victim)[-1].stem) + 400
    for first in range(500, 20_000, 500):
        with under_load(site, range(first, first + 500)):
            pass
        if all(int(segment_files(site, other)[0].stem) > past for other in others):
            break
    old = set(segment_files(site, victim))
    for nth in range(1, 5):  # The write of its state that follows the deletion of its log.
        for other in others:
            site.fault("pause", other)
        site.fault("start", victim)
        pid = site.nodes()[victim]["pid"]
        wait_until(lambda: get(site, victim, "/v1/status"), "the replica to start")
        inject(cleanup, pid, data_dir(site, victim) / "state", "pwrite64", f"signal=KILL:when={nth}")
        for other in others:
            site.fault("resume", other)
        wait_until(lambda: not is_running(pid) or get(site, victim, "/v1/latest"), "the kill or a read")
        site.run("fault", "kill", victim, check=False)
        if not any(file.exists() for file in old):
            break
    site.fault("start", victim)
    wait_until(lambda: get(site, victim, "/v1/latest"), "the replica to serve")
