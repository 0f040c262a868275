"""A sensor that moves and the sensors of its new segment cost each other nothing."""
import signal
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from grove_client import Sender
from harness import Json, wait_until
from held_sensors import HELD
from site_steps import apply, await_round, campus_of, present


@pytest.mark.parametrize("metric", [{}, HELD], ids=["plain", "held"])
def test_full_rows_ahead_of_the_clock_stay_open_to_a_moved_sensor(clusters: Clusters, cleanup: ExitStack,
                                                                  metric: Json) -> None:
    def campus(segments: dict[str, list[str]]) -> Json:
        document = campus_of(segments, 1000)
        for segment in document["segments"]:
            for sensor in segment["sensors"]:
                sensor.update(metric if sensor["name"] == "x" else {})
        return document

    site = clusters.up(campus({"a": ["k", "x"], "b": ["y"]}), "--replicas", 1)
    Gateway(cleanup, site, *HTTP, name="source", segment="a").ready()
    target = Gateway(cleanup, site, *HTTP, name="target", segment="b").ready()
    start = now_ms()
    # Those from before the lease are refused, so that it has no empty round.
    assert target.write(*(f"y value=1 {start + 1000 * step}" for step in range(-120, 58))) in (204, 400)
    apply(site, campus({"a": ["k"], "b": ["y", "x"]}))
    target.logged("granted 2 sensors")
    time_ms = max(now_ms() + 3000, start + 50_000)
    assert target.write(f"x value=7 {time_ms}") == 204
    first = round_at(site, time_ms)
    options = "--from", first, "--to", first + 1, "--tag", "id=x"
    apply(site, campus({"a": ["k"], "b": ["y", "x", "z"]}))
    target.process.send_signal(signal.SIGUSR1)  # That sends it early.
    wait_until(lambda: [row["mean"] for row in site.results(*options)] == [7], "the reading")


def test_a_neighbour_that_starts_ahead_closes_no_round_to_a_moved_sensor(clusters: Clusters,
                                                                         cleanup: ExitStack) -> None:
    campus = campus_of({"a": ["k", "x"], "c": ["early"]})
    site = clusters.up(campus, "--replicas", 1)
    Gateway(cleanup, site, *HTTP, name="source", segment="a").ready()
    sender = Sender(site.dir, ["early"])
    cleanup.callback(sender.abandon)
    for number in range(present(site), present(site) + 500):
        sender.send(number, [1])
    sender.flush(30)
    segments = campus["segments"]
    segments.append({**segments[1], "name": "b", "sensors": [{"name": "y", "metric": "t"}]})
    segments[2]["sensors"][0]["tags"] = {"id": "y"}
    apply(site, campus)
    target = Gateway(cleanup, site, *HTTP, name="target", segment="b").ready()
    segments[2]["sensors"].append(segments[0]["sensors"].pop())
    apply(site, campus)
    target.logged("granted 2 sensors")
    await_round(site, 15)
    assert target.write(f"x value=1 {now_ms()}") == 204
