"""Devices and serial gateways that misbehave, polled by a real gateway."""
import struct
import time
from contextlib import ExitStack
from decimal import Decimal
from typing import Callable, Optional

from clusters import Clusters
from gateway_harness import Gateway
from harness import Json, small_campus, wait_until
from modbus_bus import Bus, Reply, Request
from modbus_points import holding, point


class Site:
    """Each sensor is a series. `more` has further fields of some of them."""

    def __init__(self, cleanup: ExitStack, clusters: Clusters, points: dict[str, dict[str, str]],
                 more: Optional[dict[str, Json]] = None) -> None:
        campus: Json = {**small_campus(1), "round_ms": 100, "group_by": ["point"], "metrics": [
            {"name": "level", "unit": "degC", "min": -100000, "max": 100000, "resolution": 0.01,
             "error_codes": [65535, 85]}]}
        campus["segments"][0]["sensors"] = [
            {"name": name, "metric": "level", "tags": {"point": name, **tags}, **(more or {}).get(name, {})}
            for name, tags in points.items()]
        self.cluster = clusters.up(campus, "--replicas", 1)
        self.gateway = Gateway(cleanup, self.cluster, "--modbus", "--metrics", 0, "--lateness", 30).ready()

    def values(self, sensors: int, each: int = 2) -> dict[str, set[Decimal]]:
        """Once so many sensors have so many readings."""
        def read() -> dict[str, set[Decimal]]:
            found: dict[str, list[Decimal]] = {}
            for row in self.cluster.results():
                if row["count"]:
                    found.setdefault(row["group"]["point"], []).append(Decimal(row["sum"]))
            is_enough = sum(len(values) >= each for values in found.values()) >= sensors
            return {name: set(values) for name, values in found.items()} if is_enough else {}
        return dict(wait_until(read, f"{each} readings of {sensors} sensors"))

    def refusals(self) -> dict[str, str]:
        return {one["sensor"]: one["verdict"] for one in self.gateway.verdicts() if one["verdict"] != "saved"}

    def deaths(self) -> list[str]:
        return [line for line in self.gateway.log_file.read_text().splitlines() if "is dead" in line]


def test_units_on_one_bus_get_their_own_values_and_outlive_a_neighbour(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    def by_unit(*delays_s: Optional[float]) -> Callable[[Request], Reply]:
        def reply(request: Request) -> Reply:
            delay_s = delays_s[request.unit - 1]
            time.sleep(delay_s or 0)
            return None if delay_s is None else [request.unit]
        return reply

    buses = {"mixing": (Bus(cleanup, by_unit(0.6, 0.01), relabels=True), 2),
             "overdue": (Bus(cleanup, by_unit(2.4, 0.01), relabels=True), 2),
             "slow": (Bus(cleanup, by_unit(*[0.5] * 8)), 8),
             "gap": (Bus(cleanup, by_unit(0, None, 0)), 3)}
    units = {f"{name}{unit}": (bus, unit)
             for name, (bus, count) in buses.items() for unit in range(1, count + 1)}
    site = Site(cleanup, clusters, {name: point(bus, unit_id=unit) for name, (bus, unit) in units.items()})
    assert site.values(len(units) - 1) == {
        name: {Decimal(unit)} for name, (_, unit) in units.items() if name != "gap2"}
    site.gateway.logged("is dead")
    assert [f"{buses['gap'][0].host} unit 2 " in line for line in site.deaths()] == [True]
    for name in ("mixing", "slow", "gap"):
        assert (buses[name][0].overlaps, buses[name][0].connections) == (0, 1)


def test_requests_split_and_rejoin(cleanup: ExitStack, clusters: Clusters) -> None:
    trouble: dict[int, int] = {}
    flaky = Bus(cleanup, lambda request: trouble.get(request.unit, [7] * request.size))
    limited = Bus(cleanup, lambda request: None if request.size > 5 else [7] * request.size)
    buses = {"busy": (flaky, 1), "failing": (flaky, 2), "limited": (limited, 1)}
    site = Site(cleanup, clusters, {f"{name}{address}": point(bus, address, unit_id=unit)
                                    for name, (bus, unit) in buses.items() for address in range(8)})
    wait_until(lambda: len(flaky.requests) > 4, "the first polls")
    trouble.update({1: 6, 2: 4})
    wait_until(lambda: {"busy7", "failing7"} <= set(site.refusals()), "refusals")
    trouble.clear()
    assert set(flaky.requests) >= {Request(2, 7, 1)}
    wait_until(lambda: set(flaky.requests[-6:]) == {Request(1, 0, 8), Request(2, 0, 8)}, "whole requests")
    assert {request.size for request in flaky.requests if request.unit == 1} == {8}
    assert list(site.values(24).values()) == [{7}] * 24
    assert not site.deaths()


def test_slow_and_deaf_devices_are_read_with_and_without_settings(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    def slowly(delay_s: float) -> Bus:
        def reply(_: Request) -> Reply:
            time.sleep(delay_s)
            return [25]
        return Bus(cleanup, reply)

    paused = Bus(cleanup, holding(25), deaf_s=1)
    padding = Bus(cleanup, lambda request: [25] + [0] * (request.size - 1))
    points = {"slow": point(slowly(2.5)), "slower": point(slowly(4.5), timeout_s=6),
              "deaf": point(Bus(cleanup, holding(25), deaf_s=1)), "paused": point(paused, pause_s=3),
              **{f"single{address}": point(padding, address, max_registers=1) for address in range(3)},
              **{f"padded{address}": point(padding, address, unit_id=2) for address in range(5)}}
    site = Site(cleanup, clusters, points)
    wait_until(lambda: paused.connections, "a connection")
    assert not paused.requests
    assert site.values(len(points), each=1) == {name: {Decimal(25)} for name in points}
    assert not site.deaths() and not site.refusals()


def test_raw_codes_and_scales_give_the_true_value_or_a_verdict(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    low_word_first = struct.unpack(">2H", struct.pack(">f", 230))[::-1]
    meter = Bus(cleanup, holding(0x8000, 0xffff, 85, 700, *low_word_first))

    def inverter(request: Request) -> Reply:
        power = -(len(sunspec.requests) // 7 % 2)
        return [power if request.address + place in (1, 900) else 2500 * 10**-power
                for place in range(request.size)]

    sunspec = Bus(cleanup, inverter)
    site = Site(cleanup, clusters, {
        "absent": point(meter, 0, no_value="0x8000"), "listed": point(meter, 1, type="uint16", scale=0.01),
        "undeclared": point(meter, 0, unit_id=2), "lowest": point(meter, 0, unit_id=3, no_value="none"),
        "tenths": point(meter, 2, scale=0.1), "calibrated": point(meter, 3),
        "swapped": point(meter, 4, type="float32"),
        "near": point(sunspec, 0, scale_register="holding:1", poll_s=0.1),
        "far": point(sunspec, 5, scale_register="holding:900", poll_s=0.1),
    }, {"calibrated": {"scale": 0.1, "offset": -2, "unit": "degF"}})
    assert site.values(5, each=5) == {
        "lowest": {-32768}, "tenths": {Decimal("8.5")}, "calibrated": {20}, "near": {2500}, "far": {2500}}
    wait_until(lambda: len(site.refusals()) == 5, "refusals")
    assert site.refusals() == {"absent": "refused:error_code", "listed": "refused:error_code",
                               "swapped": "refused:not_a_number", "far": "refused:bad_quality",
                               "undeclared": "refused:error_code"}
    assert site.gateway.log_file.read_text().count("modbus_order") == 1
