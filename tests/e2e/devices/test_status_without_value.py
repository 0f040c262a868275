"""A bad status with no value ends the holds of those values that came in a place like its own."""
from contextlib import ExitStack

from absent_gateways import await_value, await_watch, held_site
from clusters import Clusters
from gateway_harness import HTTP, Broker, now_ms
from harness import wait_until
from past_rows import last_final_round
from payload_harness import Site
from site_steps import await_round, end


def ended(site: Site, names: list[str]) -> list[str]:
    last = await_round(site.cluster, 3)
    return [name for name in names if last_final_round(site, name, last) < last - 1]


def test_an_elements_name_is_a_label_if_the_value_came_beside_one(cleanup: ExitStack, clusters: Clusters,
                                                                  broker: Broker) -> None:
    names = ["room.temp", "list.temp"]
    site = held_site(cleanup, clusters, *names)
    site.start("--mqtt", broker.url, "--topic", "site/+")
    broker.publish("site/room", '[{"name": "Room 1", "temp": 21, "quality": "good"}]')
    broker.publish("site/list", '[{"name": "temp", "value": 21, "status": "ok"}]')
    await_value(site, "list.temp", 21)
    end(site.gateway)
    site.gateway.start()
    broker.publish("site/room", '[{"name": "Room 1", "quality": "bad"}]')
    broker.publish("site/list", '[{"name": "spare", "status": "fault"}]')
    await_watch(site, broker)
    assert ended(site, names) == ["room.temp"]


def test_a_parts_line_ends_only_the_values_of_its_measurement(cleanup: ExitStack, clusters: Clusters) -> None:
    names = ["beside.temp", "own.temp", "whole.temp"]
    site = held_site(cleanup, clusters, *names)
    site.start(*HTTP)
    wait_until(lambda: site.gateway.write("air,sensor=beside temp=21", "pump,sensor=own temp=21",
                                          "air,sensor=whole temp=21") == 204, "the values to be taken")
    await_value(site, "whole.temp", 21)
    site.gateway.write("pump,sensor=beside fault=true", "wifi,sensor=beside rssi=-90,connected=false",
                       "pump,sensor=own fault=true", "health,sensor=whole online=false")
    assert ended(site, names) == ["own.temp", "whole.temp"]


def test_a_bad_element_spares_the_values_of_its_neighbour(cleanup: ExitStack, clusters: Clusters,
                                                          broker: Broker) -> None:
    names = ["same.temp", "same.other", "later.temp", "later.other"]
    site = held_site(cleanup, clusters, *names)
    site.start("--mqtt", broker.url, "--topic", "site/+")
    good, bad = '{"name": "Probe A", "temp": 21, "quality": "good"}', '{"name": "Probe B", "quality": "bad"}'
    for device in ("same", "later"):
        broker.publish(f"site/{device}", f'[{good}, {{"name": "Probe B", "other": 22}}]')
    await_value(site, "later.other", 22)
    broker.publish("site/same", f"[{good}, {bad}]")
    broker.publish("site/later", f"[{bad}]")
    await_watch(site, broker)
    assert ended(site, names) == ["same.other", "later.other"]


def test_an_old_line_does_not_move_the_present_value(cleanup: ExitStack, clusters: Clusters) -> None:
    site = held_site(cleanup, clusters, "own.temp")
    site.start(*HTTP)
    wait_until(lambda: site.gateway.write("pump,sensor=own temp=21") == 204, "the value to be taken")
    await_value(site, "own.temp", 21)
    site.gateway.write(f"history,sensor=own temp=20 {now_ms() - 3_600_000}")
    site.gateway.write("pump,sensor=own fault=true")
    assert ended(site, ["own.temp"]) == ["own.temp"]


def test_a_device_whose_link_is_offline_holds_nothing(cleanup: ExitStack, clusters: Clusters) -> None:
    names = ["link.temp", "network.temp", "part.temp"]
    site = held_site(cleanup, clusters, *names)
    site.start(*HTTP)
    lines = [f"air,sensor={device} temp=21" for device in ("link", "network", "part")]
    wait_until(lambda: site.gateway.write(*lines) == 204, "the values to be taken")
    await_value(site, "part.temp", 21)
    site.gateway.write("link,sensor=link online=false", "network,sensor=network online=false",
                       "pump,sensor=part online=false")
    assert ended(site, names) == ["link.temp", "network.temp"]


def test_a_parts_fault_ends_a_value_that_has_come_back_to_it(cleanup: ExitStack, clusters: Clusters) -> None:
    site = held_site(cleanup, clusters, "own.temp", "lead.temp")
    site.start(*HTTP)
    wait_until(lambda: site.gateway.write("pump,sensor=own temp=20") == 204, "the value to be taken")
    await_value(site, "own.temp", 20)
    for value, measurement in enumerate(["pump", "air", "pump"], 21):
        lead = [f"air,sensor=lead temp={value}"] if measurement == "pump" else []  # A first line is parsed.
        site.gateway.write(*lead, f"{measurement},sensor=own temp={value}")
        await_value(site, "own.temp", value)
    site.gateway.write("pump,sensor=own fault=true")
    assert ended(site, ["own.temp"]) == ["own.temp"]


def test_a_bad_text_node_of_opc_ua_ends_no_other_hold(cleanup: ExitStack, clusters: Clusters) -> None:
    names = ["other.temp", "null.temp"]
    site = held_site(cleanup, clusters, *names)
    site.start(*HTTP)
    lines = [f'opcua,sensor={device} temp=21,Quality="OK (0x0)"' for device in ("other", "null")]
    wait_until(lambda: site.gateway.write(*lines) == 204, "the values to be taken")
    await_value(site, "null.temp", 21)
    bad = 'Quality="StatusBadNotConnected (0x808A0000)"'
    site.gateway.write(f'opcua,sensor=other Batch="A17",{bad}', f'opcua,sensor=null {bad},DataType="Null"')
    assert ended(site, names) == ["null.temp"]


def test_an_elements_lone_update_keeps_it_apart(cleanup: ExitStack, clusters: Clusters,
                                                broker: Broker) -> None:
    names = ["plant.temp", "plant.other"]
    site = held_site(cleanup, clusters, *names)
    site.start("--mqtt", broker.url, "--topic", "site/+")
    broker.publish("site/plant", '[{"name": "boiler", "temp": 21}, {"name": "chiller", "other": 5}]')
    await_value(site, "plant.other", 5)
    broker.publish("site/plant", '[{"name": "boiler", "temp": 22}]')
    await_value(site, "plant.temp", 22)
    broker.publish("site/plant", '[{"name": "chiller", "status": "fault"}]')
    await_watch(site, broker)
    assert ended(site, names) == ["plant.other"]
