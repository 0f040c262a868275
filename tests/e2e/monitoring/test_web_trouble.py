"""The page while parts fail, and on small screens."""
from contextlib import ExitStack

import pytest

from browser_harness import Browser, become_phone, expect, find, labels, pixels, touch, visit
from clusters import Clusters
from gateway_harness import spawn
from harness import GROVE, Cluster, Json, small_campus, wait_until


def tower() -> Json:
    """Two floors behind a head, and a slower way round through the third."""
    campus = small_campus()
    campus["relays"].append("head")
    campus["links"] = [{"a": a, "b": b, "mbps": mbps} for a, b, mbps in [
        ("collector", "head", 100), ("head", "f1", 100), ("head", "f2", 100), ("collector", "f3", 100),
        ("f1", "f2", 0.01), ("f2", "f3", 0.01)]]
    return campus


def problems(browser: Browser) -> list[str]:
    return list(find(browser, "#problems ul").text.splitlines())


def cut_off(browser: Browser, selector: str) -> list[str]:
    return list(browser.execute_script("""
        return [...document.querySelectorAll(arguments[0])].filter((one) => one.scrollWidth > one.clientWidth)
          .map((one) => one.textContent)""", selector))


@pytest.fixture(scope="module")
def building(module_clusters: Clusters) -> Cluster:
    """Three metrics on 24 floors of two buildings, all at one relay."""
    campus = small_campus(floors=1)
    campus["group_by"] = ["building", "floor"]
    campus["metrics"] += [{**campus["metrics"][0], "name": name} for name in ("supply", "return")]
    campus["segments"][0]["tags"] = {}
    campus["segments"][0]["sensors"] = [
        {"name": f"{name}-{floor}-{metric['name']}", "metric": metric["name"],
         "tags": {"building": name, "floor": str(floor)}}
        for name in ("b1", "b11") for floor in range(1, 13) for metric in campus["metrics"]]
    cluster = module_clusters.up(campus, "--replicas", 1)
    cluster.send_and_check(range(50))
    return cluster


def test_a_failed_head_comes_first_and_names_whom_it_rerouted(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(tower())
    browser.get(cluster.api_urls()[1] + "/#relay=head")
    expect(browser, "#problems", "Every sensor is silent")
    cluster.fault("kill", "head")
    expect(browser, "#relays", "1 failed: head; rerouted around head: bus1, bus2")
    assert problems(browser)[:2] == ["1 relay down or cut off: head.", "2 segments rerouted: bus1, bus2."]
    assert "silent" in problems(browser)[2]
    expect(browser, "#tip", "rerouted around head: bus1, bus2")
    expect(browser, "#tip", "link to collector: down")
    expect(browser, "#links", "3 down")
    assert "2 segments rerouted" in cluster.run("status").stdout
    cluster.fault("start", "head")
    expect(browser, "#relays", "none failed")
    assert cluster.status()["relays"]["detours"] == []


def test_a_failed_head_names_the_sensors_that_are_cut_off_behind_it(browser: Browser,
                                                                    clusters: Clusters) -> None:
    campus = tower()
    campus["links"].pop()
    cluster = clusters.up(campus, "--replicas", 1)
    cluster.fault("kill", "head")
    visit(browser, cluster, relay="head")
    expect(browser, "#tip", "cut off behind it: 2 relays with 4 sensors")
    visit(browser, cluster, relay="f1")
    expect(browser, "#tip", "cut off, 2 sensors")


def test_long_values_keep_to_their_column_and_further_rows_come_by_scrolling(
    browser: Browser, clusters: Clusters, cleanup: ExitStack
) -> None:
    campus = small_campus(floors=1)
    campus["metrics"] = [{"name": name, "min": 0, "max": 1e8, "resolution": 0.001} for name in "ab"]
    names = [f"{metric}{room}" for room in range(150) for metric in "ab"]
    campus["segments"][0]["sensors"] = [
        {"name": name, "metric": name[0], "tags": {"room": name[1:]}} for name in names]
    cluster = clusters.up({**campus, "group_by": ["room"]}, "--replicas", 1)
    cluster.send((number, name, 99_999_999 * number) for number in (0, 1) for name in names)
    visit(browser, cluster)
    expect(browser, "#groups .value", "49999999")
    assert cut_off(browser, "#groups td") == []
    become_phone(browser, cleanup)
    assert cut_off(browser, "#groups td") == []
    expect(browser, "#shown", "100 of 150")
    browser.execute_script("document.querySelector('#groups tbody').lastChild.scrollIntoView()")
    expect(browser, "#shown", "150 of 150")


def test_an_unknown_token_is_named_and_can_be_dropped(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(), "--replicas", 1)
    visit(browser, cluster)
    wait_until(find(browser, "#login").is_displayed, "the field for a token")
    assert not find(browser, "#logout").is_displayed()
    find(browser, "#login input").send_keys("guess\n")
    expect(browser, "#problems", "That token is not a tenant's")
    find(browser, "#logout").click()
    wait_until(lambda: browser.execute_script("return sessionStorage.getItem('token')") is None, "no token")
    expect(browser, "#replicas", "from replica")
    assert not find(browser, "#logout").is_displayed()


def test_the_silent_list_follows_and_the_busiest_link_is_named(
    browser: Browser, clusters: Clusters, cleanup: ExitStack
) -> None:
    campus = small_campus(floors=1)
    campus["links"][0]["mbps"] = 1
    cluster = clusters.up(campus, "--replicas", 1)
    browser.get(cluster.api_urls()[0] + "/#list=silent")
    expect(browser, "#silent h2", "2 of 2")
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet"])
    expect(browser, "#silent h2", "0 of 0")
    expect(browser, "#rate", "the busiest link, collector to f1, is")


def test_a_hung_replica_dims_within_3_s(browser: Browser, cluster: Cluster) -> None:
    browser.get(cluster.api_urls()[2])
    expect(browser, "#relays b", "3 / 3")
    # A browser runs timers in the order in which they are due, however late a busy machine makes them. So
    # this one looks at the page as it is 3 s after an answer, by the page's own clock.
    browser.execute_script("""
        const read = Response.prototype.json;
        let timer;
        Response.prototype.json = async function () {
          const answer = await read.call(this);
          if (this.url.endsWith("/v1/status?")) {
            clearTimeout(timer);
            window.after3s = "waiting";
            timer = setTimeout(() => { window.after3s = document.querySelector("main").className; }, 3000);
          }
          return answer;
        };""")

    def after_3_s() -> str:
        return str(browser.execute_script("return window.after3s ?? ''"))

    wait_until(after_3_s, "an answer")
    cluster.fault("pause", "collector-3")
    wait_until(lambda: after_3_s() != "waiting", "3 s without an answer")
    assert after_3_s() == "stale"
    assert problems(browser)[0].startswith("This replica does not answer. What is shown is")
    assert find(browser, "#trend").value_of_css_property("opacity") == "0.45"
    find(browser, "#peers a")
    cluster.fault("resume", "collector-3")
    find(browser, "main:not(.stale)")


def test_a_laptop_shows_five_groups_and_a_label_finds_its_row(
    browser: Browser, building: Cluster, cleanup: ExitStack
) -> None:
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 1280, "height": 800, "deviceScaleFactor": 1, "mobile": False})
    cleanup.callback(browser.execute_cdp_cmd, "Emulation.clearDeviceMetricsOverride", {})
    browser.get(building.api_urls()[0])
    expect(browser, "#shown", "24 of 24")
    expect(browser, "figure:nth-child(3) figcaption", "readings")
    assert browser.execute_script("""
        const { bottom } = document.querySelector("#groups .scroll").getBoundingClientRect();
        return [...document.querySelectorAll("#groups tbody tr")]
          .filter((row) => row.getBoundingClientRect().bottom <= Math.min(bottom, 800)).length""") >= 5
    assert cut_off(browser, "h2") == []
    find(browser, "#filter").send_keys("B1 / 1")
    wait_until(lambda: labels(browser) == ["b1 / 1"], "that row alone")
    find(browser, "#filter").clear()
    find(browser, "#filter").send_keys("12")
    wait_until(lambda: labels(browser) == ["b1 / 12", "b11 / 12"], "the rows with that word")


def test_on_a_phone_the_relay_stays_in_sight_and_the_page_scrolls(
    browser: Browser, building: Cluster, cleanup: ExitStack
) -> None:
    become_phone(browser, cleanup)
    browser.get(building.api_urls()[0] + "/#relay=f1")
    browser.refresh()
    expect(browser, "#tip", "72 sensors")
    expect(browser, "#shown", "24 of 24")
    chart = find(browser, "#map canvas").rect
    assert find(browser, "#tip").rect["y"] >= chart["y"] + chart["height"]
    row = "#groups tbody tr:nth-child(3) td"
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", find(browser, row))
    before = browser.execute_script("return scrollY")
    touch(browser, row, swipe_px=200)
    wait_until(lambda: browser.execute_script("return scrollY") > before + 100, "the page to scroll")
    assert find(browser, "#groups .scroll").get_property("scrollTop") == 0
    assert find(browser, "#filter").rect["width"] > 200


def test_on_a_phone_a_tapped_groups_chart_comes_into_view(
    browser: Browser, building: Cluster, cleanup: ExitStack
) -> None:
    become_phone(browser, cleanup)
    visit(browser, building)
    expect(browser, "figure:nth-child(3) figcaption", "readings")
    touch(browser, "#groups tbody tr:nth-child(20) button")
    expect(browser, "#scope", "building b11, floor 8")
    for selector in "#scope", "#charts canvas":
        box = browser.execute_script("return arguments[0].getBoundingClientRect()", find(browser, selector))
        assert 0 <= box["top"] and box["bottom"] <= 800


@pytest.mark.parametrize("is_phone", [False, True])
def test_no_problem_is_cut_off(
    browser: Browser, clusters: Clusters, cleanup: ExitStack, is_phone: bool
) -> None:
    cluster = clusters.up(tower(), "--replicas", 1)
    if is_phone:
        become_phone(browser, cleanup)
    visit(browser, cluster, zone="Mars/Olympus", last="ever", since="then", tag="wing=east")
    cluster.fault("kill", "head")
    expect(browser, "#problems", "rerouted")
    expect(browser, "#problems", "The charts")
    box = find(browser, "#problems")
    assert box.get_property("scrollHeight") <= box.get_property("clientHeight")


def test_the_maps_search_shows_what_it_found(browser: Browser, clusters: Clusters) -> None:
    visit(browser, clusters.up(tower(), "--replicas", 1), map="1,1,100")
    find(browser, "#map canvas.zoomed")
    assert pixels(browser, "#map canvas", "text") == 0
    find(browser, "#find").send_keys("f")
    expect(browser, "#tip", "f1 (the first of 3 found)")
    assert pixels(browser, "#map canvas", "text", (0.45, 0.55)) > 50
    find(browser, "#find").send_keys("9")
    expect(browser, "#tip", "No relay's name has “f9”")
    assert find(browser, "#tip").is_displayed()


def test_on_a_phone_a_sensors_value_is_whole(browser: Browser, building: Cluster, cleanup: ExitStack) -> None:
    become_phone(browser, cleanup)
    browser.get(building.api_urls()[0] + "/#list=sensors")
    expect(browser, "#samples tbody", "degC")
    heights = {cell.rect["height"] for cell in find(browser, "#samples tbody tr").find_elements("xpath", "*")}
    assert len(heights) == 1, "a name or a number is broken over lines"
    assert cut_off(browser, "#samples .scroll, #samples td") == []
