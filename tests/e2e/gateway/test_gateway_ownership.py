"""A gateway is in charge of all or of nothing, through handovers, retirements, edits and restores."""
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import (HTTP, QUICK, TOPIC, Broker, Gateway, final_below, lines_from, now_ms, readable,
                             round_at)
from gateway_steps import ALIASES, ALL, add_sensor, apart, apply, pair, serving, total
from harness import Cluster, wait_until
from payload_harness import Site
from sparkplug_nodes import AHU, AHU_DATA, EdgeNode, aliased, payload


@pytest.fixture
def site(clusters: Clusters) -> Cluster:
    return clusters.up(apart(), "--replicas", 1)


@pytest.mark.parametrize("absence", ["crash", "freeze"])
def test_a_replaced_primary_that_returns_out_of_reach_takes_nothing(
    cleanup: ExitStack, site: Cluster, broker: Broker, absence: str
) -> None:
    first, twin = pair(cleanup, site, "--mqtt", broker.url)
    first.ready()
    first.crash() if absence == "crash" else first.process.send_signal(signal.SIGSTOP)
    twin.ready()
    site.fault("kill", "f1")
    time.sleep(2)
    first.start() if absence == "crash" else first.process.send_signal(signal.SIGCONT)
    first.logged("standing by")
    assert serving(first).write("f1-t.1 value=1") == 204  # It passes that on.
    last_ms = now_ms()
    broker.publish(TOPIC, *(f"1 {last_ms - 50 * step}" for step in range(20)))
    site.fault("start", "f1")
    assert twin.tally(21) == {"saved": 21}
    first.logged("standing by")
    assert first.verdicts() == [] and twin.log_file.read_text().count("subscribed") == 1


@pytest.mark.parametrize("segments", ["bus1", "bus*"])
def test_a_gateway_that_is_retired_while_cut_off_gives_no_more_success(
    cleanup: ExitStack, site: Cluster, segments: str
) -> None:
    gateway = serving(Gateway(cleanup, site, *HTTP, *ALL, segment=segments)).fully_ready()
    site.fault("kill", "f1")
    assert gateway.write("f1-t.0 value=1") == 204
    if segments == "bus*":
        assert "in reach" in site.run("retire", "--segment", "bus1", check=False).stderr
    site.run("retire", "--segment", "bus1", *(["--force"] if segments == "bus*" else []))
    assert gateway.write("f1-t.0 value=2") != 204
    is_other_taken = gateway.write("f2-t.0 value=4") == 204  # By the gateway that it begins anew.
    assert segments == "bus*" or not is_other_taken
    site.fault("start", "f1")
    wait_until(lambda: gateway.write(f"f1-t.1 value=8 {now_ms()}") == 204, "a new lease")
    assert ",1.00," in next(site.dir.glob("gateways/*/undelivered.csv")).read_text()
    wait_until(lambda: total(site) == 8 + 4 * is_other_taken, "what got success since the retirement")


def test_a_retired_gateway_that_reaches_only_the_broker_takes_nothing(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    options = *HTTP, "--mqtt", broker.url
    first = Gateway(cleanup, site, *options)
    first.ready().crash()
    site.run("retire", "--segment", "bus1")
    twin = Gateway(cleanup, site, *options, "--spool", site.dir.parent / "twin", name="twin").ready()
    twin.process.send_signal(signal.SIGSTOP)
    site.fault("kill", "collector-1")
    (site.dir / "gateways" / "bus1" / "served").touch()  # As if it had run on, cut off.
    first.start()
    first.logged("serving")
    time.sleep(1)
    last_ms = now_ms()
    broker.publish(TOPIC, *(f"1 {last_ms - 50 * step}" for step in range(20)))
    first.logged("may be this gateway's successor")
    site.fault("start", "collector-1")
    twin.process.send_signal(signal.SIGCONT)
    assert twin.tally(20) == {"saved": 20}
    first.logged("has been retired")
    assert first.verdicts() == []


def test_a_gateway_in_reach_is_retired_only_by_force(cleanup: ExitStack, site: Cluster) -> None:
    first, twin = pair(cleanup, site)
    refusal = site.run("retire", "--segment", "bus1", check=False)
    assert refusal.returncode == 1 and "SIGUSR1" in refusal.stderr
    assert "granted" not in twin.log_file.read_text()
    site.run("retire", "--segment", "bus1", "--force")
    first.logged("the lease was ended")


def test_a_lost_gateway_can_be_retired_after_its_sensors_moved(cleanup: ExitStack, site: Cluster) -> None:
    serving(Gateway(cleanup, site, *HTTP)).crash()
    campus = site.campus()
    campus["segments"][1]["sensors"] += campus["segments"][0].pop("sensors")
    campus["segments"][0]["sensors"] = []
    apply(site, campus)
    site.run("retire", "--segment", "bus1")
    successor = serving(Gateway(cleanup, site, *HTTP, name="new", segment="bus2"))
    # A write without a time may be a retry of one that the lost gateway had.
    assert [successor.write(f"f1-t.0 value={rest}") for rest in ("1", f"2 {now_ms() + 1000}")] == [400, 204]


def test_after_a_long_absence_the_api_confirms_the_lease(cleanup: ExitStack, site: Cluster) -> None:
    gateway = serving(Gateway(cleanup, site, *HTTP))
    gateway.logged("serving")
    site.fault("kill", "f1")
    gateway.crash()
    (site.dir / "gateways" / "bus1" / "served").unlink()
    gateway.start()
    assert serving(gateway).write("f1-t.0 value=1") == 204


def test_a_new_segment_goes_to_whoever_serves_the_rest(cleanup: ExitStack, site: Cluster) -> None:
    first, twin = pair(cleanup, site, segment="bus*")
    first.fully_ready()
    first.crash()
    campus = site.campus()
    campus["segments"].append(
        {**campus["segments"][0], "name": "bus7", "sensors": [{"name": "roof", "metric": "temperature"}]}
    )
    apply(site, campus)
    twin.logged("now at version 2")
    time.sleep(2)
    first.start()
    first.logged("standing by")
    twin.logged("bus7: the collector granted")
    assert "granted" not in first.log_file.read_text()
    line = f"roof value=1 {now_ms()}"
    assert serving(first).write(line) == 204
    assert twin.tally(1) == {"saved": 1}
    twin.hand_over()
    assert serving(first).write(line) == 204
    wait_until(lambda: first.tally(1)["refused:duplicate"] == 1, "the retry's verdict")
    assert readable(site) == 1


def test_a_handover_loses_nothing_of_a_segment_out_of_reach(cleanup: ExitStack, site: Cluster) -> None:
    first, twin = pair(cleanup, site, segment="bus*")
    first.fully_ready()
    site.fault("kill", "f2")
    first.logged("bus2: (lost|cannot reach) relay")
    assert first.write("f1-t.0 value=1", "f2-t.0 value=2") == 204
    first.hand_over()
    site.fault("start", "f2")
    assert serving(twin).write("f1-t.1 value=4", "f2-t.1 value=8") == 204
    wait_until(lambda: total(site) == 15, "all four readings")


def test_a_successor_knows_the_messages_whose_acks_the_broker_lost(
    cleanup: ExitStack, site: Cluster, broker: Broker, tmp_path: Path
) -> None:
    first = Gateway(cleanup, site, *HTTP, "--mqtt", broker.url).ready()
    by_name = broker.url.replace("127.0.0.1", "localhost")
    twin = Gateway(cleanup, site, *HTTP, "--mqtt", by_name, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    first.process.send_signal(signal.SIGSTOP)
    broker.publish(TOPIC, 5)
    time.sleep(0.2)
    broker.process.send_signal(signal.SIGUSR1)  # It saves its state, with the message in flight.
    wait_until((tmp_path / "mosquitto.db").exists, "the broker's state")
    first.process.send_signal(signal.SIGCONT)
    assert first.tally(1) == {"saved": 1}
    broker.process.kill()
    broker.process.wait()
    first.hand_over()
    broker.start()
    twin.ready()
    broker.publish("grove/bus1/f1-t.1", 2)
    wait_until(lambda: any(line["sensor"] == "f1-t.1" for line in twin.verdicts()), "a later message")
    twin.hand_over()
    assert total(site) == 7


def test_a_successor_reads_a_sparkplug_backlog_by_the_births_that_it_inherits(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, AHU)
    inputs = ("--mqtt", broker.url, "--sparkplug")
    site.start(*inputs)
    twin = Gateway(cleanup, site.cluster, *inputs, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    node = EdgeNode(cleanup, broker, tmp_path)
    # At QoS 1 like the data, or the broker might have dropped a later birth in between.
    node.call("publishBare", "spBv1.0/plant/NBIRTH/edge", payload(), 1)
    born = [{"name": name, "alias": alias, "datatype": 9, "floatValue": alias} for name, alias in ALIASES]
    node.call("publishBare", "spBv1.0/plant/DBIRTH/edge/ahu", payload(*born), 1)
    site.expect({"plant.edge.ahu.in": "1", "plant.edge.ahu.out": "2"})
    birth_rounds = {row["round"] for row in site.rows()}
    twin.process.send_signal(signal.SIGSTOP)
    site.cluster.fault("pause", "collector-1")  # So the first cannot go on alone while the backlog grows.
    site.gateway.process.send_signal(signal.SIGUSR1)
    site.gateway.logged("handing over")
    for alias, value in ((1, 10), (2, 20)):
        node.call("publishBare", AHU_DATA, aliased(alias, value, now_ms() + 1000), 1)
    twin.process.send_signal(signal.SIGCONT)
    twin.logged("serving")
    site.cluster.fault("kill", "collector-1")
    site.cluster.run("start", "collector-1")
    wait_until(lambda: len(site.rows()) >= 4, "the backlog")
    assert twin.tally(2, birth_rounds) == {"saved": 2}
    site.gateway = twin
    site.expect({"plant.edge.ahu.in": "11", "plant.edge.ahu.out": "22"})


def test_an_edit_and_a_handover_while_cut_off_lose_nothing(cleanup: ExitStack, clusters: Clusters) -> None:
    campus = apart()
    campus["segments"][0]["sensors"].append({"name": "door", "metric": "temperature", "hold_s": 600})
    site = clusters.up(campus, "--replicas", 1)
    first, twin = pair(cleanup, site)
    start_ms = now_ms()
    assert first.write("door value=0") == 204
    site.fault("pause", "f1")
    add_sensor(site, "hall")
    first.logged("now at version 2")
    lines = lines_from(start_ms, 40)
    for line in lines[:30]:
        assert first.write(line) == 204
    first.crash()
    first.start()
    assert serving(first).write(*lines[20:35]) == 204
    first.process.send_signal(signal.SIGUSR1)
    site.fault("resume", "f1")
    assert first.process.wait(30) == 0
    assert serving(twin).write(*lines[30:]) == 204
    later = round_at(site, now_ms())
    wait_until(lambda: any(row["round"] > later and row["count"] for row in site.results()), "the held value")
    wait_until(lambda: total(site) == 40, "each reading once")


@pytest.mark.parametrize("segments", [("bus*",), ("bus1", "bus2")], ids=["one gateway", "two gateways"])
def test_a_retry_counts_once_after_its_sensor_has_moved(
    cleanup: ExitStack, site: Cluster, segments: tuple[str, ...]
) -> None:
    add_sensor(site, "hall")
    gateways = [
        serving(Gateway(cleanup, site, *HTTP, segment=one, name=f"gateway{number}"))
        for number, one in enumerate(segments)
    ]
    line = f"hall value=1 {now_ms() + 4000}"
    assert gateways[0].write(line) == 204
    campus = site.campus()
    campus["segments"][1]["sensors"].append(campus["segments"][0]["sensors"].pop())
    apply(site, campus)
    gateways[-1].logged("bus2: the collector granted 3 sensors")
    assert gateways[-1].write(line) == (204 if len(gateways) == 1 else 400)
    assert gateways[-1].write(f"hall value=2 {now_ms() + 100}") == 204
    for gateway in gateways:
        gateway.hand_over()
    assert total(site) == 3


@pytest.mark.parametrize("since_backup", ["readings", "an edit", "several edits", "a handover"])
def test_a_gateway_goes_on_from_a_restored_collector(
    cleanup: ExitStack, site: Cluster, tmp_path: Path, since_backup: str
) -> None:
    gateway, twin = pair(cleanup, site, *QUICK)

    def write_late(value: int) -> None:
        """The second reading is a supplement."""
        moment_ms = now_ms()
        assert serving(gateway).write(f"f1-t.0 value={value} {moment_ms}") == 204
        time.sleep(0.2)
        assert gateway.write(f"f1-t.1 value={value} {moment_ms}") == 204

    write_late(1)
    gateway.tally(2)
    site.run("backup", tmp_path / "backup")
    names = {"an edit": ["hall"], "several edits": ["hall", "roof"]}.get(since_backup, [])
    for count, name in enumerate(names, 3):
        add_sensor(site, name)
        gateway.logged(f"granted {count} sensors")
    if since_backup == "several edits":  # The file alone would now give other ids.
        campus = site.campus()
        del campus["segments"][0]["sensors"][-2]
        apply(site, campus)
        gateway.logged("(?s)granted 4 sensors.*granted 3 sensors")
    if since_backup == "a handover":
        gateway.hand_over()
        gateway = twin
    write_late(0)
    wait_until(lambda: gateway.metric("spooled_readings") == 0, "the verdicts")
    site.down()
    assert gateway.write(f"f1-t.0 value=10 {now_ms()}") == 204
    site.run("restore", tmp_path / "backup")
    site.up()
    site.run("apply", site.campus_file)
    wait_until(lambda: total(site) == 12, "what was acknowledged while the collector was down")
    write_late(20)
    add_sensor(site, "yard")
    wait_until(lambda: gateway.write("yard value=30") == 204, "the next edit to be followed")
    wait_until(lambda: total(site) == 82, "the later readings")
    assert gateway.metric("undelivered_total") == 0
    last = round_at(site, now_ms())
    site.run("retire", "--segment", "bus2")
    wait_until(lambda: final_below(site) > last, "finality")
