"""A polled value is held only for as long as a gateway watches its device."""
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from bacnet_points import BY_POINT, await_value, list_points, read, readings, thermometer
from bacnet_site import Building
from clusters import Clusters
from gateway_harness import Gateway, final_below, now_ms, round_at
from harness import Cluster, wait_until
from modbus_points import Device
from site_steps import apply, await_round

POLL_MS = 1000


@pytest.mark.parametrize("outage", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP],
                         ids=["kill", "stop", "freeze"])
def test_a_hold_ends_at_the_first_poll_that_an_outage_misses(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, outage: signal.Signals
) -> None:
    building = Building(cleanup, tmp_path, thermometer("", 1), thermometer("", 1))
    meter = Device(cleanup, {1: {"hr": [1]}})
    list_points(building, {"often": f"{building.host(1)},AI:3,1,yes",
                           "seldom": f"{building.host(2)},AI:3,600,yes", "meter": ""})
    campus = building.imported(*BY_POINT)
    sensors = {sensor["name"]: sensor for sensor in campus["segments"][0]["sensors"]}
    sensors["meter"]["tags"].update(modbus_host=meter.host, modbus_register="40001", modbus_type="int16")
    for sensor in sensors.values():
        sensor["hold_s"] = 3600
    site = clusters.up(campus, "--replicas", 1)
    gateway = read(cleanup, site, building.here, "--modbus")
    for name in sensors:
        await_value(site, name, "1")

    gateway.process.send_signal(outage)
    if outage != signal.SIGSTOP:
        gateway.process.wait(30)
    missed = round_at(site, now_ms() + POLL_MS) + 1
    wait_until(lambda: round_at(site, now_ms()) > missed + 40, "the outage to last")
    unwatched = set(range(missed, missed + 20))
    if outage == signal.SIGSTOP:
        gateway.process.send_signal(signal.SIGCONT)
    else:
        read(cleanup, site, building.here, "--modbus")

    back = round_at(site, now_ms())
    wait_until(lambda: all(max(readings(site, name)) > back + 10 for name in sensors), "polls to go on")
    assert not unwatched & set(readings(site, "often"))
    assert not unwatched & set(readings(site, "meter"))
    assert unwatched <= set(readings(site, "seldom"))


@pytest.fixture
def building(cleanup: ExitStack, tmp_path: Path) -> Building:
    return Building(cleanup, tmp_path, thermometer("", 1))


@pytest.fixture
def gateway(cleanup: ExitStack, clusters: Clusters, building: Building) -> Gateway:
    """It polls the room in every fifth round."""
    list_points(building, {"room": f"{building.host(1)},AI:3,0.5"})
    campus = building.imported(*BY_POINT)
    bus, = campus["segments"]
    bus["sensors"][0]["hold_s"] = 3600
    bus["tags"]["bacnet_timeout_s"] = "30"
    site = clusters.up(campus, "--replicas", 1)
    made = read(cleanup, site, building.here, "--lateness", 10)
    await_value(site, "room", "1")
    return made


def counted_in(site: Cluster, first: int, end: int) -> set[int]:
    wait_until(lambda: final_below(site) >= end, "those rounds to be final")
    return set(readings(site, "room")) & set(range(first, end))


def test_a_slower_poll_does_not_fill_the_outage_before_its_edit(gateway: Gateway) -> None:
    site = gateway.cluster
    gateway.crash()
    missed, edited = await_round(site, 6), await_round(site, 20)
    campus = site.campus()
    campus["segments"][0]["tags"]["bacnet_poll_s"] = "600"
    apply(site, campus)
    gateway.start()
    assert not counted_in(site, missed, edited)
    wait_until(lambda: sum(one > edited for one in readings(site, "room")) > 30, "the next value to be held")


def test_a_hold_ends_with_an_edit_that_ends_its_polls(gateway: Gateway) -> None:
    site = gateway.cluster
    campus = site.campus()
    campus["segments"][0]["tags"] = {"point": "room"}
    apply(site, campus)
    gateway.logged("reading 0 sensors")
    assert not counted_in(site, await_round(site, 6), await_round(site, 20))


def test_an_answer_that_outlasts_a_freeze_does_not_fill_it(gateway: Gateway, building: Building) -> None:
    site = gateway.cluster
    device, = building.processes
    device.send_signal(signal.SIGSTOP)
    await_round(site, 10)
    gateway.process.send_signal(signal.SIGSTOP)
    device.send_signal(signal.SIGCONT)
    missed, thawed = await_round(site, 6), await_round(site, 40)
    gateway.process.send_signal(signal.SIGCONT)
    assert not counted_in(site, missed, thawed)
