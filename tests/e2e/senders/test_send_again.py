"""Rows and times that `grove send` gets a second time, and rows that only seem to."""
import itertools
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import final_below
from harness import Cluster, wait_until
from mqtt_steps import values
from remote_reads import ORIGIN
from running_command import Running, open_stream
from send_streams import BRUSSELS, HEADER, by_minutes, every, text_of
from site_steps import apply, campus_of, pause, present


def test_a_growing_export_that_is_sent_again_counts_each_row_once(clusters: Clusters, tmp_path: Path) -> None:
    """The logger's clock drifts from 8 s to 1 s before the minute."""
    site, export = by_minutes(clusters), tmp_path / "export.csv"
    rows = [f"{ORIGIN + 60 * minute - max(1, 8 - minute // 2)},{minute}\n" for minute in range(1, 31)]
    for length in 10, 30:
        export.write_text("time,a\n" + "".join(rows[:length]))
        site.run("send", export)
    assert values(site, "a") == list(range(1, 31))


def test_a_wider_leeway_moves_no_row_that_was_sent(clusters: Clusters, tmp_path: Path) -> None:
    site, export = by_minutes(clusters), tmp_path / "export.csv"
    rows = [f"{ORIGIN + 60 * minute - 20},{minute}\n" for minute in range(1, 13)]
    for length, options in (6, ""), (12, "--leeway 25"):
        export.write_text("time,a\n" + "".join(rows[:length]))
        site.run("send", export, *options.split())
    assert values(site, "a") == list(range(1, 13))


def test_a_stream_that_an_edit_has_stopped_calls_nothing_a_duplicate(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, 500), "--replicas", 1)
    sender, first = open_stream(cleanup, site), present(site)
    numbers = itertools.count(first)

    def send_row() -> list[str]:
        number, before = next(numbers), len(sender.verdicts())
        wait_until(lambda: present(site) >= number, "its round")
        for name in "xy":
            sender.write(f"{number},{name},21")
            pause(0.1)
        wait_until(lambda: len(sender.verdicts()) >= before + 2, "its verdicts")
        return sender.verdicts()[-2:]

    send_row()
    apply(site, campus_of({"s": ["y"]}, 500))
    for _ in range(3):
        wait_until(lambda: "refused:retired" in send_row(), "a row after the edit")
    sender.finish()
    assert "refused:duplicate" not in sender.verdicts()


def test_a_file_counts_no_early_row_again_that_a_killed_stream_has_sent(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["a"]}, 200, origin="2016-01-01T00:00:00Z"), "--replicas", 1)
    export = tmp_path / "export.csv"
    lines = ["time,a", *(f"{1000 * ORIGIN + 200 * number - 10},{number}" for number in range(1, 31))]
    sender = Running(cleanup, site, "send", "-")
    sender.write(*lines[:2])
    wait_until(lambda: "0,a,saved" in sender.lines(), "the row to count in the round of its time")
    sender.process.kill()
    export.write_text("\n".join(lines))
    site.run("send", export)
    assert values(site, "a") == list(range(1, 31))


def test_a_stream_of_old_rows_waits_until_the_repeated_hour_has_passed(cleanup: ExitStack,
                                                                       clusters: Clusters) -> None:
    sender = Running(cleanup, by_minutes(clusters, "2024-10-26T22:00:00Z"), "send", "-", *BRUSSELS)
    lines = (HEADER + text_of(every(15, "a"))).splitlines()
    sender.write(*lines[:11])
    wait_until(lambda: "105,a,saved" in sender.lines(), "the rows before that hour")
    assert "120,a,saved" not in sender.lines()
    sender.write(*lines[11:])
    wait_until(lambda: sender.verdicts() == ["saved"] * (len(lines) - 1), "all rows")


def test_an_interrupted_send_binds_no_unsent_time(cleanup: ExitStack, clusters: Clusters) -> None:
    site = by_minutes(clusters)
    sender = Running(cleanup, site, "send", "-", "--leeway", 0)
    sender.write("time,a", *(f"{ORIGIN + 60 * minute + 58},1" for minute in range(60)))
    wait_until(lambda: sender.verdicts() == ["saved"] * 60, "the first hour", 20)
    sender.process.send_signal(signal.SIGINT)
    sender.process.wait(15)
    rows = [f"{ORIGIN + 60 * minute - minute % 2},{minute}\n" for minute in range(62, 82)]
    site.run("send", "-", "--leeway", 5, stdin="time,a\n" + "".join(rows), check=False)
    assert values(site, "a")[60:] == list(range(62, 82))


def test_a_growing_export_counts_once_from_another_directory(clusters: Clusters, tmp_path: Path) -> None:
    site, export = by_minutes(clusters), tmp_path / "export.csv"
    rows = [f"{ORIGIN + 60 * minute - max(1, 8 - minute // 2)},{minute}\n" for minute in range(1, 31)]
    for length in 10, 30:
        export.write_text("time,a\n" + "".join(rows[:length]))
        site.run("send", export, check=False)
        shutil.rmtree(site.dir / "senders")  # Another directory lacks these records.
    assert values(site, "a") == list(range(1, 31))


def early_rows(minutes: range) -> str:
    return "".join(f"{ORIGIN + 60 * minute - 1},{minute}\n" for minute in minutes)


def test_a_directory_that_returns_counts_no_row_again(clusters: Clusters, tmp_path: Path) -> None:
    site = by_minutes(clusters)
    site.run("send", "-", stdin="time,a\n" + early_rows(range(1, 6)))
    (site.dir / "senders").rename(tmp_path / "first")
    site.run("send", "-", "--leeway", 0, stdin="time,a\n" + early_rows(range(7, 11)))
    shutil.rmtree(site.dir / "senders")
    (tmp_path / "first").rename(site.dir / "senders")
    for end in 11, 11, 21:
        sent = site.run("send", "-", stdin="time,a\n" + early_rows(range(7, end)))
        assert "10,a,refused:" in sent.stdout
    assert values(site, "a") == [*range(1, 6), *range(7, 21)]


@pytest.mark.parametrize("keeps_directory", [True, False])
def test_an_early_loggers_next_file_loses_no_row(clusters: Clusters, keeps_directory: bool) -> None:
    """One sensor has a blank in each file's last row."""
    campus = campus_of({"s": ["a", "b"]}, 60_000, {"max": 999}, origin="2016-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    for first in 1, 11, 21:
        rows = [f"{ORIGIN + 60 * minute - 1},{minute},{minute % 10 or ''}\n"
                for minute in range(first, first + 10)]
        options = [] if keeps_directory else ["--leeway", "5"]
        assert "refused" not in site.run("send", "-", *options, stdin="time,a,b\n" + "".join(rows)).stdout
        if not keeps_directory:
            shutil.rmtree(site.dir / "senders")


def test_a_killed_send_is_taken_up_with_no_loss(cleanup: ExitStack, clusters: Clusters) -> None:
    site = by_minutes(clusters)
    sender = Running(cleanup, site, "send", "-", "--leeway", 5)
    sender.write("time,a", *early_rows(range(1, 11)).split())
    wait_until(lambda: sender.verdicts() == ["saved"] * 10, "the first rows")
    sender.process.kill()
    sender.process.wait()
    site.run("send", "-", stdin="time,a\n" + early_rows(range(1, 31)))
    assert values(site, "a") == list(range(1, 31))


def test_a_segment_that_attaches_late_counts_no_row_again(cleanup: ExitStack, clusters: Clusters,
                                                          tmp_path: Path) -> None:
    campus = campus_of({"s": ["a"], "t": ["b"]}, 60_000, {"max": 999}, origin="2016-01-01T00:00:00Z")
    site, export = clusters.up(campus, "--replicas", 1), tmp_path / "export.csv"
    rows = [f"{ORIGIN + 60 * minute - 1},{minute},{minute}\n" for minute in range(1, 21)]
    site.run("send", "-", "--leeway", 0, stdin="time,a,b\n" + "".join(rows[:10]))
    shutil.rmtree(site.dir / "senders")
    site.fault("kill", "r-s")
    export.write_text("time,a,b\n" + "".join(rows[:10]))
    sender = Running(cleanup, site, "send", export)
    wait_until(lambda: "10,b,refused:already_reported" in sender.lines(), "the segment in reach")
    site.run("start", "r-s")
    sender.finish()
    assert values(site, "a") == values(site, "b") == list(range(1, 11))


def test_an_early_row_counts_after_another_sensor_has_closed_the_round_before(clusters: Clusters) -> None:
    campus = campus_of({"s": ["a"], "t": ["b"]}, 60_000, {"max": 999}, origin="2016-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    export = "time,a\n" + early_rows(range(1, 11))
    site.run("send", "-", stdin=export)
    site.send([(number, "b", 1) for number in range(11, 15)])
    site.run("retire", "--segment", "s")  # Or those rounds would wait for its history.
    wait_until(lambda: final_below(site) == 15, "the rounds between to be final")
    assert "15,a,saved" in site.run("send", "-", stdin=export + early_rows(range(15, 16))).stdout


def send_from_elsewhere(site: Cluster, tmp_path: Path, rows: str) -> None:
    (site.dir / "senders").rename(tmp_path / "first")
    site.run("send", "-", "--leeway", 0, stdin="time,a\n" + rows)
    shutil.rmtree(site.dir / "senders")
    (tmp_path / "first").rename(site.dir / "senders")


def test_one_row_from_another_directory_counts_once(clusters: Clusters, tmp_path: Path) -> None:
    site = by_minutes(clusters)
    site.run("send", "-", stdin="time,a\n" + early_rows(range(1, 6)))
    send_from_elsewhere(site, tmp_path, early_rows(range(7, 8)))
    site.run("send", "-", stdin="time,a\n" + early_rows(range(7, 12)))
    assert values(site, "a") == [*range(1, 6), *range(7, 12)]


def test_a_killed_send_vouches_for_no_round_of_another_directory(cleanup: ExitStack, clusters: Clusters,
                                                                 tmp_path: Path) -> None:
    site = by_minutes(clusters)
    sender = Running(cleanup, site, "send", "-", "--leeway", 5)
    sender.write("time,a", *early_rows(range(1, 9)).split())
    wait_until(lambda: sender.verdicts() == ["saved"] * 8, "the first rows")
    sender.process.kill()
    sender.process.wait()
    send_from_elsewhere(site, tmp_path, early_rows(range(10, 12)))
    site.run("send", "-", stdin="time,a\n" + early_rows(range(10, 21)))
    assert values(site, "a") == [*range(1, 9), *range(10, 21)]


@pytest.mark.parametrize("keeps_directory", [True, False])
def test_a_round_that_no_source_has_passed_puts_no_row_in_doubt(clusters: Clusters,
                                                                keeps_directory: bool) -> None:
    campus = campus_of({"s": ["a"], "t": ["b"]}, 60_000, {"max": 999}, origin="2016-01-01T00:00:00Z")
    site = clusters.up(campus, "--replicas", 1)
    export = "time,a\n" + early_rows(range(1, 11))
    site.run("send", "-", stdin=export)
    site.send([(number, "b", 1) for number in range(11, 15)])
    site.run("retire", "--segment", "s")  # Or those rounds would wait for its history.
    wait_until(lambda: final_below(site) == 15, "the rounds between to be final")
    if keeps_directory:
        site.run("send", "-", stdin=export)  # Its lease begins at round 15, and passes none.
    else:
        shutil.rmtree(site.dir / "senders")
    assert "15,a,saved" in site.run("send", "-", stdin=export + early_rows(range(15, 16))).stdout
