"""The collector's page in Chromium."""
import csv
import itertools
import json
from contextlib import ExitStack
from pathlib import Path

from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from api_calls import get_text
from browser_harness import Browser, become_phone, expect, find, hover, labels, pixels, send_floors, touch
from clusters import Clusters
from gateway_harness import is_listening, spawn
from harness import GROVE, Cluster, Json, sensor_names, small_campus, wait_until

MARKUP = '<img src=x onerror="document.title=1">&amp;=,'


def test_results_are_live_and_names_stay_text(browser: Browser, clusters: Clusters) -> None:
    campus = small_campus()
    campus["name"] = campus["metrics"][0]["unit"] = campus["segments"][2]["tags"]["floor"] = MARKUP
    cluster = clusters.up(campus, "--replicas", 1)
    url = cluster.api_urls()[0]
    browser.get(url)
    expect(browser, "#campus", MARKUP)
    expect(browser, "#rounds", "none yet")

    values = list(zip(sensor_names(campus), [20, 22, 10, 10, 30, 34]))
    cluster.send((number, name, value) for number in range(2001) for name, value in values)
    expect(browser, "#groups tbody", "21.00 ± 1.00")
    expect(browser, "#charts", "21.00 ± 9.07")
    expect(browser, "#charts h3", MARKUP)
    batches = (range(first, first + 1000) for first in itertools.count(2001, 1000))

    def shows_load() -> bool:
        """The load of one burst is shown only for seconds."""
        cluster.send((number, name, value) for number in next(batches) for name, value in values)
        return "the busiest link" in find(browser, "#rate").get_property("textContent")

    wait_until(shows_load, "the busiest link")
    wait_until(lambda: pixels(browser, "#charts canvas", "good") > 100, "a line in the chart")

    browser.find_elements(By.CSS_SELECTOR, "#groups th button")[1].click()
    expect(browser, "#groups tbody tr", "32.00 ± 2.00")
    browser.find_element(By.ID, "filter").send_keys("IMG")
    expect(browser, "#shown", "1 of 3")
    browser.find_element(By.CSS_SELECTOR, "#groups tbody tr").click()
    expect(browser, "#scope", MARKUP)
    expect(browser, "#charts", "32.00 ± 2.00")

    assert not browser.find_elements(By.CSS_SELECTOR, "main img, h1 img")
    requests = browser.execute_script(
        "return performance.getEntriesByType('resource').map(({ name }) => name)"
    )
    assert requests and all(request.startswith(url + "/") for request in requests)
    assert browser.get_log("browser") == []


def test_an_outage_is_a_gap_and_a_silence_dims_the_figures(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "round_ms": 1000}, "--replicas", 1)
    send_floors(cluster, range(600), [20, 20, 20])
    cluster.send((number, name, "NaN" if name == "f1-t.0" else 30)
                 for number in range(3000, 3600) for name in sensor_names(cluster.campus()))
    browser.get(cluster.api_urls()[0] + "/#last=1h")
    expect(browser, "#charts figcaption", "6,600 readings, 15,000 missing")
    assert pixels(browser, "#charts canvas", "good", (0.1, 0.2)) > 0
    assert pixels(browser, "#charts canvas", "good", (0.35, 0.8)) == 0
    hover(browser, "#charts canvas", find(browser, "#charts canvas").size["width"] // 2 - 30)
    expect(browser, "#charts b", "30.00 ± 0.00")
    expect(browser, "#charts figcaption", "300 readings, 60 missing")
    rows = list(csv.DictReader(get_text(find(browser, "#csv").get_attribute("href")).splitlines()))
    assert sum(int(row["count"]) for row in rows) == 6600

    expect(browser, "#state", "Silent")
    expect(browser, "#charts .old .age", "last reading 1")
    expect(browser, "#groups td.old", " s ago")
    find(browser, "#span").send_keys("Last day")
    wait_until(lambda: "last=1d" in browser.current_url, "the time in the address")


def test_the_address_holds_the_view_and_keys_work(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(), "--replicas", 1)
    send_floors(cluster, range(400), [20, 25, 30])
    browser.get(cluster.api_urls()[0])
    expect(browser, "#charts b", "25.00 ± 4.08")
    find(browser, "#groups th:nth-child(2) button").send_keys(Keys.ENTER)
    find(browser, "#groups tbody button").send_keys(Keys.ENTER)
    find(browser, "#find").send_keys("f2")
    find(browser, "#map canvas").send_keys("+", Keys.ARROW_LEFT)
    wait_until(lambda: "map=" in browser.current_url, "the map's place in the address")
    browser.refresh()
    expect(browser, "#scope", "floor 3")
    expect(browser, "#tip", "f2")
    find(browser, "#map canvas.zoomed")
    wait_until(lambda: labels(browser) == ["3", "2", "1"], "the order")
    whole_time = find(browser, "#charts figcaption").text
    find(browser, "#charts canvas").send_keys(Keys.ARROW_LEFT)
    assert find(browser, "#charts figcaption").text != whole_time
    find(browser, "#whole-campus").send_keys(Keys.ENTER)
    expect(browser, "#scope", "whole campus")
    browser.back()
    expect(browser, "#scope", "floor 3")

    browser.get(cluster.api_urls()[0] + "/#tag=wing%3Deast")
    expect(browser, "#problems", "The charts could not be loaded: no sensor has a tag 'wing'")
    find(browser, "#trend.stale #whole-campus").click()
    expect(browser, "#scope", "whole campus")


def test_rows_stay_under_the_pointer(browser: Browser, cluster: Cluster) -> None:
    send_floors(cluster, range(1), [30, 25, 20])
    browser.get(cluster.api_urls()[0] + "/#sort=temperature")
    expect(browser, "#groups tbody tr", "30.00")
    hover(browser, "#groups tbody tr")
    places = [row.rect for row in browser.find_elements(By.CSS_SELECTOR, "#groups tbody tr")]
    send_floors(cluster, range(1, 2), [0, 25, 60])
    cluster.fault("kill", "f2")
    expect(browser, "#problems", "bus2 from f2 to f3")
    expect(browser, "#groups tbody tr", "15.00")
    assert labels(browser) == ["1", "2", "3"]
    assert places == [row.rect for row in browser.find_elements(By.CSS_SELECTOR, "#groups tbody tr")]
    assert not browser.find_elements(By.CSS_SELECTOR, "#groups [aria-sort]")
    hover(browser, "h1")
    wait_until(lambda: labels(browser) == ["3", "2", "1"], "the new order")
    find(browser, "#groups [aria-sort=descending]")

    find(browser, "#groups tbody button").click()
    hover(browser, "h1")
    send_floors(cluster, range(2, 3), [120, 25, 0])
    wait_until(lambda: labels(browser) == ["1", "3", "2"], "sorting to go on after a click")


def test_a_phone_can_do_it_by_touch(browser: Browser, clusters: Clusters, cleanup: ExitStack) -> None:
    cluster = clusters.up(small_campus(sensors=300), "--replicas", 1)
    cluster.send((number, "f1-t.0", 20) for number in range(400))
    become_phone(browser, cleanup)
    browser.get(cluster.api_urls()[0])
    expect(browser, "#charts figcaption", "400 readings")
    assert browser.execute_script("return document.documentElement.scrollWidth") == 390
    touch(browser, "#groups tbody button")
    expect(browser, "#scope", "floor 1")
    touch(browser, "#charts canvas")
    wait_until(lambda: "400 readings" not in find(browser, "#charts figcaption").text, "one window")
    touch(browser, "#map canvas")
    expect(browser, "#tip", "collector")
    assert find(browser, "#map canvas").value_of_css_property("touch-action") == "auto"
    assert browser.execute_script("return arguments[0].dispatchEvent(new WheelEvent('wheel', arguments[1]))",
                                  find(browser, "#map canvas"), {"deltaY": 100, "cancelable": True})
    touch(browser, "#list-silent")
    expect(browser, "#silent h2", "500 of ")
    find(browser, "#silent input").send_keys("bus3 299")
    expect(browser, "#silent tbody", "f3-t.299bus3no reading yet")
    touch(browser, "#silent button")
    wait_until(lambda: "list=" not in browser.current_url, "the list to close")


def test_a_phone_keeps_no_old_figure_and_no_false_order(
    browser: Browser, clusters: Clusters, cleanup: ExitStack
) -> None:
    cluster = clusters.up(small_campus(), "--replicas", 1)
    send_floors(cluster, range(2000), [30, 25, 20])
    become_phone(browser, cleanup)
    browser.get(cluster.api_urls()[0] + "/#sort=temperature")
    expect(browser, "#charts figcaption", "12,000 readings")
    touch(browser, "#charts canvas", swipe_px=120)
    send_floors(cluster, range(2000, 4000), [0, 25, 60])
    expect(browser, "#charts figcaption", "24,000 readings")
    for elsewhere, readings in ("#trend h2", "24,000 readings"), ("#groups tbody button", "8,000 readings"):
        touch(browser, "#charts canvas")
        wait_until(lambda: "24,000" not in find(browser, "#charts figcaption").text, "one window")
        touch(browser, elsewhere)
        expect(browser, "#charts figcaption", readings)

    find(browser, "#groups th.held")
    assert labels(browser) == ["1", "2", "3"]
    assert not browser.find_elements(By.CSS_SELECTOR, "#groups [aria-sort]")
    touch(browser, "#groups th.held button")
    find(browser, "#groups [aria-sort=descending]")
    assert labels(browser) == ["3", "2", "1"]


def test_history_outlives_an_edit_and_keeps_its_unit(browser: Browser, clusters: Clusters) -> None:
    campus: Json = {**small_campus(), "round_ms": 1000}
    cluster = clusters.up(campus, "--replicas", 1)
    browser.get(cluster.api_urls()[0] + "/#last=1h")

    def edit(**change: object) -> None:
        campus["metrics"][0].update(change)
        cluster.campus_file.write_text(json.dumps(campus))
        cluster.run("apply", cluster.campus_file)

    send_floors(cluster, range(600), [20, 20, 20])
    edit(extremes=True)
    send_floors(cluster, range(600, 1200), [30, 30, 30])
    expect(browser, "#charts figcaption", "7,200 readings")
    expect(browser, "#charts b", "25.00 ± 5.00")
    expect(browser, "#groups tbody", "25.00 ± 5.00")

    edit(unit="degF")
    send_floors(cluster, range(1200, 2400), [70, 70, 70])
    for place, unit, figure in (1, "degF", "70.00 ± 0.00"), (2, "degC", "25.00 ± 5.00"):
        expect(browser, f"figure:nth-child({place}) b", figure)
        expect(browser, f"figure:nth-child({place}) h3", unit)
        expect(browser, f"figure:nth-child({place}) figcaption", "7,200 readings, none missing")
        expect(browser, f"#groups th:nth-child({place + 1})", unit)
        expect(browser, f"#groups td:nth-child({place + 1})", figure)
    assert pixels(browser, "figure canvas", "good", (0, 0.5)) == 0
    assert pixels(browser, "figure:nth-child(2) canvas", "good", (0, 0.5)) > 0
    captions = [one.text for one in browser.find_elements(By.TAG_NAME, "figcaption")]
    assert captions[0] != captions[1]


def test_charts_reach_past_a_short_retention(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 2}, "--replicas", 1)
    send_floors(cluster, range(8000), [20, 20, 20])
    wait_until(lambda: cluster.status()["rounds"]["first_kept"] > 4000, "retention")
    for span in "1m", "5m", "1h":
        browser.get(f"{cluster.api_urls()[0]}/#last={span}")
        browser.refresh()
        expect(browser, "#charts b", "20.00 ± 0.00")
        assert pixels(browser, "#charts canvas", "good") > 0
        assert "could not be loaded" not in find(browser, "#problems").text
        rows = csv.DictReader(get_text(find(browser, "#csv").get_attribute("href")).splitlines())
        expect(browser, "#charts figcaption", f"{sum(int(row['count']) for row in rows):,} readings")


def test_a_full_link_is_a_problem(browser: Browser, clusters: Clusters, cleanup: ExitStack) -> None:
    campus = small_campus(floors=4)
    for link in campus["links"]:
        link["mbps"] = 0.1
    cluster = clusters.up(campus, "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--rate", "300%"])
    browser.get(cluster.api_urls()[0])
    expect(browser, "#problems", "full, so sources that offer more are slowed")
    expect(browser, "#state", "Degraded")
    find(browser, "#links.warn")


def test_the_rate_is_of_what_arrives_now(browser: Browser, clusters: Clusters) -> None:
    """Rounds of a minute are measured over four, which a burst must not fill."""
    cluster = clusters.up({**small_campus(), "round_ms": 60_000}, "--replicas", 1)
    browser.get(cluster.api_urls()[0])
    send_floors(cluster, range(5000), [20, 20, 20])
    wait_until(lambda: cluster.status()["rounds"]["per_s"] > 10, "the burst to be final")
    expect(browser, "#rate b", "0.0167 rounds/s")


def test_relays_are_not_said_to_be_up_without_a_leader(browser: Browser, cluster: Cluster) -> None:
    browser.get(cluster.api_urls()[0])
    expect(browser, "#relays b", "3 / 3")
    for node in "collector-2", "collector-3", "f2":
        cluster.fault("kill", node)
    expect(browser, "#relays b", "? / 3")
    expect(browser, "#links", "unknown without a leader")
    assert "0 failed when there last was a leader" in cluster.run("status").stdout
    for node in "collector-2", "collector-3":
        cluster.fault("start", node)
    expect(browser, "#relays b", "2 / 3")


def test_trouble_is_shown(browser: Browser, cluster: Cluster) -> None:
    browser.get(cluster.api_urls()[0] + "/#last=1h")
    cluster.send([(0, "f1-t.0", 20)])
    expect(browser, "#groups tbody", "provisional · 1 missing")
    expect(browser, "#charts", "20.00 ± 0.00provisional")
    expect(browser, "#problems", "Rounds wait for 1 sensor of bus1")
    wait_until(lambda: pixels(browser, "#map canvas", "warn"), "silent sensors on the map")
    assert pixels(browser, "#map canvas", "bad") == 0

    cluster.fault("kill", "f2")
    expect(browser, "#relays", "1 failed: f2; bus2 moved to f3")
    wait_until(lambda: pixels(browser, "#map canvas", "bad"), "the failed relay on the map")
    browser.find_element(By.ID, "find").send_keys("f2")
    expect(browser, "#tip", "bus2 moved to f3")
    without_tree = pixels(browser, "#map canvas", "good")
    browser.find_elements(By.CSS_SELECTOR, "#layer option")[1].click()
    assert pixels(browser, "#map canvas", "good") > without_tree

    cluster.fault("kill", "collector-1")
    expect(browser, "#state", "Unreachable")
    expect(browser, "#problems", "What is shown is")
    find(browser, "#peers a").click()
    expect(browser, "#replicas", "from replica 2")
    expect(browser, "#tip", "f2")


def test_a_guarded_replica_asks_for_the_token(browser: Browser, cluster: Cluster, tmp_path: Path) -> None:
    cluster.fault("kill", "collector-3")
    settings_file = cluster.dir / "replicas" / "3" / "settings.json"
    settings = json.loads(settings_file.read_text())
    settings["api"]["tls"] = True
    settings_file.write_text(json.dumps(settings))
    with ExitStack() as cleanup:
        spawn(cleanup, [GROVE.with_name("grove-collector"), settings_file])
        spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet"])
        url = cluster.api_urls()[2]
        wait_until(lambda: is_listening(int(url.rsplit(":", 1)[1])), "the replica")
        browser.get(url.replace("http:", "https:"))
        expect(browser, "#state", "Locked")
        find(browser, "#login input").send_keys("guess\n")
        expect(browser, "#problems", "That token is wrong")
        find(browser, "#login input").send_keys(cluster.api_token() + "\n")
        expect(browser, "#state", "Healthy")
        browser.execute_cdp_cmd("Page.setDownloadBehavior",
                                {"behavior": "allow", "downloadPath": str(tmp_path)})
        find(browser, "#csv[href]").click()
        wait_until((tmp_path / "grove-chart.csv").exists, "the download")
        assert "temperature" in (tmp_path / "grove-chart.csv").read_text()
