"""Open faults in where a held value ends."""
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import wait_until
from modbus_bus import Bus, Reply, Request
from payload_harness import Site
from site_steps import await_round, end, final_rows, present
from test_modbus_faults import Site as PolledSite, point
from test_mqtt_moves import paused
from test_mqtt_other_sessions import other_broker
from test_queued_deaths import last_final_round
from test_sparkplug import EdgeNode, metric, payload

STEADY, CHANGING = "plant.edge.t", "plant.edge.u"


def stop(broker: Broker) -> None:
    broker.process.terminate()
    broker.process.wait(10)


@pytest.mark.xfail(reason="a queued message is a sign of life only for its own metrics", strict=False)
def test_a_queued_death_spares_rounds_that_the_nodes_messages_prove(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [STEADY, CHANGING]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishBare", "spBv1.0/plant/NBIRTH/edge", payload(
        {"name": "bdSeq", "datatype": 8, "longValue": 0},
        *({"name": name, "datatype": 9, "floatValue": 20, "timestamp": now_ms()} for name in "tu")))
    wait_until(lambda: len(site.rounds(STEADY)) > 2, "the value to be held")
    end(site.gateway)
    for value in range(1, 6):
        heard = await_round(site.cluster, 2)
        node.call("publishBare", "spBv1.0/plant/NDATA/edge",
                  payload({"name": "u", "datatype": 9, "floatValue": value, "timestamp": now_ms()}))
    node.call("publishBare", "spBv1.0/plant/NDEATH/edge",
              payload({"name": "bdSeq", "datatype": 8, "longValue": 0}))
    last = await_round(site.cluster, 2)
    site.gateway.start()
    assert last_final_round(site, CHANGING, last) >= heard, site.gateway.log_file.read_text()
    assert last_final_round(site, STEADY, heard) == heard - 1


@pytest.mark.xfail(reason="the label is taken for the name of another point", strict=False)
def test_a_bad_quality_beside_a_label_ends_the_hold(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                    tmp_path: Path) -> None:
    site = Site(cleanup, clusters, {"temperature": ["room.temp"]}, hold_s=3600)
    (tmp_path / "plc.json").write_text('{"topics": "plc/+"}')
    site.start("--mqtt", broker.url, "--mapping", tmp_path / "plc.json")
    broker.publish("plc/room", '[{"name": "Room 1", "temp": 21, "quality": "good"}]')
    wait_until(lambda: site.rounds("room.temp"), "the value")
    broker.publish("plc/room", '[{"name": "Room 1", "quality": "bad"}]')
    last = await_round(site.cluster, 8)
    assert last_final_round(site, "room.temp", last) < last - 3


@pytest.mark.xfail(reason="an absence dates from where the repeats stopped", strict=False)
def test_a_lost_change_spares_rounds_heard_while_a_spare_broker_was_down(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    spare = other_broker(cleanup, tmp_path / "spare")
    site = Site(cleanup, clusters, {"temperature": [STEADY, CHANGING]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mqtt", spare.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 20), metric("u", 0)))
    await_round(site.cluster, 20)
    stop(spare)
    for value in range(6):
        heard = await_round(site.cluster, 2)
        node.call("publishNodeData", payload(metric("u", value)))
    with paused(site.gateway):
        broker.process.kill()  # So the node's will is not sent.
        broker.process.wait(10)
        node.process.kill()
        broker.start()
    spare.start()
    reborn = EdgeNode(cleanup, broker, tmp_path / "spare")
    await_round(site.cluster, 4)
    reborn.call("publishNodeBirth", payload(metric("t", 30), metric("u", 5)))
    assert last_final_round(site, STEADY, heard) >= heard - 4


@pytest.mark.xfail(reason="a refused poll dates from its turn, not from when it was due", strict=False)
def test_a_cut_bus_ends_holds_when_their_polls_were_due(cleanup: ExitStack, clusters: Clusters) -> None:
    is_cut = False

    def reply(_: Request) -> Reply:
        if not is_cut:
            return [50]
        time.sleep(0.8)
        return 4

    bus = Bus(cleanup, reply)
    points = {f"m{unit}": point(bus, unit_id=unit) for unit in range(1, 11)}
    site = PolledSite(cleanup, clusters, points, {name: {"hold_s": 600} for name in points})
    end(site.gateway)
    Gateway(cleanup, site.cluster, "--modbus", "--lateness", 3).ready()
    await_round(site.cluster, 20)
    site.values(len(points))
    is_cut = True
    cut = present(site.cluster)
    assert max(row["round"] for row in final_rows(site.cluster, 0, cut + 40)) < cut + 30
