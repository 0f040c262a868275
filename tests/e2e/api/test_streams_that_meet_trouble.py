"""Streams of results beside damage, retention and withdrawn repeats."""
import json
import signal
import time
from contextlib import ExitStack
from typing import Callable, Iterable

import pytest

from api_calls import events, request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from grove_client import GroveError, Query, Reader
from harness import Json, wait_until
from running_command import follow, open_stream
from site_steps import campus_of, put
from troubled_streams import LONG_AGO, ROUNDS, SENSORS, is_dropped, with_damaged_block


def test_following_tells_of_a_lost_block(cleanup: ExitStack, clusters: Clusters) -> None:
    follower = follow(cleanup, with_damaged_block(clusters, 1), "--group-by", "")
    wait_until(lambda: "damaged" in follower.errors(), "word of the damage", 15)


def test_python_tells_of_a_lost_block(clusters: Clusters) -> None:
    with pytest.raises(GroveError, match="damaged"):
        list(Reader.of(with_damaged_block(clusters, 1).dir).follow(Query(group_by="")))


def test_python_follows_on_at_a_sound_replica(clusters: Clusters) -> None:
    reader = Reader.of(with_damaged_block(clusters, 3).dir)
    updates = reader.follow(Query(to_round=ROUNDS, group_by=""), patience_s=15)
    counts = [row.count for update in updates for row in update.rows if row.status == "final"]
    assert sum(counts) == ROUNDS * len(SENSORS)


def test_local_hours_of_a_half_hour_zone_start_at_what_is_kept(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    hour = 1200
    campus = campus_of({"a": ["x"]}, 3000, origin=LONG_AGO, retention_s=8, minute_retention_s=8)
    campus["segments"][0]["tags"] = {"time_zone": "Asia/Kolkata"}
    site = clusters.up(campus, "--replicas", 1)
    site.send((number, "x", 1) for number in range(24 * hour))
    wait_until(lambda: is_dropped(site, f"from={23 * hour}&window=1m"), "the minutes to go")
    assert not is_dropped(site, "window=1h&hours=09:00-17:00")
    list(Reader.of(site.dir).follow(Query(window="1h", hours="09:00-17:00", to_round=24 * hour)))
    follower = follow(cleanup, site, "--final", "--window", "1h", "--hours", "09:00-17:00")
    site.send((number, "x", 1) for number in range(24 * hour, 48 * hour))
    wait_until(lambda: sum(row["count"] for row in follower.rows()) >= 8 * hour, "the second day's rows")


def test_complete_rows_resume_after_their_site_was_away_for_longer_than_the_retention(
        cleanup: ExitStack, clusters: Clusters) -> None:
    def rounds() -> list[int]:
        return [row["round"] for row in follower.rows()]

    campus = campus_of({"a": ["x", "y"], "b": ["away"]}, 1000, origin=LONG_AGO, retention_s=10, grace_s=3600)
    site = clusters.up(campus, "--replicas", 1)
    follower, sender = follow(cleanup, site, "--complete", "--tag", "id=away"), open_stream(cleanup, site)
    sender.write(*(f"{number},away,1" for number in range(10)))
    wait_until(lambda: 8 in rounds(), "the first rows")
    sender.process.send_signal(signal.SIGSTOP)
    cleanup.callback(sender.process.send_signal, signal.SIGCONT)
    site.send((number, name, 1) for number in range(300) for name in "xy")
    wait_until(lambda: is_dropped(site, "from=200&to=201"), "the rounds to go")
    site.fault("kill", "collector-1")
    site.fault("start", "collector-1")
    sender.process.send_signal(signal.SIGCONT)
    site.send((number, name, 1) for number in range(300, 310) for name in "xy")
    sender.write(*(f"{number},away,1" for number in range(300, 310)))
    sender.finish()
    wait_until(lambda: 309 in rounds() or follower.has_ended(), "the last row")
    assert rounds()[-10:] == list(range(300, 310)), follower.errors()


def test_a_stream_withdraws_the_repeats_that_a_late_bad_value_ends(cleanup: ExitStack,
                                                                   clusters: Clusters) -> None:
    def repeats(rows: Iterable[Json]) -> set[int]:
        return {row["round"] for row in rows if row["sum"] == "7.00"}

    def read_until(is_done: Callable[[], bool]) -> None:
        deadline = time.monotonic() + 30
        while not is_done():
            assert time.monotonic() < deadline
            if (data := next(stream).get("data", "")).startswith("["):
                newest.update({row["round"]: row for row in json.loads(data)})

    site = clusters.up(campus_of({"a": ["x"]}, 25, {"hold_s": 60}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 10, segment="a"))
    stream = events(cleanup.enter_context(request(f"{site.api_urls()[0]}/v1/events?from=0")))
    newest: dict[int, Json] = {}
    start_ms = now_ms() + 200
    assert gateway.write(f"x value=7 {start_ms}") == 204
    read_until(lambda: len(repeats(newest.values())) > 160)
    gateway.write(f"x value=-5 {start_ms + 100}")
    put(gateway, x=8)
    read_until(lambda: any(row["status"] == "final" and row["sum"] == "8.00" for row in newest.values()))
    assert repeats(newest.values()) == repeats(site.results("--final"))


def test_a_resumed_stream_withdraws_what_ended_while_it_was_away(cleanup: ExitStack,
                                                                 clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"]}, 25, {"hold_s": 60}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 60, segment="a"))
    start_ms = now_ms() + 200
    assert gateway.write(f"x value=7 {start_ms}") == 204
    counts: dict[int, int] = {}
    for update in Reader.of(site.dir).follow():
        counts.update({row.round: row.count for row in update.rows})
        if sum(counts.values()) > 20:
            break
    gateway.write(f"x value=-5 {start_ms + 100}")
    wait_until(lambda: sum(row["count"] for row in site.results()) < 10, "the repeats to go")
    for update in Reader.of(site.dir).follow(Query(from_round=update.position)):
        counts.update({row.round: row.count for row in update.rows})
        if sum(counts.values()) < 10:
            break


def test_a_resumed_stream_has_no_rows_for_the_gaps_between_its_open_rounds(clusters: Clusters) -> None:
    def read(position: str) -> tuple[set[int], str]:
        rounds: set[int] = set()
        for update in Reader.of(site.dir).follow(Query(from_round=position)):
            rounds |= {row.round for row in update.rows}
            if sent[-1] in rounds:
                break
        return rounds, str(update.position)

    sent = range(0, 2000, 100)
    campus = campus_of({"a": ["x"], "b": ["away"]}, 1000, origin=LONG_AGO, grace_s=3600)
    site = clusters.up(campus, "--replicas", 1)
    site.send((number, "x", 1) for number in sent)
    assert read(read("0")[1])[0] == set(sent)
