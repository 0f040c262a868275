"""hold_s: a sensor counts once in every round with its newest good value."""
import json
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

import pytest

from clusters import Clusters
from gateway_harness import HTTP, ROUND_MS, Broker, Gateway, counted, final_below, now_ms, readable, round_at
from harness import Cluster, Json, grove, small_campus, wait_until


def holding(clusters: Clusters, hold_s: float, **fields: object) -> Cluster:
    campus: Json = {**small_campus(floors=1), **fields}
    campus["metrics"][0]["hold_s"] = hold_s
    return clusters.up(campus, "--replicas", 1)


def sums(site: Cluster) -> dict[int, float]:
    return {row["round"]: float(row["sum"]) for row in site.results() if row["count"] > 0}


def next_round(site: Cluster, round_ms: int = ROUND_MS) -> tuple[int, int]:
    """One that begins in a second or so, and a millisecond in it."""
    start_ms = (now_ms() + 1000) // round_ms * round_ms + round_ms
    return round_at(site, start_ms), start_ms


def test_a_file_with_a_sensor_that_reports_on_change(clusters: Clusters) -> None:
    site = holding(clusters, 600, round_ms=60_000)
    rows = ["08:00,f1-t.0,20", "08:00,f1-t.1,30", "08:01,f1-t.1,31", "08:02,f1-t.1,30", "08:03,f1-t.1,31"]
    sent = site.run("send", "-", stdin="time,sensor,value\n" + "".join(f"2024-02-01 {row}\n" for row in rows))
    assert sent.stdout.count("saved") == 5 and "3 of 3 repeats" in sent.stderr
    assert [(row["count"], float(row["sum"])) for row in site.final_results(3)] == [(2, 50), (2, 51)] * 2


def test_a_file_s_values_grow_stale_are_replaced_and_are_ended(clusters: Clusters) -> None:
    site = holding(clusters, 3, round_ms=1000)
    readings = [(0, "f1-t.0", 9), (0, "f1-t.0", 1), (10, "f1-t.0", 2), (12, "f1-t.0", "NaN"),
                (5000, "f1-t.0", 3)]
    text = "round,sensor,value\n" + "".join("{},{},{}\n".format(*row) for row in readings)
    lines = site.run("send", "-", "--replay", stdin=text).stdout.splitlines()
    verdicts = [line.split(",")[2] for line in lines[1:]]
    assert sorted(verdicts) == ["refused:not_a_number", "saved", "saved", "saved", "saved"]
    wait_until(lambda: 5000 in sums(site), "the last round")
    assert sums(site) == {0: 9, 1: 1, 2: 1, 10: 2, 11: 2, 5000: 3}


def test_a_cached_value_gives_way_to_the_new_one_after_its_round(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = holding(clusters, 0.7, round_ms=500)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--topic", "zigbee2mqtt/+").ready()
    number, start_ms = next_round(site, 500)
    payloads = [json.dumps({"temperature": value, "ts": start_ms}) for value in (19, 22)]
    broker.publish("zigbee2mqtt/f1-t.0", *payloads)
    wait_until(lambda: number + 1 in sums(site), "the repeat")
    gateway.hand_over()
    assert gateway.tally(2) == {"saved": 2}
    assert counted(site, gateway) == (2, 41) and sums(site) == {number: 19, number + 1: 22}


@pytest.mark.parametrize("event", ["crash", "edit", "handover", "outage"])
def test_a_value_is_held_until_it_is_stale(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, event: str
) -> None:
    site = holding(clusters, 5)
    options = (*HTTP, "--lateness", 2, "--spool-readings", 100)
    gateway = Gateway(cleanup, site, *options).ready()
    if event == "handover":
        Gateway(cleanup, site, *options, "--spool", tmp_path / "twin", name="twin").logged("standing by")
    first, start_ms = next_round(site)
    assert gateway.write(f"f1-t.0 value=20 {start_ms}", f"f1-t.0 value=30 {start_ms + 500}") == 204
    wait_until(lambda: readable(site) > 30, "some rounds")
    if event == "crash":
        gateway.crash()
        time.sleep(1)
        gateway.start()
    elif event == "edit":
        campus = site.campus()
        campus["segments"][0]["sensors"][0]["count"] = 3
        site.campus_file.write_text(json.dumps(campus))
        site.run("apply", site.campus_file)
    elif event == "handover":
        gateway.hand_over()
    else:
        site.fault("kill", "f1")
        time.sleep(3)
        site.fault("start", "f1")
    wait_until(lambda: final_below(site) > first + 230, "the value to be stale", 60)
    assert sums(site) == {first + step: 20 if step < 20 else 30 for step in range(220)}
    verdicts = {(line["round"], line["verdict"]) for line in gateway.verdicts()}
    assert verdicts == {(first, "saved"), (first + 20, "saved")}


def test_a_bad_value_and_a_last_will_end_the_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = holding(clusters, 3600)
    gateway = Gateway(cleanup, site, *HTTP, "--mqtt", broker.url, "--lateness", 1).ready()
    first, start_ms = next_round(site)
    assert gateway.write(f"f1-t.0 value=1 {start_ms}", f"f1-t.1 value=10 {start_ms}") == 204
    assert gateway.write(f'f1-t.0 value=1,quality="bad" {start_ms + 10 * ROUND_MS}') == 400
    wait_until(lambda: readable(site) > 40, "some rounds")
    before = max(sums(site))
    broker.publish("grove/bus1/f1-t.1/availability", '{"state":"offline"}')
    wait_until(lambda: final_below(site) > max(sums(site)) + 10, "rounds without the value")
    last = max(sums(site))
    assert last >= before and sums(site) == {n: 11 if n < first + 10 else 10 for n in range(first, last + 1)}


def test_a_message_that_cannot_be_read_ends_the_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = holding(clusters, 3600)
    Gateway(cleanup, site, "--mqtt", broker.url, "--lateness", 1).ready()
    broker.publish("grove/bus1/f1-t.0", '{"value": 1}')
    wait_until(lambda: readable(site) > 10, "some rounds")
    broker.publish("grove/bus1/f1-t.0", '{"value": 2')
    wait_until(lambda: final_below(site) > max(sums(site)) + 10, "rounds without the value")


def test_the_status_names_a_series_with_uneven_rates(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP).ready()
    for step in range(14):
        assert gateway.write("f1-t.0 value=30", *["f1-t.1 value=20"] * (step % 12 == 0)) == 204
        time.sleep(0.5)
    uneven = site.status()["sensors"]["uneven"]
    assert [(one["metric"], one["group"]) for one in uneven["series"]] == [("temperature", {"floor": "1"})]
    assert "hold_s" in site.run("status", check=False).stdout


@pytest.mark.parametrize("title, cell, hold_s", [
    ("period", "60", 180), ("Reporting period (min)", "15", 2700), ("interval", "1.5 h", 16_200),
    ("period_ms", "500", 1.5), ("period", "0:15:00", 2700), ("period", "COV", None),
    ("period", "12:15:00 AM", None),
])
def test_import_holds_for_three_periods(
    tmp_path: Path, title: str, cell: str, hold_s: Optional[float]
) -> None:
    points, links = tmp_path / "points.csv", tmp_path / "links.csv"
    points.write_text(f"sensor,metric,relay,min,max,resolution,{title}\na,t,f1,0,9,1,{cell}\nb,t,f1,,,,\n")
    links.write_text("a,b,mbps\nf1,collector,100\n")
    result = grove("import", points, links, check=False)
    if hold_s is None:
        assert "line 2" in result.stderr and "no length of time" in result.stderr
    else:
        sensors = json.loads(result.stdout)["segments"][0]["sensors"]
        assert [sensor.get("hold_s") for sensor in sensors] == [hold_s, None]
