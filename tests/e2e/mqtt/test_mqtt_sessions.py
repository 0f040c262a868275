"""A broker's queue is read once, however gateways spell their segments and brokers."""
import json
import signal
import socket
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, now_ms, round_at
from harness import wait_until
from mqtt_holds import TAG, held_site, is_held, stop
from mqtt_peers import sized
from mqtt_steps import count, count_arrived, launch, start, two_segments, values
from payload_harness import Site
from site_steps import apply, await_round, campus_of, end
from sparkplug_nodes import EdgeNode, metric, payload, quality


@pytest.mark.parametrize("first, second", [("s1 s2", "s2 s1"),
                                           ("s1 s2 --mqtt-client-id one", "s1 s2 --mqtt-client-id two")])
def test_a_handback_from_another_client_id_counts_nothing_twice(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, first: str, second: str
) -> None:
    site = two_segments(clusters)
    gateway = start(cleanup, site, broker, "first", first)
    count(site, broker, "a", 1)
    gateway.hand_over()
    gateway = start(cleanup, site, broker, "second", second)
    count(site, broker, "a", 2)
    gateway.hand_over()
    start(cleanup, site, broker, "first", first)
    count(site, broker, "b", 3)
    assert values(site, "a") == [1, 2]


@pytest.mark.parametrize("before, name, after", [("s1 s2", "other", "s2 s1"), ("s1 s2", "other", "s*"),
                                                 ("s1", "first", "s*"), ("s*", "other", "s1 s2")])
def test_the_queue_is_read_under_another_spelling_of_the_segments(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, before: str, name: str, after: str
) -> None:
    site = two_segments(clusters)
    gateway = start(cleanup, site, broker, "first", before)
    count(site, broker, "a", 1)
    if name == "first":
        stop(gateway)
    else:
        standby = launch(cleanup, site, broker, name, after)
        standby.logged("as the second copy")
        standby.process.send_signal(signal.SIGSTOP)
        gateway.process.terminate()
        assert gateway.process.wait(30) == 0
    last = round_at(site, now_ms())
    wait_until(lambda: round_at(site, now_ms()) > last + 1, "another round")
    broker.publish("site/a", 2)
    if name == "first":
        start(cleanup, site, broker, name, after)
    else:
        standby.process.send_signal(signal.SIGCONT)
    count(site, broker, "b", 3)
    assert values(site, "a") == [1, 2]


def test_a_successor_of_a_part_of_a_pattern_leaves_its_session(cleanup: ExitStack, clusters: Clusters,
                                                               broker: Broker) -> None:
    """The other part's successor could take that client id too."""
    site = two_segments(clusters)
    gateway = start(cleanup, site, broker, "first", "s*")
    count(site, broker, "a", 1)
    gateway.hand_over()
    successors = [start(cleanup, site, broker, name, name) for name in ("s1", "s2")]
    for sensor in "a", "b":
        count(site, broker, sensor, 2)
    assert [each.log_file.read_text().count("subscribed") for each in successors] == [1, 1]


def test_a_moved_sensors_reading_counts_from_one_queue(cleanup: ExitStack, clusters: Clusters,
                                                       broker: Broker) -> None:
    site = two_segments(clusters)
    start(cleanup, site, broker, "first", "s1")
    second = start(cleanup, site, broker, "second", "s2")
    count(site, broker, "b", 1)
    stop(second)
    count(site, broker, "moved", 2)
    broker.publish("site/b", 3)
    apply(site, campus_of({"s1": ["a"], "s2": ["b", "moved"]}, 500, group_by=["id"]))
    count(site, broker, "a", 4)
    second = start(cleanup, site, broker, "second", "s2")
    wait_until(lambda: 3 in values(site, "b"), "the backlog")
    count(site, broker, "b", 5)
    count_arrived(site, broker, second, "moved", 6)
    assert values(site, "moved") == [2, 6]


def test_the_backlog_of_a_new_segment_counts(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = two_segments(clusters)
    gateway = start(cleanup, site, broker, "first", "s*")
    count(site, broker, "a", 1)
    stop(gateway)
    apply(site, campus_of({"s1": ["a"], "s2": ["b"], "s3": ["moved", "new"]}, 500, group_by=["id"]))
    for sensor in "moved", "new":
        broker.publish(f"site/{sensor}", 2)
    start(cleanup, site, broker, "first", "s*")
    wait_until(lambda: values(site, "moved") == values(site, "new") == [2], "the backlog")


def test_receipts_outlast_a_visit_to_a_spare_broker(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                    tmp_path: Path) -> None:
    (tmp_path / "spare").mkdir()
    site, spare = two_segments(clusters), Broker(cleanup, tmp_path / "spare")
    for value, visited in enumerate((broker, broker, spare, broker), 1):
        gateway = start(cleanup, site, visited, "first", "s1")
        count(site, visited, "a", value)
        stop(gateway)
        assert "the broker 127.0.0.1" not in gateway.log_file.read_text().replace("at the broker", "")


def test_a_will_ends_a_hold_after_the_broker_is_respelt(cleanup: ExitStack, clusters: Clusters,
                                                        broker: Broker, tmp_path: Path) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    site.start("--mqtt", broker.url.replace("127.0.0.1", "localhost"), "--mapping", mapping)
    broker.publish("gone/ahu", "lost")
    assert not is_held(site, broker, "ahu")


def test_a_birth_at_another_broker_ends_the_nodes_former_devices(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    (tmp_path / "second").mkdir()
    second = Broker(cleanup, tmp_path / "second")
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.ahu.t", "witness"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mqtt", second.url, "--sparkplug", "--topic", "site/+")
    site.gateway.logged("(?s)subscribed.*subscribed")
    old, new = EdgeNode(cleanup, broker, tmp_path), EdgeNode(cleanup, second, tmp_path / "second")
    old.call("publishNodeBirth", payload(metric("t", 10)))
    old.call("publishDeviceBirth", "ahu", payload(metric("t", 20)))
    wait_until(lambda: site.rounds("plant.edge.ahu.t"), "the device's value")
    new.call("publishNodeBirth", payload(metric("t", 11)))
    wait_until(lambda: any(float(row["sum"]) == 11 for row in site.rows()), "the birth's value")
    assert is_held(site, second, TAG)
    assert sorted(site.rounds("witness"))[4] not in site.rounds("plant.edge.ahu.t")


def test_a_tag_that_is_good_again_after_its_hold_is_held_anew(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG]}, hold_s=2)
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 19)))
    changed = now_ms() + 1
    for code in 192, 500:
        node.call("publishNodeData", payload(metric("t", 20, timestamp=changed, properties=quality(code))))
    wait_until(lambda: now_ms() > changed + 4000, "the hold to be over")
    first = site.round_at(now_ms() / 1000)
    node.call("publishNodeData", payload(metric("t", 20, timestamp=changed, properties=quality(192))))
    wait_until(lambda: max(site.rounds(TAG), default=0) > first, "the value to be held")


def test_a_long_backlog_of_both_kinds_is_read_whole(cleanup: ExitStack, clusters: Clusters,
                                                    tmp_path: Path) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nqueue_qos0_messages true")
    site = Site(cleanup, clusters, {"temperature": ["x", "y", "z"]})
    site.start("--mqtt", broker.url, "--topic", "site/+")
    broker.publish("site/z", 1)
    site.expect({"z": "1"})
    stop(site.gateway)
    with socket.create_connection(("127.0.0.1", broker.port), timeout=30) as publisher:
        packets = [b"\x10" + sized(b"\0\4MQTT\4\2\0\0\0\1p"), *[b"\x30" + sized(b"\0\6site/y1")] * 4200,
                   b"\x32" + sized(b"\0\6site/x\0\1" + b"21"), b"\x30" + sized(b"\0\6site/y1"), b"\xc0\0"]
        publisher.sendall(b"".join(packets))
        with publisher.makefile("rb") as answers:
            answers.read(10)  # CONNACK, PUBACK and PINGRESP.
    site.gateway.start()
    wait_until(lambda: site.rounds("x"), "the reading at QoS 1")


def test_a_shared_subscription_loses_nothing_when_the_broker_restarts(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall", "witness"]})
    site.start("--mqtt", broker.url, "--topic", "$share/all/site/+")
    stop(site.gateway)
    broker.process.terminate()
    broker.process.wait()
    broker.start()
    broker.publish("site/hall", 21)
    site.gateway.start()
    site.gateway.ready()
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert site.rounds("hall")


def test_a_long_backlog_that_is_read_whole_is_no_loss(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nqueue_qos0_messages true")
    site = Site(cleanup, clusters, {"temperature": ["x", "y", "z"]})
    site.start("--mqtt", broker.url, "--topic", "site/+")
    for _ in range(3):
        broker.publish("site/z", 1)
    stop(site.gateway)
    packets = [b"\x10" + sized(b"\0\4MQTT\4\2\0\0\0\1p")]
    for number in range(1, 4001):
        packets += [b"\x30" + sized(b"\0\6site/y1"), b"\x32" + sized(b"\0\6site/y%b1" % number.to_bytes(2))]
    with socket.create_connection(("127.0.0.1", broker.port), timeout=30) as publisher:
        publisher.sendall(b"".join(packets))
        with publisher.makefile("rb") as answers:
            answers.read(4 * 4001)  # CONNACK and the PUBACKs.
    site.gateway.start()
    wait_until(lambda: site.gateway.log_file.read_text().count("subscribed") >= 2, "a new connection")
    broker.publish("site/x", 21)
    wait_until(lambda: site.rounds("x"), "a later reading")
    log = site.gateway.log_file.read_text()
    assert "old state" not in log and "has dropped" not in log


@pytest.mark.parametrize("has_grown", [False, True], ids=["another order", "a kept id"])
def test_a_retired_gateways_queue_is_read_under_another_spelling(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, has_grown: bool
) -> None:
    site = two_segments(clusters)
    if has_grown:
        end(start(cleanup, site, broker, "first", "s1"))
    gateway = start(cleanup, site, broker, "first", "s1 s2")
    count(site, broker, "a", 1)
    gateway.crash()
    site.run("retire", "--force", "--segment", "s1", "--segment", "s2")
    await_round(site, 2)
    broker.publish("site/a", f"2 {now_ms()}")
    start(cleanup, site, broker, "second", "s1 s2" if has_grown else "s2 s1")
    count(site, broker, "b", 3)
    wait_until(lambda: values(site, "a") == [1, 2], "the queued reading")


def test_a_queue_that_is_left_behind_is_reported(cleanup: ExitStack, clusters: Clusters,
                                                 broker: Broker) -> None:
    site = two_segments(clusters)
    start(cleanup, site, broker, "first", "s1 s2").hand_over()
    start(cleanup, site, broker, "second", "s1")
    wait_until(lambda: "client id grove-s1,s2, and not" in site.run("status", check=False).stdout, "its name")
