"""Chromium, and what a reader of the page does in it. conftest.py offers it as a fixture."""
import os
import shutil
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Iterator, Optional
from urllib.parse import urlencode

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import Cluster, sensor_names, wait_until

Browser = Any  # Debian's Selenium is only partly typed.


@contextmanager
def open_browser(home: Optional[Path] = None) -> Iterator[Browser]:
    """With a `home` of its own, it accepts only the certificates that the database there trusts."""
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
        "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
    ] + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    options.set_capability("acceptInsecureCerts", home is None)
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    service = Service(shutil.which("chromedriver") or "chromedriver",
                      env={**os.environ, **({"HOME": str(home)} if home else {})})
    with webdriver.Chrome(service=service, options=options) as made:
        yield made


def visit(browser: Browser, cluster: Cluster, **view: str) -> None:
    browser.get("about:blank")
    browser.get(f"{cluster.api_urls()[0]}/#{urlencode(view)}")


def expect(browser: Browser, selector: str, text: str) -> None:
    script = "return document.querySelector(arguments[0])?.textContent ?? ''"
    wait_until(lambda: text in browser.execute_script(script, selector), f"'{text}' in {selector}")


def find(browser: Browser, selector: str) -> Any:
    return wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, selector), selector)[0]


def hover(browser: Browser, selector: str, right_px: int = 0) -> None:
    chains: Any = webdriver.ActionChains
    chains(browser).move_to_element_with_offset(find(browser, selector), right_px, 0).perform()


def labels(browser: Browser) -> list[str]:
    return list(browser.execute_script(
        "return [...document.querySelectorAll('#groups tbody button')].map((one) => one.textContent)"))


def become_phone(browser: Browser, cleanup: ExitStack) -> None:
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 800, "deviceScaleFactor": 1, "mobile": True})
    cleanup.callback(browser.execute_cdp_cmd, "Emulation.clearDeviceMetricsOverride", {})
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    cleanup.callback(browser.execute_cdp_cmd, "Emulation.setTouchEmulationEnabled", {"enabled": False})


def touch(browser: Browser, selector: str, swipe_px: int = 0) -> None:
    """A tap, or a swipe upwards."""
    x, y = browser.execute_script(
        """arguments[0].scrollIntoView({block: "center"});
        const box = arguments[0].getBoundingClientRect();
        return [box.x + box.width / 2, box.y + box.height / 2];""", find(browser, selector))
    moves = [("touchMove", [{"x": x, "y": y - up}]) for up in range(20, swipe_px, 20)]
    for kind, points in ("touchStart", [{"x": x, "y": y}]), *moves, ("touchEnd", []):
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})


def send_floors(cluster: Cluster, rounds: range, values: list[int]) -> None:
    """Each floor's two sensors read its value."""
    names = sensor_names(cluster.campus())
    cluster.send((number, name, values[index // 2]) for number in rounds for index, name in enumerate(names))


def pixels(browser: Browser, selector: str, color: str, part: tuple[float, float] = (0, 1)) -> int:
    """How much of a canvas, within a part of its width, has one of the style sheet's colours."""
    return int(
        browser.execute_script(
            """
        const canvas = document.querySelector(arguments[0]);
        const hex = getComputedStyle(canvas).getPropertyValue(arguments[1]).trim();
        const wanted = [1, 3, 5].map((at) => parseInt(hex.slice(at, at + 2), 16));
        const [left, right] = arguments[2].map((share) => share * canvas.width);
        const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
        copy.drawImage(canvas, 0, 0);
        const { data } = copy.getImageData(left, 0, right - left, canvas.height);
        let count = 0;
        for (let at = 0; at < data.length; at += 4) {
          count += data[at + 3] > 100 && wanted.every((part, index) => Math.abs(data[at + index] - part) < 8);
        }
        return count;""",
            selector,
            f"--{color}",
            part,
        )
    )
