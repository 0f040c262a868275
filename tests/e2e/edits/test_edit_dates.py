"""An edit takes effect at its own time, whether senders trail the clock or run ahead of it."""
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from held_edits import assert_flushed, edit, flush, ten_final_rows
from held_sensors import HELD, serving
from site_steps import WIDER, apply, await_round, campus_of, present
from tenant_rooms import bearer, totals
from tenants import rented_to
from wrong_clocks import beside_early_sender


def test_each_row_of_a_dated_upload_counts_for_the_tenant_of_its_time(clusters: Clusters) -> None:
    def row(value: int) -> str:
        await_round(site, 1)
        line = f"{now_ms() // 1000},room,{value}\n"
        await_round(site, 2)
        return line

    def upload(*rows: str) -> None:
        done = site.run("send", "-", stdin="time,sensor,value\n" + "".join(rows))
        assert done.stdout.count(",saved") == len(rows)

    site = clusters.up(rented_to("first"), "--replicas", 1)
    tokens = [bearer(site, "first")]
    upload(row(1))
    rows = [row(2)]
    for tenant, value in ("second", 4), ("third", 8):
        apply(site, rented_to(tenant))
        tokens.append(bearer(site, tenant))
        rows.append(row(value))
    upload(*rows)
    assert [sum(total for _, _, total in totals(site, token)) for token in tokens] == [3, 4, 8]
    assert all(row["count"] <= row["expected"] for row in site.results())


def test_an_upload_from_before_an_edit_does_not_count_for_the_next_tenant(clusters: Clusters) -> None:
    site = clusters.up(rented_to("former"), "--replicas", 1)
    first = present(site)
    await_round(site, 3)
    for batch in range(3):
        rounds = range(first, first := await_round(site, 4) - 3)
        if batch == 2:
            apply(site, rented_to("next"))
        site.send((number, "room", 21) for number in rounds)
    assert sum(row["count"] for row in site.results("--tag", "tenant=next")) == 0


def test_an_edit_between_uploads_is_not_dated_back(clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]})
    site = clusters.up(campus, "--replicas", 1)
    for later in 40, 110:
        site.send([(await_round(site, later) - 30, "x", 1)])
    before = present(site) - 5
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "next"
    apply(site, campus)
    site.send([(before, "x", 2)])
    assert not [row for row in site.results() if row["count"] and row["group"]["id"] == "next"]


def test_an_early_sender_puts_off_no_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    site, _ = beside_early_sender(cleanup, clusters)
    apply(site, campus_of({"live": ["a", "b"], "cellar": ["logger", "new"]}, 1000))
    number = present(site) + 30
    assert site.send([(number, "new", 1)]) == {(number, "new"): "saved"}


def test_a_sender_that_is_ahead_delays_no_added_sensor(clusters: Clusters, cleanup: ExitStack) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["a"], "t": ["b"]}, 100, HELD), 300)
    site.send([(present(site) + 400, "b", 1)])
    edit(site, gateway, campus_of({"s": ["a", "x"], "t": ["b"]}, 100, HELD))
    start = now_ms() + 200
    flush(gateway, start)
    assert_flushed(ten_final_rows(site, gateway, start), HELD)


def test_a_senders_reading_counts_in_the_round_of_an_edit(cleanup: ExitStack, clusters: Clusters) -> None:
    segments = {"s": ["x"], "other": ["y"]}
    site = clusters.up(campus_of(segments, 5000), "--replicas", 1)
    Gateway(cleanup, site, *HTTP, segment="other").ready()
    site.send([(present(site), "x", 1)])
    number = await_round(site, 1)
    apply(site, campus_of(segments, 5000, WIDER))
    assert site.send([(number, "x", 2)]) == {(number, "x"): "saved"}


def test_an_upload_from_before_a_wider_range_counts(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 1000), "--replicas", 1)
    for is_edited in False, True:
        await_round(site, 1)
        rows = f"time,sensor,value\n{now_ms() // 1000},x,7\n"
        await_round(site, 2)
        if is_edited:
            apply(site, campus_of({"s": ["x"]}, 1000, WIDER))
        assert ",saved" in site.run("send", "-", stdin=rows).stdout
    assert [(row["sum"], row["expected"]) for row in site.results() if row["count"]] == [("7.00", 1)] * 2
