"""A clean stop and a backup end at a checkpoint, so that nobody needs to replay their entries."""
import itertools
import os
import shutil
import signal
import struct
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from block_checks import flip_bit, total_count
from clusters import Clusters
from gateway_harness import spawn
from harness import GROVE, Cluster, is_running, wait_until
from replica_checks import REPLICAS, data_dir, expect_results, followers, readings_for, save, under_load


def last_entry(folder: Path) -> int:
    """The index of the last record that has any content, by docs/dev/log-format.md."""
    last = 0
    for segment in sorted(folder.glob("log/*.log")):
        stored, offset = segment.read_bytes(), 0
        while offset + 24 <= len(stored):
            length, index = struct.unpack_from("<IQ", stored, offset + 4)
            last, offset = index if length else last, offset + 24 + length
    return last


def last_checkpoint(folder: Path) -> int:
    return max((int(file.stem) for file in folder.glob("checkpoints/*.checkpoint")), default=0)


def stop(site: Cluster, replica: str) -> None:
    os.kill(pid := site.nodes()[replica]["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(pid), f"{replica} to stop")


def damage_the_log(folder: Path) -> None:
    """A lone replica refuses to start if it has to replay that entry."""
    flip_bit(max(folder.glob("log/*.log"), key=lambda file: file.stat().st_size))


def test_a_stopped_replica_needs_none_of_its_entries(clusters: Clusters) -> None:
    site = clusters.up(None, "--replicas", 1)
    save(site, range(300))
    stop(site, REPLICAS[0])
    folder = data_dir(site, REPLICAS[0])
    assert max(last_checkpoint(folder), last_checkpoint(folder / "ending")) == last_entry(folder)
    damage_the_log(folder)
    site.fault("start", REPLICAS[0])
    save(site, range(300, 310))
    expect_results(site, REPLICAS[0], range(310))


def test_replicas_that_are_stopped_under_load_each_end_at_a_checkpoint(clusters: Clusters) -> None:
    site = clusters.up()
    with under_load(site, range(1500)):
        for replica in REPLICAS:
            stop(site, replica)
        for folder in (data_dir(site, replica) for replica in REPLICAS):
            assert max(last_checkpoint(folder), last_checkpoint(folder / "ending")) == last_entry(folder)
        for replica in REPLICAS:
            site.fault("start", replica)
    for replica in REPLICAS:
        expect_results(site, replica, range(1500))
        assert not (data_dir(site, replica) / "ending").exists()


def test_a_start_and_a_stop_give_a_crashed_replica_an_ending_without_its_peers(clusters: Clusters) -> None:
    site = clusters.up()
    save(site, range(100))
    leader = site.leader()
    for replica in REPLICAS:
        site.fault("kill", replica)
    site.fault("start", leader)
    wait_until(lambda: site.run("status", check=False).stdout.count("does not answer") == 2, "the replica")
    stop(site, leader)
    folder = data_dir(site, leader)
    assert last_checkpoint(folder) < last_checkpoint(folder / "ending") == last_entry(folder)

    # A restore takes the results from there.
    shutil.copytree(folder, clusters.folder / "copy")
    site.run("restore", clusters.folder / "copy")
    assert last_checkpoint(folder) == last_entry(folder)
    site.up()
    assert total_count(site, leader) == len(readings_for(site, range(100)))


def test_an_ending_that_was_never_committed_counts_nowhere(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up()
    save(site, range(10))
    others = followers(site)
    leader, = set(REPLICAS) - set(others)
    folder = data_dir(site, leader)
    rows = clusters.folder / "rows.csv"
    rows.write_text("round,sensor,value\n" + "".join(
        f"{number},{name},{value}\n" for number, name, value in readings_for(site, range(10, 1500))))
    with open(os.devnull, "w") as verdicts:
        sender = spawn(cleanup, [GROVE, "send", rows, "--rate", 200, "--dir", site.dir], verdicts)
    expect_results(site, leader, range(50))
    pids = [site.nodes()[replica]["pid"] for replica in others]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: last_entry(folder) > max(last_entry(data_dir(site, one)) for one in others),
               "an entry that only the leader has")
    stop(site, leader)
    assert last_checkpoint(folder) < last_checkpoint(folder / "ending") == last_entry(folder)
    for replica in others:
        site.fault("kill", replica)
    for replica in [*others, leader]:
        site.fault("start", replica)
    assert sender.wait(120) == 0
    for replica in REPLICAS:
        expect_results(site, replica, range(1500))


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("call", ["rename", "fdatasync"])
def test_a_kill_at_any_step_of_a_stop_loses_nothing(clusters: Clusters, count: int, call: str) -> None:
    """With three replicas the others are down, so the victim has an ending to write too."""
    site = clusters.up(None, "--replicas", count)
    for step in itertools.count(1):
        save(site, range(10 * step - 10, 10 * step))
        victim = site.leader()
        if count > 1:
            for replica in REPLICAS:
                site.fault("kill", replica)
            site.fault("start", victim)
            wait_until(lambda: site.run("status", check=False).stdout.count("does not answer") == 2, victim)
        pid = site.nodes()[victim]["pid"]
        with subprocess.Popen(["strace", "-p", str(pid), "-e", f"trace={call}", "-e",
                               f"inject={call}:signal=KILL:when={step}"], stderr=subprocess.PIPE) as tracer:
            assert tracer.stderr and b"attached" in tracer.stderr.readline()
            stop(site, victim)
            was_killed = b"killed by SIGKILL" in tracer.stderr.read()
        for replica in REPLICAS[:count]:
            site.fault("start", replica)
        expect_results(site, victim, range(10 * step))
        if not was_killed:
            break
    assert step > 3


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_backup_of_a_busy_replica_ends_at_a_checkpoint(clusters: Clusters, is_damaged: bool) -> None:
    site, backup = clusters.up(None, "--replicas", 1), clusters.folder / "backup"
    with under_load(site, range(600)):
        site.run("backup", backup)
        assert last_checkpoint(backup / "ending") == last_entry(backup)
    site.run("backup", backup)
    assert last_checkpoint(backup / "ending") == last_entry(backup)
    site.down()
    if is_damaged:
        flip_bit(min(backup.glob("ending/blocks/*.block")))
    site.run("restore", backup)
    folder = data_dir(site, REPLICAS[0])
    assert is_damaged == (last_checkpoint(folder) < last_entry(folder))
    if not is_damaged:
        damage_the_log(folder)
    site.up()
    assert total_count(site, REPLICAS[0]) == len(readings_for(site, range(600)))
