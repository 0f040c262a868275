"""Eclipse Tahu's edge node, through Mosquitto, to `grove gateway --sparkplug`."""
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import Json, wait_until
from mqtt_peers import PUBACK, PUBLISH, ScriptedBroker
from payload_harness import ROUND_US, Site
from sparkplug_nodes import AHU, AHU_DATA, EdgeNode, aliased, metric, payload, quality


def unit(name: str, key: str = "engUnit") -> Json:
    return {key: {"type": "String", "value": name}}


def test_births_aliases_units_quality_and_history(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    names = ["Supply.T", "us", "cold", "bad", "stale", "null", "half", "timeless", "fan.motor"]
    site = Site(cleanup, clusters, {
        "temperature": [f"plant.edge.ahu.{name}" for name in names], "occupancy": ["plant.edge.door"],
        "power": ["pump"]})
    (tmp_path / "names.csv").write_text("name,sensor\nplant.edge.Pump,pump\n")
    site.start("--mqtt", broker.url, "--sparkplug", "--aliases", tmp_path / "names.csv")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(
        metric("door", True, "Boolean"), metric("Pump", 1.5, "Double", properties=unit("kW")),
        metric("Node Control/Rebirth", False, "Boolean"),
        metric("Fan", {"isDefinition": True, "metrics": [metric("motor", 0)]}, "Template")))
    born = now_ms()
    node.call("publishDeviceBirth", "ahu", payload(
        metric("Supply/T", 22.1, alias=1, properties=quality(192)),
        metric("us", 50, "UInt32", alias=2, properties=unit("°F")),
        metric("cold", -5, "Int8", alias=3),
        metric("bad", 1, properties=quality(0)), metric("stale", 1, properties=quality(500)),
        metric("null", None), metric("timeless", 1, isHistorical=True), metric("spare", 1),
        metric("half", 22.115),  # As a float it is 22.114999771, which would round down.
        metric("fan", {"templateRef": "Fan", "metrics": [metric("motor", 40)]}, "Template", alias=4),
    ), {"compress": True})
    node.call("publishBare", AHU_DATA, payload(
        {"alias": 2, "intValue": 68, "timestamp": born + 9000},
        {"alias": 3, "intValue": 0xfe, "timestamp": born + 9000},
        {"alias": 4, "templateValue": {"metrics": [{"name": "motor", "floatValue": 2}]},
         "timestamp": born + 9000}))
    node.call("publishDeviceData", "ahu", payload(
        {"alias": 1, "type": "Float", "value": 3, "timestamp": born + 12_000},
        {"alias": 1, "type": "Float", "value": 4, "timestamp": born + 8000, "isHistorical": True},
    ), {"compress": True, "algorithm": "GZIP"})
    broker.publish("spBv1.0/plant/NDATA/edge", "not protobuf")
    broker.publish("spBv1.0/STATE/scada", '{"online": true}')
    site.expect({
        "plant.edge.door": "1", "pump": "1500", "plant.edge.ahu.Supply.T": "29.1", "plant.edge.ahu.us": "30",
        "plant.edge.ahu.cold": "-7", "plant.edge.ahu.half": "22.12", "plant.edge.ahu.fan.motor": "42"}, 12)
    site.gateway.tally(18)
    refused = {line["sensor"]: line for line in site.gateway.verdicts() if line["verdict"] != "saved"}
    assert {name.removeprefix("plant.edge.ahu."): line["verdict"] for name, line in refused.items()} == {
        "bad": "refused:bad_quality", "stale": "refused:stale", "null": "refused:not_a_number",
        "timeless": "refused:bad_time", "spare": "refused:unknown_sensor",
        "spBv1.0/plant/NDATA/edge": "refused:malformed"}
    assert site.round_at((born + 8000) / 1000) in site.rounds("plant.edge.ahu.Supply.T")
    assert node.commands() == []


def test_units_under_other_keys_and_in_templates(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    def template(name: str, *members: Json, **more: object) -> Json:
        return metric(name, dict(more, metrics=members), "Template")

    keys = ["engUnits", "EngineeringUnits", "UoM"]
    names = [f"plant.edge.ahu.{name}" for name in [*keys, "zone.t", "floor.east.t", "probe.t"]]
    site = Site(cleanup, clusters, {"temperature": names})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(
        template("Zone", metric("t", 0, properties=unit("°F")), isDefinition=True),
        template("Floor", template("east", templateRef="Zone"), isDefinition=True)))
    node.call("publishDeviceBirth", "ahu", payload(
        *(metric(key, 68, properties=unit("°F", key)) for key in keys),
        template("zone", metric("t", 68), templateRef="Zone"),
        template("floor", template("east", metric("t", 68)), templateRef="Floor"),
        template("probe", metric("t", 68), templateRef="Probe",
                 parameters=[metric("engUnit", "°F", "String")])))
    site.expect(dict.fromkeys(names, "20"))


def test_no_other_birth_reads_data_whose_own_was_missed(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, AHU)
    site.start("--mqtt", broker.url, "--sparkplug")
    node, stranger = EdgeNode(cleanup, broker, tmp_path), EdgeNode(cleanup, broker, tmp_path, "stranger")
    node.be_born(metric("in", 1, alias=1), metric("out", 2, alias=2))
    site.expect({"plant.edge.ahu.in": "1", "plant.edge.ahu.out": "2"})
    start = now_ms()

    # The broker drops these births, since they are at QoS 0. The sequence fits all the same.
    site.gateway.crash()
    node.be_born(metric("in", None, alias=2), metric("out", None, alias=1))
    node.call("publishBare", AHU_DATA, aliased(1, 20, start + 1000))
    stranger.call("publishBare", "spBv1.0/plant/NDATA/stranger", aliased(1, 9, now_ms()))
    site.gateway.start()
    node.await_request()
    node.be_born(metric("in", None, alias=1), metric("out", None, alias=2))
    node.call("publishBare", AHU_DATA, aliased(1, 10, start + 2000))
    refused = site.expect({"plant.edge.ahu.in": "11", "plant.edge.ahu.out": "2"}, 3)
    assert "the birth that describes it is not known" in refused[AHU_DATA]["cause"]
    assert refused["plant.stranger.#1"]["verdict"] == "refused:unknown_sensor" and stranger.commands() == []


def test_a_backlog_at_qos_0_is_read_only_from_its_own_births_on(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nqueue_qos0_messages true")
    site = Site(cleanup, clusters, AHU)
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.be_born(metric("in", 1, alias=1), metric("out", 2, alias=2))
    site.expect({"plant.edge.ahu.in": "1", "plant.edge.ahu.out": "2"})
    site.gateway.crash()
    node.call("publishBare", AHU_DATA, aliased(1, 10, now_ms() + 1000), 0)
    node.be_born(metric("in", None, alias=2), metric("out", None, alias=1))
    node.call("publishBare", AHU_DATA, aliased(1, 20, now_ms() + 1000), 0)
    site.gateway.start()
    refused = site.expect({"plant.edge.ahu.in": "1", "plant.edge.ahu.out": "22"}, 3)
    assert "the birth that describes it is not known" in refused[AHU_DATA]["cause"]


def test_no_birth_outlasts_a_crash_of_the_broker_while_the_gateway_is_away(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.in", "plant.edge.out"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)

    def be_born(*names: str) -> None:
        node.call("publishNodeBirth", payload())  # It starts the sequence again.
        node.call("publishBare", "spBv1.0/plant/NBIRTH/edge", payload(*(
            {"name": name, "alias": alias, "datatype": 9, "floatValue": alias}
            for alias, name in enumerate(names, 1))))

    def report(value: int, step: int) -> None:
        node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, value, now_ms() + 1000 * step))

    be_born("in", "out")
    site.expect({"plant.edge.in": "1", "plant.edge.out": "2"})
    site.gateway.crash()
    report(10, 1)
    broker.process.send_signal(signal.SIGUSR1)
    wait_until((tmp_path / "mosquitto.db").exists, "the broker to save its state")
    be_born("out", "in")
    report(20, 2)
    broker.process.kill()
    broker.process.wait()
    broker.start()
    report(30, 3)  # Its sequence number and its packet id both follow those of the 10.
    site.gateway.start()
    refused = site.expect({"plant.edge.in": "11", "plant.edge.out": "2"}, 3)
    assert "the birth that describes it is not known" in refused["spBv1.0/plant/NDATA/edge"]["cause"]


@pytest.mark.parametrize("qos", [0, 1])
def test_a_successor_reads_a_backlog_by_the_birth_that_it_inherits_only_at_qos_1(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, qos: int
) -> None:
    broker = Broker(cleanup, tmp_path, f"allow_anonymous true\nqueue_qos0_messages {str(qos == 0).lower()}")
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.t"]})
    options = "--mqtt", broker.url, "--sparkplug"
    site.start(*options)
    node = EdgeNode(cleanup, broker, tmp_path)
    birth = payload({"name": "t", "alias": 1, "datatype": 9, "floatValue": 1})
    node.call("publishBare", "spBv1.0/plant/NBIRTH/edge", birth, qos)
    site.expect({"plant.edge.t": "1"})
    birth_rounds = site.rounds("plant.edge.t")
    heir = Gateway(cleanup, site.cluster, *options, "--spool", tmp_path / "heir", name="heir")
    heir.logged("standing by")
    heir.process.send_signal(signal.SIGSTOP)
    site.gateway.process.terminate()
    assert site.gateway.process.wait(30) == 0
    for step in range(1, 6):
        node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 10, now_ms() + 1000 * step), qos)
    heir.process.send_signal(signal.SIGCONT)
    assert heir.tally(5, birth_rounds) == {"saved" if qos else "refused:malformed": 5}
    wait_until(lambda: sum(float(row["sum"]) for row in site.rows()) == (51 if qos else 1), "the results")


def test_a_birth_over_the_limit_leaves_its_data_unread(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, AHU)
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.be_born(metric("in", 1, alias=1))
    node.call("publishDeviceBirth", "ahu", payload(metric("out", 2, alias=1), metric("x" * (1 << 20), 0)))
    node.call("publishBare", AHU_DATA, aliased(1, 20, now_ms() + 1000))
    assert site.gateway.tally(3) == {"saved": 1, "refused:malformed": 2}
    site.expect({"plant.edge.ahu.in": "1"})


def test_only_data_whose_birth_is_known_is_answered_with_success(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site, broker = Site(cleanup, clusters, {"temperature": ["plant.edge.t"]}), ScriptedBroker(cleanup)
    site.gateway = Gateway(cleanup, site.cluster, "--mqtt", broker.url, "--sparkplug")
    broker.open_session(present=False, requests=3)
    success, failure = b"", b"\x83"
    named, by_alias = "\x0a\x01t\x10\x01\x20\x07", "\x10\x01"  # The UInt32 t, whose alias is 1.

    def answer(kind: str, sequence: int, head: str, value: int) -> bytes:
        time.sleep(ROUND_US / 1e6)  # The payloads have no times.
        fields = f"{head}\x50{value:c}"
        broker.publish(value, f"spBv1.0/plant/{kind}/edge", f"\x12{len(fields):c}{fields}\x18{sequence:c}")
        return broker.expect(PUBACK)[2:]

    broker.publish(1, "spBv1.0/plant/NDATA/edge", f"\x12\x04{by_alias}\x50\x01\x18\x05")
    answers = [broker.expect(PUBACK, PUBLISH) for _ in range(2)]
    assert b"\x00\x01" + failure in answers and any(b"Node Control/Rebirth" in one for one in answers)
    assert site.gateway.tally(1) == {"refused:malformed": 1}
    assert answer("NBIRTH", 0, named, 20) == success
    site.expect({"plant.edge.t": "20"})
    assert answer("NDATA", 1, by_alias, 21) == success
    assert answer("NDATA", 3, by_alias, 23) == failure, "the gap may hide a birth"
    assert answer("NBIRTH", 0, named, 24) == success
    site.expect({"plant.edge.t": "65"}, 3)


def test_deaths_end_holds_and_a_birth_resumes_them(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    own, devices, witness = "plant.edge.t", "plant.edge.ahu.in", "witness"
    site = Site(cleanup, clusters, {"temperature": [own, devices, witness]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--sparkplug")
    broker.publish("grove/bus1/witness", 1)

    def lead(sensor: str) -> int:
        newest = {row["group"]["sensor"]: row["round"] for row in site.rows()}
        return int(newest.get(witness, 0) - newest.get(sensor, 0))

    def be_born() -> EdgeNode:
        node = EdgeNode(cleanup, broker, tmp_path)
        long_ago = int(time.time() - 7200) * 1000
        node.call("publishNodeBirth", payload(metric("t", 20, timestamp=long_ago)))
        node.call("publishDeviceBirth", "ahu", payload(metric("in", 21, timestamp=long_ago)))
        rounds = len(site.rounds(devices))
        wait_until(lambda: len(site.rounds(devices)) > rounds + 3 and lead(own) == 0, "held values")
        return node

    node = be_born()
    node.call("publishDeviceDeath", "ahu", {"timestamp": now_ms()})
    wait_until(lambda: lead(devices) > 3, "the device's hold to end")
    assert lead(own) == 0
    node.process.kill()
    wait_until(lambda: lead(own) > 3, "the will to end the node's hold")
    be_born().process.kill()
    wait_until(lambda: min(lead(own), lead(devices)) > 3, "the will to end both holds")
