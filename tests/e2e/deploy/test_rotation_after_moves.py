"""New keys while a segment's former gateway has yet to hand over."""
import base64
import json
from contextlib import ExitStack

import pytest

from bundle_steps import unpack
from clusters import Clusters, Machines
from gateway_harness import HTTP, Gateway, readable
from gateway_moves import entries, start, with_held_sensor
from harness import Cluster, wait_until
from site_steps import apply, end, put

BEFORE = {"one": ["a", "b"]}


def gateway_of(cleanup: ExitStack, site: Cluster, name: str, *segments: str, lateness: int = 600) -> Gateway:
    own = unpack(site, name)
    return Gateway(cleanup, own, *segments[1:], *HTTP, "--lateness", lateness, "--spool", own.dir / "spool",
                   "--name", name, name=name, segment=segments[0])


def with_stopped_gateway(cleanup: ExitStack, clusters: Clusters, machines: Machines) -> Cluster:
    """Its spool has a reading of b."""
    site = start(clusters, machines, with_held_sensor({"a": ["held"], "b": ["y"]}, BEFORE))
    one = serving(gateway_of(cleanup, site, "one", "a", "b")).fully_ready()
    machines.processes["r-b"].kill()
    put(one, y=5)
    end(one)
    machines.restart("r-b")
    return site


def serving(gateway: Gateway) -> Gateway:
    gateway.logged("serving")
    return gateway


def is_refused(site: Cluster, *what: str, machine: str = "one") -> bool:
    key = site.dir / "segments/b/key.pem"
    before = key.read_bytes()
    done = site.run("rotate", *what, check=False)
    if done.returncode != 0:
        assert f'"b" has left the gateway on {machine}' in done.stderr and key.read_bytes() == before
    return done.returncode != 0


def test_a_rotation_strands_no_spool_of_a_segment_that_has_moved(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    assert is_refused(site, "--all-keys") and is_refused(site, "--authority") and is_refused(site, "b")
    gateway_of(cleanup, site, "one", "a", lateness=1)
    serving(gateway_of(cleanup, site, "two", "b"))
    wait_until(lambda: readable(site) == 1, "the reading")
    wait_until(lambda: not is_refused(site, "b"), "the former gateway to seal its seat")


@pytest.mark.parametrize("way", ["--force", "back"])
def test_a_move_stops_no_other_rotation(cleanup: ExitStack, clusters: Clusters, machines: Machines,
                                        way: str) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    apply(site, with_held_sensor({"a": ["held"], "b": ["y", "z"]}, {"one": ["a"], "two": ["b"]}))
    assert is_refused(site, "b") and not is_refused(site, "a", "--token", "api")
    if way == "back":
        apply(site, {**site.campus(), "gateways": entries(BEFORE)})
    else:
        assert not is_refused(site, "b", way)
    assert not is_refused(site, "b")


@pytest.mark.parametrize("way", ["an earlier edit", "a standby"])
def test_a_later_lease_of_a_former_machine_stops_a_rotation_too(
    cleanup: ExitStack, clusters: Clusters, machines: Machines, way: str
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    sensors = {"a": ["held"], "b": ["y", "z"] if way == "an earlier edit" else ["y"]}
    apply(site, with_held_sensor(sensors, BEFORE if way == "an earlier edit" else {**BEFORE, "spare": ["b"]}))
    if way == "a standby":
        unpack(site, "spare")
    apply(site, with_held_sensor(sensors, {"one": ["a"], "two": ["b"]}))
    if way == "an earlier edit":
        put(gateway_of(cleanup, site, "one", "a", "b"), z=1)
    else:
        gateway_of(cleanup, site, "one", "a", lateness=1)
        serving(gateway_of(cleanup, site, "spare", "b"))
        # Until the first machine has sealed its seat, the refusal may name either.
        wait_until(lambda: "on spare" in site.run("rotate", "b", check=False).stderr, "the spare to be named")
    assert is_refused(site, "b", machine="one" if way == "an earlier edit" else "spare")


def test_a_move_before_a_rotation_is_installed_strands_no_spool(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    site.run("rotate", "b")
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    key, files = "segments/b/key.pem", json.loads((site.dir / "bundles/one.bundle").read_text())["files"]
    assert base64.b64decode(files.get(key, "")) == (site.dir / key).read_bytes()
    assert is_refused(site, "b")
    gateway_of(cleanup, site, "one", "a")
    wait_until(lambda: readable(site) == 1, "the reading")


def test_a_move_that_the_directory_has_not_noted_stops_a_rotation(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    (site.dir / "moved-segments.json").unlink()
    assert is_refused(site, "b")
