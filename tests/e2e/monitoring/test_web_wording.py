"""The page says whose figures it shows, and when they are old, provisional or short."""
import itertools
import json
import re
import time
from contextlib import ExitStack
from datetime import timedelta
from urllib.parse import urlencode

from browser_harness import Browser, expect, find, send_floors, visit
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, final_below
from harness import Cluster, Json, sensor_names, small_campus, wait_until
from page_steps import begun
from running_command import open_stream
from site_steps import apply, campus_of, pause, present, put
from tenants import add_token, ask, tenants
from troubled_streams import is_dropped

FIRST_MINUTE = {"since": "2016-01-01T00:00Z", "until": "2016-01-01T00:01Z"}


def filled(clusters: Clusters, campus: Json, rounds: int = 60) -> Cluster:
    site = clusters.up(campus, "--replicas", 1)
    send_floors(site, range(rounds), [21, 24])
    site.final_results(rounds - 1)
    return site


def with_bands(*edges: int) -> Json:
    campus = tenants("acme", "rival")
    campus["metrics"][0]["bands"] = edges
    return campus


def sign_in(browser: Browser, cleanup: ExitStack, site: Cluster, token: str, **view: str) -> None:
    browser.get(f"{site.api_urls()[0]}/icon.svg")
    browser.execute_script("sessionStorage.setItem('token', arguments[0])", token)
    cleanup.callback(browser.execute_script, "sessionStorage.clear()")
    browser.get(f"{site.api_urls()[0]}/#{urlencode(view)}")


def text_of(browser: Browser, selector: str) -> str:
    return str(find(browser, selector).get_property("textContent"))


def test_a_tenants_mean_is_not_called_the_campuss(browser: Browser, cleanup: ExitStack,
                                                  clusters: Clusters) -> None:
    site = filled(clusters, tenants("acme", "rival"))
    sign_in(browser, cleanup, site, add_token(site))
    expect(browser, "#charts b", "21.00")
    assert "acme" in text_of(browser, "#scope")


def test_a_tenant_whose_readings_are_refused_is_not_healthy(browser: Browser, cleanup: ExitStack,
                                                            clusters: Clusters) -> None:
    site = clusters.up(tenants("acme", "rival"), "--replicas", 1)
    own = add_token(site)
    other = site.run("token", "add", "rival", "--tag", "tenant=rival").stdout.split()[-1]
    gateway = Gateway(cleanup, site, *HTTP, *QUICK).ready()

    def problems(token: str) -> str:
        return str(json.loads(ask(site.api_urls()[0] + "/v1/status", token)[1])["problems"])

    def is_told() -> bool:
        gateway.write("f1-t.0 value=20\nf1-t.1 value=9999")
        return "refused" in problems(own)

    wait_until(is_told, "word of the refusals")
    assert "refused" not in problems(other) and "f1" not in problems(own)
    sign_in(browser, cleanup, site, own)
    expect(browser, "#problems", "may be refused")
    assert text_of(browser, "#state") == "Degraded"


def test_a_tenant_whose_results_are_behind_the_clock_is_told(clusters: Clusters) -> None:
    site = clusters.up(tenants("acme"), "--replicas", 1)
    token, rounds = add_token(site), itertools.count()

    def is_told() -> bool:
        site.send([(next(rounds), "f1-t.0", 20)])
        return "behind the clock" in ask(site.api_urls()[0] + "/v1/status", token)[1]

    wait_until(is_told, "word of the lag")


def test_the_page_says_when_it_has_another_window(browser: Browser, clusters: Clusters) -> None:
    site = filled(clusters, small_campus(floors=2))
    visit(browser, site, last="30d", window="1m")
    expect(browser, "#other-window", "windows of 12 h, since this period has over 2000 minutes")
    visit(browser, site, last="1h", window="1m")
    wait_until(lambda: not find(browser, "#other-window").is_displayed(), "the note to go")


def test_readings_from_before_new_bands_are_not_denied(browser: Browser, clusters: Clusters) -> None:
    site = filled(clusters, with_bands(22))
    apply(site, with_bands(20, 23))
    wait_until(lambda: site.status()["campus"]["version"] == 2, "the edit")
    assert site.status()["sensors"]["age_s"] is not None
    visit(browser, site)
    expect(browser, "#groups tbody", "21.00")
    assert "no reading yet" not in text_of(browser, "#groups") + text_of(browser, "#charts")


def test_a_tenant_can_open_a_link_to_the_sites_away(browser: Browser, cleanup: ExitStack,
                                                    clusters: Clusters) -> None:
    site = filled(clusters, tenants("acme", "rival"))
    sign_in(browser, cleanup, site, add_token(site), list="away")
    expect(browser, "#charts b", "21.00")
    assert "could not be loaded" not in text_of(browser, "#away h2")


def test_a_tenant_with_no_sensors_left_is_not_healthy(browser: Browser, cleanup: ExitStack,
                                                      clusters: Clusters) -> None:
    site = filled(clusters, tenants("acme", "rival"))
    token = add_token(site)
    apply(site, tenants("rival", "rival"))
    sign_in(browser, cleanup, site, token)
    wait_until(lambda: text_of(browser, "#state") != "Connecting", "the state")
    assert text_of(browser, "#state") not in ("Healthy", "Unreachable")


def test_rounds_that_are_final_in_a_moment_make_no_tenants_figure_provisional(
        browser: Browser, cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up({**tenants("acme", "acme"), "round_ms": 100}, "--replicas", 1)
    ahead, behind = open_stream(cleanup, site), open_stream(cleanup, site)
    ahead.write(*(f"{number},f1-t.{index},21" for number in range(14) for index in (0, 1)))
    behind.write(*(f"{number},f2-t.{index},21" for number in range(10) for index in (0, 1)))
    wait_until(lambda: (rounds := site.status()["rounds"])["final_below"] >= 9 and rounds["highest"] >= 13,
               "both sources' rounds")
    sign_in(browser, cleanup, site, add_token(site))
    expect(browser, "#charts b", "21.00")
    assert text_of(browser, "#charts .status") == "" and "none missing" in text_of(browser, "figcaption")


def test_they_do_not_make_it_flicker_while_readings_arrive(browser: Browser, cleanup: ExitStack,
                                                           clusters: Clusters) -> None:
    site = clusters.up({**tenants("acme", "acme"), "round_ms": 100}, "--replicas", 1)
    ahead, behind = open_stream(cleanup, site), open_stream(cleanup, site)
    sign_in(browser, cleanup, site, add_token(site))
    looks = []
    for number in range(80):
        wait_until(lambda: final_below(site) >= number - 10, "finality to be a moment behind")
        ahead.write(*(f"{number + 4},f1-t.{index},21" for index in (0, 1)))
        behind.write(*(f"{number},f2-t.{index},21" for index in (0, 1)))
        pause(0.1)
        if number >= 60:
            looks.append(text_of(browser, "#charts .status"))
    expect(browser, "#charts b", "21.00")
    assert "provisional" not in looks


def test_a_token_can_be_entered_where_none_is_needed(browser: Browser, clusters: Clusters) -> None:
    site = filled(clusters, tenants("acme", "rival"))
    add_token(site)
    visit(browser, site)
    expect(browser, "#charts b", "22.50")
    assert find(browser, "#login").is_displayed()


def test_a_day_of_which_only_hours_are_kept_has_a_chart(browser: Browser, clusters: Clusters) -> None:
    campus = {**tenants("acme"), "round_ms": 3000, "retention_s": 1, "minute_retention_s": 1}
    site = clusters.up(campus, "--replicas", 1)
    send_floors(site, range(0, 60_000, 20), [21])
    wait_until(lambda: is_dropped(site, "from=30000&window=1m"), "the minutes to go")
    visit(browser, site, since="2016-01-01", until="2016-01-02", zone="UTC")
    wait_until(lambda: "21.00" in text_of(browser, "#charts") or "charts" in text_of(browser, "#problems"),
               "the chart's answer")
    assert "dropped" not in text_of(browser, "#problems")


def test_bands_hide_no_word_of_missing_readings(browser: Browser, cleanup: ExitStack,
                                                clusters: Clusters) -> None:
    campus = {**with_bands(20, 24), "origin": begun(timedelta(seconds=60))["origin"]}
    for name in "supply", "return":
        campus["metrics"].append({**campus["metrics"][0], "name": name})
        campus["segments"][1]["sensors"].append({"name": name, "metric": name})
    site = clusters.up(campus, "--replicas", 1)
    open_stream(cleanup, site).write(*(f"{number},f1-t.0,{19 + number % 7}" for number in range(60)))
    visit(browser, site)
    expect(browser, "#groups .note", "missing")
    note = find(browser, "#groups .note")
    for extent in "Width", "Height":
        assert note.get_property(f"scroll{extent}") <= note.get_property(f"client{extent}") + 1


def test_a_site_with_one_silent_sensor_is_not_away(browser: Browser, cleanup: ExitStack,
                                                   clusters: Clusters) -> None:
    def is_awaited() -> bool:
        number = present(site)
        sender.write(*(f"{number},{name},21" for name in sensor_names(site.campus())[1:]))
        return "Rounds wait for 1 sensor" in text_of(browser, "#problems")

    site = clusters.up({**small_campus(sensors=4), "round_ms": 500}, "--replicas", 1)
    sender = open_stream(cleanup, site)
    visit(browser, site)
    deadline = time.monotonic() + 12
    wait_until(is_awaited, "word of the sensor")
    assert text_of(browser, "#list-away") == "0 away"
    wait_until(lambda: is_awaited() and time.monotonic() > deadline, "the silence to last")
    expect(browser, "#charts b", "21.00")
    assert text_of(browser, "#list-away") == "0 away"


def test_a_former_tenant_keeps_their_share_in_range(browser: Browser, clusters: Clusters) -> None:
    campus: Json = {**with_bands(20, 24), "group_by": ["tenant"]}
    site = filled(clusters, campus)
    campus["segments"][0]["tags"]["tenant"] = "next"
    apply(site, campus)
    visit(browser, site, **FIRST_MINUTE)
    expect(browser, "#groups .value", "21.00")
    assert "100% in 20" in text_of(browser, "#groups .note")


def test_a_period_across_an_edit_of_the_bands_tells_of_it(browser: Browser, clusters: Clusters) -> None:
    site = filled(clusters, with_bands(18, 20, 24), 30)
    apply(site, with_bands(18, 20, 26))
    send_floors(site, range(30, 60), [21, 24])
    visit(browser, site, **FIRST_MINUTE)
    expect(browser, "#groups .value", "21.00")
    expect(browser, "#charts b", "22.50")
    assert "edit" in text_of(browser, "#groups tbody") + text_of(browser, "#charts")


def test_readings_of_24_are_not_said_to_be_outside_20_to_24(browser: Browser, clusters: Clusters) -> None:
    visit(browser, filled(clusters, with_bands(20, 24)), tag="floor=2")
    expect(browser, "#charts b", "24.00")
    assert not text_of(browser, "#charts .bands").startswith("0% in 20 to 24,")


def test_a_past_period_has_no_present_age(browser: Browser, clusters: Clusters) -> None:
    visit(browser, filled(clusters, tenants("acme")), **FIRST_MINUTE)
    expect(browser, "#charts b", "21.00")
    assert "ago" not in text_of(browser, "#charts .age")


def test_a_period_across_a_change_of_the_clocks_shows_offsets(browser: Browser, clusters: Clusters) -> None:
    visit(browser, filled(clusters, tenants("acme")), since="2016-11-06T00:52-04:00",
          until="2016-11-06T01:37-05:00", zone="America/New_York")
    expect(browser, "#span option:checked", "01:37")
    assert re.search(r"EST|[-−]0?5", text_of(browser, "#span option:checked"))


def test_sensors_that_are_only_ever_skipped_do_not_report(browser: Browser, cleanup: ExitStack,
                                                          clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x", "y", "z"]}, 500), "--replicas", 1)
    put(Gateway(cleanup, site, *HTTP, *QUICK, segment="a").fully_ready(), x=21)
    visit(browser, site)
    expect(browser, "#sensors p", "2 with no reading yet")
    assert text_of(browser, "#sensors b") == "1 / 3"


def test_a_stopped_gateway_of_three_segments_is_one_problem(browser: Browser, cleanup: ExitStack,
                                                            clusters: Clusters) -> None:
    site = clusters.up(small_campus(), "--replicas", 1)
    Gateway(cleanup, site, *HTTP, *QUICK, segment="bus*").fully_ready().crash()
    visit(browser, site)
    expect(browser, "#problems", "bus3")
    expect(browser, "#problems", "Bring it back")
    assert text_of(browser, "#problems").count("Bring it back") == 1
