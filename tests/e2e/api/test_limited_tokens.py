"""Tokens that read only the series of the sensors with some tags."""
import json
import re
from contextlib import ExitStack
from pathlib import Path

import pytest
import yaml  # type: ignore[import]

from api_calls import events, request
from browser_harness import Browser, expect, find, labels
from clusters import Clusters
from grove_client import Query, Reader
from harness import ROOT, Cluster, grove, sensor_names, wait_until
from prometheus_harness import Prometheus
from site_steps import apply
from tenants import add_token, ask, tenants

ORIGIN = 1_451_606_400
OWN = ["f1-t.0", "f1-t.1"]
QUESTIONS = [
    *(f"/v1/{path}{query}" for path in ["results?", "events?follow=false&"] for query in [
        "", "format=csv", "format=table", "group_by=", "window=10s", "window=all&group_by=", "last=5s",
        "top=1&by=variance", "from=30", "tag=floor=2", "tag=tenant=rival", "tag=tenant=rivel", "tag=vault=x",
        "tag=a=b=c", "group_by=vault", "group_by=tenant", "metric=radon", "metric=radom", "quantile=0.5",
        "hours=fri&window=1d", "complete=true"]),
    "/v1/zones", "/v1/zones?tag=tenant=rival",
    "/v1/latest", "/v1/latest?group_by=", "/v1/rounds/3/missing", "/v1/rounds/35/missing?format=csv",
    "/v1/rounds/3/missing?metric=radon", "/v1/silent?search=f2", "/v1/sensors?search=f3", "/v1/ages",
    "/v1/sensors?tag=vault=x", "/v1/ages?group_by=", "/v1/status", "/v1/status?map=true",
    *(f"/api/v1/{path}" for path in [
        f"query?query={{floor=~'.%2B'}}[1m]&time={ORIGIN + 50}",
        f"query?query=absent(radon)&time={ORIGIN + 30}",
        f"query_range?query=sum(temperature_count)&start={ORIGIN}&end={ORIGIN + 50}&step=1", "labels",
        "label/__name__/values", "label/tenant/values", "label/vault/values", "series?match[]={floor!=''}",
        "metadata", "metadata?metric=radon", "status/buildinfo", "rules", "query_exemplars"])]


def fill(cluster: Cluster) -> None:
    """The tenant has readings in the rounds 5 to 19, and the others in all but round 3."""
    cluster.send((number, name, number if (5 <= number < 20 if name in OWN else number != 3) else "NaN")
                 for number in range(40) for name in sensor_names(cluster.campus()))
    cluster.final_results(39)


@pytest.fixture(scope="module")
def shared(module_clusters: Clusters) -> tuple[Cluster, str]:
    campus = tenants("acme", "rival", "rival")
    campus["metrics"].append({"name": "radon", "min": 0, "max": 99, "resolution": 1, "extremes": True,
                              "bands": [50]})
    campus["segments"][1]["sensors"].append({"name": "secret", "metric": "radon"})
    campus["segments"][1]["tags"].update({"vault": "gold", "a=b": "c", "time_zone": "Nowhere"})
    campus["segments"][2]["sensors"].append({"name": "odd", "metric": "temperature", "tags": {"tenant": "x"}})
    cluster = module_clusters.up(campus, "--replicas", 1)
    fill(cluster)
    return cluster, add_token(cluster)


def test_every_answer_is_as_if_the_others_did_not_exist(shared: tuple[Cluster, str],
                                                        clusters: Clusters) -> None:
    alone = clusters.up(tenants("acme"), "--replicas", 1)
    fill(alone)
    sides = shared, (alone, add_token(alone))
    for question in QUESTIONS:
        one, other = (re.sub(r'"(unix_us|age_s|silent)":(\d+|\{.*?\})', "",
                             str(ask(cluster.api_urls()[0] + question, token))) for cluster, token in sides)
        assert one == other, question
    cluster, token = shared
    rows = list(Reader(cluster.api_urls(), token=token).results())
    assert sum(row.count for row in rows) == 30 and {row.group["floor"] for row in rows} == {"1"}
    listed = json.loads(ask(cluster.api_urls()[0] + "/v1/sensors", token)[1])["sensors"]
    assert sorted(one["sensor"] for one in listed) == OWN


def test_a_streams_id_tells_nothing_of_other_series(clusters: Clusters) -> None:
    def id_with_one_floor_ahead(*names: str) -> tuple[Cluster, str, str]:
        campus = tenants(*names)
        campus["segments"][-1]["tags"]["floor"] = "top"
        cluster = clusters.up(campus, "--replicas", 1)
        cluster.send((number, f"f{len(names)}-t.{index}", 1) for number in range(3) for index in range(2))
        token = add_token(cluster)
        updates = Reader(cluster.api_urls(), token=token).follow(Query(complete_only=True, from_round=0))
        return cluster, token, next(str(one.position) for one in updates if one.rows[-1].round == 2)

    cluster, token, position = id_with_one_floor_ahead("rival", "acme", "rival", "rival", "acme")
    assert "." in position and position == id_with_one_floor_ahead("rival", "acme", "acme")[2]
    cluster.send((0, f"f2-t.{index}", 1) for index in range(2))
    resumed = Reader(cluster.api_urls(), token=token).follow(Query(complete_only=True, from_round=position))
    assert [(row.round, row.group["floor"]) for row in next(resumed).rows] == [(0, "2")]


def test_every_other_path_is_closed(shared: tuple[Cluster, str]) -> None:
    cluster, token = shared
    opened = {re.sub(r"/\d+/", "/{round}/", question.partition("?")[0]) for question in QUESTIONS}
    paths = yaml.safe_load((ROOT / "docs" / "openapi.yaml").read_text())["paths"]
    for path in paths.keys() - opened - {"/v1/zone", "/api/v1/read", "/api/v1/label/{name}/values"}:
        for method in paths[path]:
            status, _ = ask(cluster.api_urls()[0] + path, token, b"" if method == "post" else None)
            assert status in (403, 404), path
    assert ask(cluster.api_urls()[0] + "/v1/results", token[:-1])[0] == 401
    assert request(cluster.api_urls()[0] + "/v1/tokens").status == 401


def test_commands_and_prometheus_read_with_one(shared: tuple[Cluster, str], cleanup: ExitStack,
                                               tmp_path: Path) -> None:
    cluster, token = shared
    (tmp_path / "token").write_text(token)
    access = "--url", cluster.api_urls()[0], "--token-file", tmp_path / "token"
    assert json.loads(grove("results", *access, "--window", "all", "--format", "jsonl").stdout)["count"] == 30
    assert "2 sensors" in grove("status", *access).stdout
    prometheus = Prometheus(cleanup, tmp_path, {"remote_read": [{
        "url": cluster.api_urls()[0] + "/api/v1/read", "basic_auth": {"username": "a", "password": token}}]})
    every = prometheus.ask('{__name__=~".+"}', time=ORIGIN + 60)
    assert {(one["metric"]["metric"], one["metric"].get("tag_floor", "1")) for one in every} == {
        ("temperature", "1")}
    assert prometheus.ask("sum(grove_readings)", time=ORIGIN + 60)[0]["value"][1] == "30"


def test_the_page_shows_only_the_tenant(shared: tuple[Cluster, str], browser: Browser) -> None:
    cluster, token = shared
    browser.get(cluster.api_urls()[0] + "/icon.svg")
    browser.execute_script("sessionStorage.setItem('token', arguments[0])", token)
    browser.get(cluster.api_urls()[0] + "/#list=sensors")
    expect(browser, "#charts figcaption", "30 readings")
    expect(browser, "#samples h2", "2 of 2")
    wait_until(lambda: labels(browser) == ["1"], "the tenant's floor")
    assert not find(browser, "#network").is_displayed()
    assert not re.search(r"rival|radon|\bf2|\bf3|bus2|could not", browser.page_source)


@pytest.mark.parametrize("words, reason", [
    (["add", "rival", "--tag", "tenant=rival"], "would split a series: odd"),
    (["add", "other", "--tag", "tenant=nobody"], "no sensor has"), (["add", "other"], "at least one tag"),
    (["add", "acme", "--tag", "tenant=acme"], "already"), (["revoke", "acne"], "no token 'acne'")])
def test_a_wrong_change_is_refused(shared: tuple[Cluster, str], words: list[str], reason: str) -> None:
    done = shared[0].run("token", *words, check=False)
    assert reason in done.stderr and done.returncode != 0 and done.stdout == ""
    assert shared[0].run("token", "list").stdout == "acme  tenant=acme\n"


def test_a_revocation_holds_at_once_and_for_good(clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up(tenants("acme", "rival", "rival"))
    revoked, kept = add_token(cluster), add_token(cluster, "rival")

    def statuses(token: str) -> set[int]:
        return {ask(url + "/v1/latest", token)[0] for url in cluster.api_urls()}

    assert json.loads(ask(cluster.api_urls()[0] + "/v1/silent", revoked)[1])["count"] == 2
    cluster.run("backup", tmp_path / "backup")
    streams = [request(url + "/v1/events", {"Authorization": f"Bearer {revoked}"})
               for url in cluster.api_urls()]
    cluster.run("token", "revoke", "acme")
    assert (statuses(revoked), statuses(kept)) == ({401}, {200})
    fill(cluster)
    for stream in streams:
        assert stream.status == 200 and {event["event"] for event in events(stream)} <= {"progress"}
    cluster.down()
    cluster.up()
    assert (statuses(revoked), statuses(kept)) == ({401}, {200})

    cluster.down()
    cluster.run("restore", tmp_path / "backup")
    cluster.up()
    assert cluster.run("token", "list").stdout.count("suspended") == 2
    assert statuses(revoked) == statuses(kept) == {401}
    cluster.run("token", "revoke", "acme")
    assert cluster.run("token", "resume").stdout == "rival  tenant=rival\n"
    assert (statuses(revoked), statuses(kept)) == ({401}, {200})
    for replica in "collector-2", "collector-3":
        cluster.fault("kill", replica)
    assert ask(cluster.api_urls()[0] + "/v1/status", kept)[0] == 503


def test_an_edit_never_shows_a_strangers_readings(clusters: Clusters) -> None:
    cluster = clusters.up(tenants("acme", "rival"), "--replicas", 1)
    token, url = add_token(cluster), cluster.api_urls()[0]
    stream = request(url + "/v1/events", {"Authorization": f"Bearer {token}"})
    mixed = tenants("acme", "rival")
    mixed["segments"][0]["sensors"].append({"name": "odd", "metric": "temperature", "tags": {"tenant": "x"}})
    apply(cluster, mixed)
    cluster.send_and_check(range(10))
    assert {event["event"] for event in events(stream)} - {"progress"} == {"failure"}
    for path in "results", "latest", "sensors", "silent", "status", "rounds/1/missing":
        status, text = ask(f"{url}/v1/{path}", token)
        assert status == 403 and "group_by" in text and "odd" not in text

    apply(cluster, tenants("acme", "rival"))
    assert json.loads(ask(url + "/v1/latest", token)[1])["results"] == []
    cluster.send((number, name, 1) for number in range(10, 15) for name in sensor_names(cluster.campus()))
    for query in "window=all", "window=1h&since=2016-01-01", "window=1d&last=1d":
        row, = json.loads(ask(f"{url}/v1/results?{query}", token)[1])["results"]
        assert (row["round"], row["count"]) == (10, 10)
    for path in "results?from=9", "events?from=9", "rounds/9/missing":
        assert "before round 10" in ask(f"{url}/v1/{path}", token)[1]
