"""Commands between an upgrade and its sources' return. $GROVE_0_8 names the program of release 0.8.0."""
import json
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from api_calls import request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from past_rows import past_row
from site_steps import apply, await_round, campus_of, put
from tenant_rooms import bearer, totals
from tenants import rented_to
from upgraded_samples import Upgraded

needs_0_8 = pytest.mark.skipif("GROVE_0_8" not in os.environ, reason="needs the program of 0.8.0")


@needs_0_8
def test_an_edit_just_after_an_upgrade_is_not_dated_back(clusters: Clusters,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier:
        earlier.setattr("harness.GROVE", Path(os.environ["GROVE_0_8"]))
        site = clusters.up(rented_to("former"), "--replicas", 1)
        for _ in range(7):
            await_round(site, 2)
            site.run("send", "-", stdin=f"time,sensor,value\n{now_ms() // 1000},room,1\n")
        site.down()
    site.up()
    row = past_row(site, "room", 2)
    apply(site, rented_to("next"))
    assert ",saved" in site.run("send", "-", stdin=row).stdout
    assert sum(total for _, _, total in totals(site, bearer(site, "next"))) == 0


@needs_0_8
def test_a_replay_goes_on_through_an_upgrade_and_an_edit(clusters: Clusters,
                                                         monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier:
        earlier.setattr("harness.GROVE", Path(os.environ["GROVE_0_8"]))
        site = clusters.up(campus_of({"s": ["x"]}, 200), "--replicas", 1)
        await_round(site, 15)
        site.run("send", "-", stdin="round,sensor,value\n0,x,1\n1,x,1\n2,x,1\n")
        site.down()
    site.up()
    apply(site, campus_of({"s": ["x", "added"]}, 200))
    assert "4,added,saved" in site.run("send", "-", stdin="round,sensor,value\n4,added,1\n").stdout


@needs_0_8
def test_a_running_gateway_of_0_8_0_is_not_retired_without_force(
        cleanup: ExitStack, clusters: Clusters, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier:
        for module in "harness", "gateway_harness":
            earlier.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_8"]))
        site = clusters.up(campus_of({"bus1": ["x", "y"]}), "--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP).ready()
        put(gateway, x=1)
        site.down()
    site.up()
    put(gateway, y=1)
    assert "earlier release" in site.run("retire", "--segment", "bus1", check=False).stderr
    assert "another release" in site.run("status", check=False).stdout
    gateway.crash()
    assert "No longer waiting" in site.run("retire", "--segment", "bus1").stdout


def test_the_status_names_a_caller_of_another_release(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    api = json.loads((site.dir / "deployment.json").read_text())["api"][0]
    token = {"Authorization": "Bearer " + (site.dir / "keys/api.token").read_text().strip()}

    def is_named() -> bool:
        assert request(f"http://{api['host']}:{api['port']}/v1/hosts?segment=0", token, b"\7").status >= 400
        return "bus1 has a host of another release" in site.run("status", check=False).stdout

    wait_until(is_named, "the status to name it")


def test_a_gateway_of_0_7_0_is_not_retired_without_force(cleanup: ExitStack, clusters: Clusters) -> None:
    site = Upgraded(clusters, cleanup, "two_edits").site
    retire = "retire", "--segment", json.loads(site.campus_file.read_text())["segments"][0]["name"]
    assert "earlier release" in site.run(*retire, check=False).stderr
    assert "No longer waiting" in site.run(*retire, "--force").stdout


def test_a_gateway_that_was_upgraded_is_not_called_old(cleanup: ExitStack, clusters: Clusters) -> None:
    upgraded = Upgraded(clusters, cleanup, "two_edits")
    upgraded.start_gateway()
    upgraded.final_rows()
    site = upgraded.site
    segment = json.loads(site.campus_file.read_text())["segments"][0]["name"]
    assert "SIGUSR1" in site.run("retire", "--segment", segment, "--dry-run", check=False).stderr
