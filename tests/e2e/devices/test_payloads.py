"""What devices really publish, through a real broker and `grove gateway`."""
import json
import struct
import time
from contextlib import ExitStack
from datetime import datetime, timezone
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker
from harness import Json, wait_until
from payload_harness import Site


def stamp(unix_time: float, zone: str = "Z") -> str:
    return datetime.fromtimestamp(unix_time, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S") + zone


def publish(broker: Broker, messages: dict[str, object]) -> None:
    for topic, message in messages.items():
        broker.publish(topic, message if isinstance(message, str) else json.dumps(message))


def test_units_flags_arrays_and_booleans_need_no_mapping(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {
        "temperature": ["tasmota.AM2301.Temperature", "plain", "gen1.ext.0.tF", "ahu.in", "ahu.out", "heater",
                        "dead", "broken", "unset", "caf\u00e9"],
        "power": ["meter.ENERGY.Power.0", "meter.ENERGY.Power.1", "pump"],
        "occupancy": ["hall", "lab"]})
    site.start("--mqtt", broker.url, "--topic", "+")
    now = int(time.time())
    publish(broker, {
        "tasmota": {"Time": stamp(now + 1), "AM2301": {"Temperature": 70.0}, "TempUnit": "F"},
        "plain": "300 K",
        "gen1": {"time": "09:41", "unixtime": now + 1, "ext": {"0": {"tF": 50}}},
        "ahu": {"metrics": [{"name": "in", "value": 21}, {"name": "out", "value": 5, "quality": "bad"}]},
        "heater": {"value": 2, "unit": "kW"},
        "dead": {"temperature": 5, "last_seen": stamp(now - 3 * 86_400)},
        "broken": '{"temperature": 7, "humidity": nan}',
        "unset": {"Time": "1970-01-01T00:00:12", "temperature": 9},
        "cafe\u0301": "4",
        "meter": {"ENERGY": {"Power": [120, 80]}},
        "pump": {"power": 1.2345, "power_unit": "kW"},
        "hall": {"occupancy": True},
        "lab": {"occupancy": False},
    })
    refused = site.expect({
        "tasmota.AM2301.Temperature": "21.11", "plain": "26.85", "gen1.ext.0.tF": "10", "ahu.in": "21",
        "broken": "7", "caf\u00e9": "4", "meter.ENERGY.Power.0": "120", "meter.ENERGY.Power.1": "80",
        "pump": "1234.5", "hall": "1", "lab": "0"})
    assert {sensor: line["verdict"] for sensor, line in refused.items()} == {
        "ahu.out": "refused:bad_quality", "heater": "refused:wrong_unit", "dead": "refused:stale",
        "unset": "refused:bad_time", "broken.humidity": "refused:unknown_sensor"}
    assert "kW" in refused["heater"]["cause"] and "not set" in refused["unset"]["cause"]


def test_a_display_s_unit_and_another_zone_need_no_mapping_to_be_seen(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["zig", "east", "west"]})
    site.start("--mqtt", broker.url, "--topic", "zigbee2mqtt/+", "--topic", "tele/+/SENSOR")
    now = time.time()
    publish(broker, {
        **{f"tele/{name}/SENSOR": {"Time": f"{datetime.fromtimestamp(now + hours * 3600):%Y-%m-%dT%H:%M:%S}",
                                   "temperature": 1} for name, hours in (("east", 5.5), ("west", -2))},
        "zigbee2mqtt/zig": {"temperature": 21, "temperature_unit": "fahrenheit"}})
    refused = site.expect({"zig": "21"})
    assert "5.5 h ahead" in refused["east"]["cause"] and "2 h behind" in refused["west"]["cause"]
    assert '"zone"' in refused["west"]["cause"]


def shelly_event(at: float, **components: Json) -> Json:
    params = {f"{name}:0": {"id": 0, **status} for name, status in components.items()}
    return {"src": "shellyplusht", "method": "NotifyStatus", "params": {"ts": at, **params}}


def uplink(device: str, at: int, **decoded: float) -> Json:
    return {"end_device_ids": {"device_id": device}, "received_at": stamp(at), "uplink_message": {
        "decoded_payload": decoded, "rx_metadata": [{"timestamp": 123456789, "rssi": -80}]}}


def test_times_within_messages_choose_the_round(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    names = ["ht.params.temperature:0.tC", "lora.uplink_message.decoded_payload.temperature"]
    site = Site(cleanup, clusters, {"temperature": names})
    site.start("--mqtt", broker.url, "--topic", "+")
    start = int(time.time()) + 1
    for at in (start, start + 2):
        publish(broker, {"ht": shelly_event(at + 0.25, temperature={"tC": 21}),
                         "lora": uplink("lora", at, temperature=22)})
    site.expect({names[0]: "42", names[1]: "44"}, readings=4)
    assert site.rounds(names[0]) == [site.round_at(start + 0.25), site.round_at(start + 2.25)]
    assert site.rounds(names[1]) == [site.round_at(start), site.round_at(start + 2)]


def test_the_ready_mappings_side_by_side(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = Site(cleanup, clusters, {
        "temperature": ["zig", "ht.temperature:0.tC", "hot.temperature:0.tC", "old.tmp", "lora",
                        "sensor.hall", "sensor.lab"],
        "energy": ["zig.energy", "plug.ENERGY.Total", "old.meters.0.total"]})
    ready = ("zigbee2mqtt", "tasmota", "shelly", "ttn", "home-assistant")
    site.start("--mqtt", broker.url, "--influx", 0, *(f"--mapping={name}" for name in ready))
    at = int(time.time()) + 1
    state: Json = {"state": "68", "attributes": {"unit_of_measurement": "°F"},
                   "last_updated": stamp(at, "+00:00")}
    publish(broker, {
        "zigbee2mqtt/zig": {"temperature": 21, "temperature_unit": "fahrenheit", "energy": 1.5,
                            "last_seen": at * 1000, "update": {"installed_version": 7}},
        "tele/plug/SENSOR": {"Time": stamp(at),
                             "ENERGY": {"TotalStartTime": "2020-01-01T00:00:00", "Total": 2}},
        "ht/events/rpc": shelly_event(at, temperature={"tC": 22, "tF": 71.6}),
        "hot/events/rpc": shelly_event(at, temperature={"tC": 99, "errors": ["out_of_range"]}),
        "shellies/old/info": {"time": "", "unixtime": 0, "tmp": {"value": 77, "units": "F", "is_valid": True},
                              "meters": [{"total": 600, "timestamp": at + 7200}]},
        "v3/app@ttn/devices/lora/up": uplink("lora", at, temperature=23),
        "homeassistant/events": {"event_type": "state_changed", "event_data": {
            "entity_id": "sensor.hall", "old_state": {**state, "state": "1"}, "new_state": state}},
    })
    assert site.gateway.write('°F,domain=sensor,entity_id=lab value=50,friendly_name_str="Lab"') == 204
    refused = site.expect({
        "zig": "21", "zig.energy": "1500", "plug.ENERGY.Total": "2000", "ht.temperature:0.tC": "22",
        "old.tmp": "25", "old.meters.0.total": "10", "lora": "23", "sensor.hall": "20", "sensor.lab": "10"})
    assert list(refused) == ["hot.temperature:0.tC"]


def test_a_mapping_file(cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> None:
    site = Site(cleanup, clusters, {"temperature": ["a", "b"]})
    file = tmp_path / "plc.json"
    file.write_text('{"topic": "plc"}')
    failed = site.cluster.run("gateway", "bus1", "--mqtt", broker.url, "--mapping", file, check=False)
    assert failed.returncode == 1 and "plc.json" in failed.stderr and "topics" in failed.stderr
    mapping = {"topics": "plc", "device": "{id}", "values": "regs", "quality": "code", "good": [0],
               "fields": {"t": {"as": "value", "scale": 0.1, "unit": "degF"}}}
    file.write_text(json.dumps(mapping), encoding="utf-8-sig")
    site.start("--mqtt", broker.url, "--mapping", file)
    broker.publish("plc", json.dumps([{"id": "b", "code": 4, "regs": {"t": 0}},
                                      {"id": "a", "code": 0, "regs": {"t": 680}}]))
    assert site.expect({"a": "20"})["b"]["verdict"] == "refused:bad_quality"


def test_what_is_not_used_is_logged_once_with_its_remedy(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall", "lab", "loft"]})
    site.start("--mqtt", broker.url, "--topic", "+", "--influx", 0)
    spare: Json = {"gathered": stamp(time.time()), "mass": "F", "cond": "iffy", "rssi": -70,
                   "aux_status": "ok"}
    publish(broker, {name: {"temperature": 20, **spare} for name in ("hall", "lab")})
    for _ in range(2):
        site.gateway.write("air,sensor=attic value=1")
    site.gateway.write("air,sensor=loft,host=pi,yksikko=K value=20")
    site.expect({"hall": "20", "lab": "20", "loft": "20"})
    log = site.gateway.log_file.read_text()
    for remedy in ('"time": "gathered"', '"unit": "mass"', '"quality": "cond"', 'add the sensor "hall.rssi"',
                   '"quality": "aux_status"', '"unit": "yksikko"', '"attic" is no sensor'):
        assert log.count(remedy) == 1, log
    assert log.count("is not used") == 6, log


def test_an_edit_of_a_calibration_keeps_the_sensor(cleanup: ExitStack, clusters: Clusters) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall"]}, unit="degF", scale=0.1)
    site.start("--influx", 0)
    now_ms = time.time_ns() // 1_000_000
    assert site.gateway.write(f"hall value=680i {now_ms}") == 204
    campus = json.loads(site.cluster.campus_file.read_text())
    campus["segments"][0]["sensors"][0]["offset"] = 9
    site.cluster.campus_file.write_text(json.dumps(campus))
    site.cluster.run("apply", site.cluster.campus_file)
    site.gateway.logged("now at version 2")
    wait_until(lambda: site.gateway.write(f"hall value=680i {now_ms + 1000}") == 204, "the next write")
    site.expect({"hall": "45"}, readings=2)
    assert site.gateway.log_file.read_text().count("granted") == 1


def write_zone(file: Path, change_at: int, before: int, after: int) -> None:
    """A TZif file, for a zone whose offset changes once."""
    head = struct.pack(">4s16x6l", b"TZif", 0, 0, 0, 1, 2, 4)
    offsets = struct.pack(">lBBlBB", before, 0, 0, after, 1, 0)
    file.write_bytes(head + struct.pack(">lB", change_at, 1) + offsets + b"AAA\0")


@pytest.mark.parametrize("before, after", [(3600, 7200), (7200, 3600)], ids=["forward", "back"])
def test_local_times_across_a_change_of_the_clocks(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path, monkeypatch: pytest.MonkeyPatch,
    before: int, after: int,
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall"]})
    change_at = int(time.time()) + 3
    write_zone(tmp_path / "zone", change_at, before, after)
    monkeypatch.setenv("TZ", str(tmp_path / "zone"))
    site.start("--mqtt", broker.url, "--topic", "+")
    times = {change_at - 1: before, change_at + 1: after}
    broker.publish("hall", *(json.dumps({"Time": stamp(at + offset, ""), "value": 1})
                             for at, offset in times.items()))
    site.expect({"hall": "2"}, readings=2)
    assert site.rounds("hall") == [site.round_at(at) for at in times]
