"""`grove send` stops before the campus's holds or rounds change what a file adds up to."""
import pytest

from clusters import Clusters
from harness import Cluster, small_campus
from remote_reads import DAY, HOUR, ORIGIN

FIRST_DAY = ("--window", "all", "--since", ORIGIN, "--until", ORIGIN + DAY)


def meters(clusters: Clusters, round_s: int, **holds: int) -> Cluster:
    campus = small_campus(floors=1)
    campus.update(origin="2016-01-01T00:00:00Z", round_ms=1000 * round_s)
    campus["segments"][0]["sensors"] = [{"name": name, "metric": "temperature", "hold_s": hold}
                                        for name, hold in holds.items()]
    return clusters.up(campus, "--replicas", 1)


def history(gap_of_a: int, gap_of_b: int) -> str:
    return "time,sensor,value\n" + "".join(
        f"{ORIGIN + time},{name},{value}\n"
        for name, value, gap in (("a", 100, gap_of_a), ("b", 20, gap_of_b))
        for time in range(0, DAY + 1, gap))


@pytest.mark.parametrize("hold_of_a, hold, mean", [(180, "3600", 60), (0, "0", 60), (180, "campus", 25)])
def test_coarse_history_is_weighted_only_on_the_users_word(clusters: Clusters, hold_of_a: int, hold: str,
                                                           mean: int) -> None:
    site = meters(clusters, 60, a=hold_of_a, b=2700)
    done = site.run("send", "-", stdin=history(HOUR, HOUR), check=False)
    assert done.returncode == 1 and "--hold 3600" in done.stderr and site.results() == []
    site.run("send", "-", "--hold", hold, stdin=history(HOUR, HOUR))
    assert [row["mean"] for row in site.results(*FIRST_DAY)] == [mean]


def test_history_at_the_sensors_own_periods_needs_no_word(clusters: Clusters) -> None:
    site = meters(clusters, 60, a=180, b=2700)
    site.run("send", "-", stdin=history(60, 900))
    assert [row["mean"] for row in site.results(*FIRST_DAY)] == [60]


def test_so_does_history_with_an_outage_and_a_wrong_time(clusters: Clusters) -> None:
    site = meters(clusters, 60, a=180, b=2700)
    header, *rows = history(60, 900).splitlines(keepends=True)
    unset_clock = "946684800,b,20\n"
    done = site.run("send", "-", stdin="".join([header, *rows[:10], *rows[1400:], unset_clock]))
    assert done.stdout.count("saved") == len(rows) - 1390


def test_coarse_history_is_not_weighted_file_by_file_either(clusters: Clusters) -> None:
    site = meters(clusters, 60, a=180, b=2700)
    header, *rows = history(HOUR, HOUR).splitlines(keepends=True)
    files = ["".join([header, *(row for row in rows if f",{name}," in row)]) for name in "ab"]
    for text in files:
        done = site.run("send", "-", stdin=text, check=False)
        assert done.returncode == 1 and "--hold 3600 " in done.stderr and site.results() == []
    for text in files:
        site.run("send", "-", "--hold", HOUR, stdin=text)
    assert [row["mean"] for row in site.results(*FIRST_DAY)] == [60]


def test_midnight_is_not_moved_into_the_day_before(clusters: Clusters) -> None:
    site = meters(clusters, HOUR, a=0)
    zone = ("--time-zone", "Asia/Kolkata")
    rows = "time,a\n" + "".join(f"2016-01-0{day} {hour:02}:00,{1 if hour else 10 * day}\n"
                                for day in (3, 4) for hour in range(24))
    done = site.run("send", "-", *zone, stdin=rows, check=False)
    assert done.returncode == 1 and "--leeway 1800" in done.stderr and site.results() == []
    site.run("send", "-", *zone, "--leeway", 1800, stdin=rows)
    assert [float(row["sum"]) for row in site.results("--window", "1d", *zone)] == [53, 63]
