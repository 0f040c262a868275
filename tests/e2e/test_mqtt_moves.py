"""Sensors that move while their devices publish to a broker."""
import signal
from contextlib import ExitStack, contextmanager
from typing import Iterator

from conftest import Clusters
from gateway_harness import Broker, Gateway
from harness import Cluster, wait_until
from site_steps import apply, campus_of
from test_mqtt_sessions import count, start, two_segments, values

MOVED = campus_of({"s1": ["a"], "s2": ["b", "moved"]}, 500, group_by=["id"])


@contextmanager
def paused(gateway: Gateway) -> Iterator[None]:
    gateway.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        gateway.process.send_signal(signal.SIGCONT)


def count_some(site: Cluster, broker: Broker, sensor: str, value: int) -> None:
    """Publishes the value until it counts."""
    def counts() -> bool:
        broker.publish(f"site/{sensor}", value)
        return value in values(site, sensor)
    wait_until(counts, f"{value} to count")


def test_what_the_old_gateway_has_counted_does_not_count_at_a_new_one_that_lags(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = two_segments(clusters)
    start(cleanup, site, broker, "first", "s1")
    second = start(cleanup, site, broker, "second", "s2")
    count(site, broker, "b", 1)
    with paused(second):
        for value in range(2, 5):
            count(site, broker, "moved", value)
        apply(site, MOVED)
        count(site, broker, "a", 5)
    second.logged("version 2")
    count_some(site, broker, "moved", 7)
    assert [value for value in values(site, "moved") if value != 7] == [2, 3, 4]
