"""Each kind of edit, against a gateway that is running, stopped or cut off."""
from collections import Counter
from contextlib import ExitStack
from typing import Iterator

import pytest

from clusters import Clusters
from edit_harness import acknowledge, install, one_segment, remote_gateway
from gateway_harness import HTTP, QUICK, Gateway, counted, now_ms, round_at
from harness import Cluster, Json, small_campus, wait_until
from site_steps import apply, campus_of, final_rows, present, put

STATES = ["running", "stopped", "cut off"]


def edits(campus: Json) -> Iterator[str]:
    """Changes `campus` at each step. The sensor "probe" is in service after each."""
    metric, (first, second) = campus["metrics"][0], campus["segments"]
    probe = first["sensors"][-1]
    metric["max"] = 500
    yield "range"
    metric["resolution"] = 0.1
    yield "resolution"
    metric["extremes"] = True
    yield "extremes"
    probe["tags"] = {"floor": "9"}
    yield "tag"
    second["sensors"].append(first["sensors"].pop())
    yield "segment"
    second["sensors"][0]["count"] -= 1
    yield "removal"
    second["sensors"][0]["count"] += 1
    yield "return"


def interrupt(site: Cluster, gateway: Gateway, state: str) -> None:
    if state == "stopped":
        gateway.crash()
    if state == "cut off":
        site.fault("kill", "f1")


def resume(site: Cluster, gateway: Gateway, state: str) -> None:
    if state == "stopped":
        gateway.start()
    if state == "cut off":
        site.fault("start", "f1")


@pytest.mark.parametrize("state", STATES)
def test_what_was_acknowledged_counts_once(cleanup: ExitStack, clusters: Clusters, state: str) -> None:
    campus = small_campus(floors=2)
    for segment in campus["segments"]:
        segment["relays"] = ["f1"]
    campus["segments"][0]["sensors"].append({"name": "probe", "metric": "temperature"})
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 60, segment="bus*").fully_ready()
    rounds: list[int] = []
    acknowledged_in_cuts = 0

    def next_line() -> str:
        unix_ms = wait_until(lambda: round_at(site, now := now_ms()) not in rounds and now, "a new round")
        rounds.append(round_at(site, unix_ms))
        return f"probe value=1 {unix_ms}"

    def is_acknowledged(line: str) -> bool:
        status = gateway.write(line)
        assert status in (204, 503)
        return status == 204

    def deliver(line: str) -> None:
        wait_until(lambda: is_acknowledged(line), "an acknowledgment")

    deliver(next_line())
    for kind in edits(campus):
        interrupt(site, gateway, state)
        line = next_line()
        if state == "running":
            deliver(line)
        # A cut may fall between the last edit's two leases, and then the answer is 503.
        acknowledged_in_cuts += state == "cut off" and is_acknowledged(line)
        apply(site, campus)
        resume(site, gateway, state)
        deliver(line)
        deliver(next_line())
        wait_until(lambda: sum(row["count"] for row in site.results()) >= len(rounds), f"results ({kind})")
    gateway.hand_over()
    counts: Counter[int] = Counter()
    for row in site.final_results(rounds[-1]):
        counts[row["round"]] += row["count"]
        assert float(row["sum"]) == row["count"]
    assert +counts == Counter(rounds)
    assert acknowledged_in_cuts > 0 or state != "cut off"


@pytest.mark.parametrize("state", STATES)
def test_a_gateway_goes_to_its_new_relay_once_its_bundle_is_installed(
    cleanup: ExitStack, clusters: Clusters, state: str
) -> None:
    site = clusters.up(one_segment("f1"), "--replicas", 1)
    gateway = remote_gateway(cleanup, site)
    acknowledge(gateway, "f1-t.0")
    interrupt(site, gateway, state)
    apply(site, one_segment("f2"))
    install(site)
    if state == "stopped":
        gateway.start()
    acknowledge(gateway, "f1-t.1")
    wait_until(lambda: sum(row["count"] for row in site.results()) >= 2, "the results")
    wait_until(lambda: any(line["sensor"] == "f1-t.1" for line in gateway.verdicts()), "the verdict")
    assert counted(site, gateway) == (2, 2)


def test_a_gateway_starts_again_after_an_edit_has_emptied_a_segment(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, *QUICK, "b", segment="a").ready()
    site.fault("kill", "r-a")
    put(gateway, x=1, y=2)
    gateway.crash()
    apply(site, campus_of({"a": [], "b": ["x", "y"]}))
    site.fault("start", "r-a")
    gateway.start()
    rows = final_rows(site, 0, present(site) + 1)
    assert {row["group"]["id"]: row["sum"] for row in rows} == {"x": "1.00", "y": "2.00"}
