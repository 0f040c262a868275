"""Inputs take some spellings of a name for the same, so an edit from one to another makes no new sensor."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, counted, now_ms, round_at
from harness import Json, wait_until
from site_steps import apply, campus_of, present, put

FIRST = "caf\u00e9_t"
SPELLINGS = {"case": "CAF\u00c9_T", "space": "caf\u00e9 t", "accent": "cafe\u0301_t"}


def campus_with(*names: str) -> Json:
    return campus_of({"a": [*names, "other"]}, group_by=[])


@pytest.mark.parametrize("was_removed", [False, True])
@pytest.mark.parametrize("kind", SPELLINGS)
def test_an_export_that_is_sent_again_counts_once(clusters: Clusters, kind: str, was_removed: bool) -> None:
    site = clusters.up(campus_with(FIRST), "--replicas", 1)
    export = [(present(site) + 3000, FIRST, 7)]
    assert list(site.send(export).values()) == ["saved"]
    if was_removed:
        apply(site, campus_with())
    apply(site, campus_with(SPELLINGS[kind]))
    assert list(site.send(export).values()) in (["refused:already_reported"], ["refused:late"])
    assert sum(row["count"] for row in site.results()) == 1


def test_a_gateway_counts_one_reading_in_a_round_under_both_spellings(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_with("lobby"), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="a").ready()
    ahead = now_ms() + 30_000
    assert gateway.write(f"lobby value=7 {ahead}") == 204
    apply(site, campus_with("Lobby"))
    gateway.logged("granted(.|\n)*granted")
    put(gateway, Lobby=1)
    assert gateway.write(f"Lobby value=8 {ahead}") == 400
    gateway.hand_over()
    assert counted(site, gateway) == (2, 8)


def test_a_stopped_gateway_keeps_its_respelt_sensor(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_with("lobby"), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 1, segment="a").ready()
    site.fault("kill", "r-a")
    ahead = now_ms() + 30_000
    assert gateway.write(f"lobby value=7 {ahead}") == 204
    gateway.crash()
    site.fault("start", "r-a")
    apply(site, campus_with("Lobby"))
    assert list(site.send([(round_at(site, ahead), "lobby", 7)]).values()) == ["refused:held"]
    gateway.start()
    wait_until(lambda: sum(row["count"] for row in site.results()) == 1, "the spooled reading")
