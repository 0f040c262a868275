"""`grove apply` waits for the gateways that an edit affects, and stops before it gives up their readings."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from clusters import Clusters
from edit_harness import remote_gateway, without_api
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import Cluster, Json, wait_until
from mqtt_moves import paused
from mqtt_steps import values
from site_steps import apply, await_round, campus_of, end, put


def try_apply(site: Cluster, campus: Json, *options: str) -> CompletedProcess[str]:
    site.campus_file.write_text(json.dumps(campus))
    return site.run("apply", site.campus_file, *options, check=False)


def test_an_added_sensor_is_known_when_apply_returns(cleanup: ExitStack, clusters: Clusters) -> None:
    names = ["x"]
    site = clusters.up(campus_of({"s": names}), "--replicas", 1)
    gateway = serving(remote_gateway(cleanup, site, "s"))
    for name in "a", "b", "c":
        names.append(name)
        apply(site, campus_of({"s": names}))
        assert gateway.write(f"{name} value=1 {now_ms()}") == 204


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_gateway_without_the_api_gets_an_edit_through_its_relays(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, is_silent: bool
) -> None:
    many = [f"a-sensor-with-a-long-name-{number}" for number in range(400)]  # It takes several pieces.
    site = clusters.up(campus_of({"s": ["x", "moved", *many], "t": ["y"]}), "--replicas", 1)
    walled = without_api(cleanup, site, is_silent)
    gateway = serving(Gateway(cleanup, walled, "t", *HTTP, "--spool", tmp_path / "spool", segment="s"))
    put(gateway, x=1, y=1)
    apply(site, campus_of({"s": ["x", "new", *many], "t": ["y", "moved", "other"]}))
    assert gateway.write(*(f"{name} value=1 {now_ms()}" for name in ("new", "moved", "other"))) == 204


def test_a_gateway_without_the_api_gets_a_new_segment_from_its_bundle(cleanup: ExitStack, clusters: Clusters,
                                                                      tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s1": ["x"]}), "--replicas", 1)
    walled = without_api(cleanup, site)
    gateway = serving(Gateway(cleanup, walled, *HTTP, "--spool", tmp_path / "spool", segment="s*"))
    apply(site, campus_of({"s1": ["x", "new"], "s2": ["y"]}))
    gateway.logged("version 2")
    shutil.copytree(site.dir / "segments/s2", walled.dir / "segments/s2")
    shutil.copyfile(site.dir / "campus.numbered", walled.dir / "new")
    (walled.dir / "new").replace(walled.dir / "campus.numbered")
    gateway.logged("s2: the collector granted")


def test_apply_names_the_affected_gateways_that_are_away(cleanup: ExitStack, clusters: Clusters) -> None:
    segments = {name: [f"{name}-1"] for name in ("stopped", "frozen", "running", "untouched")}
    site = clusters.up(campus_of(segments), "--replicas", 1)
    gateways = {name: Gateway(cleanup, site, *HTTP, name=name, segment=name).fully_ready()
                for name in segments}
    end(gateways["stopped"])
    end(gateways["untouched"])
    for name in "stopped", "frozen", "running":
        segments[name].append(f"{name}-2")
    with paused(gateways["frozen"]):
        applied = try_apply(site, campus_of(segments))
    assert applied.returncode == 0
    [named] = [line for line in applied.stdout.splitlines() if "is stopped or cut off" in line]
    assert [name for name in segments if name in named.split(" is ")[0]] == ["stopped", "frozen"]


def test_a_sensor_is_not_changed_again_before_its_gateway_has_got_it(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").fully_ready()
    end(gateway)
    apply(site, campus_of({"s": ["y", "x"]}))
    await_round(site, 2)
    line = f"x value=1 {now_ms()}"
    await_round(site, 2)
    changed = campus_of({"s": ["y", "x"]}, metric={"extremes": True})
    assert "That needs --force" in try_apply(site, changed, "--dry-run").stdout
    refused = try_apply(site, changed)
    assert refused.returncode == 1 and "the last edit of x." in refused.stderr
    assert site.status()["campus"]["version"] == 2
    gateway.start()
    put(serving(gateway), y=1)
    apply(site, changed)
    assert gateway.write(line) == 204


def test_a_sensor_is_not_moved_again_while_its_first_gateway_still_has_it(cleanup: ExitStack,
                                                                          clusters: Clusters) -> None:
    home = campus_of({"s": ["x", "moved"], "t": ["y"]})
    site = clusters.up(home, "--replicas", 1)
    first, second = (serving(Gateway(cleanup, site, *HTTP, name=name, segment=name)) for name in "st")
    end(first)
    apply(site, campus_of({"s": ["x"], "t": ["y", "moved"]}))
    await_round(site, 2)
    assert second.write(*(f"{name} value=1 {now_ms()}" for name in ("y", "moved"))) == 400  # It is kept.
    refused = try_apply(site, home)
    assert refused.returncode == 1 and "the last edit of moved." in refused.stderr
    first.start()
    second.logged("granted 2 sensors")
    apply(site, home)
    wait_until(lambda: values(site, "moved") == [1], "the reading that was kept")


def test_a_unit_is_not_edited_twice_behind_a_gateways_back(cleanup: ExitStack, clusters: Clusters) -> None:
    def campus(unit: str, highest: int = 100) -> Json:
        return campus_of({"s": ["x"]}, metric={"unit": unit, "max": highest})

    site = clusters.up(campus("W"), "--replicas", 1)
    end(Gateway(cleanup, site, *HTTP, segment="s").fully_ready())
    # Its first seat takes the readings of these two as they were meant.
    apply(site, campus("W", 200))
    apply(site, campus("kW", 200))
    assert try_apply(site, campus("W", 200)).returncode == 1
    apply(site, campus("W", 200), "--force")
