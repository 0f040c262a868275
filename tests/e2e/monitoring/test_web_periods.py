"""Any period on the page, in any time zone."""
import csv
from contextlib import ExitStack
from datetime import date, datetime, timedelta
from typing import Any
from urllib.parse import parse_qsl, urlsplit
from zoneinfo import ZoneInfo

import pytest
from selenium import webdriver

from api_calls import get_text
from browser_harness import Browser, expect, find, pixels, visit
from clusters import Clusters
from harness import Cluster, sensor_names, small_campus, wait_until

BRUSSELS = ZoneInfo("Europe/Brussels")
ORIGIN = datetime(2016, 1, 1, tzinfo=BRUSSELS)
ROUND_S = 900
SENSORS = 6


@pytest.fixture(scope="module")
def spring(module_clusters: Clusters) -> Cluster:
    """From February to April, each sensor reads its day of the month in Brussels every 15 minutes."""
    campus = {**small_campus(), "origin": ORIGIN.isoformat(), "round_ms": 1000 * ROUND_S}
    cluster = module_clusters.up(campus, "--replicas", 1)
    start = int(ORIGIN.timestamp())
    first, end = (int(ORIGIN.replace(month=month).timestamp()) for month in (2, 5))
    cluster.send(((time - start) // ROUND_S, name, datetime.fromtimestamp(time, BRUSSELS).day)
                 for time in range(first, end, ROUND_S) for name in sensor_names(campus))
    return cluster


def live_in(browser: Browser, cleanup: ExitStack, zone: str) -> None:
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": zone})
    cleanup.callback(browser.execute_cdp_cmd, "Emulation.setTimezoneOverride", {"timezoneId": ""})
    browser.get("about:blank")


def address(browser: Browser) -> dict[str, str]:
    return dict(parse_qsl(urlsplit(browser.current_url).fragment))


def expect_hours(browser: Browser, hours: int, sensors: int = SENSORS) -> None:
    expect(browser, "#charts figcaption", f"· {hours * 4 * sensors:,} readings, none missing")


def downloaded(browser: Browser) -> list[dict[str, str]]:
    return list(csv.DictReader(get_text(find(browser, "#csv").get_attribute("href")).splitlines()))


def test_a_day_is_chosen_stepped_and_shared(browser: Browser, spring: Cluster, cleanup: ExitStack) -> None:
    live_in(browser, cleanup, "America/New_York")
    browser.get(spring.api_urls()[0])
    expect(browser, "#choose-period", "America/New_York")
    find(browser, "#choose-period").click()
    find(browser, "#period [name=day]").send_keys("03282016")
    find(browser, "#period [name=zone]").send_keys("Europe/Brussels")
    find(browser, "#period [value=show]").click()
    expect(browser, "#charts b", "28.00 ± 0.00")
    expect_hours(browser, 24)
    expect(browser, "#groups tbody", "28.00 ± 0.00")
    assert not browser.find_elements("css selector", ".old")

    find(browser, "#earlier").click()  # The clocks went forward.
    expect(browser, "#charts b", "27.00 ± 0.00")
    expect_hours(browser, 23)
    expect(browser, "#shown", "Mar 27, 2016, 00:00 to Mar 28, 2016, 00:00")
    assert address(browser) == {"since": "2016-03-27T00:00:00+01:00", "until": "2016-03-28T00:00:00+02:00",
                                "zone": "Europe/Brussels"}
    find(browser, "#earlier").click()
    expect(browser, "#charts b", "26.00 ± 0.00")
    find(browser, "#later").click()
    find(browser, "#groups tbody button").click()

    shared = browser.current_url
    live_in(browser, cleanup, "Asia/Tokyo")
    browser.get(shared)
    expect_hours(browser, 23, sensors=2)
    expect(browser, "#span :checked", "Mar 27, 2016")
    rows = downloaded(browser)
    names = {(row["floor"], row["unit"], row["time_zone"]) for row in rows}
    assert names == {("1", "degC", "Europe/Brussels")}
    assert rows[0]["time"] == "2016-03-27T00:00:00.000+01:00"
    assert sum(int(row["count"]) for row in rows) == 23 * 4 * 2


def test_dragging_zooms_and_back_undoes_it(browser: Browser, spring: Cluster) -> None:
    browser.get(spring.api_urls()[0] + "/#since=2016-02-10&until=2016-02-13&zone=Europe/Brussels")
    expect_hours(browser, 72)
    chart = find(browser, "#charts canvas")
    chains: Any = webdriver.ActionChains
    chains(browser).move_to_element_with_offset(chart, 60, 0).click_and_hold().move_by_offset(-80, 0).release(
        ).move_to_element(find(browser, "h1")).perform()
    expect(browser, "#charts b", "11.00 ± 0.00")
    since, until = (datetime.fromisoformat(address(browser)[end]) for end in ("since", "until"))
    assert since.date() == until.date() == date(2016, 2, 11) and until - since > timedelta(hours=4)
    expect(browser, "#shown", "Feb 11, 2016")
    assert pixels(browser, "#charts canvas", "good", (0.15, 0.3)) > 0
    browser.back()
    expect_hours(browser, 72)


def test_windows_and_steps_can_be_months(browser: Browser, spring: Cluster) -> None:
    browser.get(spring.api_urls()[0] + "/#since=2016-04-01&until=2016-05-01&zone=Europe/Brussels")
    expect_hours(browser, 30 * 24)
    for hours in 31 * 24 - 1, 29 * 24:
        find(browser, "#earlier").click()
        expect_hours(browser, hours)
    find(browser, "#choose-period").click()
    find(browser, "#period [name=until]").send_keys("01")
    find(browser, "#period [value=show]").click()
    assert "after the start" in find(browser, "#period[open] [name=until]").get_attribute("validationMessage")
    find(browser, "#period [name=window]").send_keys("Months")
    find(browser, "#period [name=until]").send_keys("05")
    find(browser, "#period [value=show]").click()
    expect_hours(browser, 90 * 24 - 1)
    assert [(row["time"][:10], float(row["mean"])) for row in downloaded(browser)] == [
        ("2016-02-01", 15), ("2016-03-01", pytest.approx(16, abs=0.02)), ("2016-04-01", 15.5)]


def test_another_zone_keeps_a_past_periods_instants(browser: Browser, spring: Cluster) -> None:
    visit(browser, spring, since="2016-02-10", until="2016-02-11", zone="Europe/Brussels")
    expect(browser, "#charts b", "10.00 ± 0.00")
    find(browser, "#choose-period").click()
    find(browser, "#period [name=zone]").send_keys("Asia/Tokyo")
    since = find(browser, "#period [name=since]")
    wait_until(lambda: since.get_property("value") == "2016-02-10T08:00", "Tokyo's time in the form")
    find(browser, "#period [value=show]").click()
    expect(browser, "#shown", "Feb 10, 2016, 08:00 to Feb 11, 2016, 08:00")
    expect(browser, "#charts b", "10.00 ± 0.00")


def test_chosen_windows_are_named_and_end_with_their_period(browser: Browser, spring: Cluster) -> None:
    visit(browser, spring, since="2016-03-01", until="2016-04-01", zone="UTC", window="1mo")
    find(browser, "#earlier").click()
    expect(browser, "#choose-period", "Months")
    find(browser, "#span").send_keys("Last week")
    expect(browser, "#choose-period", "Period")
    assert "window" not in address(browser)
    wait_until(lambda: len(downloaded(browser)) > 50, "windows that suit a week")


def test_yesterday_is_the_readers_and_a_wrong_address_is_named(
    browser: Browser, clusters: Clusters, cleanup: ExitStack
) -> None:
    zone = ZoneInfo("Asia/Kolkata")
    origin = datetime.now(zone).replace(hour=0, minute=0, second=0, microsecond=0) - timedelta(days=3)
    cluster = clusters.up({**small_campus(), "origin": origin.isoformat(), "round_ms": 1000 * ROUND_S},
                          "--replicas", 1)
    rounds = range((datetime.now(zone) - origin) // timedelta(seconds=ROUND_S))
    cluster.send((number, "f1-t.0", number // 96) for number in rounds)
    live_in(browser, cleanup, "Asia/Kolkata")
    browser.get(cluster.api_urls()[0] + "/#since=tuesday&until=2016-01-01&zone=Mars/Olympus")
    expect(browser, "#problems", "since and until must be dates or times")
    expect(browser, "#problems", "Mars/Olympus is unknown")
    find(browser, "#span").send_keys("Yesterday")
    wait_until(lambda: "T00:00:00+05:30" in address(browser)["since"], "yesterday in the address")
    day = (datetime.fromisoformat(address(browser)["since"]) - origin).days
    assert day in (2, 3)  # Midnight may have passed.
    expect(browser, "#charts b", f"{day}.00 ± 0.00")
    assert "could not be loaded" not in find(browser, "#problems").text
