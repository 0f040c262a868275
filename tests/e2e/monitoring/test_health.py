"""Silence, absent gateways and link use, as the status and the metrics tell them."""
import re
import time
from contextlib import ExitStack
from typing import Optional

import pytest

from api_calls import get_json, get_text
from clusters import Clusters
from gateway_harness import HTTP, Gateway, spawn
from harness import GROVE, Cluster, Json, small_campus, wait_until


def metric(url: str, name: str, label: str = "") -> Optional[float]:
    pattern = rf"^{name}(?:{{[^}}]*{re.escape(label)}[^}}]*}})? (\S+)$"
    found = re.search(pattern, get_text(f"{url}/metrics"), re.MULTILINE)
    return float(found[1]) if found else None


def silent(cluster: Cluster) -> list[str]:
    return list(cluster.status()["sensors"]["silent"]["names"])


def test_a_killed_load_is_silent_on_every_replica(cluster: Cluster, cleanup: ExitStack) -> None:
    load = spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet"])
    wait_until(lambda: cluster.status()["rounds"]["final_below"] > 200, "some seconds of readings")
    assert "Problems  None." in cluster.run("status").stdout
    load.kill()
    wait_until(lambda: "Every sensor is silent: the last reading came 1" in cluster.run("status").stdout,
               "the silence")
    for url in cluster.api_urls():
        wait_until(lambda: metric(url, "grove_sensors_silent") == 6, "the silence in the metrics")
        assert all(row["age_s"] >= 9 and row["silent"] == 2 for row in get_json(f"{url}/v1/ages")["ages"])
    before = get_json(f"{url}/v1/silent")
    cluster.down()
    cluster.up()
    url = cluster.api_urls()[0]
    cluster.final_results(200)
    wait_until(lambda: get_json(f"{url}/v1/silent") == before, "the same times after a restart")
    listed = get_text(f"{url}/v1/silent?search=BUS2+t.1&format=csv").splitlines()
    assert len(listed) == 2 and listed[1].startswith("f2-t.1,bus2,temperature,20")


def test_a_device_is_judged_by_its_own_habit(site: Cluster, cleanup: ExitStack) -> None:
    """f1-t.0 stops reporting several times a second, while f1-t.1 goes on with its longer gaps."""
    gateway = Gateway(cleanup, site, *HTTP).ready()
    assert gateway.write("f1-t.1 value=30") == 204
    for _ in range(24):
        assert gateway.write("f1-t.0 value=20") == 204
        time.sleep(0.5)
    assert silent(site) == []
    assert gateway.write("f1-t.0 value=20", "f1-t.1 value=30") == 204
    assert wait_until(lambda: silent(site), "the quick device to be missed") == ["f1-t.0"]
    status = site.status()
    assert status["problems"] == ["1 sensor silent: f1-t.0."]
    assert "stays open for late readings of bus1" in status["rounds"]["why_not_final"]


def test_slow_rounds_stay_healthy(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "round_ms": 900_000}, "--replicas", 1)
    cluster.send_and_check(range(1))
    url = cluster.api_urls()[0]
    wait_until(lambda: (cluster.status()["sensors"]["age_s"] or 0) > 12, "longer than quick rounds get")
    assert cluster.status()["problems"] == []
    assert metric(url, "grove_absent_seconds") is None
    assert metric(url, "grove_mean", 'tag_floor="1"') == 0.5


def test_an_absent_gateway_is_named_while_others_stay_live(clusters: Clusters, cleanup: ExitStack) -> None:
    cluster = clusters.up(small_campus(floors=2), "--replicas", 1)
    url = cluster.api_urls()[0]
    gateway = Gateway(cleanup, cluster, *HTTP).ready()
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--plausible", "--share", 1, 2])
    assert gateway.write("f1-t.0 value=20") == 204
    wait_until(lambda: metric(url, "grove_mean", 'tag_floor="1"') == 20, "the provisional mean")
    gateway.crash()

    absent = wait_until(lambda: cluster.status()["rounds"]["absent"], "the gateway to be missed", 60)
    assert [(one["segment"], one["gateway"], one["sensors"]) for one in absent] == [("bus1", True, 2)]
    text = cluster.run("status").stdout
    assert f"Rounds wait for the gateway of bus1, absent since {absent[0]['since']}" in text
    assert "that its gateway has acknowledged and not delivered" in text
    assert cluster.status()["rounds"]["arriving_per_s"] > 0
    assert (metric(url, "grove_absent_seconds", 'segment="bus1"') or 0) >= 10
    assert metric(url, "grove_provisional", 'tag_floor="2"') == 1
    assert metric(url, "grove_complete", 'tag_floor="1"') == 0
    assert (metric(url, "grove_readings", 'tag_floor="2"') or 0) > 200

    assert "retire all of them or none" in cluster.run("retire", "f1-t.1", check=False).stderr
    assert absent[0]["retiring"] in cluster.run("retire", "--segment", "bus1", "--dry-run").stdout
    assert cluster.status()["rounds"]["absent"] == absent
    assert absent[0]["retiring"] in cluster.run("retire", "--segment", "bus1").stdout
    wait_until(lambda: cluster.status()["rounds"]["final_below"] > absent[0]["first_open_round"] + 200,
               "final rounds")
    assert cluster.status()["rounds"]["absent"] == []


@pytest.mark.parametrize("thin", ["links", "segments"])
def test_full_links_are_measured_on_every_replica(clusters: Clusters, cleanup: ExitStack, thin: str) -> None:
    campus = small_campus()
    for link in campus[thin]:
        link["mbps"] = 0.1
    cluster = clusters.up(campus)
    load = spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--rate", "max"])

    def is_full(status: Json) -> bool:
        links, rounds = status["links"], status["rounds"]
        busiest = links["busiest"] if thin == "links" else [links["busiest_segment"]]
        return bool(links["highest_load"] > 0.7 and busiest[0]["load"] > 0.7 and rounds["filling_per_s"]
                    and 0.8 < rounds["filling_per_s"] / rounds["arriving_per_s"] < 2)

    for url in cluster.api_urls():
        wait_until(lambda: is_full(get_json(f"{url}/v1/status")), "a full link", timeout_s=60)
    assert re.search(r"use \S+% of the busiest link; about \d+ would fill", cluster.run("status").stdout)
    load.kill()
    wait_until(lambda: (metric(url, "grove_link_load_max_ratio") or 0) < 0.1, "idle links", timeout_s=60)


def test_every_replica_knows_the_campus_once_a_lab_is_up(cluster: Cluster) -> None:
    for _ in range(8):
        assert all("campus" in get_json(f"{url}/v1/status") for url in cluster.api_urls())
        cluster.down()
        cluster.up()
