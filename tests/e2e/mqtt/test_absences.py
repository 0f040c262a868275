"""What a gateway makes of the time in which it did not hear a broker."""
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from absent_gateways import await_value, await_watch, held_site
from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import Json, wait_until
from journal_site import Link
from mqtt_moves import paused
from mqtt_steps import other_broker
from past_rows import last_final_round
from payload_harness import Site
from site_steps import await_round, end, final_rows, present
from sparkplug_nodes import EdgeNode, metric, payload

NODE_DATA = "spBv1.0/plant/NDATA/edge"


def final_rounds(site: Site, sensor: str, value: int, end_round: int) -> set[int]:
    rows = final_rows(site.cluster, 0, end_round, "--tag", f"sensor={sensor}")
    return {row["round"] for row in rows if row["mean"] == value}


def stop(broker: Broker) -> None:
    broker.process.terminate()
    broker.process.wait()


def cuttable(cleanup: ExitStack, broker: Broker) -> tuple[Link, str]:
    link = Link(broker.port)
    cleanup.callback(link.close)
    return link, f"mqtt://127.0.0.1:{link.port}"


def test_a_will_in_a_second_absence_dates_from_that_one(cleanup: ExitStack, clusters: Clusters,
                                                        broker: Broker) -> None:
    site = held_site(cleanup, clusters, "steady", "changed")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    for name in "steady", "changed":
        broker.publish(f"site/{name}", 21)
    first = await_value(site, "steady", 21)
    stop(broker)
    broker.start()
    broker.publish("site/changed", 22)
    await_value(site, "changed", 22)
    await_round(site.cluster, 3)
    watched = await_watch(site, broker)
    with paused(site.gateway):
        stop(broker)
        stopped = present(site.cluster)
        broker.start()
        for name in "steady", "changed":
            broker.publish(f"site/{name}/availability", "offline")
        last = await_round(site.cluster, 3)
    assert final_rounds(site, "steady", 21, last) >= set(range(first, watched))
    assert all(watched - 1 <= last_final_round(site, name, last) <= stopped for name in ("steady", "changed"))


def test_a_will_that_waits_through_a_freeze_dates_from_its_start(cleanup: ExitStack, clusters: Clusters,
                                                                 broker: Broker) -> None:
    site = held_site(cleanup, clusters, "x", "living")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    for name in "x", "living":
        broker.publish(f"site/{name}", 21)
    await_value(site, "living", 21)
    watched = await_watch(site, broker)
    with paused(site.gateway):
        broker.publish("site/x/availability", "offline")
        died = present(site.cluster)
        last = await_round(site.cluster, 10)
    assert watched - 1 <= last_final_round(site, "x", last) <= died
    assert last_final_round(site, "living", last) == last - 1


def test_a_will_that_waits_behind_a_silent_link_dates_from_the_silence(cleanup: ExitStack, clusters: Clusters,
                                                                       broker: Broker) -> None:
    site, (link, url) = held_site(cleanup, clusters, "x"), cuttable(cleanup, broker)
    site.start("--mqtt", url, "--topic", "site/#")
    broker.publish("site/x", 21)
    await_value(site, "x", 21)
    watched = await_watch(site, broker)
    link.works.clear()
    broker.publish("site/x/availability", "offline")
    died = present(site.cluster)
    last = await_round(site.cluster, 22)
    link.works.set()
    assert watched - 1 <= last_final_round(site, "x", last) <= died


def test_a_queued_will_spares_what_another_broker_has_watched(cleanup: ExitStack, clusters: Clusters,
                                                              broker: Broker, tmp_path: Path) -> None:
    site, other = held_site(cleanup, clusters, "x"), other_broker(cleanup, tmp_path / "other")
    link, url = cuttable(cleanup, other)
    site.start("--mqtt", broker.url, "--mqtt", url, "--topic", "site/#")
    await_watch(site, other)
    stamped = f"21 {now_ms()}"
    for each in broker, other:
        each.publish("site/x", stamped)
    first = await_value(site, "x", 21)
    await_watch(site, other)
    stop(other)
    wait_until(lambda: "no connection" in site.gateway.log_file.read_text(), "the break")
    link.works.clear()
    other.start()
    await_round(site.cluster, 4)
    watched = await_watch(site, broker)
    for each in broker, other:
        each.publish("site/x/availability", "offline")
    await_watch(site, broker)
    last = await_round(site.cluster, 2)
    link.works.set()
    assert final_rounds(site, "x", 21, last) >= set(range(first, watched))


def test_a_queued_death_spares_what_the_nodes_queued_messages_prove(cleanup: ExitStack, clusters: Clusters,
                                                                    broker: Broker, tmp_path: Path) -> None:
    site = held_site(cleanup, clusters, "plant.edge.steady", "plant.edge.busy")
    site.start("--mqtt", broker.url, "--topic", "site/#", "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishBare", "spBv1.0/plant/NBIRTH/edge", payload(
        *({"name": name, "datatype": 9, "floatValue": 20} for name in ("steady", "busy"))))
    await_value(site, "plant.edge.steady", 20)
    await_watch(site, broker)
    end(site.gateway)
    proven = await_round(site.cluster, 4)
    node.call("publishBare", NODE_DATA, payload({"name": "busy", "floatValue": 21}))
    heard = present(site.cluster)
    node.call("publishBare", "spBv1.0/plant/NDEATH/edge", payload())
    last = await_round(site.cluster, 4)
    site.gateway.start()
    assert proven - 1 <= last_final_round(site, "plant.edge.steady", last) <= heard


def test_a_break_at_one_broker_does_not_date_from_the_others_outage(cleanup: ExitStack, clusters: Clusters,
                                                                    broker: Broker, tmp_path: Path) -> None:
    site, spare = held_site(cleanup, clusters, "plant.edge.t"), other_broker(cleanup, tmp_path / "spare")
    site.start("--mqtt", broker.url, "--mqtt", spare.url, "--topic", "site/#", "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 20)))
    first = await_value(site, "plant.edge.t", 20)
    stop(spare)
    await_round(site.cluster, 6)
    watched = await_watch(site, broker)
    broker.process.kill()  # So the node's will is not sent.
    broker.process.wait()
    node.process.kill()
    broker.start()
    wait_until(lambda: site.gateway.log_file.read_text().count("subscribed at") > 2, "the next connection")
    EdgeNode(cleanup, broker, tmp_path / "spare").call("publishNodeBirth", payload(metric("t", 80)))
    spare.start()
    await_value(site, "plant.edge.t", 80)
    assert final_rounds(site, "plant.edge.t", 20, watched) >= set(range(first, watched))


def test_a_birth_at_another_broker_dates_the_absence_from_the_first_ones_silence(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site, spare = held_site(cleanup, clusters, "plant.edge.t"), other_broker(cleanup, tmp_path / "spare")
    site.start("--mqtt", broker.url, "--mqtt", spare.url, "--topic", "site/#", "--sparkplug")
    EdgeNode(cleanup, broker, tmp_path).call("publishNodeBirth", payload(metric("t", 20)))
    moved = EdgeNode(cleanup, spare, tmp_path / "spare")
    await_value(site, "plant.edge.t", 20)
    watched = await_watch(site, broker)
    broker.process.send_signal(signal.SIGSTOP)
    cleanup.callback(broker.process.send_signal, signal.SIGCONT)
    cut = await_round(site.cluster, 6) - 6
    moved.call("publishNodeBirth", payload(metric("t", 80)))
    await_round(site.cluster, 2)
    broker.process.send_signal(signal.SIGCONT)
    await_value(site, "plant.edge.t", 80)

    def last_old_round() -> int:
        return max(int(row["round"]) for row in site.rows()
                   if (row["group"]["sensor"], row["mean"]) == ("plant.edge.t", 20))
    wait_until(lambda: watched - 1 <= last_old_round() <= cut + 1, "the old value to leave the absence")


def test_queued_data_at_qos_1_gets_no_success_by_a_birth_at_qos_0(cleanup: ExitStack, clusters: Clusters,
                                                                  broker: Broker, tmp_path: Path) -> None:
    """The broker has dropped a second birth. Without that, the gateway would get the very same bytes."""
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.in", "plant.edge.out"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("in", 1, alias=1), metric("out", 2, alias=2)))
    site.expect({"plant.edge.in": "1", "plant.edge.out": "2"})
    end(site.gateway)
    node.call("publishNodeBirth", payload(metric("in", 1, alias=2), metric("out", 2, alias=1)))
    node.call("publishBare", NODE_DATA, payload({"alias": 1, "floatValue": 20}))
    site.gateway.start()
    node.await_request()
    wait_until(lambda: any(line["sensor"] == NODE_DATA for line in site.gateway.verdicts()), "its verdict")
    refused = site.expect({"plant.edge.in": "1", "plant.edge.out": "2"})
    assert refused[NODE_DATA]["verdict"] == "refused:malformed"


def test_a_second_restart_spares_what_was_watched_since_the_first(cleanup: ExitStack, clusters: Clusters,
                                                                  broker: Broker, tmp_path: Path) -> None:
    site = held_site(cleanup, clusters, "plant.edge.t")
    site.start("--mqtt", broker.url, "--topic", "site/#", "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 10)))
    await_value(site, "plant.edge.t", 10)
    for value in 20, 80:
        asked = len(node.commands())
        watched = await_watch(site, broker)
        end(site.gateway)
        site.gateway.start()
        node.await_request(asked)
        node.call("publishNodeBirth", payload(metric("t", value)))
        await_round(site.cluster, 5)
    first = await_value(site, "plant.edge.t", 20)
    assert final_rounds(site, "plant.edge.t", 20, watched) >= set(range(first, watched))


class BridgedSite:
    """A Sparkplug node was steady at 20 from round `first` until `last`. Then a bridge has connected."""

    def __init__(self, cleanup: ExitStack, clusters: Clusters, folder: Path) -> None:
        link, _ = cuttable(cleanup, other_broker(cleanup, folder / "far"))
        link.works.clear()
        bridge = f"connection far\naddress 127.0.0.1:{link.port}\ntopic other/# out 1\nrestart_timeout 1"
        broker = Broker(cleanup, folder, f"allow_anonymous true\n{bridge}")
        self.site = held_site(cleanup, clusters, "plant.edge.t", "plant.edge.mark")
        self.gateway = Gateway(cleanup, self.site.cluster, "--mqtt", broker.url, "--sparkplug",
                               "--lateness", 600).ready()
        self.node = EdgeNode(cleanup, broker, folder)
        self.node.call("publishNodeBirth", payload(metric("t", 20)))
        self.first = await_value(self.site, "plant.edge.t", 20)
        self.meanwhile_ms = now_ms()
        self.last = await_round(self.site.cluster, 5)
        link.works.set()
        self.node.await_request()

    def be_reborn(self, *metrics: Json) -> None:
        self.node.call("publishNodeBirth", payload(*metrics, metric("mark", 1)))
        await_value(self.site, "plant.edge.mark", 1)

    def earlier_rounds(self) -> list[int]:
        return [one for one in self.site.rounds("plant.edge.t") if one < self.last]


def test_a_bridge_that_connects_spares_a_value_that_the_rebirth_confirms(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    bridged = BridgedSite(cleanup, clusters, tmp_path)
    bridged.be_reborn(metric("t", 20))
    wait_until(lambda: bridged.earlier_rounds() == list(range(bridged.first, bridged.last)), "the repeats")


@pytest.mark.parametrize("event", ["change", "change back", "session", "death", "gap", "restart"])
def test_what_follows_a_bridges_notice_leaves_no_repeats_since_the_last_message(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, event: str
) -> None:
    bridged = BridgedSite(cleanup, clusters, tmp_path)
    node = bridged.node
    if event == "death":
        node.call("publishBare", "spBv1.0/plant/NDEATH/edge", payload())
    elif event == "gap":
        node.call("addSeqNumber", {})
        node.call("publishBare", NODE_DATA, payload())
        bridged.gateway.logged("so some are lost")
    elif event == "restart":
        bridged.gateway.crash()
        asked = len(node.commands())
        bridged.gateway.start()
        node.await_request(asked)
    births = {"change": [metric("t", 80)], "restart": [metric("t", 80)],
              "change back": [metric("t", 20, timestamp=bridged.meanwhile_ms)],
              "session": [metric("t", 20), metric("bdSeq", 7, "UInt64")]}
    bridged.be_reborn(*births.get(event, [metric("t", 20)]))
    wait_until(lambda: bridged.earlier_rounds() == [bridged.first], "the repeats to be taken back")
