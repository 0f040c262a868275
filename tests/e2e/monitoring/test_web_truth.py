"""The page shows nothing old as live, and nothing under another's label."""
import csv
import re
import shutil
from contextlib import ExitStack
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import pytest

from api_calls import get_text
from browser_harness import Browser, expect, find, labels, send_floors, visit
from clusters import Clusters
from gateway_harness import spawn
from harness import GROVE, Cluster, Json, small_campus, wait_until
from page_steps import begun
from site_steps import apply


def opacity(browser: Browser, selector: str) -> float:
    """With that of all that it lies in."""
    return float(browser.execute_script("""
        let product = 1;
        for (let one = document.querySelector(arguments[0]); one; one = one.parentElement) {
          product *= getComputedStyle(one).opacity;
        }
        return product;""", selector))


def stamp(campus: Json, seconds: int) -> str:
    return (datetime.fromisoformat(campus["origin"]) + timedelta(seconds=seconds)).isoformat()


@pytest.fixture(scope="module")
def autumn(module_clusters: Clusters) -> Cluster:
    """Ten hours around the end of summer time in Brussels. Floor 3 reads a little under 0."""
    campus = {**small_campus(), "origin": "2016-10-29T20:00:00Z", "round_ms": 60_000}
    cluster = module_clusters.up(campus, "--replicas", 1)
    cluster.send((number, f"f{floor}-t.{index}", value) for number in range(600) for index in (0, 1)
                 for floor, value in [(1, 10), (2, 20), (3, -0.01 if number == 599 else 0)])
    return cluster


def test_a_past_period_has_the_groups_of_its_time(browser: Browser, clusters: Clusters) -> None:
    campus = begun(timedelta(hours=1))
    cluster = clusters.up(campus, "--replicas", 1)
    send_floors(cluster, range(600), [10, 20, 60])
    cluster.final_results(599)
    campus["segments"][2].update(tags={"floor": "4"}, sensors=[{"name": "new", "metric": "temperature"}])
    apply(cluster, campus)
    visit(browser, cluster, since=stamp(campus, 0), until=stamp(campus, 300))
    expect(browser, "#charts b", "30.00 ±")
    expect(browser, "#groups tbody", "60.00 ± 0.00")
    assert labels(browser) == ["1", "2", "3"]
    find(browser, "#groups tbody tr:nth-child(3) button").click()
    expect(browser, "#charts b", "60.00 ± 0.00")


def test_readings_far_behind_the_clock_are_not_live(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(begun(timedelta(minutes=42)), "--replicas", 1)
    send_floors(cluster, range(60), [20, 20, 20])
    for span in "5m", "1h":
        visit(browser, cluster, last=span)
        expect(browser, "#charts .old .age", "min behind the clock")
        expect(browser, "#groups td.old", "min behind the clock")


def test_a_silent_group_is_dimmed_in_a_period_that_goes_on(browser: Browser, clusters: Clusters) -> None:
    campus = begun(timedelta(seconds=60))
    cluster = clusters.up(campus, "--replicas", 1)
    send_floors(cluster, range(60), [20, 20, 20])
    visit(browser, cluster, since=stamp(campus, 0), until=stamp(campus, 86400))
    expect(browser, "#groups td.old", "20.00 ± 0.00")
    expect(browser, "#charts .old b", "20.00 ± 0.00")


@pytest.mark.parametrize("choice, figures, answer", [
    ("#earlier", ["#charts b", "#charts canvas", "#groups .value"], "10.00 ± 8.16"),
    ("#groups tbody button", ["#charts b", "#charts canvas"], "10.00 ± 0.00")])
def test_no_figure_stands_under_a_new_choice(browser: Browser, autumn: Cluster, choice: str,
                                             figures: list[str], answer: str) -> None:
    visit(browser, autumn, since="2016-10-30T01:00Z", until="2016-10-30T02:00Z")
    expect(browser, "#charts b", "10.00 ± 8.16")
    expect(browser, "#groups tbody", "20.00")
    browser.execute_script("""
        const ask = fetch;
        const gate = new Promise((open) => (window.answer = open));
        window.fetch = async (url, options) => {
          if (url.startsWith("v1/results")) await gate;
          return ask(url, { headers: options.headers });
        };""")
    find(browser, choice).click()
    assert [opacity(browser, figure) for figure in figures] == [0] * len(figures)
    browser.execute_script("answer()")
    wait_until(lambda: all(opacity(browser, figure) == 1 for figure in figures), "the new figures")
    expect(browser, "#charts b", answer)


@pytest.mark.parametrize("tag", ["wing, side", "=building", "floor=x"])
def test_a_tags_name_is_plain_text(browser: Browser, clusters: Clusters, tag: str) -> None:
    campus: Json = {**small_campus(), "group_by": [tag, "floor"]}
    for segment, value in zip(campus["segments"], ["a=b", "a=b", "c,d"]):
        segment["tags"][tag] = value
    cluster = clusters.up(campus, "--replicas", 1)
    send_floors(cluster, range(10), [10, 20, 60])
    rows = cluster.results("--window", "all", "--group-by", tag, "--tag", f"{tag}=a=b")
    assert [(row["group"], row["mean"]) for row in rows] == [({tag: "a=b"}, 15)]
    visit(browser, cluster)
    wait_until(lambda: labels(browser) == ["a=b / 1", "a=b / 2", "c,d / 3"], "the groups")
    find(browser, "#groups tbody tr:nth-child(3) button").click()
    expect(browser, "#charts b", "60.00 ± 0.00")
    expect(browser, "#scope", f"{tag} c,d, floor 3")


def test_a_list_dims_with_the_page_and_its_age_goes_on(browser: Browser, clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(), "--replicas", 1)
    visit(browser, cluster, list="sensors")
    expect(browser, "#samples tbody", "f1-t.0")
    browser.execute_script("window.fetch = () => new Promise(() => {})")  # As if the replica hung for good.
    expect(browser, "#state", "Unreachable")
    wait_until(lambda: opacity(browser, "#samples table") < 0.5, "the list to dim")
    said = find(browser, "#problems").text
    wait_until(lambda: find(browser, "#problems").text != said, "the age to go on")
    expect(browser, "#problems", "What is shown is")


@pytest.mark.parametrize("since, until", [("02:11:00+01:00", "04:00:00+01:00"),
                                          ("02:50:00+02:00", "02:10:00+01:00")])
def test_the_form_keeps_a_time_in_the_repeated_hour(browser: Browser, autumn: Cluster, since: str,
                                                    until: str) -> None:
    view = {"since": f"2016-10-30T{since}", "until": f"2016-10-30T{until}", "zone": "Europe/Brussels"}
    visit(browser, autumn, **view)
    expect(browser, "#charts b", "10.00")
    find(browser, "#choose-period").click()
    find(browser, "#period [name=window]").send_keys("Minutes")
    find(browser, "#period [value=show]").click()
    wait_until(lambda: "window=" in browser.current_url, "the choice in the address")
    assert dict(parse_qsl(urlsplit(browser.current_url).fragment)) == {**view, "window": "1m"}


def test_a_mean_of_next_to_nothing_has_no_sign(browser: Browser, autumn: Cluster) -> None:
    visit(browser, autumn, last="1d", tag="floor=3")
    expect(browser, "#charts b", "0.00 ±")
    assert find(browser, "#charts b").text == "0.00 ± 0.00"


def test_an_unknown_span_is_named(browser: Browser, autumn: Cluster) -> None:
    visit(browser, autumn, last="2h")
    expect(browser, "#problems", "last must be one of 1m, 5m, 1h")


@pytest.mark.parametrize("zone", ["europe/brussels", "Europe/brussels", "EUROPE/BRUSSELS"])
def test_a_zone_may_be_in_any_case(browser: Browser, autumn: Cluster, zone: str) -> None:
    visit(browser, autumn, since="2016-10-30", until="2016-10-31", zone=zone)
    expect(browser, "#charts figcaption", "2,880 readings")
    expect(browser, "#choose-period", "Europe/Brussels")


def test_the_times_under_a_narrow_chart_do_not_overlap(browser: Browser, autumn: Cluster) -> None:
    visit(browser, autumn, since="2016-10-30T01:00Z", until="2016-10-30T02:00Z")
    expect(browser, "#charts b", "10.00")
    browser.execute_script("""
        const { prototype } = CanvasRenderingContext2D, write = prototype.fillText;
        window.spans = {};
        prototype.fillText = function (text, x, y, most = Infinity) {
          const width = Math.min(most, this.measureText(text).width);
          if (text.includes("2016") && this.canvas.clientWidth === 220) {
            spans[this.textAlign] = this.textAlign === "left" ? [x, x + width] : [x - width, x];
          }
          write.apply(this, arguments);
        };
        document.querySelector("#charts figure").style.width = "220px";""")
    spans: Any = wait_until(lambda: browser.execute_script("return spans.left && spans"), "a narrow chart")
    assert 0 <= spans["left"][0] < spans["left"][1] < spans["right"][0] < spans["right"][1] <= 220


def test_a_day_is_the_same_in_the_page_and_its_csv(browser: Browser, clusters: Clusters, tmp_path: Path,
                                                   monkeypatch: pytest.MonkeyPatch) -> None:
    """The server has other rules for Brussels, as if they had changed since the browser's release."""
    (tmp_path / "zones/Europe").mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Europe/Athens", tmp_path / "zones/Europe/Brussels")
    monkeypatch.setenv("TZDIR", str(tmp_path / "zones"))
    campus = {**small_campus(), "origin": "2016-02-01T00:00:00Z", "round_ms": 900_000}
    cluster = clusters.up(campus, "--replicas", 1)
    send_floors(cluster, range(300), [20, 20, 20])
    visit(browser, cluster, since="2016-02-02", until="2016-02-03", zone="Europe/Brussels")
    rows = csv.DictReader(get_text(find(browser, "#csv[href]").get_attribute("href")).splitlines())
    assert {row["time"][:10] for row in rows} == {"2016-02-02"}
    expect(browser, "#choose-period", "Europe/Brussels")
    expect(browser, "#span option:checked", "Feb 2, 2016")


def test_a_chart_has_the_windows_of_every_page(browser: Browser, autumn: Cluster) -> None:
    visit(browser, autumn, since="2016-10-30T01:00Z", until="2016-10-30T02:00Z")
    expect(browser, "#charts b", "10.00")
    browser.execute_script("""
        const ask = fetch;
        window.starts = new Set();
        window.fetch = (url, options) => {
          const query = new URLSearchParams(url.split("?")[1]);
          if (query.has("from")) starts.add(Number(query.get("from")));
          return ask(url.replace("limit=100000", "limit=20"), options);
        };""")
    wait_until(lambda: sorted(browser.execute_script("return [...starts]")) == [300, 320, 340], "three pages")


def test_the_rate_holds_when_one_source_is_gone(browser: Browser, clusters: Clusters) -> None:
    """Floor 3 is absent, and the others send 600 rounds within the 3 s over which the rate is measured."""
    cluster = clusters.up({**small_campus(), "round_ms": 1000}, "--replicas", 1)
    visit(browser, cluster)
    expect(browser, "#rate b", "rounds/s")
    cluster.send((number, f"f{floor}-t.{index}", 20) for number in range(600)
                 for floor in (1, 2) for index in (0, 1))
    wait_until(lambda: float(find(browser, "#rate b").text.split()[0]) > 100, "the rate", timeout_s=5)


def test_a_link_that_fills_is_named_and_no_processor_is_blamed(browser: Browser, clusters: Clusters,
                                                               cleanup: ExitStack) -> None:
    campus = small_campus(floors=1)
    campus["links"][0]["mbps"] = 0.1
    cluster = clusters.up(campus, "--replicas", 1)
    visit(browser, cluster)
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--rate", "max"])

    def names_the_link() -> bool:
        said = find(browser, "#problems").text
        assert "processors" not in said
        return "1 link full" in said
    wait_until(names_the_link, "word of the full link")


def test_a_past_period_lists_no_present_values(browser: Browser, clusters: Clusters,
                                               cleanup: ExitStack) -> None:
    campus = begun(timedelta(minutes=10))
    cluster = clusters.up(campus, "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet"])
    visit(browser, cluster, list="sensors")
    expect(browser, "#samples tbody", "degC")
    visit(browser, cluster, list="sensors", since=stamp(campus, 0), until=stamp(campus, 60))
    expect(browser, "#samples", "past values are not kept")
    assert "degC" not in find(browser, "#samples").get_attribute("textContent")
    assert not find(browser, "#samples a").is_displayed()


def test_no_csv_of_the_page_holds_a_formula(browser: Browser, clusters: Clusters) -> None:
    campus = small_campus(floors=1)
    campus["metrics"][0]["unit"] = "x;=3+3"
    campus["segments"][0]["tags"]["floor"] = " =2+2"
    campus["segments"][0]["sensors"].append({"name": "x;=3+3", "metric": "temperature"})
    cluster = clusters.up(campus, "--replicas", 1)
    cluster.send([(0, "f1-t.0", 20)])
    for link, listed in (("#csv", ""), ("#samples a", "sensors"), ("#silent a", "silent")):
        visit(browser, cluster, tag="floor= =2+2", list=listed)
        text = get_text(wait_until(lambda: find(browser, link).get_attribute("href"), "the link"))
        assert "x;'=3+3" in text and not re.search(r'(^|[,;])[ "]*=', text, re.M)
