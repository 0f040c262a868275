"""Totals, peaks and increases on real processes, against sums made here from the readings themselves."""
import csv
import json
import os
import random
import re
import signal
import subprocess
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import pytest

from api_calls import following, get_json, get_text, request
from browser_harness import Browser, expect, visit
from clusters import Clusters
from gateway_harness import Gateway
from grove_client import Query, Reader
from harness import GROVE, Cluster, Json, grove, small_campus, wait_until
from manual_pages import code_blocks
from plain_restores import restore_and_wait
from prometheus_harness import Prometheus
from remote_reads import ORIGIN, remote_read
from replica_checks import data_dir, final_below, get, replica_status, replicas_of
from site_steps import await_round, put
from tenants import add_token, ask

FLOORS = (1, 2, 3)
TENANTS = {"a": "acme", "b": "bolt"}
ODD_ROUNDS = {0: (1000, 0), 7: (0, 0), 8: (1016, 4), 20: (999_999, 0), 21: (1042, 4), 30: (1, 0), 31: (4, 4)}


def metered(**more: object) -> Json:
    campus: Json = {**small_campus(), "origin": "2016-01-01T00:00:00Z", "round_ms": 1000, **more}
    campus["metrics"] = [
        {"name": "power", "unit": "kW", "min": -100, "max": 900, "resolution": 0.1, "kind": "additive",
         "per_sensor": True},
        {"name": "energy", "unit": "kWh", "min": 0, "max": 1e6, "resolution": 1, "kind": "counter"}]
    for floor, segment in zip(FLOORS, campus["segments"]):
        segment["sensors"] = [{"name": f"{metric}-{floor}{side}", "metric": metric, "tags": {"tenant": name}}
                              for metric in ("power", "energy") for side, name in TENANTS.items()]
    return campus


def power(number: int, place: str) -> Decimal:
    return Decimal(random.Random(f"{number} {place}").randrange(-200, 3000)) / 10


def count_and_rise(number: int) -> tuple[int, int]:
    """A meter gains 2 a round, apart from its first reading, a 0, a spike and a restart."""
    return ODD_ROUNDS.get(number, (2 * number + (1000 if number < 30 else -58), 2))


def rise_in(rounds: range) -> int:
    return sum(count_and_rise(number)[1] for number in rounds)


def send(cluster: Cluster, rounds: range) -> None:
    places = [f"{floor}{side}" for floor in FLOORS for side in TENANTS]
    readings = [(number, f"{metric}-{place}", value) for number in rounds for place in places
                for metric, value in (("power", power(number, place)), ("energy", count_and_rise(number)[0]))]
    assert set(cluster.send(readings).values()) == {"saved"}
    wait_until(lambda: final_below(cluster) >= rounds.stop, "the rounds to be final")


def await_retention(cluster: Cluster, end: int, replica: str = "collector-1") -> None:
    wait_until(lambda: replica_status(cluster, replica)["rounds"]["first_kept"] >= end,
               f"{replica} to drop the rounds", 120)


def check(rows: list[Json], tenant: str = "", demand: int = 1) -> None:
    assert rows
    for row in rows:
        group = {"tenant": tenant, **row["group"]}
        places = [f"{floor}{side}" for floor in FLOORS for side, owner in TENANTS.items()
                  if group.get("floor", str(floor)) == str(floor) and group["tenant"] in ("", owner)
                  and group.get("sensor", f"{floor}{side}").endswith(f"{floor}{side}")]
        rounds = range(row["round"], row.get("end_round", row["round"] + 1))
        assert (row["count"], row["coverage"]) == (len(rounds) * len(places), 1), row
        if row["metric"] == "energy":
            assert row["increase"] == str(len(places) * rise_in(rounds)), row
            continue
        sums = [sum(power(number, place) for place in places) for number in rounds]
        peak = max(Decimal(sum(sums[first:first + demand])) / demand for first in range(0, len(sums), demand))
        wanted = [float(Decimal(sum(sums)) / len(sums)), float(peak), float(Decimal(sum(sums)) / 3600)]
        assert [row["total"], row["peak"], row["integral"]] == pytest.approx(wanted, 1e-14), row


@pytest.fixture(scope="module")
def building(module_clusters: Clusters) -> Cluster:
    cluster = module_clusters.up(metered(), "--replicas", 1)
    send(cluster, range(120))
    return cluster


def test_the_figures_outlast_the_leader_an_empty_disk_and_retention(clusters: Clusters) -> None:
    cluster = clusters.up(metered(retention_s=2))
    with following(cluster, "--final", "--window", "1m", "--group-by", "floor") as followed:
        send(cluster, range(31))
        leader = cluster.leader()
        os.kill(cluster.nodes()[leader]["pid"], signal.SIGKILL)
        send(cluster, range(31, 180))
        wait_until(lambda: len(followed) >= 18, "the stream's three minutes", 60)
        check(followed)
    data_dir(cluster, leader).rename(cluster.dir / "lost")
    cluster.run("start", leader)
    for replica in replicas_of(cluster):
        await_retention(cluster, 180, replica)
        for query, demand in (("window=1m", 1), ("window=all&group_by=floor", 1), ("window=1m&group_by=", 1),
                              ("window=all&group_by=tenant&demand=1m", 60)):
            rows = wait_until(lambda: get(cluster, replica, f"/v1/results?to=180&{query}"), query)["results"]
            check(rows, demand=demand)
            assert sum(row["count"] for row in rows) == 180 * 12
    refused = cluster.run("results", "--window", "1m", "--group-by", "tenant", check=False)
    assert refused.returncode != 0 and "ask for a demand of whole minutes" in refused.stderr
    assert "peak" not in cluster.results("--window", "1m", "--group-by", "tenant", "--no-meters")[0]


def test_the_command_gives_them_in_every_format(building: Cluster) -> None:
    check(building.results("--group-by", "floor"))
    check(building.results("--window", "1m", "--demand", "15s", "--group-by", "tenant"), demand=15)
    check(building.results("--window", "7s", "--from", 14, "--sensor", "power-2b"))
    rows = building.results("--window", "all", "--group-by", "sensor", "--metric", "power")
    assert building.results("--group-by", "sensor", "--top", 2, "--by", "peak") == sorted(
        rows, key=lambda row: -float(row["peak"]))[:2]
    options = "results", "--window", "all", "--group-by", ""
    load, counter = building.results(*options[1:])
    first, second = csv.DictReader(building.run(*options, "--format", "csv").stdout.splitlines())
    assert (float(first["peak"]), first["increase"]) == (load["peak"], "")
    assert (second["peak"], second["increase"]) == ("", counter["increase"])
    assert re.search(rf"- +- +- +{counter['increase']} +100%\n", building.run(*options).stdout)


def test_a_tenant_gets_its_own_figures(building: Cluster) -> None:
    url, token = f"{building.api_urls()[0]}/v1/results?window=1m&group_by=floor", add_token(building)
    status, text = ask(url, token)
    assert status == 200
    check(json.loads(text)["results"], tenant="acme")
    assert "there is no sensor 'power-1b'" in ask(f"{url}&sensor=power-1b", token)[1]


@pytest.mark.parametrize("query, words", [
    ("demand=15m", "give a window too"), ("window=1h&demand=soon", "demand must be a length of time"),
    ("window=1h&demand=15m&metric=energy", "additive"), ("top=1&by=increase&metric=power", "counter"),
    ("top=1&by=peak&meters=false", "leaves out"), ("sensor=nobody", "there is no sensor 'nobody'")])
def test_a_bad_request_is_refused(building: Cluster, query: str, words: str) -> None:
    for path in ("results?", "events?follow=false&"):
        with request(f"{building.api_urls()[0]}/v1/{path}{query}") as answer:
            assert answer.status == 400 and words in answer.read().decode()


def test_python_gets_the_same(building: Cluster) -> None:
    url = building.api_urls()[0]
    load, counter = get_json(f"{url}/v1/results?window=all&group_by=&demand=10s")["results"]
    query = Query(window="all", group_by=[], demand="10s")
    first, second = Reader(url).results(query)
    assert (first.total, first.peak, first.integral) == (load["total"], load["peak"], load["integral"])
    assert (first.increase, second.increase, second.coverage) == (None, Decimal(counter["increase"]), 1)
    arrays = Reader(url).arrays(query)
    assert (arrays["peak"][0], arrays["increase"][1]) == (load["peak"], float(counter["increase"]))
    assert [row.group["sensor"] for row in Reader(url).latest(Query(sensor="power-1a"))] == ["power-1a"]


def test_prometheus_gets_those_of_its_window(clusters: Clusters) -> None:
    cluster = clusters.up(metered(), "--replicas", 1)
    send(cluster, range(121))
    lines = wait_until(lambda: "grove_increase{" in (text := get_text(f"{cluster.api_urls()[0]}/metrics"))
                       and 'grove_result_round 120' in text and text.splitlines(), "the figures")
    scrape = dict(line.rsplit(" ", 1) for line in lines if line.startswith("grove_"))
    sensor, floor = '{metric="power",tag_floor="1",tag_sensor="power-1a"}', '{metric="energy",tag_floor="1"}'

    def window_of(labels: str) -> range:
        return range(121 - int(scrape[f"grove_window_seconds{labels}"]), 121)
    peak = max(power(number, "1a") for number in window_of(sensor))
    assert Decimal(scrape[f"grove_peak{sensor}"]) == peak
    assert int(scrape[f"grove_increase{floor}"]) == 2 * rise_in(window_of(floor))


def test_a_remote_read_gives_them_by_the_step(building: Cluster, cleanup: ExitStack, tmp_path: Path) -> None:
    prometheus = Prometheus(cleanup, tmp_path, remote_read(building))
    steps = ORIGIN + 60, ORIGIN + 120, 60
    minutes = {ORIGIN + 60: range(60), ORIGIN + 120: range(60, 120)}
    assert prometheus.points('grove_increase{tag_floor="1"}', *steps) == {
        end: 2 * rise_in(rounds) for end, rounds in minutes.items()}
    assert prometheus.points('grove_peak{tag_sensor="power-1a"}', *steps) == {
        end: float(max(power(number, "1a") for number in rounds)) for end, rounds in minutes.items()}


def test_a_counter_goes_on_from_a_backup(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up(metered(retention_s=2), "--replicas", 1)
    send(cluster, range(21))
    await_retention(cluster, 21)
    send(cluster, range(21, 31))
    cluster.run("backup", tmp_path / "backup")
    restore_and_wait(cluster, tmp_path / "backup")
    send(cluster, range(31, 60))
    await_retention(cluster, 60)
    check(cluster.results("--window", "1m", "--group-by", "floor"))


def test_held_values_add_up_and_confirm_no_spike(clusters: Clusters, cleanup: ExitStack) -> None:
    campus: Json = {**metered(), "round_ms": 100, "retention_s": 2}
    del campus["origin"], campus["segments"][1:]
    for metric in campus["metrics"]:
        metric["hold_s"] = 3600
    cluster = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, cluster, "--influx", 0, "--lateness", 1).ready()
    for load, count in (10, 1000), (50, 65535), (20, 1002):
        put(gateway, **{"power-1a": load, "power-1b": 20, "energy-1a": count, "energy-1b": 7})
        end = await_round(cluster, 4)
    wait_until(lambda: final_below(cluster) >= end, "the rounds to be final", 120)
    for first_kept in (0, end):
        await_retention(cluster, first_kept)
        rows = cluster.results("--final", "--window", "all", "--group-by", "")
        assert (rows[0]["peak"], rows[1]["increase"]) == (70, "2")


def test_a_silent_meter_is_noticed_by_the_command_and_the_page(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(metered(), "--replicas", 1)
    out_of_range = 10**7
    cluster.send((number, f"{metric}-{floor}{side}", value if side == "a" else out_of_range)
                 for number in range(36) for floor in FLOORS for side in TENANTS
                 for metric, value in (("power", 50 + 100 * (number == 9)), ("energy", 100 + number)))
    wait_until(lambda: final_below(cluster) >= 36, "the rounds to be final")
    printed = cluster.run("results", "--window", "all", "--group-by", "")
    assert printed.stdout.count(" 50%\n") == 2 and "slow or silent" in printed.stderr
    visit(browser, cluster)
    expect(browser, "#charts figure:nth-child(1) b", "158.3 total")
    expect(browser, "#charts .bands", "peak 450 · 1.58 kWh, may be too low: 50% of the readings")
    expect(browser, "#charts figure:nth-child(2) b", "105 increase")
    expect(browser, "#groups tbody tr:nth-child(2)", "35 increase")
    expect(browser, "#groups tbody tr:nth-child(2)", "50% of the meters came")


def test_the_manuals_example_prints_what_it_says(tmp_path: Path) -> None:
    try:
        script = "".join(code_blocks("meters.md", "sh"))
        printed = subprocess.run(["bash", "-ec", script], cwd=tmp_path, text=True,
                                 env={**os.environ, "PATH": f"{GROVE.parent}:{os.environ['PATH']}"},
                                 capture_output=True, timeout=180)
    finally:
        grove("down", "--dir", tmp_path / "run", check=False)
    assert printed.returncode == 0, printed.stderr
    assert 'a relay for each value of the column "site": 2 relays' in printed.stderr
    for line in "".join(code_blocks("meters.md", "text")).splitlines():
        pattern = " +".join(".*" if word == "..." else re.escape(word) for word in line.split())
        assert re.search(pattern, printed.stdout), line
