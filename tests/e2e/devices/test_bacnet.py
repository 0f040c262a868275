"""From `grove discover`, through `grove import`, to a gateway that reads another BACnet stack's devices."""
import csv
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, suppress
from decimal import Decimal
from pathlib import Path

import pytest

from bacnet_points import BY_POINT, await_value, list_points, read, readings, thermometer
from bacnet_site import Building
from clusters import Clusters
from gateway_harness import now_ms, round_at
from harness import GROVE, Json, grove, small_campus, wait_until
from manual_pages import code_blocks

IN_ALARM, FAULT, OVERRIDDEN, OUT_OF_SERVICE = 1, 2, 4, 8


def test_what_discovery_lists_is_imported_and_polled_and_tshark_reads_it_all(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    ahu = {"name": "AHU 1", "objects": {
        "analog-value:70000": {"name": "Außenluft, Nord", "value": 70.1, "units": "DEGREES_FAHRENHEIT"},
        "binary-input:0": {"name": "Pump 5 kW", "value": 1, "tag": "ENUMERATED"},
        "multi-state-value:2": {"name": "=Mode", "value": 3, "tag": "UNSIGNED_INTEGER"},
        "schedule:1": {"name": "Weekdays"}}}
    building = Building(
        cleanup, tmp_path, ahu, thermometer("Old", 2, simple=True), thermometer("Far", 3, remote=True),
        *(thermometer(f"Zone{mac}", mac, host="127.0.2.1", network=2001, mac=mac) for mac in (4, 5)))
    progress = building.discover(building.subnet, "--bbmd", building.bbmd).stderr
    assert "found: 5, listed: 5, points: 7" in progress
    rows = list(csv.DictReader(building.points.read_text().splitlines()))
    assert [(row["sensor"], row["unit"], row["bacnet_object"]) for row in rows[:4]] == [
        ("AHU-1.Außenluft-Nord", "degF", "analog-value:70000"), ("AHU-1.Pump-5-kW", "", "binary-input:0"),
        ("AHU-1.Mode", "", "multi-state-value:2"), ("device-2.Old", "degC", "analog-input:3")]

    site = clusters.up(building.imported(*BY_POINT), "--replicas", 1)
    gateway = read(cleanup, site, building.here)
    for row, value in zip(rows, "70.1 1 3 2 3 4 5".split(), strict=True):
        await_value(site, row["point"], value)
    gateway.process.terminate()
    assert gateway.process.wait(30) == 0

    dissected = building.dissected()
    assert "Malformed" not in dissected and "Expert Info" not in dissected
    assert set(re.findall(r"Service Choice: (\S+)", dissected)) == {
        "who-Is", "readProperty", "readPropertyMultiple"}
    assert set(re.findall(r"Property Identifier: (\S+)", dissected)) == {
        "object-identifier", "object-list", "object-name", "max-apdu-length-accepted",
        "present-value", "status-flags", "reliability", "out-of-service", "units"}
    for words in ("Register-Foreign-Device", "Distribute-Broadcast-To-Network", "analog-value, 70000",
                  "Destination Network Address: 2001"):
        assert words in dissected


def test_a_discovered_point_counts_whatever_its_units(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    objects = {f"analog-input:{code}": {"value": 7.25, "unit_code": code} for code in range(257)}
    building = Building(cleanup, tmp_path, {"objects": objects})
    building.discover(building.host(1))
    site = clusters.up(building.imported("--round-ms", 1000), "--replicas", 1)
    read(cleanup, site, building.here)
    wait_until(lambda: len(objects) in Counter(
        row["round"] for row in site.results() for _ in range(row["count"])).values(), "a full round")
    assert all(float(row["sum"]) == 7.25 * row["count"] for row in site.results())


def test_values_are_right_or_refused(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    cases: dict[str, tuple[Json, str, str]] = {
        "american": ({"value": 70.7, "units": "DEGREES_FAHRENHEIT"}, "degC", "21.5"),
        "absolute": ({"value": 300, "units": "DEGREES_KELVIN"}, "degC", "26.85"),
        "load": ({"value": 1.5, "units": "KILOWATTS"}, "W", "1500"),
        "meter": ({"value": 2, "units": "MEGAWATT_HOURS", "tag": "DOUBLE"}, "kWh", "2000"),
        "duct": ({"value": -1, "units": "INCHES_OF_WATER", "tag": "SIGNED_INTEGER"}, "Pa", "-249.089"),
        "air": ({"value": 100, "units": "CUBIC_FEET_PER_MINUTE"}, "L/s", "47.195"),
        "bare": ({"units": "NO_UNITS"}, "degC", "7"),
        "alarmed": ({"flags": IN_ALARM | OVERRIDDEN, "reliability": 0}, "degC", "7"),
        "faulty": ({"flags": FAULT}, "degC", "refused:bad_quality"),
        "serviced": ({"flags": OUT_OF_SERVICE}, "degC", "refused:bad_quality"),
        "unflagged": ({"out_of_service": True}, "degC", "refused:bad_quality"),
        "unreliable": ({"reliability": 2}, "degC", "refused:bad_quality"),
        "share": ({"units": "PERCENT"}, "degC", "refused:wrong_unit"),
        "difference": ({"units": "DELTA_DEGREES_KELVIN"}, "degC", "refused:wrong_unit"),
        "weight": ({"units": "TONS"}, "tons", "refused:wrong_unit"),
        "rare": ({"units": "SIEVERTS"}, "degC", "refused:wrong_unit"),
        "nan": ({"value": "NaN"}, "degC", "refused:not_a_number"),
    }
    objects = {f"analog-input:{number}": {"value": 7, **case[0]}
               for number, case in enumerate(cases.values())}
    building = Building(cleanup, tmp_path, {"objects": objects})
    list_points(building, {name: f"{building.host(1)},{one}" for name, one in zip(cases, objects)},
                {name: case[1] for name, case in cases.items()})
    site = clusters.up(building.imported(*BY_POINT), "--replicas", 1)
    gateway = read(cleanup, site, building.here)
    wait_until(lambda: {line["sensor"] for line in gateway.verdicts()} == set(cases), "every verdict")
    for name, (_, _, outcome) in cases.items():
        if outcome.startswith("refused"):
            assert {line["verdict"] for line in gateway.verdicts() if line["sensor"] == name} == {outcome}
            assert readings(site, name) == {}
        else:
            await_value(site, name, outcome)


def test_changes_are_held_and_checked_and_end_with_their_device(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    building = Building(cleanup, tmp_path, thermometer("", 1, remote=True), thermometer("", 1))
    list_points(building, {"told": "auto,AI:3,600,yes,1", "checked": f"{building.host(2)},AI:3,1,yes"})
    campus = building.imported(*BY_POINT)
    told, checked = campus["segments"][0]["sensors"]
    checked["hold_s"] = told["hold_s"]
    checked["tags"]["bacnet_timeout_s"] = "1"
    site = clusters.up(campus, "--replicas", 1)
    gateway = read(cleanup, site, building.here, "--bbmd", building.bbmd)
    await_value(site, "told", "1")
    building.change(1, object="analog-input:3", to={"value": 2})
    building.change(2, object="analog-input:3", to={"value": 2}, quietly=True)
    await_value(site, "checked", "2")
    wait_until(lambda: list(readings(site, "told").values()).count(Decimal(2)) > 10, "the change to be held")

    building.change(2, dead=True)
    next_check = round_at(site, now_ms() + 1100)
    wait_until(lambda: gateway.metric("dead_bacnet_devices") == 1, "the death")
    wait_until(lambda: max(readings(site, "checked")) <= next_check < max(readings(site, "told")) - 5,
               "the hold to end at the check that failed")
    building.change(2, object="analog-input:3", to={"value": 3})
    await_value(site, "checked", "3")
    assert gateway.metric("dead_bacnet_devices") == 0
    dissected = building.dissected()
    assert "Malformed" not in dissected
    assert re.search(r"subscribeCOV.*?analog-input, 3.*?Notifications: FALSE.*?life time \S+ 0\.15\.00",
                     dissected, re.DOTALL)


@pytest.mark.parametrize("is_killed", [False, True], ids=["handover", "kill"])
def test_a_standby_is_silent_until_it_takes_over(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, is_killed: bool
) -> None:
    building = Building(cleanup, tmp_path, thermometer("", 1))
    list_points(building, {"room": f"{building.host(1)},analog-input:3,600,yes"})
    site = clusters.up(building.imported(*BY_POINT), "--replicas", 1)
    first = read(cleanup, site, building.here)
    await_value(site, "room", "1")
    read(cleanup, site, f"127.0.0.2:{building.port}", name="standby").logged("as the second copy")
    time.sleep(1)
    assert {sender for sender, _ in building.received()} == {"127.0.0.1"}
    first.crash() if is_killed else first.hand_over()
    # Its first poll may bring the first change, but only a subscription brings the later ones.
    for value in "234":
        building.change(1, object="analog-input:3", to={"value": value})
        await_value(site, "room", value)


def test_discovery_asks_given_addresses_and_keeps_an_earlier_list(cleanup: ExitStack, tmp_path: Path) -> None:
    building = Building(cleanup, tmp_path, thermometer("A", 1, remote=True), thermometer("B", 1))
    building.discover(building.host(1))
    listed = building.points.read_text()
    assert [row["sensor"] for row in csv.DictReader(listed.splitlines())] == ["device-1.A"]
    assert "may hold your edits" in building.discover(building.subnet, check=False).stderr
    assert building.points.read_text() == listed
    building.points.unlink()
    for options, cause in [("", "say where"), ("127.0.0.0/33", "not a subnet"), ("ahu", "not an IPv4"),
                           (f"{building.subnet} --devices 3-9", "no points were found")]:
        done = building.discover(*options.split(), check=False)
        assert done.returncode == 1 and cause in done.stderr and not building.points.exists()


@pytest.mark.parametrize("cells, cause",
                         [("127.0.1.1,", "no bacnet_object"), ("127.0.1.1,3", "analog-input:3")])
def test_an_import_names_the_line_of_a_bad_point(tmp_path: Path, cells: str, cause: str) -> None:
    (tmp_path / "points.csv").write_text(
        f"sensor,metric,min,max,resolution,relay,BACnet host,BACnet object\nroom,level,0,9,1,r,{cells}\n")
    (tmp_path / "links.csv").write_text("a,b,mbps\nr,collector,100\n")
    done = grove("import", tmp_path / "points.csv", tmp_path / "links.csv", check=False)
    assert done.returncode == 1 and "line 2" in done.stderr and cause in done.stderr


def test_a_campus_file_may_not_count_one_object_twice(tmp_path: Path) -> None:
    campus = small_campus(1)
    campus["segments"][0]["tags"].update(bacnet_host="127.0.1.1", bacnet_object="AI:1")
    (tmp_path / "campus.json").write_text(json.dumps(campus))
    assert "its own bacnet_object" in grove("plan", tmp_path / "campus.json", check=False).stderr


def test_the_tutorial_prints_what_it_says(cleanup: ExitStack, tmp_path: Path) -> None:
    building = Building(cleanup, tmp_path, {**thermometer("Zone Temp", 21.5), "name": "VAV 1"},
                        {**thermometer("Zone Temp", 22.5), "name": "VAV 2"})
    # Its first block only sets these two, for a real network.
    environment = {**os.environ, "PATH": f"{GROVE.parent}:{os.environ['PATH']}",
                   "HERE": building.here, "SUBNET": building.subnet}
    with (tmp_path / "printed").open("w") as output:
        shell = subprocess.Popen(["bash", "-ec", "".join(code_blocks("bacnet-tutorial.md", "sh")[1:])],
                                 cwd=tmp_path, env=environment, stdout=output, start_new_session=True)
    try:
        assert shell.wait(120) == 0
    finally:
        grove("down", "--dir", tmp_path / "run", check=False)
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    printed = (tmp_path / "printed").read_text()
    for line in "".join(code_blocks("bacnet-tutorial.md", "text")).splitlines():
        assert re.search(".*".join(map(re.escape, line.split("..."))), printed), line
