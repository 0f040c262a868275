#!/usr/bin/env python3
"""Gives a portfolio another shape, and keeps its sensors.

Usage: bench/portfolio_shapes.py SHAPE < portfolio.json > shaped.json

In the portfolio, each segment has two relays: its floor's, and then its building's.
"""
import json
import random
import sys
from collections import defaultdict
from collections.abc import Callable
from typing import Any

Campus = dict[str, Any]
CHAIN_LENGTH = 12
BUILDINGS_IN_A_LARGE_SITE = 100
SENSORS_OF_A_TENANT = 500


def floors_by_building(campus: Campus) -> dict[str, list[str]]:
    floors = defaultdict(list)
    for segment in campus["segments"]:
        floors[segment["relays"][1]].append(segment["relays"][0])
    return floors


def flat(campus: Campus) -> None:
    """Floors have no relays."""
    floors = {segment["relays"].pop(0) for segment in campus["segments"]}
    campus["relays"] = [name for name in campus["relays"] if name not in floors]
    campus["links"] = [link for link in campus["links"] if link["a"] not in floors]


def deep(campus: Campus) -> None:
    """A building's floors hang in chains."""
    below = {floor: floors[index - 1] for floors in floors_by_building(campus).values()
             for index, floor in enumerate(floors) if index % CHAIN_LENGTH}
    for link in campus["links"]:
        link["b"] = below.get(link["a"], link["b"])
    for segment in campus["segments"]:
        segment["relays"][1] = below.get(segment["relays"][0], segment["relays"][1])


def large_sites(campus: Campus) -> None:
    """Many buildings share a site, whose one uplink has the rate of all theirs."""
    site_of = {name: f"site{index // BUILDINGS_IN_A_LARGE_SITE}"
               for index, name in enumerate(floors_by_building(campus))}
    uplinks: dict[str, dict[str, Any]] = {}
    for link in campus["links"]:
        if site := site_of.get(link["a"]):
            uplinks.setdefault(site, {**link, "a": site, "mbps": 0})["mbps"] += link["mbps"]
    campus["relays"] += uplinks
    campus["links"] = [*(link for link in campus["links"] if link["a"] not in site_of), *uplinks.values(),
                       *({"a": name, "b": site, "mbps": 100} for name, site in site_of.items())]
    for segment in campus["segments"]:
        segment["x-gateway"] = site_of[segment["relays"][1]]


def small_sites(campus: Campus) -> None:
    """Each floor is a site, with an uplink like its building's."""
    buildings = floors_by_building(campus)
    floors = {floor for names in buildings.values() for floor in names}
    uplinks = [{**link, "a": floor, "mbps": 0.128}
               for link in campus["links"] for floor in buildings.get(link["a"], [])]
    campus["relays"] = [name for name in campus["relays"] if name not in buildings]
    replaced = floors | buildings.keys()
    campus["links"] = [link for link in campus["links"] if link["a"] not in replaced] + uplinks
    for segment in campus["segments"]:
        segment["relays"].pop()
        segment["x-gateway"] = segment["relays"][0]


def crossing(campus: Campus) -> None:
    """Series belong to tenants, each of whom has floors in many sites."""
    sensors = sum(entry["count"] for segment in campus["segments"] for entry in segment["sensors"])
    tenants = range(max(sensors // SENSORS_OF_A_TENANT, 2))
    sizes = [1 / (rank + 10) for rank in tenants]
    picks = random.Random(1).choices(tenants, sizes, k=len(campus["segments"]))
    for segment, tenant in zip(campus["segments"], picks):
        segment["tags"]["tenant"] = f"tenant{tenant}"
    campus["group_by"] = ["tenant"]


SHAPES: dict[str, Callable[[Campus], None]] = {
    shape.__name__.replace("_", "-"): shape for shape in (flat, deep, large_sites, small_sites, crossing)}


def main() -> None:
    if len(sys.argv) != 2 or sys.argv[1] not in SHAPES:
        sys.exit("\n".join([str(__doc__), *(f"{name:12} {shape.__doc__}" for name, shape in SHAPES.items())]))
    campus = json.load(sys.stdin)
    SHAPES[sys.argv[1]](campus)
    json.dump(campus, sys.stdout, separators=(",", ":"))


if __name__ == "__main__":
    main()
