"""A stream goes on through a restore and misses no row, or ends since the restore has changed its rows."""
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Optional

import pytest

from api_calls import following, request
from browser_harness import send_floors
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from gateway_steps import serving
from grove_client import GroveError, Query, Reader
from harness import Cluster, Json, wait_until
from plain_restores import restore
from running_command import follow
from site_steps import apply, campus_of, put
from tenants import add_token, tenants


def campus_with(*names: str) -> Json:
    """Its rounds are long past, so only readings move them on."""
    campus = campus_of({"a": ["other"], "b": list(names)}, origin="2016-01-01T00:00:00Z")
    for segment, tenant in zip(campus["segments"], ["rival", "acme"]):
        segment["tags"] = {"tenant": tenant}
    return campus


def send(site: Cluster, rounds: range, *names: str) -> None:
    site.send((number, name, 1) for number in rounds for name in ["other", *names])


class Follower:
    """Each read is a new stream, which goes on from the last one's id."""

    def __init__(self, site: Cluster, is_limited: bool) -> None:
        self.reader = Reader(site.api_urls(), token=add_token(site)) if is_limited else Reader.of(site.dir)
        self.position = "0"

    def read_until(self, name: str, last: int) -> dict[str, list[int]]:
        rounds: dict[str, list[int]] = {}
        for update in self.reader.follow(Query(complete_only=True, from_round=self.position), patience_s=60):
            self.position = str(update.position)
            for row in update.rows:
                if row.count and row.group["id"] != "other":
                    rounds.setdefault(row.group["id"], []).append(row.round)
            if last in rounds.get(name, []):
                break
        return rounds


@pytest.mark.parametrize("is_limited", [False, True], ids=["whole", "limited"])
@pytest.mark.parametrize("undone", [[], ["old"], ["old", "older"]], ids=["added", "id reused", "fewer"])
def test_a_series_that_is_added_after_a_restore_comes_from_its_first_row(
        clusters: Clusters, tmp_path: Path, undone: list[str], is_limited: bool) -> None:
    site = clusters.up(campus_with("x"), "--replicas", 1)
    follower = Follower(site, is_limited)
    send(site, range(5), "x")
    site.run("backup", tmp_path / "backup")
    if undone:
        apply(site, campus_with("x", *undone))
    send(site, range(5, 20), "x", *undone)
    site.final_results(19)
    assert follower.read_until("x", 19)["x"] == list(range(20))

    restore(site, tmp_path / "backup")
    apply(site, campus_with("x", "new"))
    if is_limited:
        site.run("token", "resume")
    send(site, range(5, 25), "x", "new")
    site.final_results(24)
    assert follower.read_until("x", 24) == {"x": list(range(20, 25)), "new": list(range(5, 25))}


def test_a_series_that_is_undone_and_added_again_has_each_row_once(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    def sums() -> list[tuple[str, float]]:
        return sorted((row["group"]["id"], float(row["sum"])) for row in rows if row["count"])

    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    quick = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="a"))
    serving(Gateway(cleanup, site, *HTTP, "--lateness", 10, name="slow", segment="b"))
    rows = cleanup.enter_context(following(site, "--complete"))
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"a": ["x", "new"], "b": ["y", "late"]}))
    put(quick, new=1)
    wait_until(lambda: sums() == [("new", 1)], "the new series' row")
    position = next(Reader.of(site.dir).follow(Query(complete_only=True))).position

    restore(site, tmp_path / "backup")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    with request(f"{site.api_urls()[0]}/v1/events?complete=true&from={position}") as answer:
        assert answer.status == 200
    site.run("apply", site.campus_file)
    put(quick, new=2)
    wait_until(lambda: ("new", 2) in sums(), "its row after the restore", 90)
    assert sums() == [("new", 1), ("new", 2)]


@pytest.mark.parametrize("is_limited", [False, True], ids=["whole", "limited"])
def test_a_stream_goes_on_from_the_id_of_an_earlier_release(clusters: Clusters, is_limited: bool) -> None:
    site = clusters.up(campus_with("x", "y"), "--replicas", 1)
    follower = Follower(site, is_limited)
    # Only y had come, up to round 3.
    follower.position = "3.AgABAAEABgIAAQABAAIBAg.2-34afb642" if is_limited else "3.AgABAAEABgIAAQABAAIBBA"
    send(site, range(5), "x", "y")
    site.final_results(4)
    assert follower.read_until("x", 4) == {"x": [0, 1, 2, 3, 4], "y": [3, 4]}


def test_complete_rows_miss_none_after_a_restore_has_undone_many_edits(clusters: Clusters,
                                                                       tmp_path: Path) -> None:
    site = clusters.up(campus_with("x"), "--replicas", 1)
    follower = Follower(site, is_limited=False)
    send(site, range(5), "x")
    site.run("backup", tmp_path / "backup")
    numbered = (site.dir / "campus.numbered").read_bytes()
    names = ["x"]
    for number in range(5, 25):
        names.append(f"old{number}")
        apply(site, campus_with(*names))
        send(site, range(number, number + 1), *names)
    site.final_results(24)
    assert follower.read_until("x", 24)["x"] == list(range(25))

    (site.dir / "campus.numbered").write_bytes(numbered)  # The directory is from a backup too.
    restore(site, tmp_path / "backup")
    apply(site, campus_with("x", "new"))
    send(site, range(5, 30), "x", "new")
    site.final_results(29)
    assert follower.read_until("x", 29)["new"] == list(range(5, 30))


@pytest.mark.parametrize("options", [[], ["--complete"], ["--window", "2s"]],
                         ids=["rounds", "complete", "windows"])
@pytest.mark.parametrize("value", [1, 2], ids=["same", "changed"])
def test_a_stream_ends_only_if_a_restore_has_changed_its_rows(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, options: list[str], value: int) -> None:
    def count() -> int:
        return sum(row["count"] for row in follower.rows() if row["status"] == "final" or is_complete)

    is_complete = "--complete" in options
    site = clusters.up({**campus_with("x"), "round_ms": 1000}, "--replicas", 1)
    follower = follow(cleanup, site, "--tag", "id=x", *options)
    send(site, range(20), "x")
    site.final_results(19)
    site.run("backup", tmp_path / "backup")
    send(site, range(20, 30), "x")
    wait_until(lambda: count() == 30, "the rows")
    restore(site, tmp_path / "backup")
    site.send((number, name, value if number == 21 else 1)
              for number in range(20, 40) for name in ["other", "x"])
    if value == 1:
        wait_until(lambda: count() >= 40, "the later rows")
        assert count() == 40 and not follower.has_ended()
    else:
        wait_until(follower.has_ended, "the stream's end")
        assert "has changed rows that this stream has sent: drop those from round 20" in follower.errors()


def test_a_position_tells_of_rows_that_a_second_restore_has_changed(clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    site = clusters.up(campus_with("x"), "--replicas", 1)
    for name, rounds in ("older", range(5)), ("newer", range(5, 10)):
        send(site, rounds, "x")
        site.final_results(rounds[-1])
        site.run("backup", tmp_path / name)
    restore(site, tmp_path / "older")
    site.send((number, name, 2) for number in range(5, 10) for name in ["other", "x"])
    *_, last = Reader.of(site.dir).follow(Query(to_round=10))
    restore(site, tmp_path / "newer")
    with pytest.raises(GroveError, match="a restore has changed"), pytest.warns(match="A restore took"):
        list(Reader.of(site.dir).follow(Query(from_round=last.position, to_round=10)))


@pytest.mark.filterwarnings("ignore:A restore took")
def test_a_change_of_tags_before_the_backup_ends_no_stream(clusters: Clusters, tmp_path: Path) -> None:
    def read_on(position: str, end: int) -> str:
        *_, last = Reader.of(site.dir).follow(Query(from_round=position, to_round=end, group_by="tenant"))
        return str(last.position)

    site = clusters.up(tenants("X", "Y"), "--replicas", 1)
    send_floors(site, range(100), [1, 2])
    position = read_on("0", 100)
    apply(site, tenants("X", "X"))
    send_floors(site, range(100, 102), [1, 2])
    site.final_results(101)
    site.run("backup", tmp_path / "backup")
    send_floors(site, range(102, 200), [1, 2])
    position = read_on(position, 200)
    restore(site, tmp_path / "backup")
    send_floors(site, range(102, 210), [1, 2])
    assert read_on(position, 210).startswith("210:")


@pytest.mark.parametrize("is_full", [False, True], ids=["with room", "full disks"])
def test_the_first_answer_after_a_restore_knows_of_it(
        small_disk: Path, clusters: Clusters, tmp_path: Path, is_full: bool) -> None:
    def first_answer(url: str) -> tuple[int, str]:
        def ask() -> Optional[tuple[int, str]]:
            with suppress(OSError), request(f"{url}/v1/events?complete=true&to=5&from={position}") as answer:
                if answer.status != 503:
                    return answer.status, answer.readline().decode()
            return None
        found: tuple[int, str] = wait_until(ask, "an answer")
        return found

    site = clusters.up(campus_with("x"), "--replicas", 3, "--data-root", small_disk)
    send(site, range(5), "x")
    site.final_results(4)
    site.run("backup", tmp_path / "backup")
    apply(site, campus_with("x", "undone"))
    send(site, range(5, 10), "x", "undone")
    follower = Follower(site, is_limited=False)
    follower.read_until("undone", 9)
    position = follower.position

    replicas = [f"collector-{number}" for number in (1, 2, 3)]
    for replica in replicas:
        site.fault("kill", replica)
    site.run("restore", tmp_path / "backup")
    if is_full:
        (small_disk / "filler").write_bytes(bytes(shutil.disk_usage(small_disk).free - (256 << 10)))
    with ThreadPoolExecutor() as pool:
        answers = pool.map(first_answer, site.api_urls())  # They wait at the replicas for a leader.
        for replica in replicas:
            site.fault("start", replica)
        for status, text in answers:
            assert status == 200 and "failure" not in text, text
