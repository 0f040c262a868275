"""Finding the bad sensor, with default settings: by the commands, the API and the page."""
import csv
import json
from contextlib import ExitStack

from api_calls import get_json, get_text, request
from browser_harness import Browser, expect, find, labels
from clusters import Clusters
from gateway_harness import HTTP, ROUND_MS, Gateway, now_ms
from harness import Cluster, Json, sensor_names, small_campus, wait_until

ROUNDS_IN_3_MIN = 180_000 // ROUND_MS
MARKUP = "=<img src=x>"


def send_rooms(cluster: Cluster, rounds: range, wrong: dict[str, float]) -> None:
    """Floor 1 is the warmest, and neighbours differ by a tenth."""
    cluster.send((number, name, wrong.get(name, f"{24 - index // 6 + index % 6 / 10:.1f}"))
                 for number in rounds for index, name in enumerate(sensor_names(cluster.campus())))


def sensors(url: str, query: str = "") -> dict[str, Json]:
    return {row["sensor"]: row for row in get_json(f"{url}/v1/sensors?{query}")["sensors"]}


def make_outliers(cluster: Cluster, wrong: dict[str, float]) -> None:
    send_rooms(cluster, range(1), wrong)
    for url in cluster.api_urls():
        wait_until(lambda: all(row["value"] for row in sensors(url).values()), "every sample")
    assert cluster.status()["sensors"]["outliers"]["count"] == 0
    send_rooms(cluster, range(ROUNDS_IN_3_MIN, ROUNDS_IN_3_MIN + 1), wrong)
    for url in cluster.api_urls():
        wait_until(lambda: set(sensors(url, "outliers=true")) == set(wrong), "the outliers")


def test_a_warm_sensor_and_a_wrong_unit_are_named_by_every_replica(clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(sensors=6))
    make_outliers(cluster, {"f2-t.3": 35.3, "f3-t.0": 71.6})
    text = cluster.run("status").stdout
    assert "Outliers  f3-t.0 reads 71.60 degC, and its peers in temperature floor=3 about 22.40" in text
    assert "f2-t.3 reads 35.30 degC" in text
    table = [line.split() for line in cluster.run("sensors", "--tag", "floor=2").stdout.splitlines()]
    assert len(table) == 7 and table[1][:6] == ["f2-t.3", "temperature", "floor=2", "35.30", "23.40", "degC"]
    assert table[2][-1] == "-"
    listed = json.loads(cluster.run("sensors", "--outliers", "--limit", 1, "--format", "json").stdout)
    assert (listed["count"], [row["round"] for row in listed["sensors"]]) == (2, [ROUNDS_IN_3_MIN])
    assert "wing" in cluster.run("sensors", "--tag", "wing=east", check=False).stderr
    assert request(f"{cluster.api_urls()[0]}/v1/sensors?metric=pressure").status == 400

    cluster.fault("kill", cluster.leader())
    cluster.fault("kill", "f2")
    wait_until(lambda: cluster.status()["sensors"]["outliers"]["count"] == 2, "the next replica to know them")
    send_rooms(cluster, range(ROUNDS_IN_3_MIN + 1, ROUNDS_IN_3_MIN + 2), {"f3-t.0": 71.6})
    wait_until(lambda: "f2-t.3" not in cluster.run("status").stdout.partition("Problems")[0], "the mending")
    assert "f3-t.0" in cluster.run("sensors", "--outliers").stdout


def test_a_sensor_that_only_comes_late_has_its_own_age(clusters: Clusters, cleanup: ExitStack) -> None:
    cluster = clusters.up(small_campus(floors=1, sensors=3), "--replicas", 1)
    gateway = Gateway(cleanup, cluster, *HTTP).ready()
    url, late_ms = cluster.api_urls()[0], 3000
    next_ms = now_ms()

    def report() -> Json:
        """One sensor is live, and a logger uploads what is 3 s old."""
        nonlocal next_ms
        stamps = range(next_ms, now_ms() - late_ms, ROUND_MS)
        next_ms += len(stamps) * ROUND_MS
        gateway.write("air,sensor=f1-t.0 value=20", *(f"air,sensor=f1-t.1 value=25 {at}" for at in stamps))
        return sensors(url)

    first = wait_until(lambda: (rows := report())["f1-t.1"]["value"] and rows, "the logger's sample")
    assert [first[f"f1-t.{index}"]["value"] for index in range(3)] == ["20.00", "25.00", None]
    assert first["f1-t.1"]["age_s"] >= late_ms // 1000 and first["f1-t.2"]["age_s"] is None
    wait_until(lambda: report()["f1-t.1"]["round"] > first["f1-t.1"]["round"], "its next sample")


def test_the_page_leads_from_a_high_deviation_to_the_sensor(browser: Browser, clusters: Clusters) -> None:
    campus = small_campus(sensors=6)
    campus["segments"][1]["sensors"][0]["name"] = MARKUP
    cluster = clusters.up(campus, "--replicas", 1)
    make_outliers(cluster, {f"{MARKUP}.3": 11.3})
    browser.get(cluster.api_urls()[0])
    expect(browser, "#shown", "3 of 3")
    find(browser, "#sort-by").send_keys("Sort: d")
    wait_until(lambda: labels(browser)[0] == "2", "the highest deviation first")
    find(browser, "#groups tbody button").click()
    expect(browser, "#scope", "floor 2")
    find(browser, "#list-sensors").click()
    expect(browser, "#samples h2", "6 of 6 · floor 2")
    expect(browser, "#samples tr.warn:first-child", f"{MARKUP}.311.30 degC23.20")
    assert not browser.find_elements("css selector", "#samples img")
    rows = list(csv.DictReader(get_text(find(browser, "#samples a").get_attribute("href")).splitlines()))
    assert (len(rows), rows[0]["sensor"], rows[0]["value"]) == (6, f"'{MARKUP}.3", "11.30")
    find(browser, "#samples button").click()

    expect(browser, "#list-outliers", "1 far off")
    find(browser, "#list-outliers").click()
    expect(browser, "#samples h2", "1 of 1 · far from their peers")
    send_rooms(cluster, range(ROUNDS_IN_3_MIN + 1, ROUNDS_IN_3_MIN + 2), {})
    expect(browser, "#samples h2", "0 of 0")


def test_the_page_shows_extremes_where_there_are_any(browser: Browser, clusters: Clusters) -> None:
    campus = small_campus(sensors=6)
    campus["metrics"][0]["extremes"] = True
    cluster = clusters.up(campus, "--replicas", 1)
    send_rooms(cluster, range(3), {"f2-t.3": 35.3})
    browser.get(cluster.api_urls()[0])
    expect(browser, "#charts figcaption", "min 22.00 (f3-t.0), max 35.30 (f2-t.3)")
    expect(browser, "#groups tbody tr", "24.00 to 24.50")
