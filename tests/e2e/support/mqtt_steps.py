"""Gateways that read a broker, and the values that count."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms, round_at
from harness import Cluster, wait_until
from site_steps import campus_of

SEGMENTS = {"s1": ["a", "moved"], "s2": ["b"]}


def two_segments(clusters: Clusters) -> Cluster:
    return clusters.up(campus_of(SEGMENTS, 500, group_by=["id"]), "--replicas", 1)


def launch(cleanup: ExitStack, site: Cluster, broker: Broker, name: str, words: str) -> Gateway:
    first, *rest = words.split()
    return Gateway(cleanup, site, *rest, "--mqtt", broker.url, "--topic", "site/+", "--lateness", 60,
                   "--spool", site.dir.parent / name, name=name, segment=first)


def start(cleanup: ExitStack, site: Cluster, broker: Broker, name: str, words: str) -> Gateway:
    return launch(cleanup, site, broker, name, words).ready()


def values(site: Cluster, sensor: str) -> list[float]:
    return [row["mean"] for row in site.results() if row["count"] and row["group"]["id"] == sensor]


def count(site: Cluster, broker: Broker, sensor: str, value: int) -> None:
    """Publishes an untimed value, and waits until it counts and its round is over."""
    broker.publish(f"site/{sensor}", value)
    await_count(site, sensor, value)


def await_count(site: Cluster, sensor: str, value: int) -> None:
    wait_until(lambda: value in values(site, sensor), f"{value} to count")
    last = round_at(site, now_ms())
    wait_until(lambda: round_at(site, now_ms()) > last + 1, "another round")


def count_arrived(site: Cluster, broker: Broker, gateway: Gateway, sensor: str, value: int) -> None:
    """The same for a sensor that has just come from another gateway, and may at first be refused for that."""
    def refusals() -> int:
        lines = gateway.verdict_file.read_text().splitlines()
        return sum(f'"{sensor}"' in line and "may have counted it" in line for line in lines)

    def counts() -> bool:
        before = refusals()
        broker.publish(f"site/{sensor}", value)
        wait_until(lambda: value in values(site, sensor) or refusals() > before, f"a verdict on {value}")
        return refusals() == before
    wait_until(counts, f"{value} to be taken")
    await_count(site, sensor, value)


def other_broker(cleanup: ExitStack, folder: Path) -> Broker:
    folder.mkdir()
    return Broker(cleanup, folder)
