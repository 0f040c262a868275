"""Replicas are killed, paused and given bad disks. No saved reading may be lost or counted twice."""
import json
import os
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from harness import GROVE, Cluster, is_running, small_campus, wait_until
from replica_checks import (REPLICAS, data_dir, expect_results, followers, get, replica_status, save,
                            segment_files, under_load, wait_for_progress, wait_for_trouble)

ROUNDS = range(800)


def expect_everywhere(cluster: Cluster, rounds: range) -> None:
    for replica in REPLICAS:
        expect_results(cluster, replica, rounds)


def flip_byte(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset, os.SEEK_SET if offset >= 0 else os.SEEK_END)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 0x55]))


def test_the_leader_is_killed(cluster: Cluster) -> None:
    with under_load(cluster, ROUNDS):
        leader = cluster.leader()
        cluster.fault("kill", leader)
        wait_for_progress(cluster)
        cluster.fault("start", leader)
    expect_everywhere(cluster, ROUNDS)


def test_a_leader_that_is_stopped_hands_over(cluster: Cluster) -> None:
    with under_load(cluster, ROUNDS):
        leader = cluster.leader()
        os.kill(pid := cluster.nodes()[leader]["pid"], signal.SIGTERM)
        wait_until(lambda: not is_running(pid), "the leader to stop")
        wait_for_progress(cluster)
        assert replica_status(cluster, cluster.leader())["plan"]["restarts"] == 0
        cluster.fault("start", leader)
    expect_everywhere(cluster, ROUNDS)


def test_a_deposed_leader_wakes_alone_and_gives_no_stale_answer(cluster: Cluster) -> None:
    save(cluster, range(50))
    leader, others = cluster.leader(), followers(cluster)
    cluster.fault("pause", leader)
    save(cluster, range(50, 100))
    for other in others:
        cluster.fault("pause", other)
    cluster.fault("resume", leader)
    assert get(cluster, leader, "/v1/results") is None
    for other in others:
        cluster.fault("resume", other)
    save(cluster, range(100, 150))
    expect_everywhere(cluster, range(150))


def test_all_three_are_killed_and_their_tails_torn(cluster: Cluster) -> None:
    with under_load(cluster, ROUNDS):
        for replica in REPLICAS:
            cluster.fault("kill", replica)
        for replica in REPLICAS:
            with segment_files(cluster, replica)[-1].open("ab") as file:
                file.write(b"half of a record that was never synced")
        flip_byte(segment_files(cluster, REPLICAS[0])[-1], -500)
        for replica in REPLICAS:
            cluster.fault("start", replica)
    expect_everywhere(cluster, ROUNDS)


@pytest.mark.parametrize("swap", ["wipe", "restore-disk"])
def test_the_leader_comes_back_with_an_empty_or_old_disk(cluster: Cluster, swap: str) -> None:
    with under_load(cluster, ROUNDS):
        leader = cluster.leader()
        cluster.fault("save-disk", leader)
        wait_for_progress(cluster, 100)
        cluster.fault(swap, leader)
        cluster.fault("start", leader)
    expect_everywhere(cluster, ROUNDS)


def leave_readings_on_the_leader_alone(cluster: Cluster) -> tuple[str, str]:
    """Returns the leader, which is down, and the follower that has restarted with an old disk."""
    leader, (old, behind) = cluster.leader(), followers(cluster)
    cluster.fault("save-disk", old)
    cluster.fault("pause", behind)
    save(cluster, range(100))
    cluster.fault("kill", behind)
    cluster.fault("kill", leader)
    cluster.fault("restore-disk", old)
    for replica in (old, behind):
        cluster.fault("start", replica)
    return leader, old


def test_an_old_disk_waits_for_the_only_replica_that_holds_the_readings(cluster: Cluster) -> None:
    leader, old = leave_readings_on_the_leader_alone(cluster)
    wait_for_trouble(cluster, old, f"waiting for replica {leader[-1]}")
    assert get(cluster, old, "/v1/results") is None
    cluster.fault("start", leader)
    expect_everywhere(cluster, range(100))


def test_an_empty_replica_does_not_vouch_for_an_old_disk(cluster: Cluster) -> None:
    leader, old = leave_readings_on_the_leader_alone(cluster)
    for fault in ["save-disk", "wipe", "start"]:
        cluster.fault(fault, leader)
    for replica in REPLICAS:
        wait_for_trouble(cluster, replica, f"replica {leader[-1]} has an empty disk")
    assert get(cluster, old, "/v1/results") is None
    cluster.fault("restore-disk", leader)
    cluster.fault("start", leader)
    expect_everywhere(cluster, range(100))


def test_one_override_ends_the_wait_after_a_power_cut_that_took_a_disk(cluster: Cluster) -> None:
    save(cluster, range(50))
    cluster.down()
    cluster.fault("wipe", REPLICAS[1])
    refused = cluster.run("bootstrap", REPLICAS[1], check=False)
    assert refused.returncode == 1 and "collector-1 already holds a log" in refused.stderr
    cluster.up("--timeout", 0)
    for replica in REPLICAS:
        wait_for_trouble(cluster, replica, "`grove override` on replica 2 accepts")
    cluster.run("override", REPLICAS[1])
    save(cluster, range(50, 100))
    expect_everywhere(cluster, range(100))


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_four_replicas_ride_out_one_gone_and_others_restarted(clusters: Clusters, tmp_path: Path,
                                                              links: str) -> None:
    cluster = clusters.up(None, "--replicas", 4, "--links", links)
    gone, left = cluster.leader(), followers(cluster)
    with under_load(cluster, ROUNDS):
        cluster.fault("save-disk", left[0])
        wait_for_progress(cluster)
        cluster.fault("wipe", gone)
        for replica in left:
            cluster.fault("kill", replica)
        for replica in left:
            cluster.fault("start", replica)
        for swap in ["restore-disk", "wipe"]:
            wait_for_progress(cluster)
            cluster.fault(swap, left[0])
            cluster.fault("start", left[0])
    cluster.run("backup", tmp_path / "backup")
    for replica in left:
        expect_results(cluster, replica, ROUNDS)
    status = cluster.run("status", check=False).stdout
    assert all(f"replica {replica[-1]}, " in status for replica in left)

    cluster.down()
    cluster.run("restore", tmp_path / "backup")
    cluster.up()
    expect_results(cluster, gone, ROUNDS[:-1])


def test_the_operator_overrides_the_wait(cluster: Cluster) -> None:
    save(cluster, range(50))
    restarted, gone = followers(cluster)
    assert "not waiting" in cluster.run("override", restarted, check=False).stderr
    cluster.fault("kill", gone)
    cluster.fault("kill", restarted)
    cluster.fault("start", restarted)
    wait_for_trouble(cluster, restarted, "grove override")
    cluster.run("override", restarted)
    save(cluster, range(50, 100))
    cluster.fault("start", gone)
    expect_everywhere(cluster, range(100))


@pytest.mark.skipif(os.geteuid() != 0, reason="tracing needs root")
def test_an_override_as_the_replica_starts_is_done_or_refused(cluster: Cluster, cleanup: ExitStack,
                                                              tmp_path: Path) -> None:
    restarted, gone = followers(cluster)
    cluster.fault("kill", gone)
    cluster.fault("kill", restarted)
    settings = cluster.dir / "replicas" / restarted.removeprefix("collector-") / "settings.json"
    slow = subprocess.Popen(["strace", "-D", "-o", tmp_path / "trace", "-e", "trace=flock", "-e",
                             "inject=flock:delay_exit=1000000:when=1", f"{GROVE}-collector", settings])
    cleanup.callback(slow.wait)
    cleanup.callback(slow.kill)
    wait_until(lambda: f" {slow.pid} " in Path("/proc/locks").read_text(), "the replica's lock")
    wait_until(lambda: cluster.run("override", restarted, check=False).returncode == 0, "an override")
    save(cluster, range(50))


def test_empty_disks_start_no_history_until_told_to(cluster: Cluster) -> None:
    save(cluster, range(10))
    for replica in REPLICAS:
        cluster.fault("wipe", replica)
    for replica in REPLICAS:
        cluster.fault("start", replica)
    wait_for_trouble(cluster, REPLICAS[0], "no replica holds a log")
    cluster.down()
    cluster.run("bootstrap", REPLICAS[0])
    cluster.up()
    save(cluster, range(20))
    expect_everywhere(cluster, range(20))


@pytest.mark.parametrize("count", [1, 3])
def test_a_new_history_starts_under_running_relays(clusters: Clusters, count: int) -> None:
    cluster = clusters.up(None, "--replicas", count)
    for _ in range(3):  # So that the relays have seen a high term.
        cluster.fault("kill", cluster.leader())
        cluster.up()
    cluster.campus_file.write_text(json.dumps(small_campus(floors=4)))
    cluster.run("apply", cluster.campus_file)
    save(cluster, range(10))
    for replica in REPLICAS[:count]:
        cluster.fault("wipe", replica)
    cluster.run("bootstrap", REPLICAS[0])
    for replica in REPLICAS[:count]:
        cluster.fault("start", replica)
    save(cluster, range(20))
    expect_results(cluster, REPLICAS[0], range(20))


def test_a_lone_replica_refuses_to_lose_entries_silently(clusters: Clusters) -> None:
    cluster = clusters.up(None, "--replicas", 1)
    save(cluster, range(50))
    cluster.fault("kill", "collector-1")
    flip_byte(segment_files(cluster, "collector-1")[-1], -1)
    assert "is damaged or missing" in cluster.run("start", "collector-1", check=False).stderr
    cluster.run("override", "collector-1")
    cluster.run("start", "collector-1")
    save(cluster, range(50, 100))
    expect_results(cluster, "collector-1", range(50, 100))


def test_damage_before_the_newest_checkpoint_is_found_and_mended_from_a_peer(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 24})  # For a checkpoint every 3 s.
    victim = followers(cluster)[0]
    with under_load(cluster, range(1600)):
        wait_until(lambda: len(segment_files(cluster, victim)) >= 3, "two checkpoints")
        cluster.fault("kill", victim)
        oldest = segment_files(cluster, victim)[0]
        sound = oldest.read_bytes()
        flip_byte(oldest, len(sound) // 2)
        cluster.fault("start", victim)
        wait_until(lambda: oldest.read_bytes() == sound, "the segment to be mended")
    assert "rewrote entries" in (cluster.dir / "logs" / f"{victim}.log").read_text()
    expect_results(cluster, victim, range(1600))


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_full_disk_loses_nothing(small_disk: Path, clusters: Clusters, replicas: int) -> None:
    cluster = clusters.up(None, "--replicas", replicas, "--data-root", small_disk)
    assert small_disk in data_dir(cluster, "collector-1").parents
    with under_load(cluster, ROUNDS):
        with pytest.raises(OSError):
            (small_disk / "filler").write_bytes(bytes(32 << 20))
        wait_for_trouble(cluster, "collector-1", "disk is full")
        cluster.fault("kill", "collector-1")
        cluster.run("start", "collector-1")
        wait_for_trouble(cluster, "collector-1", "disk is full")
        (small_disk / "filler").unlink()
        wait_until(lambda: not replica_status(cluster, "collector-1")["replica"]["waiting"], "room")
    for replica in REPLICAS[:replicas]:
        expect_results(cluster, replica, ROUNDS)
