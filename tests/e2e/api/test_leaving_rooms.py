"""A series adds up a tenant's sensors with another's around an edit. No figure may lack the tenant's own."""
import re
from contextlib import ExitStack
from itertools import islice

from api_calls import events, request
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, final_below
from gateway_steps import serving
from harness import Cluster, Json, wait_until
from site_steps import apply, await_round, campus_of, present, put
from tenant_rooms import ask, bearer, totals


def let_to(tenant: str, other: str = "acme") -> Json:
    campus = campus_of({"s": ["room"], "t": ["kept"]}, 500, group_by=["tenant"])
    for segment, name in zip(campus["segments"], [tenant, other]):
        segment["tags"] = {"tenant": name}
    return campus


def sum_of(site: Cluster, token: dict[str, str], query: str = "") -> float:
    return sum(total for _, _, total in totals(site, token, query))


def await_final(site: Cluster) -> None:
    last = present(site)
    wait_until(lambda: final_below(site) > last, "the rounds to be final")


def refused_rounds(answer: Json) -> range:
    found = re.search(r"from round (\d+) to before round (\d+) a series added up", answer.get("error", ""))
    assert found, answer
    return range(int(found[1]), int(found[2]))


def test_a_room_that_left_while_its_gateway_was_away_shortens_no_figure(cleanup: ExitStack,
                                                                        clusters: Clusters) -> None:
    site = clusters.up(let_to("acme"), "--replicas", 1)
    room, kept = (serving(Gateway(cleanup, site, *HTTP, *QUICK, name=name, segment=name)) for name in "st")
    acme = bearer(site, "acme")
    streams = [cleanup.enter_context(request(f"{site.api_urls()[0]}/v1/events?{kind}", acme))
               for kind in ("status=final", "complete=true")]
    put(room, room=1)
    put(kept, kept=2)
    site.fault("pause", "r-s")
    apply(site, let_to("zeta"))
    await_round(site, 2)
    put(kept, kept=32)
    put(room, room=16)
    assert ask(site, "status", acme)["sensors"]["total"] == 1
    assert "provisional" in ask(site, "results", acme)["hint"]
    site.fault("resume", "r-s")
    room.logged("granted(.|\n)*granted")
    await_round(site, 2)
    put(kept, kept=4)
    await_final(site)
    mixed = refused_rounds(ask(site, "results?window=all", acme))
    assert (sum_of(site, acme, f"to={mixed.start}"), sum_of(site, acme, f"from={mixed.stop}")) == (3, 4)
    for stream in streams:
        failure = next(event for event in islice(events(stream), 1000) if event["event"] == "failure")
        assert f"from round {mixed.start} " in failure["data"]


def test_a_tenant_whose_whole_series_left_and_came_back_is_refused_nothing(cleanup: ExitStack,
                                                                           clusters: Clusters) -> None:
    site = clusters.up(let_to("acme", "beta"), "--replicas", 1)
    room, acme = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="s")), bearer(site, "acme")
    other = serving(Gateway(cleanup, site, *HTTP, *QUICK, name="t", segment="t"))
    put(other, kept=1)
    put(room, room=1)
    site.fault("pause", "r-s")
    for tenant, value in ("zeta", 16), ("acme", 2):
        apply(site, let_to(tenant, "beta"))
        await_round(site, 2)
        put(room, room=value)
    site.fault("resume", "r-s")
    await_final(site)
    assert sum_of(site, acme) == 3


def test_a_new_tenants_added_sensor_shortens_no_figure_of_the_former(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    def with_sensors(tenant: str, *sensors: str) -> Json:
        campus = campus_of({"s": list(sensors)}, 2000, group_by=[])
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    site = clusters.up(with_sensors("former", "x"), "--replicas", 1)
    gateway, former = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="s")), bearer(site, "former")
    put(gateway, x=7)
    await_round(site, 1)
    apply(site, with_sensors("next", "x", "added"))
    await_final(site)
    mixed = refused_rounds(ask(site, "results", former))
    assert len(mixed) == 1 and sum_of(site, former, f"to={mixed.start}") == 7
    assert sum_of(site, bearer(site, "next")) == 0
