"""Times discovery, and one gateway as it polls BACnet devices of 100 points every second. Checks every sum.

Run: PYTHONPATH=tests/e2e/support python3 bench/gateway/bacnet.py [DEVICES [DEAD]]
"""
import json
import random
import sys
import tempfile
import time
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

from bacnet_site import Building
from gateway_harness import Gateway, now_ms, round_at
from harness import Cluster, Json, wait_until
from mqtt_rate import cpu_seconds

POINTS = 100
SECONDS = 30


def device_with(celsius: list[Decimal]) -> Json:
    objects = [{"value": float(value * 9 / 5 + 32), "units": "DEGREES_FAHRENHEIT"} for value in celsius]
    return {"objects": {f"analog-input:{number}": one for number, one in enumerate(objects)}}


def start_site(cleanup: ExitStack, building: Building) -> Cluster:
    """The devices send degrees Fahrenheit, and the metric is in Celsius, so every value is converted."""
    began = time.monotonic()
    print(building.discover(building.subnet).stderr.splitlines()[-2], f"in {time.monotonic() - began:.1f} s")
    building.points.write_text(
        building.points.read_text().replace(",10,no\n", ",1,no\n").replace("degF", "degC"))
    site = Cluster(building.folder / "run", building.folder / "campus.json")
    began = time.monotonic()
    site.campus_file.write_text(json.dumps(building.imported("--group-by", "bacnet_device")))
    print(f"imported in {time.monotonic() - began:.1f} s")
    cleanup.callback(site.down)
    site.up()
    return site


def run(cleanup: ExitStack, devices: int = 200, dead: int = 0) -> None:
    celsius = [[Decimal(random.randrange(150, 300)) / 10 for _ in range(POINTS)] for _ in range(devices)]
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    building = Building(cleanup, folder, *map(device_with, celsius), processes=6)
    site = start_site(cleanup, building)
    for instance in random.sample(range(1, devices + 1), dead):
        building.change(instance, dead=True)
    gateway = Gateway(cleanup, site, "--bacnet", building.here, "--metrics", 0, "--verdicts", "refused",
                      segment="building-bus")
    gateway.logged("reading BACnet from")
    wait_until(lambda: gateway.metric("dead_bacnet_devices") == dead, "the dead devices")
    time.sleep(5)
    first, cpu_s = round_at(site, now_ms()), cpu_seconds(gateway.process.pid)
    time.sleep(SECONDS)
    cores = (cpu_seconds(gateway.process.pid) - cpu_s) / SECONDS
    time.sleep(5)
    rows = [row for row in site.results() if first <= row["round"] < first + SECONDS]
    for row in rows:
        values = celsius[int(row["group"]["bacnet_device"]) - 1]
        assert row["count"] < POINTS or Decimal(row["sum"]) == sum(values)
    peak_kb = int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0])
    print(f"{sum(row['count'] for row in rows) / SECONDS:,.0f} readings/s of {(devices - dead) * POINTS:,}, "
          f"{cores:.2f} cores, {peak_kb // 1024} MB")


if __name__ == "__main__":
    with ExitStack() as stack:
        run(stack, *map(int, sys.argv[1:]))
