"""Open faults that count a reading without a timestamp twice at a new gateway."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Broker, Gateway
from harness import wait_until
from site_steps import await_round, campus_of, put
from test_mqtt_other_sessions import other_broker
from test_mqtt_sessions import count, count_arrived, start, two_segments, values
from test_untimed_retries import LINE, SENSORS, ask, await_answer, counted, serve


@pytest.mark.xfail(reason="only the lost spool knows of the unanswered write", strict=False)
def test_an_untimed_retry_counts_once_after_a_retirement(cleanup: ExitStack, clusters: Clusters,
                                                         tmp_path: Path) -> None:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    lost = serve(cleanup, site)
    with await_answer(ask(lost, LINE)):
        wait_until(lambda: values(site, "x"), "the first attempt to count")
        lost.crash()
    site.run("retire", "--segment", "s")
    successor = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "next", name="next", segment="s").ready()
    put(successor, witness=2)
    await_round(site, 2)
    successor.write(LINE)
    assert counted(site, successor) == {"x": [21]}


@pytest.mark.xfail(reason="a bridge's late copy looks like a new message", strict=False)
def test_a_new_gateway_behind_a_slow_bridge_counts_no_copy(cleanup: ExitStack, clusters: Clusters,
                                                           broker: Broker, tmp_path: Path) -> None:
    site, bridged = two_segments(clusters), other_broker(cleanup, tmp_path / "bridged")
    first = start(cleanup, site, broker, "first", "s1")
    count(site, broker, "a", 7)
    first.hand_over()
    successor = start(cleanup, site, bridged, "successor", "s1")
    count_arrived(site, bridged, successor, "moved", 1)
    bridged.publish("site/a", 7)  # The bridge's backlog.
    count(site, bridged, "moved", 2)
    assert values(site, "a") == [7]
