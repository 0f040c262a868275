"""A broker brings messages that only an edit makes right, before the gateway has got that edit."""
import json
import threading
from contextlib import ExitStack, contextmanager
from typing import Iterator

from clusters import Clusters
from edit_harness import without_api
from gateway_harness import Broker, Gateway, now_ms, round_at
from harness import Cluster, Json, wait_until
from mqtt_moves import HELD, MOVED, await_end_of_hold, paused
from mqtt_steps import SEGMENTS, start, two_segments, values
from site_steps import apply, await_round, campus_of, final_rows, pause


@contextmanager
def unheard_edit(site: Cluster, campus: Json) -> Iterator[None]:
    """A gateway of the segment s that has no API cannot hear of this edit until the block ends."""
    site.fault("kill", "r-s")
    apply(site, campus)
    await_round(site, 2)
    yield
    site.fault("start", "r-s")


def walled_gateway(cleanup: ExitStack, site: Cluster, broker: Broker, is_silent: bool = False) -> Gateway:
    return Gateway(cleanup, without_api(cleanup, site, is_silent), "--mqtt", broker.url, "--verdicts", "all",
                   "--lateness", 2, "--spool", site.dir.parent / "spool", segment="s").ready()


def verdicts_of(gateway: Gateway, total: int) -> list[tuple[str, str]]:
    wait_until(lambda: len(gateway.verdicts()) >= total, f"{total} verdicts")
    return sorted((line["sensor"], line["verdict"]) for line in gateway.verdicts())


def test_each_reading_gets_one_verdict_by_the_campus_of_its_time(cleanup: ExitStack, clusters: Clusters,
                                                                 broker: Broker) -> None:
    site = clusters.up(campus_of({"s": ["d.old"], "t": ["other"]}), "--replicas", 1)
    gateway = walled_gateway(cleanup, site, broker)
    with unheard_edit(site, campus_of({"s": ["d.old", "d.new", "timed", "untimed", "bad"], "t": ["other"]})):
        broker.publish("grove/s/timed", f"1 {now_ms()}")
        broker.publish("grove/s/untimed", 2)
        broker.publish("grove/s/d", json.dumps({"old": 3, "new": 4, "battery": 5}))
        broker.publish("grove/s/bad", 1000)
        broker.publish("grove/s/stranger", 6)
    assert verdicts_of(gateway, 7) == [
        ("bad", "refused:out_of_range"), ("d.battery", "refused:unknown_sensor"), ("d.new", "saved"),
        ("d.old", "saved"), ("stranger", "refused:unknown_sensor"), ("timed", "saved"), ("untimed", "saved")]
    expected = {"timed": [1], "untimed": [2], "d.old": [3], "d.new": [4]}
    wait_until(lambda: {name: values(site, name) for name in expected} == expected, "each to count once")


def test_a_kept_value_is_held_until_its_device_dies(cleanup: ExitStack, clusters: Clusters,
                                                    broker: Broker) -> None:
    def campus(*names: str) -> Json:
        return campus_of({"s": ["x", *names], "t": ["other"]}, 100, HELD, grace_s=1)

    site = clusters.up(campus(), "--replicas", 1)
    walled_gateway(cleanup, site, broker)
    with unheard_edit(site, campus("lives", "dies")):
        for name in "lives", "dies":
            broker.publish(f"grove/s/{name}", f"1 {now_ms()}")
        await_round(site, 2)
        broker.publish("grove/s/dies/availability", "offline")
    wait_until(lambda: values(site, "dies"), "the value to count")
    await_end_of_hold(site, "dies")
    last = await_round(site, 1)
    assert final_rows(site, last - 1, last, "--tag", "id=lives")


def test_a_reading_under_the_new_topic_counts_before_the_edit_is_read(cleanup: ExitStack, clusters: Clusters,
                                                                      broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--verdicts", "all", segment="s*").ready()
    with paused(gateway):
        broker.publish("grove/s2/moved", f"2 {now_ms()}")
        apply(site, MOVED)
    wait_until(gateway.verdicts, "its verdict")
    assert gateway.verdicts()[0]["verdict"] == "saved"


def test_a_topic_of_another_segment_counts_only_if_an_edit_moves_the_sensor_there(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--verdicts", "all", segment="s*").fully_ready()
    with paused(gateway):
        broker.publish("grove/s2/a", f"2 {now_ms()}")
        apply(site, MOVED)
    assert verdicts_of(gateway, 1) == [("a", "refused:unknown_sensor")]


def test_a_move_between_running_gateways_drops_no_timed_reading(cleanup: ExitStack, clusters: Clusters,
                                                                broker: Broker) -> None:
    def move_to_and_fro() -> None:
        for campus in [MOVED, campus_of(SEGMENTS, 500)] * 2:
            await_round(site, 7)
            apply(site, campus)

    site = two_segments(clusters)
    for segment in "s1", "s2":
        start(cleanup, site, broker, segment, segment)
    mover = threading.Thread(target=move_to_and_fro)
    mover.start()
    cleanup.callback(mover.join)
    for value in range(36):
        await_round(site, 1)
        broker.publish("site/moved", f"{value} {now_ms()}")
    wait_until(lambda: values(site, "moved") == list(range(36)), "all readings")


def test_no_untimed_reading_waits_for_an_edit_that_a_silent_api_withholds(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    names = [f"n{index}" for index in range(25)]
    site = clusters.up(campus_of({"s": names}), "--replicas", 1)
    walled_gateway(cleanup, site, broker, is_silent=True)
    editor = threading.Thread(target=apply, args=(site, campus_of({"s": [*names, "new"]})))
    editor.start()
    cleanup.callback(editor.join)
    published_ms = {}
    for name in names:
        broker.publish(f"grove/s/{name}", 1)
        published_ms[name] = now_ms()
        pause(0.2)
    wait_until(lambda: all(values(site, name) for name in names), "the readings")
    rounds = {row["group"]["id"]: row["round"] for row in site.results() if row["count"]}
    assert max(rounds[name] - round_at(site, published_ms[name]) for name in names) < 10
