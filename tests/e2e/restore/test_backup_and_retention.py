"""Backups of a running collector, and the dropping of old results."""
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from block_checks import block_files, flip_bit, total_count
from clusters import Clusters
from harness import GROVE, Cluster, grove, sensor_names, small_campus, wait_until
from replica_checks import (REPLICAS, data_dir, expect_results, final_below, followers, get, save,
                            segment_files, under_load)
from site_steps import apply


def test_a_backup_taken_under_load_is_restored_while_the_relays_run(cluster: Cluster, tmp_path: Path) -> None:
    save(cluster, range(100))
    backup = tmp_path / "backup"
    with under_load(cluster, range(100, 400)):
        final_before_backup = final_below(cluster)
        cluster.run("backup", backup)
    for other in tmp_path, data_dir(cluster, REPLICAS[0]):
        assert "already exists" in cluster.run("backup", other, check=False).stderr
    assert "is running" in cluster.run("restore", backup, check=False).stderr
    leader = cluster.leader()
    cluster.fault("kill", leader)  # The relays then see a later term than the backup's.
    save(cluster, range(400, 410))
    for replica in set(REPLICAS) - {leader}:
        cluster.fault("kill", replica)

    cluster.run("restore", backup)
    for replica in REPLICAS:
        cluster.fault("start", replica)
    save(cluster, range(400, 450))
    for replica in REPLICAS:
        expect_results(cluster, replica, range(final_before_backup))
        expect_results(cluster, replica, range(400, 450))


def test_a_damaged_backup_is_refused_and_replaces_nothing(cluster: Cluster, tmp_path: Path) -> None:
    save(cluster, range(50))
    cluster.run("backup", tmp_path / "backup")
    cluster.down()
    segment = next((tmp_path / "backup" / "log").glob("*.log"))
    segment.write_bytes(segment.read_bytes()[:-20])
    assert "damaged or missing" in cluster.run("restore", tmp_path / "backup", check=False).stderr
    cluster.up()
    expect_results(cluster, REPLICAS[0], range(50))


def test_a_backup_that_may_lack_readings_says_so(cluster: Cluster, tmp_path: Path) -> None:
    def back_up(name: str) -> str:
        settings = cluster.dir / "replicas" / behind[-1] / "settings.json"
        return grove("backup", tmp_path / name, "--settings", settings, check=False).stderr

    behind = followers(cluster)[0]
    assert back_up("whole") == ""
    cluster.fault("kill", behind)
    save(cluster, range(10))
    assert "may lack saved readings" in back_up("stale")


def test_a_backup_after_a_power_loss_takes_the_longest_log(cluster: Cluster, tmp_path: Path) -> None:
    save(cluster, range(10))
    behind = followers(cluster)[0]
    marks = [data_dir(cluster, replica) / "synced" for replica in REPLICAS if replica != behind]
    early = [mark.read_bytes() for mark in marks]
    save(cluster, range(10, 20))
    expect_results(cluster, behind, range(20))
    cluster.fault("kill", behind)
    save(cluster, range(20, 30))
    cluster.down()
    for mark, content in zip(marks, early):
        mark.write_bytes(content)  # It is not synced itself.
    cluster.run("backup", tmp_path / "backup")
    cluster.run("restore", tmp_path / "backup")
    cluster.up()
    assert sum(row["count"] for row in cluster.results()) == 30 * 6


def test_another_deployments_backup_is_refused(clusters: Clusters, tmp_path: Path) -> None:
    other = small_campus(floors=1)
    other["segments"][0]["sensors"][0]["name"] = "elsewhere"
    own = clusters.up(small_campus(floors=1), "--replicas", 1)
    own.send_and_check(range(3))
    own.down()
    for number, campus in enumerate([other, {**small_campus(floors=1), "round_ms": 50}]):
        stranger = clusters.up(campus, "--replicas", 1)
        stranger.send_and_check(range(1))
        stranger.run("backup", tmp_path / f"backup-{number}")
        assert "another deployment" in own.run("restore", tmp_path / f"backup-{number}", check=False).stderr
    own.up()
    assert sum(row["count"] for row in own.results()) == 6


def test_a_backup_with_renamed_sensors_fits_a_new_directory(clusters: Clusters, tmp_path: Path) -> None:
    first = small_campus(floors=1)
    first["segments"][0]["sensors"][0]["name"] = "unnamed"
    lost = clusters.up(first, "--replicas", 1)
    apply(lost, small_campus(floors=1))
    lost.run("backup", tmp_path / "backup")
    lost.down()
    new = clusters.up(small_campus(floors=1), "--replicas", 1)
    new.down()
    new.run("restore", tmp_path / "backup")


def test_retention_frees_the_disk_and_an_empty_replica_joins_what_is_left(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 3})
    emptied = followers(cluster)[0]
    first_segments = [segment_files(cluster, replica)[0] for replica in REPLICAS]
    with under_load(cluster, range(1800)):
        wait_until(lambda: not any(path.exists() for path in first_segments), "the oldest entries to go")
        cluster.fault("wipe", emptied)
        cluster.fault("start", emptied)
    for replica in REPLICAS:
        expect_results(cluster, replica, range(1790, 1800))
    for replica in REPLICAS:
        wait_until(lambda: get(cluster, replica, "/v1/results?from=0&to=1") is None, "the first round to go")


def test_retention_frees_the_disk_of_a_campus_that_writes_few_entries(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    first_segment = segment_files(cluster, REPLICAS[0])[0]
    for first in range(0, 60, 4):
        save(cluster, range(first, first + 4), "--rate", 4)
        if not first_segment.exists():
            return
    pytest.fail("the oldest entries stay")


def test_retention_frees_the_disk_behind_a_reading_far_ahead(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    first_segment = segment_files(cluster, REPLICAS[0])[0]
    verdicts = cluster.send((20_000, name, 1) for name in sensor_names(cluster.campus()))
    assert set(verdicts.values()) == {"saved"}
    with under_load(cluster, range(100, 1100)):
        pass
    wait_until(lambda: not first_segment.exists(), "the oldest entries to go", timeout_s=5)
    blocks = data_dir(cluster, REPLICAS[0]) / "blocks"
    wait_until(lambda: min(int(file.name.split("-")[1]) for file in blocks.glob("0-*.block")) > 500,
               "the oldest rounds to go", timeout_s=5)


def stopped_with_a_cut_log(clusters: Clusters, count: int) -> Cluster:
    """It has 1,000 rounds."""
    cluster = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", count)
    with under_load(cluster, range(1000)):
        early = [segment_files(cluster, replica)[-1] for replica in REPLICAS[:count]]
        wait_until(lambda: not any(path.exists() for path in early), "the oldest entries to go")
    cluster.down()
    return cluster


def test_a_backup_takes_sound_blocks_from_any_replica_or_fails(clusters: Clusters, tmp_path: Path) -> None:
    cluster = stopped_with_a_cut_log(clusters, 3)
    folders = [data_dir(cluster, replica) for replica in REPLICAS]
    cluster.up()
    wait_until(lambda: not any(get(cluster, name, "/v1/results?from=999") for name in REPLICAS), "retention")
    wait_until(lambda: len({tuple(file.name for file in block_files(folder)) for folder in folders}) == 1,
               "the same files everywhere")
    cluster.down()
    shared = set.intersection(*({file.name for file in block_files(folder)} for folder in folders))
    files = [folder / "blocks" / max(shared) for folder in folders]
    for number, file in enumerate(files):
        flip_bit(file)
        cluster.run("backup", tmp_path / f"whole-{number}")
        flip_bit(file)
        assert (tmp_path / f"whole-{number}/blocks" / file.name).read_bytes() == file.read_bytes()
    for file in files:
        flip_bit(file)
    partial = cluster.run("backup", tmp_path / "partial", check=False)
    assert partial.returncode == 1 and f"{files[0].name} is damaged" in partial.stderr
    assert (tmp_path / "partial/blocks/manifest").exists()
    sound = (tmp_path / "whole-0/blocks" / files[0].name).read_bytes()
    cluster.run("backup", tmp_path / "whole-0")
    assert (tmp_path / "whole-0/blocks" / files[0].name).read_bytes() == sound
    for folder in folders:
        shutil.rmtree(folder / "blocks")
    assert "is not whole" in cluster.run("backup", tmp_path / "failed", check=False).stderr
    assert not list(tmp_path.glob("failed*"))


def test_a_flipped_bit_in_a_backups_block_does_not_stop_the_restore(clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    cluster = stopped_with_a_cut_log(clusters, 1)
    cluster.run("backup", tmp_path / "backup")
    file = block_files(tmp_path / "backup")[-1]
    flip_bit(file)
    assert f"{file.name} is damaged" in cluster.run("restore", tmp_path / "backup").stdout
    cluster.up()
    save(cluster, range(1000, 1010))
    wait_until(lambda: f"{file.name} is damaged" in cluster.run("status", check=False).stdout, "word of it")
    shutil.rmtree(tmp_path / "backup/blocks")
    cluster.down()
    assert "is not whole" in cluster.run("restore", tmp_path / "backup", check=False).stderr


def test_the_status_names_every_replica_whose_results_are_in_trouble(clusters: Clusters,
                                                                     tmp_path: Path) -> None:
    cluster = stopped_with_a_cut_log(clusters, 3)
    cluster.run("backup", tmp_path / "backup")
    flip_bit(block_files(tmp_path / "backup")[-1])
    cluster.run("restore", tmp_path / "backup")
    cluster.up()

    def named() -> set[str]:
        status = cluster.run("status", check=False).stdout
        return set(re.findall(r"Replica (\d): \S+ is damaged", status))

    wait_until(lambda: named() == {"1", "2", "3"}, "word of all three")


def test_a_later_backup_adds_to_the_earlier_one_of_the_same_history(clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    campus = {**small_campus(), "round_ms": 3_600_000, "retention_s": 1, "origin": "2020-01-01T00:00:00Z",
              "minute_retention_s": 3600, "hour_retention_s": 3600}  # For short partitions.
    cluster, backup = clusters.up(campus, "--replicas", 1), tmp_path / "backup"
    files = []
    for end in 200, 400, 600:
        save(cluster, range(end - 200, end))
        wait_until(lambda: not get(cluster, REPLICAS[0], f"/v1/results?from={end - 1}"), "a flush")
        cluster.run("backup", backup)
        files.append({(file.name, file.stat().st_mtime_ns) for file in block_files(backup)})
    assert files[1] & files[2] and files[2] - files[1]

    stranger = clusters.up(campus, "--replicas", 1)
    save(stranger, range(1))
    assert "another deployment" in stranger.run("backup", backup, check=False).stderr
    cluster.down()
    cluster.run("restore", backup)
    cluster.up()
    assert total_count(cluster, REPLICAS[0]) == 6 * 600
    assert "a restore or an override" in cluster.run("backup", backup, check=False).stderr


def test_a_backup_that_is_killed_at_any_rename_is_the_old_one_or_the_new(clusters: Clusters,
                                                                         tmp_path: Path) -> None:
    cluster = stopped_with_a_cut_log(clusters, 1)
    cluster.run("backup", tmp_path / "old")
    cluster.up()
    with under_load(cluster, range(1000, 2000)):
        pass
    cluster.down()
    copies: list[Path] = []
    while True:
        copies.append(shutil.copytree(tmp_path / "old", tmp_path / f"copy-{len(copies)}"))
        if subprocess.run(["strace", "-o", "/dev/null", "-e", f"inject=rename:signal=KILL:when={len(copies)}",
                           GROVE, "backup", copies[-1], "--dir", cluster.dir]).returncode == 0:
            break
        assert len(copies) < 100
        cluster.run("backup", shutil.copytree(copies[-1], tmp_path / f"resumed-{len(copies)}"))
    counts = []
    for copy in copies[:3] + copies[-7:]:  # Those between differ only in blocks that no manifest lists.
        cluster.run("restore", copy)
        cluster.up()
        counts.append(total_count(cluster, REPLICAS[0]))
        cluster.down()
    assert counts == sorted(counts) and set(counts) == {6000, 12_000}


@pytest.mark.parametrize("calls", ["fsync,fdatasync", "pwrite64"])
def test_a_backup_that_runs_out_of_room_at_any_step_is_whole_or_not_restored(
    clusters: Clusters, tmp_path: Path, calls: str
) -> None:
    cluster = stopped_with_a_cut_log(clusters, 1)
    for nth in range(1, 200):
        backup = tmp_path / f"backup-{nth}"
        full = ["strace", "-o", "/dev/null", "-e", f"inject={calls}:error=ENOSPC:when={nth}+"]
        if grove("backup", backup, "--dir", cluster.dir, prefix=full, check=False).returncode == 0:
            break
    assert nth > len(block_files(backup)) > 0
    for left in tmp_path.glob("backup-*"):
        cluster.run("restore", left, check=left == backup)
        cluster.up()
        assert total_count(cluster, REPLICAS[0]) == 6000
        cluster.down()


def test_each_restore_puts_aside_what_it_replaces(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up(None, "--replicas", 1)
    save(cluster, range(10))
    cluster.down()
    cluster.run("backup", tmp_path / "backup")
    folder = data_dir(cluster, REPLICAS[0])
    (folder / "restored.unfinished").mkdir()
    old = {file.read_bytes() for file in folder.rglob("*") if file.is_file()}
    for _ in range(3):
        cluster.run("restore", tmp_path / "backup")
    assert old <= {file.read_bytes() for file in folder.rglob("*") if file.is_file()}
    assert len(list(folder.glob("before-restore-*/state"))) == 3
    cluster.up()
    expect_results(cluster, REPLICAS[0], range(10))
