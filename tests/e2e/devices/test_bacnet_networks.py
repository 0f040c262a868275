"""BACnet's discovery and input among several networks, stray errors and busy devices."""
import os
import subprocess
import sys
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import pytest

from bacnet_points import BY_POINT, await_value, list_points, read, readings, thermometer
from bacnet_site import Building
from clusters import Clusters
from gateway_harness import HTTP, Gateway, spawn
from harness import Cluster, Json, kernel_links_available, wait_until
from namespace_hosts import ip
from site_steps import campus_of, pause

LISTENER = "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', 47808)); s.recv(1500)"


def namespace(cleanup: ExitStack, role: str) -> str:
    if not kernel_links_available():
        pytest.skip("a network of its own needs root")
    name = f"grove-test-{os.getpid()}-{role}"
    ip(f"netns add {name}")
    cleanup.callback(ip, f"netns delete {name}")
    ip("link set lo up", inside=name)
    return name


def inside(name: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{name}"]


def site_in(cleanup: ExitStack, clusters: Clusters, name: str, point: Json) -> Cluster:
    campus = campus_of({"s": ["room", "meter"]}, 1000)
    campus["segments"][0]["sensors"][0]["tags"].update(point, bacnet_object="AI:1")
    site = clusters.prepare(campus)
    site.prefix = inside(name)
    cleanup.callback(site.prefix.clear)
    cleanup.callback(site.run, "down", check=False)
    site.up("--replicas", 1)
    return site


def test_discovery_in_a_range_lists_or_names_each_given_address(cleanup: ExitStack, tmp_path: Path) -> None:
    building = Building(cleanup, tmp_path, thermometer("Near", 1), thermometer("Far", 2, remote=True))
    done = building.discover(building.host(1), building.host(2), "--devices", "1-9", check=False)
    assert "Near" in building.points.read_text()
    assert "Far" in building.points.read_text() or done.returncode == 1 and building.host(2) in done.stderr


def test_discovery_names_a_device_that_was_too_busy_to_give_units(cleanup: ExitStack, tmp_path: Path) -> None:
    building = Building(cleanup, tmp_path, thermometer("Room", 1, simple=True, busy=True))
    done = building.discover(building.host(1), check=False)
    assert done.returncode == 1 and building.host(1) in done.stderr, building.points.read_text()


def test_a_stray_error_for_the_units_makes_no_fahrenheit_count_as_celsius(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    """An error names no property, so a late copy of another request's looks just like this."""
    point: Json = {"name": "Room", "value": 68, "units": "DEGREES_FAHRENHEIT"}
    building = Building(cleanup, tmp_path, {"simple": True, "objects": {"analog-input:1": point}})
    list_points(building, {"room": f"{building.host(1)},AI:1,,,"})
    site = clusters.up(building.imported(*BY_POINT), "--replicas", 1)
    read(cleanup, site, building.here)
    await_value(site, "room", "20")
    building.change(1, object="analog-input:1", to={"units": None})
    pause(3)
    building.change(1, object="analog-input:1", to={**point, "value": 86})
    await_value(site, "room", "30")
    assert set(readings(site, "room").values()) == {Decimal(20), Decimal(30)}


def test_a_device_is_sought_on_every_network_of_the_machine(clusters: Clusters, cleanup: ExitStack) -> None:
    machine, automation = namespace(cleanup, "machine"), namespace(cleanup, "automation")
    ip(f"link add name plant up type veth peer eth0 netns {automation}",
       "address add 10.1.0.50/24 broadcast + dev plant", "link add name uplink up type veth peer nowhere",
       "link set nowhere up", "address add 10.9.0.50/24 dev uplink", "route add default via 10.9.0.1",
       inside=machine)
    ip("link set eth0 up", "address add 10.1.0.7/24 broadcast + dev eth0", inside=automation)
    device = spawn(cleanup, [*inside(automation), sys.executable, "-c", LISTENER])
    site = site_in(cleanup, clusters, machine, {"bacnet_host": "auto", "bacnet_device": "101"})
    Gateway(cleanup, site, "--bacnet", "0.0.0.0", segment="s", prefix=site.prefix).ready()
    assert device.wait(10) == 0


def test_a_standby_that_has_lost_its_bacnet_address_takes_over_the_rest(
        clusters: Clusters, cleanup: ExitStack, tmp_path: Path) -> None:
    def host(address: str) -> Gateway:
        ip(f"address add {address}/32 dev lo", inside=machine)
        return Gateway(cleanup, site, *HTTP, "--bacnet", address, "--spool", tmp_path / address, name=address,
                       segment="s", prefix=site.prefix)

    def takes_a_write() -> bool:
        command = ["curl", "-sf", "--noproxy", "*", "-m", "5", "-d", "meter value=1", f"{second.url()}/write"]
        return subprocess.run([*site.prefix, *command]).returncode == 0

    machine = namespace(cleanup, "machine")
    site = site_in(cleanup, clusters, machine, {"bacnet_host": "127.0.1.1"})
    first, second = host("10.1.0.50").ready(), host("10.1.0.51")
    second.logged("as the second copy")
    ip("address delete 10.1.0.51/32 dev lo", inside=machine)
    wait_until(takes_a_write, "the standby to pass a write on")
    first.crash()
    wait_until(lambda: second.process.poll() is not None or takes_a_write(), "the takeover")
    pause(2)
    assert takes_a_write(), second.log_file.read_text().splitlines()[-1]
