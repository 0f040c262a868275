"""Starts gateways on the small campus, and edits their sensors."""
import json
from contextlib import ExitStack

from gateway_harness import HTTP, Gateway
from harness import Cluster, Json, small_campus, wait_until

ALL = ("--verdicts", "all")
ALIASES = (("in", 1), ("out", 2))


def apart(**fields: object) -> Json:
    """bus1 and bus2 each have one relay."""
    campus: Json = {**small_campus(floors=2), **fields}
    for segment in campus["segments"]:
        segment["relays"] = segment["relays"][:1]
    return campus


def apply(site: Cluster, campus: Json) -> None:
    site.campus_file.write_text(json.dumps(campus))
    site.run("apply", site.campus_file)


def add_sensor(site: Cluster, name: str) -> None:
    campus = site.campus()
    campus["segments"][0]["sensors"].append({"name": name, "metric": "temperature"})
    apply(site, campus)


def serving(gateway: Gateway) -> Gateway:
    wait_until(lambda: gateway.request("/ready")[0] == 200, "the gateway to serve")
    return gateway


def pair(
    cleanup: ExitStack, site: Cluster, *options: object, segment: str = "bus1"
) -> tuple[Gateway, Gateway]:
    first = serving(Gateway(cleanup, site, *HTTP, *ALL, *options, segment=segment))
    spool = ("--spool", site.dir.parent / "twin")
    twin = Gateway(cleanup, site, *HTTP, *ALL, *options, *spool, name="twin", segment=segment)
    twin.logged("standing by")
    return first, twin


def total(site: Cluster) -> float:
    return sum(float(row["sum"]) for row in site.results() if row["count"] > 0)
