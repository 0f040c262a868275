"""Sparkplug data that waits at the broker while a gateway's last host leaves, and another comes."""
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, now_ms
from gateway_steps import ALIASES, apart, apply, pair, total
from harness import wait_until
from site_steps import await_round
from sparkplug_nodes import AHU_DATA, EdgeNode, aliased, payload

NAMES = [name for name, _ in ALIASES]


class Site:
    """Both hosts have the node's births, in which each value is its alias."""

    def __init__(self, cleanup: ExitStack, clusters: Clusters, broker: Broker, folder: Path) -> None:
        self.campus = apart()
        self.campus["segments"][1]["sensors"] += [
            {"name": f"plant.edge.ahu.{name}", "metric": "temperature"} for name in NAMES]
        self.cluster = clusters.up(self.campus, "--replicas", 1)
        self.first, self.twin = pair(cleanup, self.cluster, "--mqtt", broker.url, "--sparkplug",
                                     segment="bus*")
        self.first.fully_ready()
        self.node = EdgeNode(cleanup, broker, folder)
        self.be_born(NAMES)
        self.await_total(3)

    def be_born(self, names: list[str]) -> None:
        self.node.call("publishBare", "spBv1.0/plant/NBIRTH/edge", payload(), 1)
        born = [{"name": name, "alias": alias, "datatype": 9, "floatValue": alias}
                for alias, name in enumerate(names, 1)]
        self.node.call("publishBare", "spBv1.0/plant/DBIRTH/edge/ahu", payload(*born), 1)

    def publish(self, alias: int, value: int) -> None:
        self.node.call("publishBare", AHU_DATA, aliased(alias, value, now_ms() + 1000), 1)

    def await_total(self, wanted: int) -> None:
        wait_until(lambda: total(self.cluster) == wanted, f"a total of {wanted}")


@pytest.fixture
def site(cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> Site:
    return Site(cleanup, clusters, broker, tmp_path)


@pytest.mark.parametrize("successor", ["paused", "dead"])
def test_births_reach_a_successor(site: Site, successor: str) -> None:
    birth_rounds = {row["round"] for row in site.cluster.results() if row["count"]}
    if successor == "paused":
        site.twin.process.send_signal(signal.SIGSTOP)
        site.first.process.terminate()
    else:
        site.twin.crash()
        site.first.process.send_signal(signal.SIGUSR1)
    assert site.first.process.wait(30) == 0
    segments = site.campus["segments"]
    segments[1]["sensors"] += segments[0]["sensors"]
    segments[0]["sensors"] = []
    apply(site.cluster, site.campus)
    site.publish(1, 10)
    site.publish(2, 20)
    site.twin.process.send_signal(signal.SIGCONT) if successor == "paused" else site.twin.start()
    assert site.twin.tally(2, birth_rounds) == {"saved": 2}


def test_an_old_copys_births_describe_nothing_once_the_other_host_has_read_on(site: Site) -> None:
    site.twin.crash()
    await_round(site.cluster, 2)
    site.be_born(NAMES[::-1])  # The sequence fits the old births too.
    site.await_total(6)
    site.first.hand_over()
    site.publish(1, 10)
    site.twin.start()
    assert site.twin.tally(1) == {"refused:malformed": 1}
    assert total(site.cluster) == 6


def test_the_last_host_has_new_births_queued_for_whoever_comes_next(site: Site) -> None:
    site.twin.crash()
    site.publish(1, 100)
    site.await_total(103)
    requests = len(site.node.commands())
    site.first.hand_over()
    site.node.await_request(requests)
    await_round(site.cluster, 60)  # The new birth is past the rounds that the first has sealed.
    site.be_born(NAMES[::-1])
    site.publish(1, 10)
    site.twin.start()
    site.await_total(116)
