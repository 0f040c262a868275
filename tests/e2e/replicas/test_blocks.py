"""Results outlive the log in blocks, through lost disks, flipped bits, power cuts and full disks."""
import copy
import os
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from block_checks import PowerSupply, block_files, flip_bit, total_count
from clusters import Clusters
from harness import Cluster, Json, sensor_names, small_campus, wait_until
from replica_checks import (REPLICAS, data_dir, final_below, followers, get, readings_for, replica_status,
                            replicas_of, save, segment_files, under_load, wait_for_progress, wait_for_trouble)
from site_steps import apply, inject, pause

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="tracing and mounting need root")
# It flushes and cuts its log every second, so only blocks have its past.
BRISK: Json = {**small_campus(), "round_ms": 1000, "origin": "2020-01-01T00:00:00Z", "retention_s": 1}


def expect_minutes(cluster: Cluster, replica: str, rounds: range) -> None:
    expected: dict[int, tuple[int, float]] = {}
    for number, _, value in readings_for(cluster, rounds):
        count, total = expected.get(number // 60 * 60, (0, 0.0))
        expected[number // 60 * 60] = (count + 1, total + float(str(value)))
    page = wait_until(lambda: get(cluster, replica, "/v1/results?window=1m&group_by="), f"{replica}'s answer")
    assert {row["round"]: (row["count"], float(row["sum"])) for row in page["results"]} == expected
    assert total_count(cluster, replica) == 6 * len(rounds)


def expect_everywhere(cluster: Cluster, rounds: range) -> None:
    for replica in replicas_of(cluster):
        expect_minutes(cluster, replica, rounds)


def wait_for_a_cut(cluster: Cluster, replica: str) -> None:
    """Until its log has none of the entries that it has now."""
    for _ in range(2):
        newest = max((data_dir(cluster, replica) / "log").glob("*.log"))
        wait_until(lambda: not newest.exists(), "the log to be cut")


def logged(cluster: Cluster, replica: str) -> str:
    return (cluster.dir / "logs" / f"{replica}.log").read_text()


@pytest.mark.parametrize("loss", ["wipe", "restore-disk", "kill", "manifest"])
def test_a_replica_copies_the_blocks_that_it_lacks_before_it_answers(clusters: Clusters, loss: str) -> None:
    cluster = clusters.up(BRISK)
    victim, other = followers(cluster)
    with under_load(cluster, range(2400)):
        wait_for_progress(cluster, 300)
        cluster.fault("kill", victim)
        cluster.fault("save-disk", victim)
        if loss != "kill":
            cluster.fault("start", victim)
        wait_for_a_cut(cluster, other)
        if loss != "kill":
            cluster.fault("kill" if loss == "manifest" else loss, victim)
        if loss == "manifest":
            (data_dir(cluster, victim) / "blocks/manifest").write_bytes(bytes(100))
        saved = final_below(cluster)
        cluster.fault("start", victim)
        assert total_count(cluster, victim) >= 6 * saved
    assert "copied its results" in logged(cluster, victim)
    cluster.fault("kill", cluster.leader() if cluster.leader() != victim else other)
    save(cluster, range(2400, 2460))
    expect_minutes(cluster, victim, range(2460))


def test_a_replica_that_missed_an_edit_gives_its_status_while_it_copies(clusters: Clusters) -> None:
    cluster = clusters.up(BRISK)
    victim = followers(cluster)[0]
    end = 0

    def is_cut() -> bool:
        nonlocal end
        save(cluster, range(end, end := end + 60))
        return not any(file.exists() for file in logs)

    wait_until(lambda: "campus" in replica_status(cluster, victim), "its campus")
    cluster.fault("pause", victim)
    blocks = data_dir(cluster, victim) / "blocks"
    aside = blocks.rename(blocks.with_name("aside"))  # So the copy cannot end.
    edited = copy.deepcopy(BRISK)
    edited["segments"][0]["sensors"].append({"name": "new", "metric": "temperature", "count": 100})
    apply(cluster, edited)
    for _ in range(2):
        logs = [file for one in set(REPLICAS) - {victim} for file in data_dir(cluster, one).glob("*/*.log")]
        wait_until(is_cut, "the logs to be cut", 60)
    cluster.fault("resume", victim)
    wait_until(lambda: "cannot copy results" in logged(cluster, victim), "the copy to begin")
    wait_until(lambda: "campus" not in replica_status(cluster, victim), "a status with no stale campus")
    aside.rename(blocks)
    assert total_count(cluster, victim) == total_count(cluster, cluster.leader())


@pytest.mark.parametrize("files", ["*/*.log", "*/*.block", "blocks/manifest"])
def test_damage_that_the_others_have_outlived_stops_neither_answers_nor_retention(clusters: Clusters,
                                                                                  files: str) -> None:
    cluster = clusters.up(BRISK)
    victim = followers(cluster)[0]
    end = 0

    def save_until_cut(*replicas: str) -> None:
        def is_cut() -> bool:
            nonlocal end
            save(cluster, range(end, end := end + 60))
            return not any(file.exists() for file in logs)

        for _ in range(2):
            logs = [file for replica in replicas for file in data_dir(cluster, replica).glob("log/*.log")]
            wait_until(is_cut, "the logs to be cut", 60)

    save_until_cut(victim)
    cluster.fault("kill", victim)
    damaged = [file for file in data_dir(cluster, victim).glob(files) if file.stat().st_size]
    assert damaged
    for file in damaged:
        flip_bit(file)
    save_until_cut(*set(REPLICAS) - {victim})
    cluster.fault("start", victim)
    assert total_count(cluster, victim) == 6 * end
    save_until_cut(victim)
    expect_everywhere(cluster, range(end))


def test_a_flipped_bit_in_every_block_gives_no_wrong_answer_and_is_mended(clusters: Clusters) -> None:
    cluster = clusters.up(BRISK)
    with under_load(cluster, range(2400)):
        for victim in followers(cluster)[0], cluster.leader():
            wait_for_progress(cluster, 400)
            cluster.fault("pause", victim)
            for file in block_files(data_dir(cluster, victim)):
                flip_bit(file)
            cluster.fault("resume", victim)
            saved = final_below(cluster)
            assert total_count(cluster, victim) >= 6 * saved
            wait_until(lambda: "mended its results" in logged(cluster, victim), "the mending")
    expect_everywhere(cluster, range(2400))


@pytest.mark.parametrize("count", [1, 3])
def test_power_cuts_of_all_replicas_lose_nothing(clusters: Clusters, tmp_path: Path, count: int) -> None:
    power = PowerSupply(tmp_path / "notes")
    plain = clusters.prepare(BRISK)
    cluster = Cluster(plain.dir, plain.campus_file, power.prefix)
    cluster.up("--replicas", count)
    with under_load(plain, range(3000)):
        for cut in range(8):
            wait_for_progress(plain, 100)
            if cut % 4 >= 2:  # In the middle of a flush or a merge.
                folder = data_dir(plain, REPLICAS[0])
                before = block_files(folder)
                for _ in range(20_000):
                    if block_files(folder) != before:
                        break
            pids = [plain.nodes()[replica]["pid"] for replica in REPLICAS[:count]]
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            for replica in REPLICAS[:count]:
                plain.fault("kill", replica)
                power.fail(data_dir(plain, replica), keeps_names=cut % 2 == 0)
            for replica in REPLICAS[:count]:
                cluster.fault("start", replica)
            if final_below(plain) > 2400:
                break
    expect_everywhere(plain, range(3000))


@needs_root
@pytest.mark.parametrize("count", [1, 3])
def test_blocks_that_cannot_be_written_hold_up_only_a_lone_replica(clusters: Clusters, count: int) -> None:
    cluster = clusters.up(BRISK, "--replicas", count)
    victim = cluster.leader()
    with under_load(cluster, range(3000), 100), ExitStack() as failing:
        inject(failing, cluster.nodes()[victim]["pid"], data_dir(cluster, victim) / "blocks",
               "fsync,fdatasync", "error=ENOSPC")
        wait_until(lambda: "cannot write results" in cluster.run("status", check=False).stdout, "word of it")
        if count == 3:
            wait_until(lambda: cluster.leader() != victim, "another leader", 60)
            wait_for_progress(cluster)
        else:
            kept, stopped_at = segment_files(cluster, victim)[-1], 0
            while stopped_at != (stopped_at := final_below(cluster)):
                pause(2)
            assert stopped_at < 3000 and kept.exists()
    expect_everywhere(cluster, range(3000))


@needs_root
def test_a_disk_that_fills_between_flushes_loses_nothing(clusters: Clusters, cleanup: ExitStack,
                                                         tmp_path: Path) -> None:
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk]).returncode:
        pytest.skip("a small disk needs the right to mount a tmpfs")
    cleanup.callback(subprocess.check_call, ["umount", "--lazy", str(disk)])
    cluster = clusters.up(BRISK, "--data-root", disk)
    with under_load(cluster, range(1500)):
        wait_for_progress(cluster, 400)
        with pytest.raises(OSError):
            (disk / "filler").write_bytes(bytes(32 << 20))
        wait_for_trouble(cluster, REPLICAS[0], "disk is full")
        pause(2)
        cluster.fault("kill", REPLICAS[0])
        cluster.run("start", REPLICAS[0])
        (disk / "filler").unlink()
    expect_everywhere(cluster, range(1500))


def test_a_lone_replica_outlives_a_flipped_bit_in_its_newest_checkpoint(clusters: Clusters) -> None:
    cluster = clusters.up(BRISK, "--replicas", 1)
    with under_load(cluster, range(600)):
        pass
    pause(5)  # For the last flush and cut.
    cluster.fault("kill", REPLICAS[0])
    flip_bit(max(data_dir(cluster, REPLICAS[0]).glob("checkpoints/*.checkpoint")))
    cluster.fault("start", REPLICAS[0])
    expect_everywhere(cluster, range(600))


def test_an_emptied_replica_reads_the_blocks_from_before_an_edit_as_the_others_do(clusters: Clusters) -> None:
    cluster = clusters.up(BRISK)
    victim, other = followers(cluster)
    save(cluster, range(90))
    edited = {**BRISK, **small_campus(floors=4, sensors=3)}
    edited["metrics"][0] |= {"resolution": 0.5, "extremes": True}
    apply(cluster, edited)
    with under_load(cluster, range(90, 1500)):
        wait_for_a_cut(cluster, other)
        cluster.fault("wipe", victim)
        cluster.fault("start", victim)
    assert total_count(cluster, victim) == 6 * 90 + 12 * 1410
    minutes = [wait_until(lambda: get(cluster, name, "/v1/results?window=1m"), name)["results"]
               for name in (victim, other)]
    assert minutes[0] == minutes[1] and "copied its results" in logged(cluster, victim)


def test_retention_goes_on_without_a_site_and_its_backlog_counts(clusters: Clusters) -> None:
    cluster = clusters.up({**BRISK, "grace_s": 3600})
    away = sensor_names(cluster.campus())[4:]
    readings = readings_for(cluster, range(600))
    assert set(cluster.send(row for row in readings if row[1] not in away).values()) == {"saved"}
    blocks = data_dir(cluster, REPLICAS[0]) / "blocks"
    wait_until(lambda: cluster.status()["rounds"]["first_kept"] == 600, "retention")
    wait_until(lambda: len(list(blocks.glob("0-*.block"))) <= 1, "the rounds' files to go")
    assert final_below(cluster) == 0
    assert set(cluster.send(row for row in readings if row[1] in away).values()) == {"saved"}
    expect_everywhere(cluster, range(600))
    assert final_below(cluster) == 600


def test_minutes_and_hours_go_at_their_own_times(clusters: Clusters) -> None:
    cluster = clusters.up(BRISK, "--replicas", 1)
    save(cluster, range(7300))

    def first_rounds(window: str) -> list[int]:
        return [row["round"] for row in cluster.results("--window", window, "--group-by", "")]

    wait_until(lambda: not cluster.results(), "the rounds to go")
    assert len(first_rounds("1m")) == 122
    apply(cluster, {**BRISK, "minute_retention_s": 1}, "--delete-results")
    wait_until(lambda: first_rounds("1m") == [7200, 7260], "the minutes to go")
    assert first_rounds("1h") == [0, 3600, 7200] and total_count(cluster, REPLICAS[0]) == 6 * 7300
    apply(cluster, {**BRISK, "minute_retention_s": 1, "hour_retention_s": 1}, "--delete-results")
    wait_until(lambda: first_rounds("1h") == [7200], "the hours to go")
    assert total_count(cluster, REPLICAS[0]) == 6 * 100
    assert get(cluster, REPLICAS[0], "/v1/results?from=0&window=1h") is None
