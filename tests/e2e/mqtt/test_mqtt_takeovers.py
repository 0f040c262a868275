"""Sensors pass between gateways under load, while the queues of both hold their messages."""
import json
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway
from harness import Cluster, wait_until
from mqtt_load import Load, load_campus, totals
from mqtt_moves import paused
from site_steps import apply, end


@dataclass
class Building:
    cleanup: ExitStack
    site: Cluster
    broker: Broker
    root: str = "site"

    def start(self, name: str, *words: str) -> Gateway:
        topic = ["--topic", "site/#"] * (self.root == "site")
        return Gateway(self.cleanup, self.site, *words[1:], "--mqtt", self.broker.url, *topic, "--verdicts",
                       "all", "--spool", self.site.dir.parent / name, name=name, segment=words[0]).ready()

    def load(self) -> Load:
        load = Load(self.cleanup, self.broker.port, self.root, ("untimed", "timed"))
        load.go_on()
        return load

    def saved(self) -> Counter[str]:
        files = self.site.dir.parent.glob("*.jsonl")
        lines = (json.loads(line) for file in files for line in file.read_text().split("\n")[:-1])
        return Counter(line["sensor"] for line in lines if line["verdict"] == "saved")

    def await_service(self, load: Load) -> None:
        first = load.steps
        wait_until(lambda: self.saved().keys() & {f"untimed.n.{step}" for step in range(first, load.steps)},
                   "a new untimed reading to count")

    def assert_none_counts_twice(self, load: Load) -> None:
        """And that all count from now on."""
        self.await_service(load)
        first = load.steps
        load.go_on()
        load.stop()
        latest = {f"{kind}.n.{step}" for kind in load.kinds for step in range(first, load.steps)}
        wait_until(lambda: latest <= self.saved().keys(), "the latest readings")
        saved = self.saved()
        assert [sensor for sensor, times in saved.items() if times > 1] == []
        assert sum(count for count, _, _ in totals(self.site).values()) == len(saved)


@pytest.fixture
def building(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> Building:
    return Building(cleanup, clusters.up(load_campus(), "--replicas", 1), broker)


def test_a_move_to_a_gateway_that_lags(building: Building) -> None:
    first, second = building.start("first", "s1"), building.start("second", "s2")
    with paused(second):
        load = building.load()
        apply(building.site, load_campus("s2"))
        first.logged("version 2")
    building.assert_none_counts_twice(load)


def test_a_merger_by_a_gateway_that_lags(building: Building) -> None:
    first = building.start("first", "s1")
    end(building.start("second", "s2"))
    second = building.start("second", "s1", "s2")
    load = building.load()
    with paused(second):
        load.go_on()
        first.hand_over()
    building.assert_none_counts_twice(load)


def test_a_merger_within_a_segment(building: Building) -> None:
    first = building.start("first", "s1", "--sensors", "*.n.*")
    second = building.start("second", "s1", "--sensors", "a")
    load = building.load()
    end(second)
    load.go_on()
    first.hand_over()
    building.start("second", "s1")
    building.assert_none_counts_twice(load)


@pytest.mark.parametrize("root", ["site", "grove/s1"])
def test_a_split_that_returns_to_an_old_queue(building: Building, root: str) -> None:
    building.root = root
    first = building.start("first", "s1")
    load = building.load()
    first.hand_over()
    second = building.start("second", "s1", "s2")
    building.await_service(load)
    second.hand_over()
    building.start("first", "s1")
    building.assert_none_counts_twice(load)


@pytest.mark.parametrize("stands_by", [True, False], ids=["beside the other", "after the other"])
def test_a_new_spool_that_finds_an_old_queue(building: Building, stands_by: bool) -> None:
    first = building.start("first", "s1")
    first.hand_over()
    second = building.start("second", "s1", "s2")
    load = building.load()
    first.command[-1] = building.site.dir.parent / "new"
    if stands_by:
        first.start()
        first.logged("standing by, since another gateway")
    second.hand_over()
    if not stands_by:
        first.start()
    building.assert_none_counts_twice(load)
