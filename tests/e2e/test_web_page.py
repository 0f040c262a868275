"""The collector's page in Chromium."""
import json
import os
import shutil
from contextlib import ExitStack
from typing import Any, Iterator

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from conftest import Clusters
from gateway_harness import is_listening, spawn
from harness import GROVE, Cluster, sensor_names, small_campus, wait_until

Browser = Any  # Debian's Selenium is only partly typed.
MARKUP = '<img src=x onerror="document.title=1">&amp;=,'


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    options: Any = webdriver.ChromeOptions()
    for flag in [
        "headless",
        "disable-gpu",
        "disable-quic",
        "no-first-run",
        "disable-background-networking",
        "disable-component-update",
        "disable-sync",
        "window-size=1400,950",
        "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ] + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    options.set_capability("acceptInsecureCerts", True)
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    with webdriver.Chrome(
        service=Service(shutil.which("chromedriver") or "chromedriver"), options=options
    ) as made:
        yield made


def expect(browser: Browser, selector: str, text: str) -> None:
    script = "return document.querySelector(arguments[0])?.textContent ?? ''"
    wait_until(lambda: text in browser.execute_script(script, selector), f"'{text}' in {selector}")


def pixels(browser: Browser, selector: str, color: str) -> int:
    """How much of a canvas has one of the style sheet's colours."""
    return int(
        browser.execute_script(
            """
        const canvas = document.querySelector(arguments[0]);
        const hex = getComputedStyle(canvas).getPropertyValue(arguments[1]).trim();
        const wanted = [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16));
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        let count = 0;
        for (let at = 0; at < data.length; at += 4) {
          count += data[at + 3] > 100 && wanted.every((part, index) => Math.abs(data[at + index] - part) < 8);
        }
        return count;""",
            selector,
            f"--{color}",
        )
    )


def test_results_are_live_and_names_stay_text(browser: Browser, clusters: Clusters) -> None:
    campus = small_campus()
    campus["name"] = campus["metrics"][0]["unit"] = campus["segments"][2]["tags"]["floor"] = MARKUP
    cluster = clusters.up(campus, "--replicas", 1)
    url = cluster.api_urls()[0]
    browser.get(url)
    expect(browser, "#campus", MARKUP)
    expect(browser, "#rounds", "none yet")

    values = list(zip(sensor_names(campus), [20, 22, 10, 10, 30, 34]))
    cluster.send((number, name, value) for number in (0, 1000) for name, value in values)
    expect(browser, "#groups tbody", "21.00 ± 1.00")
    expect(browser, "#charts", "21.00 ± 9.07")
    expect(browser, "#charts h3", MARKUP)
    expect(browser, "#rate", "of the bound")
    wait_until(lambda: pixels(browser, "#charts canvas", "good") > 100, "a line in the chart")

    browser.find_elements(By.CSS_SELECTOR, "#groups th")[1].click()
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


def test_sensors_that_take_turns_are_shown_together(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(), "--replicas", 1)
    cluster.send((turn, name, 2 * turn) for turn, name in enumerate(sensor_names(cluster.campus())))
    cluster.final_results(5)
    browser.get(cluster.api_urls()[0])
    expect(browser, "#groups tbody tr", "1.00 ± 1.00")
    expect(browser, "#shown", "final rounds 0 to 5")
    browser.find_element(By.CSS_SELECTOR, "#period option").click()
    expect(browser, "#charts", "10.00 ± 0.00")


def test_trouble_is_shown(browser: Browser, cluster: Cluster) -> None:
    browser.get(cluster.api_urls()[0])
    cluster.send([(0, "f1-t.0", 20)])
    expect(browser, "#groups tbody", "provisional: 20.00 ± 0.00 from 1 of 2")
    expect(browser, "#charts", "provisional: 20.00 ± 0.00 from 1 of 6")
    expect(browser, "#sensors", "f1-t.0")
    wait_until(lambda: pixels(browser, "#map canvas", "warn"), "silent sensors on the map")
    assert pixels(browser, "#map canvas", "bad") == 0

    cluster.fault("kill", "f2")
    expect(browser, "#relays", "1 failed: f2")
    expect(browser, "#state", "Degraded")
    wait_until(lambda: pixels(browser, "#map canvas", "bad"), "the failed relay on the map")
    browser.find_element(By.ID, "find").send_keys("f2")
    expect(browser, "#tip", "failed")
    without_tree = pixels(browser, "#map canvas", "good")
    browser.find_elements(By.CSS_SELECTOR, "#layer option")[1].click()
    assert pixels(browser, "#map canvas", "good") > without_tree

    cluster.down()
    expect(browser, "#state", "Unreachable")


def test_a_guarded_replica_asks_for_the_token(browser: Browser, cluster: Cluster) -> None:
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
        browser.find_element(By.CSS_SELECTOR, "#login input").send_keys(cluster.api_token() + "\n")
        expect(browser, "#state", "Healthy")
        expect(browser, "#groups tbody", "2/2")
