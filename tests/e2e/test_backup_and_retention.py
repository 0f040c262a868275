"""Backups of a running collector, and the dropping of old results."""
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from conftest import Clusters
from harness import Cluster, grove, small_campus, wait_until
from replica_checks import (REPLICAS, data_dir, expect_results, final_below, followers, get, save,
                            segment_files, under_load)
from site_steps import apply


def test_a_backup_taken_under_load_is_restored_while_the_relays_run(cluster: Cluster, tmp_path: Path) -> None:
    save(cluster, range(100))
    backup = tmp_path / "backup"
    with under_load(cluster, range(100, 400)):
        final_before_backup = final_below(cluster)
        cluster.run("backup", backup)
    assert "already exists" in cluster.run("backup", backup, check=False).stderr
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
        assert get(cluster, replica, "/v1/results?from=0&to=1") is None


def test_retention_frees_the_disk_of_a_campus_that_writes_few_entries(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    first_segment = segment_files(cluster, REPLICAS[0])[0]
    for first in range(0, 60, 4):
        save(cluster, range(first, first + 4), "--rate", 4)
        if not first_segment.exists():
            return
    pytest.fail("the oldest entries stay")


def test_a_backup_takes_a_whole_archive_or_says_what_it_lacks(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1})
    first_segments = [segment_files(cluster, replica)[0] for replica in REPLICAS]
    with under_load(cluster, range(1000)):
        wait_until(lambda: not any(path.exists() for path in first_segments), "the oldest entries to go")
    cluster.down()
    for number, replica in enumerate(REPLICAS, 1):
        (data_dir(cluster, replica) / "archive.sqlite").rename(tmp_path / replica)
        assert "lacks summaries" not in cluster.run("backup", tmp_path / f"whole-{number}").stdout
        (tmp_path / replica).rename(data_dir(cluster, replica) / "archive.sqlite")
    for replica in REPLICAS:
        (data_dir(cluster, replica) / "archive.sqlite").unlink()
    assert "lacks summaries" in cluster.run("backup", tmp_path / "lacking").stdout
    assert "lacks summaries" not in cluster.run("restore", tmp_path / "whole-1").stdout
    assert "lacks summaries" in cluster.run("restore", tmp_path / "lacking").stdout


@pytest.mark.parametrize("has_checked_pages", [True, False])
def test_a_backup_takes_no_damaged_archive(clusters: Clusters, tmp_path: Path,
                                           has_checked_pages: bool) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1})
    first_segments = [segment_files(cluster, replica)[0] for replica in REPLICAS]
    with under_load(cluster, range(1000)):
        wait_until(lambda: not any(path.exists() for path in first_segments), "the oldest entries to go")
    cluster.down()
    files = [data_dir(cluster, replica) / "archive.sqlite" for replica in REPLICAS]

    def damage(file: Path) -> bytes:
        whole = file.read_bytes()
        with closing(sqlite3.connect(file)) as database:
            (body,) = database.execute("SELECT body FROM summaries").fetchone()
            dump = "".join(database.iterdump())
        if not has_checked_pages:  # As release 0.4.0 wrote it.
            file.unlink()
            with closing(sqlite3.connect(file)) as database:
                database.executescript(dump + "PRAGMA user_version = 1;")
        file.write_bytes(file.read_bytes().replace(body, body[:-1] + bytes([body[-1] ^ 1])))
        return whole

    for number, file in enumerate(files):
        whole = damage(file)
        assert "Warning" not in cluster.run("backup", tmp_path / f"whole-{number}").stdout
        file.write_bytes(whole)
    for file in files:
        damage(file)
    assert "is damaged" in cluster.run("backup", tmp_path / "damaged", check=False).stderr
    assert not list(tmp_path.glob("damaged*"))


def test_a_flipped_bit_in_a_backups_archive_does_not_stop_the_restore(clusters: Clusters,
                                                                      tmp_path: Path) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 1}, "--replicas", 1)
    first_segment = segment_files(cluster, REPLICAS[0])[0]
    with under_load(cluster, range(1000)):
        wait_until(lambda: not first_segment.exists(), "the oldest entries to go")
    cluster.down()
    cluster.run("backup", tmp_path / "backup")
    file = tmp_path / "backup/archive.sqlite"
    with closing(sqlite3.connect(file)) as database:
        (body,) = database.execute("SELECT body FROM summaries").fetchone()
    file.write_bytes(file.read_bytes().replace(body, body[:-1] + bytes([body[-1] ^ 1])))
    assert "lacks summaries" in cluster.run("restore", tmp_path / "backup").stdout
    cluster.up()
    save(cluster, range(1000, 1010))


def test_a_backup_that_fails_at_its_archive_leaves_nothing_to_restore(clusters: Clusters,
                                                                      tmp_path: Path) -> None:
    cluster = clusters.up(None, "--replicas", 1)
    save(cluster, range(10))
    cluster.down()
    (data_dir(cluster, REPLICAS[0]) / "archive.sqlite").write_text("This is no database. " * 100)
    assert cluster.run("backup", tmp_path / "backup", check=False).returncode != 0
    assert not list(tmp_path.glob("backup*"))


def test_each_restore_puts_aside_what_it_replaces(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up(None, "--replicas", 1)
    save(cluster, range(10))
    cluster.down()
    cluster.run("backup", tmp_path / "backup")
    folder = data_dir(cluster, REPLICAS[0])
    (folder / "restored.unfinished").mkdir()
    for _ in range(3):
        cluster.run("restore", tmp_path / "backup")
    assert len(list(folder.glob("before-restore-*/state"))) == 3
    cluster.up()
    expect_results(cluster, REPLICAS[0], range(10))
