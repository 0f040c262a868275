"""What `complete`, `count` and `expected` say of the rounds around an edit."""
from contextlib import ExitStack

import pytest

from api_calls import get_json
from clusters import Clusters
from edit_harness import acknowledge, one_segment, remote_gateway
from gateway_harness import HTTP, Gateway, counted, final_below, now_ms, round_at
from harness import Json, wait_until
from past_rows import rows_of
from site_steps import WIDER, apply, await_round, campus_of, put, saved_count

SEGMENTS = {"a": ["logger", "prompt"]}


def edited(kind: str) -> Json:
    campus = campus_of(SEGMENTS, metric=WIDER if "range" in kind else None)
    if "tag" in kind:
        campus["segments"][0]["sensors"][0]["tags"]["id"] = "elsewhere"
    return campus


@pytest.mark.parametrize("kind", ["range", "tag", "range and tag"])
def test_a_late_reading_from_before_an_edit_counts_in_its_old_group(
    cleanup: ExitStack, clusters: Clusters, kind: str
) -> None:
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a").ready()
    put(gateway, prompt=1)
    await_round(site, 2)
    number = round_at(site, unix_ms := now_ms())
    assert gateway.write(f"prompt value=1 {unix_ms}") == 204
    wait_until(lambda: saved_count(gateway) == 2, "the prompt readings")
    apply(site, edited(kind))
    gateway.logged("granted(.|\n)*granted")
    assert not rows_of(site, number)["logger"]["complete"]
    assert gateway.write(f"logger value=7 {unix_ms}") == 204
    gateway.hand_over()
    wait_until(lambda: final_below(site) > number, "the round to be final")
    assert {name: (row["count"], row["expected"]) for name, row in rows_of(site, number).items()} == {
        "logger": (1, 1), "prompt": (1, 1)}
    missing = get_json(f"{site.api_urls()[0]}/v1/rounds/{number}/missing")
    assert len(missing["missing"]) + missing.get("unnamed", 0) == 0


def test_count_stays_within_expected_while_a_gateway_misses_an_edit(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    campus = one_segment("f1")
    site = clusters.up(campus, "--replicas", 1)
    gateway = remote_gateway(cleanup, site)
    site.fault("kill", "f1")
    campus["segments"][0]["tags"]["floor"] = "2"
    apply(site, campus)
    acknowledge(gateway, "f1-t.0")
    site.fault("start", "f1")
    gateway.tally(1)
    assert counted(site, gateway) == (1, 1)
    assert [row for row in site.results() if row["count"] > row["expected"]] == []


def test_a_moved_sensors_late_reading_is_not_named_as_missing(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["logger", "prompt"], "b": ["other"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, "--verdicts", "all", segment="*")
    put(gateway, prompt=1, other=1)
    await_round(site, 2)
    number = round_at(site, unix_ms := now_ms())
    assert gateway.write(f"prompt value=1 {unix_ms}", f"other value=1 {unix_ms}") == 204
    wait_until(lambda: saved_count(gateway) == 4, "the prompt readings")
    apply(site, campus_of({"a": ["prompt"], "b": ["logger", "other"]}))
    gateway.logged("b: the collector granted 2")
    assert gateway.write(f"logger value=7 {unix_ms}") == 204
    wait_until(lambda: saved_count(gateway) == 5, "the late reading")
    missing = get_json(f"{site.api_urls()[0]}/v1/rounds/{number}/missing")
    assert (missing["missing"], missing.get("unnamed", 0)) == ([], 0)
