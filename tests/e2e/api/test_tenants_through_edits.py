"""What tokens and queries by tags read of the rounds before an edit."""
import json
import socket
from contextlib import ExitStack
from itertools import islice
from typing import Optional
from urllib.parse import urlsplit

import pytest

from api_calls import events, request
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from gateway_steps import serving
from harness import Cluster, Json, wait_until
from running_command import open_stream
from site_steps import apply, await_round, campus_of, put
from tenant_rooms import ask, bearer, rooms, totals


def save(site: Cluster, number: int, **values: int) -> None:
    site.send((number, name, value) for name, value in values.items())
    site.final_results(number)


@pytest.mark.parametrize("first, later", [(["floor"], ["floor"]), (["floor"], ["tenant", "floor"]),
                                          (["tenant", "floor"], ["tenant", "floor"])])
def test_each_tenant_of_a_floor_reads_their_own_time(clusters: Clusters, first: list[str],
                                                     later: list[str]) -> None:
    site = clusters.up(rooms(first, a="acme", b="beta"), "--replicas", 1)
    acme, beta = (bearer(site, tenant, "--tag", "building=b1") for tenant in ("acme", "beta"))
    save(site, 0, a=1, b=2)
    apply(site, {**rooms(later, a="acme", b="beta"), "grace_s": 50})
    save(site, 1, a=4, b=8)
    apply(site, rooms(later, a="beta", b="beta"))
    save(site, 2, a=16, b=32)
    assert totals(site, acme) == [(1, 1, 1), (1, 1, 4)]
    assert totals(site, beta) == [(1, 1, 2), (1, 1, 8), (2, 2, 48)]
    assert totals(site, acme, "window=1d") == [(2, 2, 5)]
    assert totals(site, beta, "window=all") == [(4, 4, 58)]
    assert [row["round"] for row in ask(site, "latest", acme)["results"]] == [1]
    assert ask(site, "sensors", acme)["sensors"] == ask(site, "ages", acme)["ages"] == []
    assert ask(site, "rounds/3/missing", acme)["missing"] == []
    by_tenant = ask(site, "results?group_by=tenant&window=all", acme)
    assert "beta" not in json.dumps(by_tenant)
    assert "error" in by_tenant or [row["sum"] for row in by_tenant["results"]] == ["5.00"]


def test_a_change_of_hands_leaves_the_owners_reports_as_they_were(clusters: Clusters) -> None:
    def by_tenant(query: str) -> dict[str, tuple[int, float]]:
        rows = ask(site, f"results?window=all&group_by=tenant&{query}")["results"]
        return {row["group"]["tenant"]: (row["expected"], float(row["sum"])) for row in rows}

    def missing(number: int) -> list[str]:
        return [row["sensor"] for row in ask(site, f"rounds/{number}/missing?tag=tenant=x")["missing"]]

    site = clusters.up(rooms(["floor"], a="x", b="x", c="y"), "--replicas", 1)
    site.send([(0, "a", 1), (0, "b", 2), (0, "c", 4), (1, "b", 8), (1, "c", 16), (2, "a", 0)])
    save(site, 2, b=0, c=0)
    before = by_tenant("to=3"), by_tenant("to=3&top=1&by=mean"), missing(1)
    assert before == ({"x": (6, 11), "y": (3, 20)}, {"y": (3, 20)}, ["a"])
    apply(site, rooms(["floor"], a="y", b="x", c="y"))
    save(site, 3, a=32, b=0, c=0)
    assert (by_tenant("to=3"), by_tenant("to=3&top=1&by=mean"), missing(1)) == before
    assert by_tenant("") == {"x": (7, 11), "y": (5, 52)}
    assert [row["group"] for row in ask(site, "ages?tag=tenant=x")["ages"]] == [{"floor": "b"}]
    assert [row["sensor"] for row in ask(site, "sensors?tag=tenant=x")["sensors"]] == ["b"]
    for kind in "complete=true", "status=final":
        sent = events(request(f"{site.api_urls()[0]}/v1/events?{kind}&group_by=tenant&to=4"))
        rows = [row for event in sent if event["event"] in ("complete", "final")
                for row in json.loads(event["data"])]
        assert sorted((row["round"], row["group"]["tenant"], float(row["sum"])) for row in rows) == [
            (0, "x", 3), (0, "y", 4), (1, "x", 8), (1, "y", 16), (2, "x", 0), (2, "y", 0), (3, "x", 0),
            (3, "y", 32)]


def test_a_tenants_figures_stay_through_a_stranger_and_a_new_metric(clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a="acme", b="acme"), "--replicas", 1)
    acme = bearer(site, "acme")
    save(site, 0, a=1, b=2)
    apply(site, rooms(["floor"], a="acme", a2="beta", b="acme"))
    save(site, 1, a=4, a2=99, b=8)
    apply(site, rooms(["floor"], a="acme", b="acme"))
    save(site, 2, a=16, b=32)
    for _ in range(2):
        assert totals(site, acme, "to=1") + totals(site, acme, "from=2") == [(2, 2, 3), (2, 2, 48)]
        assert totals(site, acme, "tag=floor=b") == [(1, 1, 2), (1, 1, 8), (1, 1, 32)]
        assert "from round 1 to before round 2 " in ask(site, "results", acme)["error"]
        apply(site, rooms(["floor"], {"extremes": True}, a="acme", b="acme"))


@pytest.mark.parametrize("metric", [None, {"extremes": True}])
def test_a_tag_stays_refused_where_it_differed_in_a_series(clusters: Clusters, metric: Json) -> None:
    site = clusters.up(rooms(["floor"], a1="x", a2="y"), "--replicas", 1)
    save(site, 0, a1=1, a2=2)
    apply(site, rooms(["floor"], metric, a1="x", a2="x"))
    save(site, 1, a1=4, a2=8)
    for query in "tag=tenant=x", "tag=tenant=y", "group_by=tenant":
        assert "before round 1 " in ask(site, f"results?{query}")["error"]
    assert totals(site, None, "tag=tenant=x&from=1") == [(2, 2, 12)]


def test_a_mended_tag_is_refused_only_for_its_rounds_and_values(clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a1="x", a2="x", b="y"), "--replicas", 1)
    for number, tenant in enumerate(["typo", "x"]):
        save(site, number, a1=1, a2=2, b=4)
        apply(site, rooms(["floor"], a1="x", a2=tenant, b="y"))
    assert totals(site, None, "tag=tenant=x&to=1") == [(2, 2, 3)]
    assert totals(site, None, "tag=tenant=y&window=all") == [(2, 2, 8)]
    assert "from round 1 to before round 2 " in ask(site, "results?tag=tenant=x")["error"]


def test_a_floor_that_a_tenant_has_left_is_no_more_their_concern(clusters: Clusters) -> None:
    def zoned(**tenants: str) -> Json:
        campus = rooms(["floor"], None, **tenants)
        for sensor in campus["segments"][0]["sensors"][:2]:
            sensor["tags"].update(time_zone="UTC", wing="east")
        return campus

    site = clusters.up(zoned(a="acme", b="acme"), "--replicas", 1)
    acme = bearer(site, "acme")
    save(site, 0, a=1, b=2)
    apply(site, zoned(a="beta", b="acme", a_secret="beta"))
    save(site, 1, a=4, b=8, a_secret=16)
    for query in "hours=00:00-12:00", "tag=wing=east":
        assert totals(site, acme, f"from=1&window=all&{query}") == [(1, 1, 8)]
    assert ask(site, "zones", acme) == {"zones": ["UTC"]}


def test_the_zones_tell_a_tenant_nothing_of_the_next_or_the_former(clusters: Clusters) -> None:
    def let_to(tenant: str, room: str, **tags: str) -> Json:
        campus = rooms(["floor"], None, **{room: tenant})
        campus["segments"][0]["tags"].update(tags)
        return campus

    site = clusters.up(let_to("acme", "a_secret", time_zone="UTC"), "--replicas", 1)
    acme = bearer(site, "acme")
    save(site, 0, a_secret=1)
    apply(site, let_to("beta", "a_secret", time_zone="UTC"))
    save(site, 1, a_secret=2)
    apply(site, let_to("beta", "a_secret", time_zone="Asia/Tokyo"))
    assert ask(site, "zones") == {"zones": ["Asia/Tokyo", "UTC"]}
    assert ask(site, "zones", acme) == {"zones": ["UTC"]}
    apply(site, let_to("zeta", "a_new"))
    zeta = bearer(site, "zeta")
    assert ask(site, "zones", zeta)["error"].endswith("a_new has none")
    save(site, 2, a_new=3)
    apply(site, let_to("zeta", "b_new"))
    assert "secret" not in str(ask(site, "zones", zeta))


def test_a_new_tenant_sees_no_sample_of_the_former_and_holds_up_none_of_their_rows(
        cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a="acme", b="acme"), "--replicas", 1)
    acme, lagging = bearer(site, "acme"), open_stream(cleanup, site)
    lagging.write("0,a,7")
    site.send([(0, "b", 1)])
    site.final_results(0)
    wait_until(lambda: ask(site, "sensors?tag=floor=a", acme)["sensors"][0]["value"], "a sample")
    apply(site, rooms(["floor"], a="beta", b="acme"))
    assert [row["value"] for row in ask(site, "sensors", bearer(site, "beta"))["sensors"]] == [None]
    site.send([(1, "b", 2)])
    assert totals(site, acme, "from=1&complete=true") == [(1, 1, 2)]


def test_a_gateway_that_lags_an_edit_gives_the_former_tenant_nothing(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    def let_to(tenant: str, metric: Json) -> Json:
        campus = campus_of({"a": ["x"], "b": ["y", "z"]}, 200, metric)
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    def sums(token: Optional[dict[str, str]]) -> list[float]:
        return [total for count, _, total in totals(site, token, "tag=id=x") if count]

    site = clusters.up(let_to("acme", {}), "--replicas", 1)
    own, other = (serving(Gateway(cleanup, site, *HTTP, *QUICK, name=name, segment=name)) for name in "ab")
    acme = bearer(site, "acme")
    put(own, x=11)
    wait_until(lambda: sums(acme), "the first reading")
    site.fault("pause", "r-a")
    put(other, y=1, z=1)
    apply(site, let_to("beta", {"extremes": True}))
    await_round(site, 10)
    put(own, x=22)
    site.fault("resume", "r-a")
    wait_until(lambda: sums(None) == [11, 22], "the second reading")
    assert sums(acme) == [11]


def test_a_new_tag_holds_for_the_rounds_of_an_earlier_metric(clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a="x"), "--replicas", 1)
    save(site, 0, a=1)
    edited = rooms(["floor"], {"bands": [50]}, a="x")
    edited["segments"][0]["sensors"][0]["tags"].update(wing="east", time_zone="Asia/Tokyo")
    apply(site, edited)
    save(site, 1, a=2)
    assert totals(site, None, "window=all&tag=wing=east") == [(2, 2, 3)]
    assert totals(site, None, "window=all&hours=09:00-10:00") == [(1, 1, 1)]


def test_a_stream_of_complete_rows_ends_when_its_groups_change(clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a="x", b="x", c="y"), "--replicas", 1)
    save(site, 0, a=1, b=2, c=4)
    url = f"{site.api_urls()[0]}/v1/events?complete=true&group_by=tenant"
    stream = (event for event in events(request(url)) if event["event"] != "progress")
    rows = next(stream)
    apply(site, rooms(["floor"], a="y", b="x", c="y"))
    assert [event["event"] for event in islice(stream, 1)] == ["failure"]
    with request(url, {"Last-Event-ID": rows["id"]}) as resumed:
        assert resumed.status == 400 and b"another group" in resumed.read()


def test_a_stream_of_one_window_first_says_where_that_ends(clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a="x"), "--replicas", 1)
    save(site, 0, a=1)
    first = next(iter(events(request(f"{site.api_urls()[0]}/v1/events?window=all&last=1h"))))
    assert (first["event"], first["data"]) == ("to", "1")


def test_a_tenants_stream_ends_at_a_replica_without_a_leader(clusters: Clusters) -> None:
    """It would hear of no revocation. The rows are far more than the connection holds."""
    names = [f"a{index}" for index in range(100)]
    campus = campus_of({"s": names}, 1000, origin="2024-01-01T00:00:00Z", group_by=["id", "tenant", "note"])
    campus["segments"][0]["tags"] = {"tenant": "acme", "note": "x" * 250}
    site = clusters.up(campus)
    site.send((number, name, 1) for number in range(1000) for name in names)
    token = bearer(site, "acme")
    with request(f"{site.api_urls()[0]}/v1/events?follow=false", token) as stream:
        assert stream.status == 200
        for replica in "collector-2", "collector-3":
            site.fault("kill", replica)
        assert "no leader" in ask(site, "latest", token)["error"]
        assert "end" not in {event["event"] for event in events(stream)}


def test_a_revoked_token_is_not_asked_for_its_body(clusters: Clusters) -> None:
    site = clusters.up(rooms(["floor"], a="acme"), "--replicas", 1)
    token = bearer(site, "acme")["Authorization"]
    address = urlsplit(site.api_urls()[0])

    def first_answer(path: str) -> bytes:
        with socket.create_connection((address.hostname, address.port or 0), 30) as connection:
            connection.sendall(f"POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: {token}\r\n"
                               "Expect: 100-continue\r\nContent-Length: 1000\r\n\r\n".encode())
            return connection.recv(4096).split()[1]

    assert first_answer("/v1/events") == b"100"
    site.run("token", "revoke", "acme")
    assert first_answer("/v1/events") == first_answer("/api/v1/read") == b"401"
