"""A pipe gives what the same bytes give as a file, and a stream does so or stops."""
import subprocess
from decimal import Decimal
from itertools import count

import pytest

from clusters import Clusters
from harness import GROVE, Json
from send_cases import campus
from send_streams import BRUSSELS, SAMPLES, SETTLED_LATER, hourly, saved_rows, stream


def sums_by_round(rows: list[Json]) -> dict[int, Decimal]:
    sums: dict[int, Decimal] = {}
    for row in rows:
        sums[row["round"]] = sums.get(row["round"], 0) + Decimal(row["sum"])
    return sums


@pytest.mark.parametrize("name", SAMPLES)
def test_a_short_pipe_is_a_file(clusters: Clusters, name: str) -> None:
    case, site = SAMPLES[name], clusters.up(campus(), "--replicas", 1)
    file = site.campus_file.with_suffix(".csv")
    file.write_bytes(case.text.encode())
    with subprocess.Popen(["cat", file], stdout=subprocess.PIPE) as writer:
        writer.wait()
        done = subprocess.run([GROVE, "send", "-", "--dir", site.dir, "--replay", *case.options],
                              stdin=writer.stdout, capture_output=True, text=True, timeout=60)
    assert done.returncode == 0, done.stderr
    assert sums_by_round(saved_rows(site, done.stdout)) == {
        number: Decimal(str(total)) for number, total in case.sums.items()}


@pytest.mark.parametrize("name", SETTLED_LATER)
def test_a_stream_sends_no_row_that_later_ones_could_overturn(clusters: Clusters, name: str) -> None:
    case, site = SAMPLES[name], clusters.up(campus(), "--replicas", 1)
    header, first, _ = case.text.split("\n", 2)
    with subprocess.Popen([GROVE, "send", "-", "--dir", site.dir, "--replay", *case.options], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as sender:
        assert sender.stdin and sender.stdout and sender.stderr
        sender.stdin.write(f"{header}\n{first}\n")
        sender.stdin.flush()
        assert sender.wait(30) == 1
        assert "saved" not in sender.stdout.read() and "line 2" in sender.stderr.read()


def test_a_stream_that_is_told_takes_a_point_for_decimals(clusters: Clusters) -> None:
    site = clusters.up(campus(), "--replicas", 1)
    done = stream(site, "round,hall\n0,21.125\n", "1,21.375\n", "--decimal", "point")
    assert [round(row["mean"]) for row in saved_rows(site, done.stdout)] == [21, 21]


def rounds_of(verdicts: str) -> list[int]:
    return [int(line.split(",")[0]) for line in verdicts.splitlines() if line.endswith(",saved")]


def rows_at(seconds: list[int]) -> list[str]:
    """One in each hour, at that second of it."""
    return [f"{start + second},1\n" for start, second in zip(count(1704067200, 3600), seconds)]


def test_scattered_times_stay_in_their_own_rounds(clusters: Clusters) -> None:
    site, rows = hourly(clusters), rows_at([(1000 + 2221 * hour) % 3600 for hour in range(200)])
    assert rounds_of(stream(site, "time,hall\n" + rows[0], "".join(rows[1:])).stdout) == list(range(200))
    few = "time,lab\n" + "".join(f"2024-01-31 {clock},1\n" for clock in ("09:17", "14:33", "18:41", "23:58"))
    assert rounds_of(site.run("send", "-", stdin=few).stdout) == [30 * 24 + hour for hour in (9, 14, 18, 23)]


def test_a_stream_of_a_logger_gets_its_leeway(clusters: Clusters) -> None:
    site, rows = hourly(clusters), rows_at([1, -2, 0, -1, 2, -2])
    assert rounds_of(stream(site, "time,hall\n" + rows[0], "".join(rows[1:])).stdout) == list(range(6))


def test_a_stream_gives_its_first_early_times_the_leeway(clusters: Clusters) -> None:
    site, rows = hourly(clusters), rows_at([3598, 3601, 3600, 3599, 3602, 3600])
    assert rounds_of(stream(site, "time,hall\n" + rows[0], "".join(rows[1:])).stdout) == list(range(1, 7))


def test_a_stream_that_turns_punctual_gets_the_rounds_of_a_file(clusters: Clusters) -> None:
    rows = rows_at([1000, 2000, 3599] + [3600] * 20)
    start, rest = "time,hall\n" + "".join(rows[:3]), "".join(rows[3:])
    as_file = hourly(clusters).run("send", "-", stdin=start + rest)
    assert rounds_of(stream(hourly(clusters), start, rest).stdout) == rounds_of(as_file.stdout)


@pytest.mark.parametrize("text, cure", [
    ("Kesäaika\ntime,hall\n2024-07-01 12:00,20\n", ("--time-zone", "Europe/Helsinki")),
    ("time,hall,comment\n2024-07-01 12:00,85,Fühler defekt\n", ("--ignore-column", "comment"))],
    ids=["zone", "status"])
def test_what_a_file_says_in_other_words_is_not_passed_over(clusters: Clusters, text: str,
                                                            cure: tuple[str, str]) -> None:
    site = hourly(clusters)
    stopped = site.run("send", "-", stdin=text, check=False)
    assert not rounds_of(stopped.stdout) and cure[0] in stopped.stderr
    assert rounds_of(site.run("send", "-", *cure, stdin=text).stdout)


def test_a_stream_of_scattered_times_may_start_just_before_a_round(clusters: Clusters) -> None:
    site, rows = hourly(clusters), rows_at([3590, 1000, 2000, 500])
    assert rounds_of(stream(site, "time,hall\n" + rows[0], "".join(rows[1:])).stdout) == list(range(4))


@pytest.mark.parametrize("options, verdict", [
    ((), "0,hall,saved"), (("--leeway", "0"), "0,hall,saved"),
    (("--leeway", "0.02"), "1,hall,saved")])
def test_an_early_row_that_no_other_follows_counts_in_the_round_of_its_time(
        clusters: Clusters, options: tuple[str, ...], verdict: str) -> None:
    with subprocess.Popen([GROVE, "send", "-", "--dir", hourly(clusters).dir, "--interval", "0.1", *options],
                          text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sender:
        assert sender.stdin and sender.stdout
        sender.stdin.write("time,hall\n2024-01-01T00:00:00.090Z,1\n")
        sender.stdin.flush()
        assert next(line for line in sender.stdout if ",hall," in line).strip() == verdict


@pytest.mark.parametrize("start, row, hour", [
    ("time (Etc/GMT+5),hall", "", 17), ("Time zone: Etc/GMT+5\ntime,hall", "", 17),
    ("Timezone: (GMT+01:00) Europe/Brussels\ntime,hall", "", 10), ("UTC offset: -04:00\ntime,hall", "", 16),
    ("Timezone: Japan\ntime,hall", "", 3), ("Timezone: (UTC) Coordinated Universal Time\ntime,hall", "", 12),
    ("time,UTC offset (min),hall", "-240,", None), ("Timezone: America/New York\ntime,hall", "", None),
    ("Time zone: (UTC-05:00) Eastern Time (US & Canada)\ntime,hall", "", None),
    ("Timezone = Europe/Berlin\ntime,hall", "", 10), ("Site,A,Time zone,Europe/Berlin\ntime,hall", "", 10),
    ("All times are in Berlin time\ntime,hall", "", None), ("time (yyyy-MM-dd HH:mm),hall", "", 12),
    *((f"time ({zone}),hall", "", None) for zone in ("ET", "New York", "cest", "EST5EDT", "\u221205:00")),
    ("time (UTC+01:00) Amsterdam,hall", "", None), ("time (Europe/Bruxelles),hall", "", None)])
def test_a_stated_zone_is_used_or_stops_the_file(clusters: Clusters, start: str, row: str,
                                                 hour: "int | None") -> None:
    done = hourly(clusters).run("send", "-", stdin=f"{start}\n2024-07-01 12:00,{row}1\n", check=False)
    assert [number % 24 for number in rounds_of(done.stdout)] == ([] if hour is None else [hour]), done.stderr
    assert done.returncode == (hour is None)


def test_options_and_own_offsets_settle_what_a_title_leaves_open(clusters: Clusters) -> None:
    site = hourly(clusters)
    dotted = site.run("send", "-", "--dates", "month-first", *BRUSSELS,
                      stdin="Time (Berlin),hall\n01.02.2024 12:00,1\n")
    assert rounds_of(dotted.stdout) == [24 + 11]
    assert rounds_of(site.run("send", "-", stdin="Time (ET),hall\n2024-01-03 12:00-05:00,1\n").stdout) == [65]
