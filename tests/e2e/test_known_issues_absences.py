"""Open faults in what a gateway makes of the time in which it heard nothing."""
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker
from harness import wait_until
from payload_harness import Site
from site_steps import await_round
from test_mqtt_moves import paused
from test_mqtt_other_sessions import other_broker
from test_queued_deaths import last_final_round
from test_sparkplug import EdgeNode, metric, payload


@pytest.mark.xfail(reason="only a new connection begins an absence", strict=False)
def test_a_will_that_waits_through_a_freeze_dates_from_its_start(cleanup: ExitStack, clusters: Clusters,
                                                                 broker: Broker) -> None:
    site = Site(cleanup, clusters, {"temperature": ["x"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--topic", "site/#")
    broker.publish("site/x", 21)
    wait_until(lambda: site.rounds("x"), "the value")
    with paused(site.gateway):
        broker.publish("site/x/availability", "offline")
        last = await_round(site.cluster, 10)
    assert last_final_round(site, "x", last) < last - 5


@pytest.mark.xfail(reason="another broker's absence dates from where the repeats stopped", strict=False)
def test_a_birth_at_another_broker_dates_the_absence_from_the_first_ones_silence(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    spare = other_broker(cleanup, tmp_path / "spare")
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.t"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mqtt", spare.url, "--sparkplug")
    EdgeNode(cleanup, broker, tmp_path).call("publishNodeBirth", payload(metric("t", 20)))
    await_round(site.cluster, 24)
    broker.process.send_signal(signal.SIGSTOP)
    cleanup.callback(broker.process.send_signal, signal.SIGCONT)
    cut = await_round(site.cluster, 16) - 16
    EdgeNode(cleanup, spare, tmp_path / "spare").call("publishNodeBirth", payload(metric("t", 80)))
    wait_until(lambda: not any(row["mean"] == 20 and row["round"] > cut + 2 for row in site.rows()),
               "the old value to leave the absence", 5)
