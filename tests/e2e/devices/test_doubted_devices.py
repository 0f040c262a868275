"""A device's value counts only while it is known to stand, and by the campus that it was read under."""
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from bacnet_points import BY_POINT, await_value, list_points, read, thermometer
from bacnet_site import Building
from clusters import Clusters
from gateway_harness import HTTP, Broker, Gateway, now_ms
from harness import GROVE, Cluster, wait_until
from modbus_points import Device
from mqtt_moves import HELD
from site_steps import apply, await_round, campus_of, final_rows, present
from sparkplug_nodes import EdgeNode, metric, payload, quality

TAG = "plant.edge.t"


def rounds_with(site: Cluster, value: int) -> set[int]:
    return {row["round"] for row in site.results() if row["mean"] == value}


def test_no_round_is_sealed_while_a_polled_device_is_in_doubt(cleanup: ExitStack, clusters: Clusters,
                                                              tmp_path: Path) -> None:
    building = Building(cleanup, tmp_path, thermometer("", 1))
    list_points(building, {"room": f"{building.host(1)},AI:3,0.5"})
    campus = building.imported(*BY_POINT)
    campus["segments"][0]["sensors"][0]["hold_s"] = 3600
    site = clusters.up(campus, "--replicas", 1)
    gateway = read(cleanup, site, building.here, "--lateness", 2)
    await_value(site, "room", "1")
    building.processes[0].kill()
    building.processes[0].wait()
    missed = present(site) + 7
    gateway.logged("is dead")
    assert final_rows(site, missed, present(site)) == []


def test_polls_that_wait_out_an_edit_keep_their_unit(cleanup: ExitStack, clusters: Clusters) -> None:
    device = Device(cleanup, {1: {"hr": [20] * 100 + [68] * 100}})

    def version(first: int, unit: str) -> dict[str, object]:
        campus: dict[str, object] = campus_of({"s": []}, 10, group_by=[])
        sensors = [{"name": f"t{one}", "metric": "t", "unit": unit,
                    "tags": {"modbus_register": f"holding:{first + one % 100}"}} for one in range(1000)]
        tags = {"modbus_host": device.host, "modbus_type": "uint16", "modbus_poll_s": "0.02"}
        segment = {"name": "s", "relays": ["r-s"], "mbps": 100, "tags": tags, "sensors": sensors}
        return campus | {"segments": [segment]}

    site = clusters.up(version(0, "degC"), "--replicas", 1)
    gateway = Gateway(cleanup, site, "--modbus", "--verdicts", "none", segment="s").ready()
    for edit in range(2, 8):
        apply(site, version(100, "degF") if edit % 2 == 0 else version(0, "degC"))
        gateway.logged(f"now at version {edit}")
        begun = await_round(site, 10)
        wait_until(lambda: any(row["count"] for row in site.results("--from", begun)), "further polls")
    assert site.results("--window", "all")[0]["variance"] == 0


@pytest.mark.parametrize("outage", ["crash", "silence", "failover"])
def test_a_birth_with_another_value_takes_back_a_brokers_outage(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path, outage: str
) -> None:
    (tmp_path / "next").mkdir()
    following = Broker(cleanup, tmp_path / "next") if outage == "failover" else broker
    site = clusters.up(campus_of({"s": [TAG]}, 200, HELD), "--replicas", 1)
    urls = [word for url in dict.fromkeys([broker.url, following.url]) for word in ("--mqtt", url)]
    gateway = Gateway(cleanup, site, *urls, *HTTP, "--sparkplug", segment="s").ready()
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 21)))
    wait_until(lambda: len(rounds_with(site, 21)) > 2, "held values")
    broker.process.send_signal(signal.SIGSTOP if outage == "silence" else signal.SIGKILL)
    cleanup.callback(broker.process.kill)
    absent = present(site) + (1 if outage == "silence" else 10)
    node.process.kill()
    gateway.logged("no connection to the broker")
    await_round(site, 20)
    if following is broker:
        broker.process.kill()
        broker.process.wait()
        broker.start()
        wait_until(lambda: gateway.metric("broker_connected"), "the gateway to return")
    EdgeNode(cleanup, following, tmp_path).call("publishNodeBirth", payload(metric("t", 30)))
    if following is not broker:
        await_round(site, 10)
        broker.start()
    wait_until(lambda: rounds_with(site, 30), "the rebirth")
    wait_until(lambda: max(rounds_with(site, 21)) < absent, "the old value to leave the outage")


@pytest.fixture
def site(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> Cluster:
    made = clusters.up(campus_of({"s": [TAG]}, 200, HELD), "--replicas", 1)
    Gateway(cleanup, made, "--mqtt", broker.url, "--sparkplug", segment="s").ready()
    return made


def test_a_change_stands_after_its_nodes_clock_has_gone_back(cleanup: ExitStack, site: Cluster,
                                                             broker: Broker, tmp_path: Path) -> None:
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 21)) | {"timestamp": now_ms() + 4000})
    node.call("publishNodeData", payload(metric("t", 30)))
    born = present(site) + 20
    wait_until(lambda: any(row["count"] for row in site.results("--from", born + 5)), "later rounds")
    assert {row["mean"] for row in site.results("--from", born + 5) if row["count"]} == {30}


def test_a_tag_that_is_born_stale_counts_from_when_it_turns_good(cleanup: ExitStack, site: Cluster,
                                                                 broker: Broker, tmp_path: Path) -> None:
    node, changed = EdgeNode(cleanup, broker, tmp_path), now_ms() - 5000
    node.call("publishNodeBirth", payload(metric("t", 21, timestamp=changed, properties=quality(500))))
    good = await_round(site, 10)
    node.call("publishNodeData", payload(metric("t", 21, timestamp=changed, properties=quality(192))))
    assert min(wait_until(lambda: rounds_with(site, 21), "the value")) >= good


def test_a_tag_that_turns_good_with_a_new_value_and_its_old_time_counts_from_then(
    cleanup: ExitStack, site: Cluster, broker: Broker, tmp_path: Path
) -> None:
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 19)))
    changed = now_ms() + 1
    for value, code in (20, 192), (20, 0), (30, 192):
        sent = await_round(site, 5)
        node.call("publishNodeData", payload(metric("t", value, timestamp=changed, properties=quality(code))))
    assert min(wait_until(lambda: rounds_with(site, 30), "the value")) >= sent


def test_many_lagging_changes_in_a_message_count_from_its_time(cleanup: ExitStack, site: Cluster,
                                                               broker: Broker, tmp_path: Path) -> None:
    node, lagging = EdgeNode(cleanup, broker, tmp_path), now_ms() - 86_400_000
    node.call("publishNodeBirth", payload(metric("t", 21)))
    changed = await_round(site, 10)
    changes = [metric("t", one, timestamp=lagging + one) for one in (28, 29, 30)]
    node.call("publishNodeData", payload(*changes))
    assert min(wait_until(lambda: rounds_with(site, 30), "the last change")) >= changed


def test_send_reads_its_values_by_the_campus_that_it_sends_under(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["a"]}, metric={"resolution": 0.01}), "--replicas", 1)
    rows, trace = tmp_path / "rows.csv", tmp_path / "trace"
    rows.write_text(f"round,a\n{present(site) + 300},5.5\n")
    delay = ["strace", "-o", str(trace), "-P", str(site.dir / "campus.numbered"), "-e", "trace=openat",
             "-e", "inject=openat:delay_enter=4000000:when=2"]
    with subprocess.Popen([*delay, GROVE, "send", rows, "--dir", site.dir]) as send:
        wait_until(lambda: trace.exists() and trace.read_text().count("openat") > 1, "the second read")
        apply(site, campus_of({"s": ["a"]}, metric={"resolution": 0.1}))
    assert send.returncode == 0
    assert [row["mean"] for row in site.results() if row["count"]] in ([5.5], [])
