"""A reading comes after edits that were made since its time."""
import json
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import Cluster, Json, wait_until
from site_steps import apply, await_round, campus_of, end, put
from untimed_writes import counted

PATIENT = ("--lateness", 600)


def in_units(of_x: str, of_y: str) -> Json:
    campus = campus_of({"s": ["x", "y"], "t": ["witness"]}, metric={"max": 10_000})
    metric = campus["metrics"][0]
    campus["metrics"] += [{**metric, "name": name, "unit": unit} for name, unit in zip("xy", (of_x, of_y))]
    for sensor in campus["segments"][0]["sensors"]:
        sensor["metric"] = sensor["name"]
    return campus


def late_line_between(cleanup: ExitStack, clusters: Clusters, last: Json,
                      *options: str) -> tuple[Cluster, Gateway, str]:
    """It says 2 kW, in a round that still counts in W, since the relay of x was down at both edits."""
    site = clusters.up(in_units("W", "W"), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, "t", *HTTP, *PATIENT, segment="s"))
    put(gateway, x=1, witness=1)
    site.fault("kill", "r-s")
    apply(site, in_units("kW", "W"))
    gateway.logged("version 2")
    await_round(site, 2)
    line = f"x value=2 {now_ms()}"
    await_round(site, 2)
    put(gateway, x=3)
    apply(site, last, *options)
    gateway.logged("version 3")
    site.fault("start", "r-s")
    return site, gateway, line


@pytest.mark.parametrize("last", [{**in_units("kW", "W"), "grace_s": 50}, in_units("kW", "kW")])
def test_an_edit_of_something_else_takes_no_new_unit_back(cleanup: ExitStack, clusters: Clusters,
                                                          last: Json) -> None:
    site, gateway, line = late_line_between(cleanup, clusters, last)
    assert gateway.write(line) == 204
    assert counted(site, gateway)["x"] == [1, 2000, 3000]


def test_a_reading_in_a_unit_that_came_and_went_is_not_misread(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site, gateway, line = late_line_between(cleanup, clusters, in_units("W", "W"), "--force")
    assert gateway.write(line) == 400
    assert counted(site, gateway)["x"] == [1, 3000]


def test_a_restart_after_two_edits_keeps_each_new_unit(cleanup: ExitStack, clusters: Clusters) -> None:
    site, gateway, line = late_line_between(cleanup, clusters, in_units("kW", "kW"))
    end(gateway)
    gateway.start()
    assert serving(gateway).write(line) == 204
    assert counted(site, gateway)["x"] == [1, 2000, 3000]


def test_an_emptied_segment_holds_rounds_only_for_the_lateness(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, "t", *HTTP, "--lateness", 1, segment="s"))
    put(gateway, x=1, y=1)
    await_round(site, 3)
    apply(site, campus_of({"s": [], "t": ["y"]}))
    site.campus_file.write_text(json.dumps(campus_of({"t": ["y"]})))
    wait_until(lambda: site.run("apply", site.campus_file, check=False).returncode == 0, "its lease to end")
