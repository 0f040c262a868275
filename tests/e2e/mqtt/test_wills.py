"""A will ends the holds of the sensors behind it, and no others."""
import json
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import Broker
from harness import wait_until
from payload_harness import Site

OWN_MAPPING = {"topics": "plc/+/+", "wills": {"topic": "gone/+", "payload": ["lost*", 0], "ends": "plc/+/#"}}
HOME_ASSISTANT = {"event_data": {"entity_id": "sensor.attic", "new_state": {"state": "21"}}}
# Each sensor's topic and reading, and then those of the will that ends it.
DEVICES = {
    "plug.DHT.Temperature": ("tele/plug/SENSOR", {"DHT": {"Temperature": 21}}, "tele/plug/LWT", "Offline"),
    "ht.temperature:0.tC": ("ht/events/rpc", {"params": {"temperature:0": {"tC": 21}}}, "ht/online", "false"),
    "old.tmp": ("shellies/old/info", {"tmp": {"value": 21}}, "shellies/old/online", "false"),
    "hall": ("zigbee2mqtt/hall", {"temperature": 21}, "zigbee2mqtt/hall/availability", "offline"),
    "up.den": ("zigbee2mqtt/up/den", {"temperature": 21}, "zigbee2mqtt/up/den/availability", "offline"),
    "lab": ("zigbee2mqtt/lab", {"temperature": 21}, "zigbee2mqtt/bridge/state", '{"state": "offline"}'),
    "sensor.attic": ("homeassistant/events", HOME_ASSISTANT, "homeassistant/status", "offline"),
    "east.t": ("plc/east/t", 21, "gone/east", "LOST contact"),
    "west.t": ("plc/west/t", 21, "gone/west", "0"),
}


def dead(site: Site, witness: str) -> set[str]:
    newest = {row["group"]["sensor"]: row["round"] for row in site.rows()}
    return {sensor for sensor, last in newest.items() if last < newest.get(witness, 0) - 1}


def test_each_mapping_follows_its_wills(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [*DEVICES, "alive.t"]}, hold_s=3600)
    (tmp_path / "plc.json").write_text(json.dumps(OWN_MAPPING))
    mappings = ["tasmota", "shelly", "zigbee2mqtt", "home-assistant", tmp_path / "plc.json"]
    site.start("--mqtt", broker.url, *(word for name in mappings for word in ("--mapping", name)))
    broker.publish("plc/alive/t", 21)
    for topic, reading, _, _ in DEVICES.values():
        broker.publish(topic, json.dumps(reading))
    # None of these is a reading.
    broker.publish("tele/plug/LWT", "Online")
    broker.publish("zigbee2mqtt/hall/temperature", 21)
    for topic in "zigbee2mqtt/hall/set", "zigbee2mqtt/bridge/info":
        broker.publish(topic, '{"temperature": 5}')
    assert site.gateway.tally(len(DEVICES) + 1) == {"saved": len(DEVICES) + 1}

    # Brokers keep a will at QoS 0 only by retaining it.
    site.gateway.crash()
    broker.publish("tele/plug/LWT", "Offline", options=["-q", 0, "--retain"])
    site.gateway.start()
    for count, (_, _, topic, will) in enumerate(DEVICES.values(), 1):
        if count > 1:
            broker.publish(topic, will)
        wait_until(lambda: dead(site, "alive.t") == set(list(DEVICES)[:count]), f"the will on {topic}")
    assert {line["verdict"] for line in site.gateway.verdicts()} == {"saved"}


def test_wills_follow_topics_in_folders(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    wills = {"tele/b1/plug/SENSOR": ("tele/b1/plug/LWT", "Offline"),
             "site/b1/ht/events/rpc": ("site/b1/ht/online", "false"),
             "home/z2m/hall": ("home/z2m/hall/availability", "offline"),
             "home/z2m/lab": ("home/z2m/bridge/state", "offline")}
    site = Site(cleanup, clusters, {"temperature": ["plug", "ht", "hall", "lab", "alive"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mapping", "tasmota", "--mapping", "shelly",
               "--mapping", "zigbee2mqtt",
               "--topic", "tele/b1/+/SENSOR", "site/b1/+/events/rpc", "home/z2m/+")
    for topic in *wills, "tele/b1/alive/SENSOR":
        broker.publish(topic, '{"temperature": 21}')
    assert site.gateway.tally(5) == {"saved": 5}
    for count, (topic, will) in enumerate(wills.values(), 1):
        broker.publish(topic, will)
        wait_until(lambda: dead(site, "alive") == set(["plug", "ht", "hall", "lab"][:count]), topic)
