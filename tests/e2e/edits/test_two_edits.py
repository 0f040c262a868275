"""A second edit comes before a gateway has followed the first, or undoes it."""
import json
import re
from contextlib import ExitStack
from typing import Optional

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, round_at
from harness import Cluster, Json, wait_until
from site_steps import await_round, campus_of, present, put, saved_count


def campus_with(**sensors: Json) -> Json:
    """Each of segment a's sensors has a metric of its own, of which `max` can be given beside its fields."""
    campus = campus_of({"a": ["steady"], "b": ["clock"]})
    for name, fields in sensors.items():
        own = dict(fields)
        campus["metrics"].append({**campus["metrics"][0], "name": name, "max": own.pop("max", 100)})
        campus["segments"][0]["sensors"].append({"name": name, "metric": name, "tags": {"id": name}, **own})
    return campus


def serving_gateway(cleanup: ExitStack, site: Cluster, lateness: int = 600) -> Gateway:
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", lateness, "--verdicts", "all", segment="a").ready()
    put(gateway, steady=1)
    wait_until(lambda: saved_count(gateway) == 1, "the first reading")
    return gateway


def edit(site: Cluster, campus: Json, gateway: Optional[Gateway] = None) -> int:
    """Returns the round from which it holds, at the latest. The gateway has read it by then."""
    number = await_round(site, 2)
    assert site.send([(number, "clock", 1)]) == {(number, "clock"): "saved"}
    site.campus_file.write_text(json.dumps(campus))
    version = re.search(r"now at version \d+", site.run("apply", site.campus_file).stdout)
    assert version
    if gateway:
        gateway.logged(version[0])
    return await_round(site, 2)


def values_of(site: Cluster, metric: str) -> dict[int, float]:
    return {row["round"]: float(row["sum"]) for row in site.results("--metric", metric) if row["count"]}


def finish(site: Cluster, gateway: Gateway) -> None:
    last = present(site)
    gateway.hand_over()
    site.send([(last, "clock", 1)])
    wait_until(lambda: final_below(site) >= last, "the rounds to be final")


@pytest.mark.parametrize("changes_added", [False, True])
def test_readings_between_two_edits_count_or_get_no_success(cleanup: ExitStack, clusters: Clusters,
                                                            changes_added: bool) -> None:
    site = clusters.up(campus_with(widened={}, rebuilt={}), "--replicas", 1)
    gateway = serving_gateway(cleanup, site)
    site.fault("kill", "r-a")
    edit(site, campus_with(widened={"max": 200}, rebuilt={}, added={}, retagged={}, rescaled={}), gateway)
    names = "widened", "rebuilt", "added", "retagged", "rescaled"
    number = round_at(site, unix_ms := now_ms())
    lines = [f"{name} value=7 {unix_ms}" for name in names]
    status, answer = gateway.request("/write?precision=ms", "\n".join(lines))
    assert status == 400 and "added: it is not granted" in answer and "dropped=0" in answer
    assert gateway.write(*lines[2:]) == 503
    elsewhere = {"tags": {"id": "elsewhere"}}
    last = campus_with(widened={"max": 200}, rebuilt={"max": 200, **elsewhere}, added={}, retagged={},
                       rescaled={})
    edit(site, last, gateway)
    if changes_added:
        site.campus_file.write_text(json.dumps(campus_with(
            widened={"max": 200}, rebuilt={"max": 200, **elsewhere}, added={}, retagged=elsewhere,
            rescaled={"max": 200})))
        refused = site.run("apply", site.campus_file, check=False)
        assert refused.returncode == 1 and "the last edit of retagged, rescaled." in refused.stderr

    def own_rows() -> list[Json]:
        return [row for row in site.results("--from", number, "--to", number + 1) if row["metric"] != "t"]

    assert not any(row["complete"] and row["expected"] for row in own_rows())
    site.fault("start", "r-a")
    gateway.logged("granted 6 sensors")
    if changes_added:
        site.run("apply", site.campus_file)
    assert gateway.write(*lines[2:]) == 204
    finish(site, gateway)
    rows = [row for row in own_rows() if row["count"] or row["expected"]]
    assert sorted((row["group"]["id"], row["count"], row["expected"]) for row in rows) == [
        (name, 1, 1) for name in sorted(names)]


def test_a_bad_value_between_two_leases_ends_a_hold_through_a_second_edit(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_with(held={"hold_s": 600}), "--replicas", 1)
    gateway = serving_gateway(cleanup, site)
    put(gateway, held=5)
    wait_until(lambda: saved_count(gateway) == 2, "the held value")
    site.fault("pause", "r-a")
    edit(site, campus_with(held={"hold_s": 600}, added={}), gateway)
    number = round_at(site, unix_ms := now_ms())
    assert gateway.write(f"held value=999 {unix_ms}") == 400
    edit(site, campus_with(held={"hold_s": 600, "max": 200}, added={}), gateway)
    site.fault("resume", "r-a")
    put(gateway, added=1)
    finish(site, gateway)
    assert max(values_of(site, "held")) < number


def test_a_value_between_two_leases_counts_though_a_second_edit_ends_its_hold(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_with(held={"hold_s": 600}), "--replicas", 1)
    await_round(site, 1)
    before_the_lease = now_ms()
    edit(site, campus_with(held={"hold_s": 600}, added={}))
    edit(site, campus_with(held={"hold_s": 600, "max": 200}))
    await_round(site, 60)  # Only a value that is older than the lateness stands for later rounds alone.
    gateway = serving_gateway(cleanup, site, 5)
    site.fault("pause", "r-a")
    edit(site, campus_with(held={"hold_s": 600, "max": 200}, added={}), gateway)
    status, answer = gateway.request("/write?precision=ms", f"held value=5 {before_the_lease}")
    assert status == 400 and "is kept" in answer and "dropped=0" in answer
    edit(site, campus_with(held={"max": 200}, added={}), gateway)
    site.fault("resume", "r-a")
    put(gateway, added=1)
    finish(site, gateway)
    assert set(values_of(site, "held").values()) == {5}


@pytest.mark.parametrize("state", ["running", "cut off", "stopped"])
def test_a_sensor_that_returns_has_no_readings_from_its_absence(
    cleanup: ExitStack, clusters: Clusters, state: str
) -> None:
    whole = campus_with(held={"hold_s": 600}, plain={})
    site = clusters.up(whole, "--replicas", 1)
    gateway = serving_gateway(cleanup, site)
    put(gateway, held=5)
    wait_until(lambda: saved_count(gateway) == 2, "the held value")
    if state == "stopped":
        gateway.crash()
    elif state == "cut off":
        site.fault("kill", "r-a")
    before_removal = await_round(site, 5)
    removed = edit(site, campus_with(), None if state == "stopped" else gateway)
    if state == "running":
        gateway.logged("granted(.|\n)*granted")
        removed = await_round(site, 2)
    absent_ms = now_ms()
    edit(site, whole, None if state == "stopped" else gateway)
    if state == "stopped":
        gateway.start()
        wait_until(lambda: gateway.request("/ready")[0] == 200, "the gateway to serve")
    late_line = f"plain value=7 {absent_ms}"
    assert gateway.write(late_line) != 204
    if state == "cut off":
        site.fault("start", "r-a")
    put(gateway, plain=1)
    assert gateway.write(late_line) == 400
    await_round(site, 5)
    finish(site, gateway)
    assert list(values_of(site, "plain").values()) == [1]
    assert before_removal <= max(values_of(site, "held")) < removed


def test_a_respelt_sensor_does_not_keep_the_value_of_a_name_that_is_gone(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    campus = campus_with(held={"hold_s": 600})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving_gateway(cleanup, site)
    put(gateway, held=5)
    campus["segments"][0]["sensors"][-1]["name"] = "Held"
    edit(site, campus, gateway)
    gateway.logged("granted(.|\n)*granted")
    followed = await_round(site, 2)
    await_round(site, 5)
    finish(site, gateway)
    assert max(values_of(site, "held")) < followed
