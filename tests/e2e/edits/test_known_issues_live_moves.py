"""Open faults of sensors that change their gateway with no failure."""
import threading
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Broker, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from mqtt_moves import MOVED
from mqtt_steps import SEGMENTS, start, two_segments, values
from site_steps import apply, await_round, campus_of, end, put


@pytest.mark.xfail(reason="the old gateway may get the edit before the new one")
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
    wait_until(lambda: values(site, "moved") == list(range(36)), "all readings", 5)


@pytest.mark.xfail(reason="the old gateway knows no name of a segment that it has lost")
def test_a_late_reading_counts_after_a_split(cleanup: ExitStack, clusters: Clusters) -> None:
    def run(name: str, *segments: str) -> Gateway:
        return serving(Gateway(cleanup, site, *segments[1:], *HTTP, "--spool", site.dir.parent / name,
                               name=name, segment=segments[0]))

    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    old = run("old", "s", "t")
    put(old, y=1)
    await_round(site, 2)
    line = f"y value=2 {now_ms()}"
    await_round(site, 2)
    put(old, y=3)
    end(old)
    assert 204 in [run("old", "s").write(line), run("new", "t").write(line)]
