"""Point lists and readings of BACnet devices."""
from contextlib import ExitStack
from decimal import Decimal

from bacnet_site import Building
from gateway_harness import Gateway
from harness import Cluster, Json, wait_until

BY_POINT = ("--group-by", "point", "--round-ms", 100)


def thermometer(name: str, value: float, **more: object) -> Json:
    return {"objects": {"analog-input:3": {"name": name, "value": value, "units": "DEGREES_CELSIUS"}}, **more}


def list_points(building: Building, rows: dict[str, str], units: dict[str, str] = {}) -> None:
    """Each sensor has a metric of its own, which is in degC unless `units` has it."""
    building.points.write_text(
        "sensor,point,metric,unit,min,max,resolution,relay,"
        "bacnet_host,bacnet_object,bacnet_poll_s,bacnet_cov,bacnet_device\n" + "".join(
            f"{name},{name},{name},{units.get(name, 'degC')},-100000,100000,0.001,building,{cells}\n"
            for name, cells in rows.items()))


def read(cleanup: ExitStack, site: Cluster, address: str, *options: object, name: str = "gateway") -> Gateway:
    return Gateway(cleanup, site, "--bacnet", address, "--metrics", 0, "--spool", site.dir.parent / name,
                   *options, name=name, segment="building-bus")


def readings(site: Cluster, point: str) -> dict[int, Decimal]:
    return {row["round"]: Decimal(row["sum"]) for row in site.results()
            if row["count"] > 0 and row["group"]["point"] == point}


def await_value(site: Cluster, point: str, value: str) -> None:
    wait_until(lambda: Decimal(value) in readings(site, point).values(), f"{point} to be {value}")
