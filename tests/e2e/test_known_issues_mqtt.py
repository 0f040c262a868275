"""Open faults of the gateway's MQTT and Sparkplug inputs."""
import json
import signal
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, now_ms
from harness import wait_until
from mqtt_peers import sized
from payload_harness import Site
from test_mqtt_inputs import held_site, is_held, stop
from test_sparkplug import EdgeNode, aliased, metric, payload

TAG = "plant.edge.t"


@pytest.mark.xfail(reason="a retained will is heeded again at each connection", strict=False)
def test_an_old_will_spares_a_newer_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain"])
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    site.gateway.start()
    site.gateway.ready()
    assert is_held(site, broker, "ahu")


@pytest.mark.xfail(reason="a death at the old broker ends the holds of a birth at the new one", strict=False)
def test_a_late_death_spares_a_node_that_has_failed_over(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    (tmp_path / "second").mkdir()
    second = Broker(cleanup, tmp_path / "second")
    site = held_site(cleanup, clusters, TAG)
    site.start("--mqtt", broker.url, "--mqtt", second.url, "--sparkplug", "--topic", "site/+")
    site.gateway.logged("(?s)subscribed.*subscribed")
    old, new = EdgeNode(cleanup, broker, tmp_path), EdgeNode(cleanup, second, tmp_path / "second")
    for value, node in enumerate((old, new), 20):
        node.call("publishNodeBirth", payload(metric("t", value)))
        wait_until(lambda: any(float(row["sum"]) == value for row in site.rows()), "the birth's value")
    old.process.kill()
    old.process.wait()
    assert is_held(site, broker, TAG)


@pytest.mark.xfail(reason="packet ids that wrap in an outage pass for reused ones", strict=False)
def test_drops_are_told_though_the_ids_wrap(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nmax_queued_messages 1000")
    site = Site(cleanup, clusters, {"temperature": ["busy", "last"]})
    site.start("--mqtt", broker.url)
    stop(site.gateway)
    broker.publish("grove/bus1/busy", *[1] * 66_000)
    site.gateway.start()
    site.gateway.tally(900)
    broker.publish("grove/bus1/last", 1)
    wait_until(lambda: site.rounds("last"), "a later reading")
    assert "has dropped" in site.gateway.log_file.read_text()


@pytest.mark.xfail(reason="after a crash, a birth at QoS 0 may have been missed", strict=False)
def test_a_known_birth_reads_the_backlog_after_a_crash(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.u"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 1), metric("u", None, alias=1)))
    site.expect({TAG: "1"})
    site.gateway.crash()
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 2, now_ms()))
    site.gateway.start()
    wait_until(lambda: "malformed" in site.gateway.verdict_file.read_text() or site.rounds("plant.edge.u"),
               "the backlog to be read")
    assert site.rounds("plant.edge.u")


@pytest.mark.xfail(reason="a sequence that fits by chance hides a lost birth", strict=False)
def test_a_birth_that_is_lost_before_the_broker_swaps_no_sensors(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.u", "witness"]})
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 1, alias=1), metric("u", 2, alias=2)))
    site.expect({TAG: "1", "plant.edge.u": "2"})
    # This and 255 others never reach the gateway.
    node.call("publishBare", "lost", payload({"name": "u", "alias": 1}, {"name": "t", "alias": 2}))
    for _ in range(255):
        node.start_call("publishBare", "lost", payload())
    node.await_calls()
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", aliased(1, 7, now_ms()))
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert len(site.rounds(TAG)) == 1


@pytest.mark.xfail(reason="a broker passes a publisher's resend on as a new message", strict=False)
def test_an_untimed_reading_that_its_publisher_resends_counts_once(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall", "witness"]})
    site.start("--mqtt", broker.url, "--topic", "site/+")
    for flags in 0x32, 0x3A:  # QoS 1, and then with DUP.
        with socket.create_connection(("127.0.0.1", broker.port), timeout=30) as publisher:
            publisher.sendall(b"\x10" + sized(b"\0\4MQTT\4\0\0\0\0\1p")
                              + bytes([flags]) + sized(b"\0\x09site/hall\0\1" + b"21"))
            with publisher.makefile("rb") as answers:
                answers.read(8)
        wait_until(lambda: site.rounds("hall"), "the reading")
        wait_until(lambda: site.round_at(now_ms() / 1000) > site.rounds("hall")[0] + 1, "another round")
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert len(site.rounds("hall")) == 1


@pytest.mark.xfail(reason="with no receipts, a broker's old queue passes for news", strict=False)
def test_a_new_gateway_counts_no_old_queue_again(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall", "witness"]})
    options = "--mqtt", broker.url, "--topic", "site/+"
    site.start(*options)
    stop(site.gateway)
    broker.publish("site/hall", 21)
    broker.process.send_signal(signal.SIGUSR1)
    wait_until((tmp_path / "mosquitto.db").exists, "the broker to save its state")
    site.gateway.start()
    site.expect({"hall": "21"})
    site.gateway.crash()
    broker.process.kill()
    broker.process.wait()
    broker.start()
    site.cluster.run("retire", "--force", "--segment", "bus1")
    wait_until(lambda: site.round_at(now_ms() / 1000) > site.rounds("hall")[0] + 1, "another round")
    site.start(*options, "--spool", tmp_path / "new")
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert len(site.rounds("hall")) == 1
