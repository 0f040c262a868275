"""`grove send` on exports with a doubled or missing row in the hour that clocks repeat."""
import subprocess
from datetime import datetime
from pathlib import Path

import pytest

from clusters import Clusters
from harness import GROVE, Cluster, wait_until
from send_cases import send
from send_streams import BRUSSELS, HEADER, MIDNIGHT, Rows, every, saved_rows, stream, text_of
from site_steps import campus_of
from wrong_clocks import with_clock


def doubled(rows: Rows, row: tuple[int, str]) -> Rows:
    return rows[:rows.index(row)] + [row] + rows[rows.index(row):]


def without(rows: Rows, row: tuple[int, str]) -> Rows:
    return [other for other in rows if other != row]


def batched(rows: Rows, minutes: int, start: int = 0) -> Rows:
    return sorted(rows, key=lambda row: ((row[0] - start) // minutes, row[1]))


def lacking(rows: Rows, sensor: str, minutes: range) -> Rows:
    return [row for row in rows if row[1] != sensor or row[0] not in minutes]


@pytest.fixture
def site(clusters: Clusters) -> Cluster:
    campus = campus_of({"bus": ["a", "b"]}, 60_000, {"max": 999}, origin="2024-10-26T22:00:00Z")
    return clusters.up(campus, "--replicas", 1)


def counted(site: Cluster, verdicts: str) -> set[tuple[int, str]]:
    rows = saved_rows(site, verdicts)
    assert [float(row["sum"]) for row in rows] == [row["round"] for row in rows]
    return {(row["round"], row["group"]["id"]) for row in rows}


EXPORTS: dict[str, tuple[Rows, Rows]] = {  # The rows, and those that the order cannot place.
    "doubled in the first showing": (doubled(every(15, "a"), (135, "a")), []),
    "doubled at the turn": (doubled(every(15, "ab"), (165, "b")), []),
    "doubled in the second showing": (doubled(every(15, "a"), (195, "a")), []),
    "doubled, newest first": (doubled(every(15, "a"), (210, "a"))[::-1], []),
    "doubled, newest first from within": (doubled(every(15, "a")[:16], (210, "a"))[::-1], []),
    "doubled among hours": (doubled(every(60, "ab"), (120, "a")), [(120, "a"), (180, "a")]),
    "missing among quarters": (without(every(15, "ab"), (135, "a")), []),
    "missing among halves": (without(every(30, "a"), (150, "a")), [(120, "a"), (180, "a"), (210, "a")]),
    "last sensor missing among hours": (without(every(60, "ab"), (120, "b")), [(180, "b")]),
    "first sensor missing among hours": (without(every(60, "ab"), (120, "a")), [(180, "a")]),
    "second sensor starts in the second showing": (lacking(every(30, "ab"), "b", range(0, 210)), []),
    "shown once": (lacking(every(60, "a"), "a", range(120, 180)), [(180, "a")]),
    "ending in the hour": (every(60, "a")[:2] + [(180, "a")], [(180, "a")]),
    "in batches": (batched(every(1, "ab"), 15), []),
    "in batches, newest first": (batched(every(1, "ab"), 15)[::-1], []),
    "in small batches across the turn": (batched(every(1, "ab"), 10, 5), []),
    "in small batches, and one ends": (batched(lacking(every(1, "ab"), "b", range(180, 360)), 10, 5), []),
    "in small batches, and one misses a showing": (
        batched(lacking(every(1, "ab"), "b", range(100, 236)), 10, 5), []),
    "in batches, and one misses a showing": (batched(lacking(every(5, "ab"), "b", range(120, 180)), 30),
                                             [(minute, "b") for minute in range(180, 240, 5)]),
    "two rows swapped": (every(15, "a")[:9] + [(150, "a"), (135, "a")] + every(15, "a")[11:],
                         [(minute, "a") for minute in range(120, 240, 15)]),
}


@pytest.mark.parametrize("name", EXPORTS)
def test_a_row_counts_in_its_own_round_or_is_refused(site: Cluster, name: str) -> None:
    rows, unclear = EXPORTS[name]
    done = send(site, HEADER + text_of(rows), BRUSSELS)
    assert counted(site, done.stdout) == set(rows) - set(unclear)
    assert done.stdout.count("refused:bad_time") == sum(row in unclear for row in rows)


def test_a_stream_does_not_take_a_copy_for_the_second_showing(site: Cluster) -> None:
    rows = doubled(every(15, "a"), (135, "a"))
    done = stream(site, HEADER + text_of(rows[:4]), text_of(rows[4:]), *BRUSSELS)
    assert counted(site, done.stdout) == set(rows) or done.returncode == 1 and "came twice" in done.stderr


def test_an_hourly_stream_passes_the_hour(site: Cluster) -> None:
    rows = every(60, "ab")
    done = stream(site, HEADER + text_of(rows[:4]), text_of(rows[4:]), *BRUSSELS)
    assert counted(site, done.stdout) == set(rows)


@pytest.mark.parametrize("minute", [120, 180])
def test_an_hourly_stream_does_not_count_a_copy(site: Cluster, minute: int) -> None:
    rows = doubled(every(60, "ab"), (minute, "a"))
    done = stream(site, HEADER + text_of(rows[:4]), text_of(rows[4:]), *BRUSSELS)
    # A command that starts late sees a file, which refuses the sensor's rows of that hour.
    assert counted(site, done.stdout) >= set(rows) - {(120, "a"), (180, "a")}


@pytest.mark.parametrize("name", [name for name in EXPORTS if "batches" not in name and "newest" not in name])
def test_a_stream_places_the_hour_as_a_file_does(site: Cluster, name: str) -> None:
    rows, unclear = EXPORTS[name]
    start = [minute >= 120 for minute, _ in rows].index(True) + 1
    done = stream(site, HEADER + text_of(rows[:start]), text_of(rows[start:]), *BRUSSELS)
    assert counted(site, done.stdout) == set(rows) - set(unclear)
    assert done.stdout.count("refused:bad_time") == sum(row in unclear for row in rows)


def test_a_stream_does_not_take_a_correction_for_the_second_showing(site: Cluster) -> None:
    start = HEADER + text_of(every(60, "a")[:3]) + "2024-10-27 02:00,a,121\n"
    done = stream(site, start, text_of([(180, "a"), (240, "a")]), *BRUSSELS)
    assert counted(site, done.stdout) == {(0, "a"), (60, "a"), (240, "a")}


@pytest.mark.parametrize("step, doubtful, lag", [(30, [], 0), (60, [], 0), (30, [(180, "b")], 0),
                                                 (30, [], 15), (30, [], 30), (30, [], 1440)])
def test_a_live_stream_does_not_wait_for_the_hour_to_pass(site: Cluster, tmp_path: Path, step: int,
                                                          doubtful: Rows, lag: int) -> None:
    clock, out, rows = tmp_path / "clock", tmp_path / "out", every(step, "a")[1:-1]

    def error_at(minute: int) -> str:
        return f"{MIDNIGHT + 60 * (minute + lag) - datetime.now().timestamp():+.0f}"
    command = [*with_clock(clock, error_at(step)), str(GROVE), "send", "-", "--dir", str(site.dir), *BRUSSELS]
    with out.open("w") as file, subprocess.Popen(command, stdin=subprocess.PIPE, stdout=file) as sender:
        assert sender.stdin
        sender.stdin.write(HEADER.encode())
        for minute, sensor in rows:
            (tmp_path / "next").write_text(error_at(minute))
            (tmp_path / "next").rename(clock)
            sender.stdin.write(text_of([row for row in doubtful if row[0] == minute]).encode())
            sender.stdin.write(text_of([(minute, sensor)]).encode())
            sender.stdin.flush()
            wait_until(lambda: f"\n{minute},a,saved" in out.read_text(), "its verdict")
    assert counted(site, out.read_text()) == set(rows)
    assert out.read_text().count(",b,refused:bad_time") == len(doubtful)
