"""A writer that is answered with 503 finds its rounds open when it retries, long after the lateness."""
import http.client
import json
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import pytest

from clusters import Clusters
from gateway_harness import Gateway, final_below, now_ms
from harness import Cluster, wait_until
from host_pairs import await_ready
from second_hosts import SECOND_COPY, host, takes
from site_steps import await_round, campus_of, end, final_rows, pause, present

CAMPUS = campus_of({"s": ["meter", "other"]})
FULL = "--spool-readings", 3


def refuse(gateway: Gateway, line: str) -> None:
    with closing(http.client.HTTPConnection(urlsplit(gateway.url()).netloc, timeout=30)) as connection:
        connection.request("POST", "/api/v2/write?precision=ms", line)
        answer = connection.getresponse()
        assert (answer.status, json.load(answer)["code"]) == (503, "unavailable")
        assert answer.getheader("Retry-After") is None


def fill_spool(site: Cluster, gateway: Gateway) -> None:
    site.fault("kill", "r-s")
    wait_until(lambda: gateway.request("/ready")[0] == 503 or gateway.write("other value=1") == 503,
               "a full spool")


def retry_late(site: Cluster, gateway: Gateway, line: str) -> None:
    await_ready(gateway)
    wait_until(lambda: takes(gateway, "other"), "another writer to go on")
    pause(5)  # Five times the lateness.
    wait_until(lambda: gateway.request("/ready")[0] == 200, "room")
    assert gateway.write(line) == 204
    rows = final_rows(site, 0, present(site))
    assert [row["mean"] for row in rows if row["group"]["id"] == "meter" and row["count"]] == [7]


@pytest.mark.parametrize("fault", ["none", "restart", "takeover"])
def test_rounds_stay_open_after_a_full_spool(cleanup: ExitStack, clusters: Clusters, fault: str) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    first = last = host(cleanup, site, "first", "s", *FULL).ready()
    if fault == "takeover":
        last = host(cleanup, site, "second", "s", *FULL)
        last.logged(SECOND_COPY)
    fill_spool(site, first)
    line = f"meter value=7 {now_ms()}"
    refuse(last, line)
    site.fault("start", "r-s")
    await_ready(first)
    wait_until(lambda: takes(first, "other"), "the journal to be written")
    if fault != "none":
        pause(1)  # The refusal is noted within a fraction of that.
        first.crash()
    if fault == "restart":
        first.start()
    retry_late(site, last, line)


@pytest.mark.parametrize("refuser", [0, 1])
def test_a_host_that_could_not_serve_remembers_whom_it_refused(cleanup: ExitStack, clusters: Clusters,
                                                               refuser: int) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    hosts = [host(cleanup, site, "first", "s").ready(), host(cleanup, site, "second", "s")]
    hosts[0].logged("with a second copy")
    site.down()
    for gateway in hosts:
        gateway.crash()
    hosts[refuser].start()
    line = f"meter value=7 {now_ms()}"
    refuse(hosts[refuser], line)
    end(hosts[refuser])
    site.up()
    for gateway in hosts:
        gateway.start()
    retry_late(site, hosts[0], line)


def test_repeats_of_a_held_value_close_no_refused_round(cleanup: ExitStack, clusters: Clusters) -> None:
    campus = campus_of({"s": ["meter"]})
    campus["segments"][0]["sensors"][0]["hold_s"] = 600
    site = clusters.up(campus, "--replicas", 1)
    gateway = host(cleanup, site, "first", "s", *FULL).ready()
    site.fault("kill", "r-s")
    wait_until(lambda: gateway.write("meter value=1") == 503, "a full spool")
    pause(0.5)  # So that it has a round of its own.
    line = f"meter value=7 {now_ms()}"
    refuse(gateway, line)
    site.fault("start", "r-s")
    await_ready(gateway)
    pause(5)
    await_ready(gateway)
    assert gateway.write(line) == 204


def test_a_retry_long_after_a_newer_write_is_late(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    gateway = host(cleanup, site, "first", "s", *FULL).ready()
    fill_spool(site, gateway)
    line, end_of_round = f"meter value=7 {now_ms()}", present(site) + 1
    refuse(gateway, line)
    site.fault("start", "r-s")
    await_ready(gateway)
    await_round(site, 2)
    wait_until(lambda: takes(gateway, "meter") and takes(gateway, "other"), "newer writes")
    wait_until(lambda: final_below(site) >= end_of_round, "the wait to end", timeout_s=90)
    await_ready(gateway)
    status, answer = gateway.request("/write?precision=ms", line)
    assert status == 400 and "refused:late" in answer
    assert 7 not in [row["mean"] for row in site.results()]
