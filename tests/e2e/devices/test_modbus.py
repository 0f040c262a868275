"""From a point list, through `grove import`, to a gateway that polls pymodbus's server."""
import json
import os
import socket
import struct
import subprocess
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Gateway, free_port
from harness import Cluster, Json, grove, small_campus, wait_until
from modbus_points import Device

HEADER = ("Sensor;Room;Metric;Relay;Unit;Min;Max;Resolution;"
          "Modbus host;Modbus unit id;Modbus register;Modbus type;Modbus order;Modbus scale;Modbus poll s")


def words(layout: str, value: float) -> list[int]:
    packed = struct.pack(">" + layout, value)
    return list(struct.unpack(f">{len(packed) // 2}H", packed))


def run_import(folder: Path, points: dict[str, str]) -> "subprocess.CompletedProcess[str]":
    """Each sensor is a series. The list is as a German spreadsheet saves it."""
    rows = [f"{name};{name};level;f1;degC;-1000;1000;0,000000001;{cells}" for name, cells in points.items()]
    (folder / "points.csv").write_text("\r\n".join([HEADER, *rows]), encoding="utf-8-sig")
    (folder / "links.csv").write_text("a,b,mbps\nf1,collector,100\n")
    return grove("import", folder / "points.csv", folder / "links.csv", "--group-by", "room",
                 "--round-ms", 100, "-o", folder / "imported.json", check=False)


def imported(folder: Path, points: dict[str, str]) -> Json:
    done = run_import(folder, points)
    assert done.returncode == 0, done.stderr
    campus: Json = json.loads((folder / "imported.json").read_text())
    return campus


def poll(cleanup: ExitStack, site: Cluster) -> Gateway:
    return Gateway(cleanup, site, "--modbus", "--metrics", 0, "--lateness", 30, segment="f1-bus").ready()


def readings(site: Cluster, sensor: str) -> dict[int, Decimal]:
    return {row["round"]: Decimal(row["sum"]) for row in site.results()
            if row["count"] > 0 and row["group"]["room"] == sensor}


def await_value(site: Cluster, sensor: str, value: str) -> None:
    wait_until(lambda: Decimal(value) in readings(site, sensor).values(), f"{sensor} to be {value}")


def test_types_orders_and_scales_are_exact(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    high, low = words("f", 22.1)
    swapped = list(struct.unpack("<2H", struct.pack(">f", 22.1)))
    holding = [*words("h", -215), high, low, low, high, *swapped, *swapped[::-1], *words("I", 3_000_000_000),
               *words("i", -70_000)[::-1], *words("d", -0.125), *words("q", -5), 0b100, 700,
               *words("f", float("nan"))]
    device = Device(cleanup, {7: {"hr": holding, "ir": [0, 65_535], "co": [0, 1], "di": [1, 0]}})
    points = {
        "tenths": ("40001;int16;;0,1", "-21.5"),
        "abcd": ("40002;float32;;", "22.1"),
        "cdab": ("400004;FLOAT32;CDAB;", "22.1"),
        "badc": ("holding:5;float32;badc;", "22.1"),
        "dcba": ("holding:7;float32;DCBA;", "22.1"),
        "large": ("holding:9;uint32;;0,0000001", "300"),
        "signed": ("holding:0xb;int32;CDAB;0,01", "-700"),
        "double": ("holding:13;float64;;", "-0.125"),
        "long": ("holding:17;int64;;", "-5"),
        "flag": ("holding:21;bit2;;", "1"),
        "fahrenheit": ("holding:22;uint16;;0,1 degF", "21.111111111"),
        "input": ("30002;uint16;;0,001", "65.535"),
        "coil": ("00002;;;", "1"),
        "contact": ("discrete:1;;;", "0"),
        "nan": ("holding:23;float32;;", ""),
        "lacking": ("holding:25;int16;;", ""),
    }
    campus = imported(tmp_path, {name: f"{device.host};7;{cells};" for name, (cells, _) in points.items()})
    site = clusters.up(campus, "--replicas", 1)
    gateway = poll(cleanup, site)
    for name, (_, value) in points.items():
        if value:
            await_value(site, name, value)
            assert set(readings(site, name).values()) == {Decimal(value)}
    wait_until(lambda: {line["sensor"] for line in gateway.verdicts()} == set(points), "every verdict")
    refused = {line["sensor"]: line for line in gateway.verdicts() if line["verdict"] != "saved"}
    assert {name: line["verdict"] for name, line in refused.items()} == {
        "nan": "refused:not_a_number", "lacking": "refused:bad_quality"}
    assert "Illegal data address" in refused["lacking"]["cause"]


def test_dead_devices_delay_no_other_host(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    device, bus = Device(cleanup, {1: {"hr": [5]}}), Device(cleanup, {1: {"hr": [5]}})
    mute = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    devices = {"alive": f"{device.host};1", "mute": f"127.0.0.1:{mute.getsockname()[1]};1",
               "closed": f"127.0.0.1:{free_port()};1",
               **{f"unit{id}": f"{bus.host};{id}" for id in (1, 2, 3)}}
    campus = imported(tmp_path, {name: f"{where};40001;int16;;;0,5" for name, where in devices.items()})
    site = clusters.up(campus, "--replicas", 1)
    gateway = poll(cleanup, site)
    wait_until(lambda: gateway.metric("dead_modbus_devices") == 4, "four dead devices")
    before = {name: len(readings(site, name)) for name in ("alive", "unit1")}
    wait_until(lambda: all(len(readings(site, name)) >= count + 10 for name, count in before.items()),
               "ten more polls, also beside the dead units")
    # One timeout takes 20 rounds, and there was one under way all the while.
    rounds = sorted(readings(site, "alive"))
    assert max(later - earlier for earlier, later in zip(rounds, rounds[1:])) < 20
    assert {(line["sensor"], line["verdict"]) for line in gateway.verdicts()} == {
        ("alive", "saved"), ("unit1", "saved")}
    assert f"{bus.host} unit 1 is dead" not in gateway.log_file.read_text()
    gateway.process.terminate()
    assert gateway.process.wait(30) == 0


def test_a_death_ends_the_hold_until_the_device_is_back(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    device, other = Device(cleanup, {1: {"hr": [5]}}), Device(cleanup, {1: {"hr": [1]}})
    campus = imported(tmp_path, {"meter": f"{device.host};;40001;int16;;;",
                                 "other": f"{other.host};;40001;int16;;;"})
    campus["metrics"][0]["hold_s"] = 3600
    site = clusters.up(campus, "--replicas", 1)
    gateway = poll(cleanup, site)
    await_value(site, "meter", "5")
    device.process.kill()
    gateway.logged(f"{device.port} unit 1 is dead")
    wait_until(lambda: max(readings(site, "other")) > max(readings(site, "meter")) + 20, "the hold to end")
    device.start({1: {"hr": [6]}})
    await_value(site, "meter", "6")
    assert gateway.metric("dead_modbus_devices") == 0


def test_a_register_that_gets_no_answer_starves_no_other(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    device = Device(cleanup, {1: {"hr": [999, 0, 5]}})
    campus = imported(tmp_path, {"mute": f"{device.host};;40001;int16;;;",
                                 "good": f"{device.host};;40003;int16;;;"})
    site = clusters.up(campus, "--replicas", 1)
    gateway = poll(cleanup, site)
    await_value(site, "good", "5")
    refusal = wait_until(lambda: [one for one in gateway.verdicts() if one["sensor"] == "mute"], "a verdict")
    assert refusal[0]["verdict"] == "refused:bad_quality" and "timed out" in refusal[0]["cause"]
    assert gateway.metric("dead_modbus_devices") == 0


def test_polling_follows_an_edit_in_a_gateway_with_many_descriptors(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    device = Device(cleanup, {1: {"hr": [5, 6]}})
    site = clusters.up(imported(tmp_path, {"meter": f"{device.host};;40001;int16;;;"}), "--replicas", 1)
    gateway = Gateway(cleanup, site, "--modbus", segment="f1-bus").ready()
    await_value(site, "meter", "5")
    gateway.crash()

    # A client that waits with select() ends at descriptor 1,023.
    crowd = 'ulimit -n hard; for n in {3..1102}; do eval "exec $n</dev/null"; done; exec "$@"'
    crowded = cleanup.enter_context(subprocess.Popen(
        ["bash", "-ec", crowd, "crowd", *map(str, gateway.command)], stdout=subprocess.DEVNULL))
    cleanup.callback(crowded.kill)
    edited = imported(tmp_path, {"meter": f"{device.host};;40002;int16;;2;",
                                 "added": f"{device.host};;40001;int16;;;"})
    site.campus_file.write_text(json.dumps(edited))
    site.run("apply", site.campus_file)
    await_value(site, "meter", "12")
    await_value(site, "added", "5")
    assert {str(number) for number in range(1103)} <= set(os.listdir(f"/proc/{crowded.pid}/fd"))


@pytest.mark.parametrize("cells, cause", [
    ("plc;;100;int16;;;", "holding:N"),
    ("plc;;40000;int16;;;", "modbus_register"),
    ("plc;;40001;;;;", "needs a modbus_type"),
    ("plc;;40001;real;;;", "float32"),
    ("plc;;40001;int32;little;;", "CDAB"),
    ("plc;250;40001;int16;;;", "modbus_unit_id"),
    ("plc;;40001;int16;;0;", "modbus_scale"),
    ("plc;;coil:1;int16;;;", "one bit"),
    ("plc;;holding:65535;int32;;;", "last register"),
    ("plc:70000;;40001;int16;;;", "modbus_host"),
    (";;40001;int16;;;", "no modbus_host"),
    ("plc;;;int16;;;", "no modbus_register"),
])
def test_import_names_the_line_of_a_wrong_point(tmp_path: Path, cells: str, cause: str) -> None:
    done = run_import(tmp_path, {"good": "plc;;40001;int16;;;", "bad": cells})
    assert done.returncode != 0 and cause in done.stderr and "line 3" in done.stderr


def test_import_reads_the_settings_for_odd_devices(tmp_path: Path) -> None:
    (tmp_path / "links.csv").write_text("a,b,mbps\nf1,collector,100\n")
    (tmp_path / "points.csv").write_text(
        "Sensor;Metric;Relay;Unit;Min;Max;Resolution;Modbus host;Modbus register;Modbus type;"
        "Modbus timeout s;Modbus pause s;Modbus max registers;Modbus no value;Modbus scale register\n"
        "pv;power;f1;W;0;9000;0,1;plc;40084;int16;2,5;0,5;1;0x8000 -1;40085\n")
    grove("import", tmp_path / "points.csv", tmp_path / "links.csv", "-o", tmp_path / "campus.json")
    segment = json.loads((tmp_path / "campus.json").read_text())["segments"][0]
    assert {**segment.get("tags", {}), **segment["sensors"][0].get("tags", {})}.items() >= {
        "modbus_timeout_s": "2.5", "modbus_pause_s": "0.5", "modbus_max_registers": "1",
        "modbus_no_value": "0x8000 -1", "modbus_scale_register": "40085"}.items()


def test_a_campus_file_is_checked_too(tmp_path: Path) -> None:
    campus = imported(tmp_path, {"meter": "plc;;40001;int16;;;"})
    sensor = campus["segments"][0]["sensors"][0]
    changes: dict[str, Json] = {"count": {"count": 2}, "modbus_scale": {"tags": {"modbus_scal": "2"}}}
    for cause, change in changes.items():
        campus["segments"][0]["sensors"] = [{**sensor, **change}]
        (tmp_path / "edited.json").write_text(json.dumps(campus))
        done = grove("plan", tmp_path / "edited.json", check=False)
        assert done.returncode != 0 and cause in done.stderr and "meter" in done.stderr


def test_a_code_and_a_unit_in_a_name_hold_on_every_path(cleanup: ExitStack, clusters: Clusters,
                                                        tmp_path: Path) -> None:
    device = Device(cleanup, {1: {"hr": [68]}})
    point = {"modbus_host": device.host, "modbus_register": "40001", "modbus_type": "int16"}
    sensors: dict[str, Json] = {
        "supply_degF": {"tags": point}, "scaled_degF": {"tags": {**point, "modbus_scale": "0.1"}},
        "own_degF": {"tags": point, "scale": 0.5}, "aliased_degF": {"scale": 0.5},
        "return_degF": {}, "a.p": {"offset": 0.5}, "b.p": {"unit": "degC"}}
    campus: Json = {**small_campus(floors=1), "group_by": ["id"], "round_ms": 500}
    campus["metrics"][0]["error_codes"] = [65535]
    campus["segments"][0]["sensors"] = [
        {"name": name, "metric": "temperature", **more, "tags": {"id": name, **more.get("tags", {})}}
        for name, more in sensors.items()]
    site = clusters.up(campus, "--replicas", 1)
    (tmp_path / "aliases.csv").write_text("name,sensor\nnode7,return_degF\nnode8,aliased_degF\n")
    (tmp_path / "mapping.json").write_text('{"fields": {"p": {"scale": 0.001}}}')
    gateway = Gateway(cleanup, site, "--modbus", "--influx", 0, "--aliases", tmp_path / "aliases.csv",
                      "--mapping", tmp_path / "mapping.json").ready()
    wait_until(lambda: gateway.write("node7 value=68") == 204, "a write")
    gateway.write("a p=65535", "b p=65535", "node8 value=68")
    wait_until(lambda: {line["sensor"] for line in gateway.verdicts()} == set(sensors), "the verdicts")
    assert {(line["sensor"], line["verdict"]) for line in gateway.verdicts()} >= {
        ("a.p", "refused:error_code"), ("b.p", "refused:error_code"), ("scaled_degF", "refused:wrong_unit"),
        ("own_degF", "refused:wrong_unit"), ("aliased_degF", "refused:wrong_unit")}
    assert {(row["group"]["id"], row["mean"]) for row in site.results() if row["count"]} == {
        ("supply_degF", 20), ("return_degF", 20)}
