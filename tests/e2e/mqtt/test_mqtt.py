"""Each MQTT message is taken once, whatever the broker and the network do.

No payload here has a timestamp. Each message that is taken gets a verdict, `saved` or, if it shares its round
with another, `refused:duplicate`. So the verdicts count what was taken. One that may be a copy is refused
with a cause of its own, and is not taken.
"""
import itertools
import re
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Optional

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, TOPIC, Broker, Gateway, counted, make_certificate, now_ms, round_at
from harness import Cluster, Json, small_campus, wait_until
from mqtt_peers import (CONNECT, NOT_AUTHORIZED, NO_SUBSCRIPTION_IDS, PINGREQ, PUBACK, LossyProxy,
                        ScriptedBroker, reset)
from payload_harness import Site

LAST_TOPIC = "grove/bus1/f1-t.1"
FILTER = "grove/bus1/#"
REFUSED = b"\x83"


def start(cleanup: ExitStack, site: Cluster, url: str, *options: object) -> Gateway:
    return Gateway(cleanup, site, "--mqtt", url, "--metrics", 0, *QUICK, *options)


def stop(process: "subprocess.Popen[bytes]") -> None:
    process.terminate()
    assert process.wait(30) == 0


def count_of(gateway: Gateway, sensor: str = "f1-t.0") -> int:
    return sum(line["sensor"] == sensor and not is_doubt(line) for line in gateway.verdicts())


def is_doubt(line: Json) -> bool:
    return " may " in line.get("cause", "")


def doubts(gateway: Gateway) -> int:
    return sum(map(is_doubt, gateway.verdicts()))


def await_count(gateway: Gateway, count: int) -> None:
    wait_until(lambda: count_of(gateway) >= count, f"{count} verdicts", 60)


def await_first_verdict(gateway: Gateway) -> None:
    """Quickly enough to catch a backlog as it drains."""
    while gateway.verdict_file.stat().st_size == 0:
        assert gateway.process.poll() is None
        time.sleep(0.001)


def take_over_session(broker: Broker) -> list[str]:
    return f"mosquitto_sub -h 127.0.0.1 -p {broker.port} -V 5 -q 1 -i grove-bus1 -c".split()


def final_count(gateway: Gateway, most_doubts: int = 0) -> int:
    """Of TOPIC, once a later message to LAST_TOPIC has its verdict."""
    wait_until(lambda: count_of(gateway, "f1-t.1"), "the last verdict", 60)
    wait_until(lambda: gateway.metric("spooled_readings") == 0, "the other verdicts")
    stop(gateway.process)
    assert doubts(gateway) <= most_doubts
    return count_of(gateway)


def taken(gateway: Gateway, broker: Broker, most_doubts: int = 0) -> int:
    broker.publish(LAST_TOPIC, 1)
    return final_count(gateway, most_doubts)


def taken_from_script(gateway: Gateway, broker: ScriptedBroker, most_doubts: int = 0) -> int:
    broker.publish(9, LAST_TOPIC, "1")
    return final_count(gateway, most_doubts)


def queue(gateway: Gateway, broker: Broker, *values: object) -> None:
    """Leaves the gateway stopped."""
    stop(gateway.ready().process)
    broker.publish(TOPIC, *values)


@pytest.mark.parametrize("steady", [True, False])
def test_a_reset_with_thousands_in_flight(
    cleanup: ExitStack, site: Cluster, broker: Broker, steady: bool
) -> None:
    proxy = LossyProxy(cleanup, broker.port)
    gateway = start(cleanup, site, proxy.url)
    queue(gateway, broker, *(5 if steady else number % 8000 / 100 for number in range(30_000)))
    proxy.lose_after(12_000)
    gateway.start()
    wait_until(lambda: proxy.allowance is None, "the reset")
    assert taken(gateway, broker) == 30_000
    assert proxy.lost_bytes > 4 * 1024


def test_a_crash_with_thousands_unacknowledged(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    proxy = LossyProxy(cleanup, broker.port)
    gateway = start(cleanup, site, proxy.url)
    # These get their verdicts at once. A crash may repeat those that come later.
    queue(gateway, broker, *["broken"] * 30_000)
    proxy.lose_after(12_000, gateway.crash)
    gateway.start()
    wait_until(lambda: proxy.allowance is None, "the crash")
    gateway.start()
    assert taken(gateway, broker) == 30_000


def test_a_refusal_is_no_success_even_when_it_comes_again(cleanup: ExitStack, site: Cluster) -> None:
    broker = ScriptedBroker(cleanup, NO_SUBSCRIPTION_IDS)
    gateway = start(cleanup, site, broker.url)
    taken, refused = b"", REFUSED
    messages = [
        (TOPIC, "5", taken),
        (TOPIC, "broken", refused),
        (TOPIC, "5 1600000000000", refused),
        ("grove/bus1/f1-t", '{"1": 5, "battery": 90}', taken),
        ("grove/bus1/f1-t", '{"0": 5, "1": 9999}', refused),
        ("grove/bus1/nobody", "5", b"\x80"),  # An edit may be on its way.
    ]
    for is_again in (False, True):
        broker.open_session(present=is_again, requests=1)
        for packet_id, (topic, payload, _) in enumerate(messages, 5000):  # Only a broker that counts up.
            broker.publish(packet_id, topic, payload, dup=is_again)
        # The last ping stays unanswered, so that the gateway cannot know that these were read.
        broker.answers_pings = False
        assert [broker.expect(PUBACK)[2:] for _ in messages] == [code for _, _, code in messages]
        gateway.crash()
        gateway.start()


def test_a_burst_of_refusals_has_every_verdict(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    gateway = start(cleanup, site, broker.url).ready()
    gateway.process.send_signal(signal.SIGSTOP)
    broker.publish(TOPIC, *["x"] * 30_000)
    gateway.process.send_signal(signal.SIGCONT)
    assert taken(gateway, broker) == 30_000
    left = subprocess.run([*take_over_session(broker), "-t", "none", "-W", "1"], capture_output=True)
    assert left.stdout == b"", "Mosquitto drops a message whose PUBACK is a refusal"


def test_a_broker_that_pauses_in_a_backlog(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    gateway = start(cleanup, site, broker.url)
    queue(gateway, broker, *[5] * 30_000)
    gateway.start()
    await_first_verdict(gateway)
    broker.process.send_signal(signal.SIGSTOP)
    gateway.logged("no connection")
    broker.process.send_signal(signal.SIGCONT)
    assert taken(gateway, broker, most_doubts=30_000) == 30_000


@pytest.mark.parametrize("keeps_session", [True, False])
def test_ids_that_a_crashed_broker_gives_again(
    cleanup: ExitStack, site: Cluster, broker: Broker, keeps_session: bool
) -> None:
    gateway = start(cleanup, site, broker.url).ready()
    if keeps_session:
        broker.process.send_signal(signal.SIGUSR1)
        wait_until((broker.settings_file.parent / "mosquitto.db").exists, "the broker's database")
    broker.publish(TOPIC, *[5] * 20)
    await_count(gateway, 20)
    broker.process.kill()
    broker.process.wait()
    broker.start()
    gateway.logged("(?s)subscribed.*subscribed")
    assert ("lost our session" in gateway.log_file.read_text()) != keeps_session
    queue(gateway, broker, *[5] * 20)
    gateway.start()
    assert taken(gateway, broker) == 40


def test_a_queue_that_a_crashed_broker_sends_again(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    gateway = start(cleanup, site, broker.url)
    queue(gateway, broker, *[5] * 10_000)
    stop(broker.process)
    broker.start()
    gateway.start()
    await_count(gateway, 10_000)
    gateway.ready()
    broker.publish(TOPIC, *[5] * 10)
    await_count(gateway, 10_010)
    stop(gateway.process)
    broker.process.kill()
    broker.process.wait()
    broker.start()
    broker.publish(TOPIC, *[5] * 10)
    gateway.start()
    assert taken(gateway, broker, most_doubts=10_000) == 10_020
    assert doubts(gateway) == 10_000
    gateway.logged("returned to an old state")


def test_a_queue_that_built_up_for_a_frozen_gateway_counts_once(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = start(cleanup, site, broker.url).ready()
    gateway.process.send_signal(signal.SIGSTOP)
    broker.publish(TOPIC, *["5" + " " * 8000] * 1500)  # More than the sockets hold.
    broker.process.send_signal(signal.SIGUSR1)
    wait_until((broker.settings_file.parent / "mosquitto.db").exists, "the broker's database")
    gateway.process.send_signal(signal.SIGCONT)
    await_count(gateway, 1500)
    broker.process.kill()
    broker.process.wait()
    broker.start()
    assert taken(gateway, broker, most_doubts=1500) == 1500


def test_what_the_broker_drops_is_told(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nmax_queued_messages 100")
    gateway = start(cleanup, site, broker.url)
    queue(gateway, broker, *[5] * 300)
    gateway.start()
    dropped = int(gateway.logged(r"has dropped (\d+) of our messages")[1])
    wait_until(lambda: f"has dropped {dropped} of" in str(site.status()["problems"]), "the status to tell")
    assert dropped > 0 and taken(gateway, broker) + dropped == 300


def test_only_a_proven_retry_gets_success_in_a_filled_round(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site, broker = clusters.up({**small_campus(floors=1), "round_ms": 3_600_000}), ScriptedBroker(cleanup)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *HTTP)
    broker.open_session(present=False)
    packet_ids = itertools.count(1)

    def is_success(payload: str) -> bool:
        broker.publish(next(packet_ids), TOPIC, payload)
        return broker.expect(PUBACK)[2:] == b""

    at = now_ms() // 2 * 2
    assert is_success(f"5 {at}") and is_success(f"5 {at}")
    assert not is_success(f"6 {at}") and not is_success(f"5 {at + 1}")
    assert [is_success("5") for _ in range(3)].count(True) <= 1, "the hour may have just ended"
    gateway.crash()
    gateway.start()
    broker.open_session(present=True)
    assert gateway.write(f"air,sensor=f1-t.0 value=5 {at}") == 204
    assert gateway.write(f"air,sensor=f1-t.0 value=6 {at}") == 400


@pytest.mark.parametrize("restarts", [True, False])
def test_a_broker_that_takes_the_lowest_free_id(cleanup: ExitStack, site: Cluster, restarts: bool) -> None:
    def reconnect() -> None:
        if restarts:
            await_count(gateway, expected)
            stop(gateway.process)
            gateway.start()
        broker.connection.close()
        broker.open_session(present=True)

    def deliver(dup: bool, stamp: bytes, answer: Optional[bytes] = None) -> None:
        broker.publish(1, TOPIC, "5", dup, stamp)
        assert answer in (broker.expect(PUBACK)[2:], None)

    broker = ScriptedBroker(cleanup)
    gateway = start(cleanup, site, broker.url)
    broker.open_session(present=False)
    stamp = broker.subscriptions[FILTER]
    deliver(False, stamp)
    broker.expect(PINGREQ)
    deliver(False, stamp)  # So the broker reuses ids.
    expected = 2
    reconnect()
    deliver(True, stamp, REFUSED)  # A resend, or a new message whose first attempt was lost.
    deliver(False, broker.subscriptions[FILTER])
    assert taken_from_script(gateway, broker, most_doubts=1) == 3
    assert doubts(gateway) == 1


def test_a_changed_filter(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    broker = Broker(cleanup, tmp_path, f"allow_anonymous true\nlog_type all\nlog_dest file {tmp_path}/log")
    gateway = start(cleanup, site, broker.url, "--topic", FILTER)
    queue(gateway, broker, *[5] * 10)
    gateway.command[-1] = "grove/bus1/+"
    gateway.start()
    await_count(gateway, 10)
    gateway.ready()
    broker.publish(TOPIC, *[5] * 2000)
    broker.publish("grove/bus1/no/longer", 5)
    assert taken(gateway, broker) == 2010
    assert len(gateway.verdicts()) == 2011
    assert len(re.findall("Sending PUBLISH.*'grove/", (tmp_path / "log").read_text())) == 2011


def test_a_filter_that_someone_else_left(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    subprocess.run([*take_over_session(broker), "-t", "grove/#", "-E"], check=True)
    broker.publish(TOPIC, *[5] * 10)
    gateway = start(cleanup, site, broker.url).ready()
    wait_until(lambda: doubts(gateway) >= 10, "the verdicts on what came before its first start")
    broker.publish(TOPIC, *[5] * 2000)
    assert (taken(gateway, broker, 10), doubts(gateway)) == (2000, 10)


@pytest.mark.parametrize(
    "filters",
    [(FILTER, "grove/bus1/+", "+/bus1/f1-t.0"), ("$share/g/" + FILTER,), ("$share/g/" + FILTER, "#")],
)
def test_overlapping_and_shared_filters(
    cleanup: ExitStack, site: Cluster, broker: Broker, filters: tuple[str, ...]
) -> None:
    gateway = start(cleanup, site, broker.url, "--verdict-topic", "grove/bus1/verdicts", "--topic", *filters)
    gateway.ready()
    broker.publish(TOPIC, *[5] * 2000)
    assert taken(gateway, broker) == 2000
    assert len(gateway.verdicts()) == 2001


def test_many_filters_at_a_broker_without_subscription_ids(cleanup: ExitStack, site: Cluster) -> None:
    broker = ScriptedBroker(cleanup, NO_SUBSCRIPTION_IDS)
    others = [f"building{number}/#" for number in range(20)]
    gateway = start(cleanup, site, broker.url, "--topic", "grove/bus1/+", "grove/+/f1-t.0", *others)
    broker.open_session(present=False, requests=21)
    assert broker.subscriptions == dict.fromkeys(["grove/+/+", *others], b"")
    gateway.ready()
    broker.publish(1, TOPIC, "5")
    broker.publish(2, "grove/bus2/unwanted", "5")
    assert taken_from_script(gateway, broker) == 1
    assert len(gateway.verdicts()) == 2


@pytest.mark.parametrize("direction", ["in", "out"])
def test_a_bridge_that_publishes_retained_messages_again(
    cleanup: ExitStack, site: Cluster, tmp_path: Path, direction: str
) -> None:
    (tmp_path / "far").mkdir()
    plain = Broker(cleanup, tmp_path)
    bridging = Broker(
        cleanup,
        tmp_path / "far",
        f"allow_anonymous true\nconnection link\naddress 127.0.0.1:{plain.port}\ntopic grove/# {direction} 1",
    )
    devices, ours = (plain, bridging) if direction == "in" else (bridging, plain)
    gateway = start(cleanup, site, ours.url).ready()
    devices.publish(TOPIC, 5, 5, 5, options=["--retain"])
    await_count(gateway, 3)
    stop(gateway.process)
    stop(bridging.process)
    bridging.start()
    gateway.start()
    wait_until(lambda: doubts(gateway) >= 1, "the bridge to publish it again")
    time.sleep(2)  # Until then an equal one passes for the bridge's too.
    devices.publish(TOPIC, 5, options=["--retain"])
    assert taken(gateway, devices, most_doubts=3) == 4


@pytest.mark.parametrize("keeps_retain_flag", ["true", "false"])
def test_a_bridge_that_does_not_announce_itself(
    cleanup: ExitStack, site: Cluster, tmp_path: Path, keeps_retain_flag: str
) -> None:
    (tmp_path / "far").mkdir()
    devices = Broker(cleanup, tmp_path / "far")
    ours = Broker(cleanup, tmp_path, "allow_anonymous true\nconnection link\n"
                  f"address 127.0.0.1:{devices.port}\ntopic grove/# in 1\nnotifications false\n"
                  f"restart_timeout 1\ntry_private {keeps_retain_flag}")
    gateway = start(cleanup, site, ours.url).ready()
    devices.publish(TOPIC, 5, options=["--retain"])
    await_count(gateway, 1)
    stop(devices.process)
    devices.start()
    wait_until(lambda: doubts(gateway) >= 1, "the bridge to publish it again")
    assert taken(gateway, devices, most_doubts=2) == 1


def test_what_a_bridge_may_repeat_gets_success_only_with_a_time(cleanup: ExitStack, site: Cluster) -> None:
    broker = ScriptedBroker(cleanup)
    gateway = start(cleanup, site, broker.url)
    broker.open_session(present=False)
    timed = f"5 {now_ms()}"
    answers = []
    for packet_id, (topic, payload) in enumerate([
        (TOPIC, timed), (LAST_TOPIC, "5"), ("$SYS/broker/connection/far/state", "1"),
        (TOPIC, timed), (LAST_TOPIC, "5"),
    ], 1):
        broker.publish(packet_id, topic, payload, retain=True)
        answers.append(broker.expect(PUBACK)[2:])
    assert answers == [b""] * 4 + [REFUSED]
    assert gateway.tally(4) == {"saved": 2, "refused:duplicate": 2}


def test_a_doubted_change_ends_the_held_value(cleanup: ExitStack, clusters: Clusters) -> None:
    site = Site(cleanup, clusters, {"occupancy": ["door", "witness"]}, hold_s=3600)
    broker = ScriptedBroker(cleanup)
    site.gateway = start(cleanup, site.cluster, broker.url)
    broker.open_session(present=False)
    stamp = broker.subscriptions[FILTER]
    for sensor, value in ("witness", "1"), ("door", "1"), ("door", "0"):
        broker.publish(1, f"grove/bus1/{sensor}", value, properties=stamp)
        broker.expect(PUBACK)
    while len(site.rounds("door")) < 2:
        broker.expect(PINGREQ)
    broker.connection.close()
    broker.open_session(present=True)
    broker.publish(1, "grove/bus1/door", "1", properties=stamp)
    assert broker.expect(PUBACK)[2:] == REFUSED
    while max(site.rounds("witness")) < max(site.rounds("door")) + 2:
        assert len(site.rounds("witness")) < 60, "the hold goes on"
        broker.expect(PINGREQ)


def test_copies_under_reused_ids_end_no_hold(cleanup: ExitStack, clusters: Clusters) -> None:
    site = Site(cleanup, clusters, {"occupancy": ["door"]}, hold_s=3600)
    broker = ScriptedBroker(cleanup)
    site.gateway = start(cleanup, site.cluster, broker.url)
    broker.open_session(present=False)
    broker.answers_pings = False
    stamp = broker.subscriptions[FILTER]
    for packet_id, value in (1, "0"), (1, "1"), (2, "offline"), (3, "1"):
        broker.publish(packet_id, "grove/bus1/door", value, properties=stamp)
        broker.expect(PUBACK)
    broker.connection.close()
    broker.answers_pings = True
    broker.open_session(present=True)
    broker.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    for packet_id, value, dup in (2, "offline", True), (3, "1", True), (1, "1", False):
        broker.publish(packet_id, "grove/bus1/door", value, dup, stamp)
    assert [broker.expect(PUBACK)[2:] for _ in range(3)][1:] == [REFUSED] * 2
    later = round_at(site.cluster, now_ms()) + 2
    for _ in range(10):
        if max(site.rounds("door"), default=0) > later:
            return
        broker.expect(PINGREQ)
    pytest.fail("the hold has ended")


def test_a_topic_reaches_only_the_segment_that_it_names(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = clusters.up(small_campus(floors=2))
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--verdicts", "all", segment="bus*").fully_ready()
    broker.publish("grove/bus2/f1-t.0", 35)
    broker.publish(TOPIC, 21)
    assert gateway.tally(2) == {"refused:unknown_sensor": 1, "saved": 1}
    assert "it is no sensor of the segment bus2" in [line.get("cause") for line in gateway.verdicts()]


def test_a_successor_gets_nothing_that_was_taken(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = start(cleanup, site, broker.url)
    queue(gateway, broker, *["broken"] * 100_000)
    gateway.start()
    await_first_verdict(gateway)
    stop(gateway.process)
    broker.publish(TOPIC, "last")
    command = [*take_over_session(broker), "-t", FILTER]
    successor = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
    cleanup.callback(successor.kill)
    assert successor.stdout
    assert count_of(gateway) + len(list(iter(successor.stdout.readline, "last\n"))) == 100_000


def test_two_brokers_with_the_same_ids_and_values(
    cleanup: ExitStack, site: Cluster, broker: Broker, tmp_path: Path
) -> None:
    (tmp_path / "other").mkdir()
    other = Broker(cleanup, tmp_path / "other")
    gateway = start(cleanup, site, broker.url, "--mqtt", other.url)
    gateway.logged("(?s)subscribed.*subscribed")
    broker.publish(TOPIC, *[5] * 20)
    await_count(gateway, 20)
    stop(gateway.process)
    other.publish(TOPIC, *[5] * 20)
    gateway.start()
    assert taken(gateway, other) == 40


def test_only_changes_of_retained_messages(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    gateway = start(cleanup, site, broker.url, "--retained-changes-only").ready()
    broker.publish(TOPIC, 5, 5, 6, 6, 5, options=["--retain"])
    broker.publish(TOPIC, 5)
    assert taken(gateway, broker, most_doubts=2) == 4
    assert doubts(gateway) == 2


def test_every_retained_repeat(cleanup: ExitStack, site: Cluster, broker: Broker) -> None:
    gateway = start(cleanup, site, broker.url, "--retained-repeats").ready()
    broker.publish(TOPIC, 5, options=["--retain"])
    time.sleep(1.5)
    broker.publish(TOPIC, 5, options=["--retain"])
    assert taken(gateway, broker) == 2


@pytest.mark.parametrize("grant, remark", [(0, "only QoS 0"), (NOT_AUTHORIZED, "refused.*Not authorized")])
def test_a_lesser_grant_is_named(cleanup: ExitStack, site: Cluster, grant: int, remark: str) -> None:
    broker = ScriptedBroker(cleanup, grant=grant)
    gateway = start(cleanup, site, broker.url)
    broker.open_session(present=False, requests=1)
    assert FILTER in gateway.logged(f".*{remark}.*")[0]


def test_a_full_spool_keeps_its_connection(cleanup: ExitStack, site: Cluster) -> None:
    keep_alive_of_1_s = b"\x13\x00\x01"
    broker = ScriptedBroker(cleanup, keep_alive_of_1_s)
    gateway = start(cleanup, site, broker.url, "--spool-readings", 1)
    broker.open_session(present=False)
    gateway.ready()
    site.down()
    broker.publish(1, TOPIC, "5")
    broker.expect(PUBACK)
    broker.publish(2, TOPIC, "6")
    # For longer than a silent broker is given.
    for _ in range(34):
        assert broker.expect(PINGREQ, PUBACK) == b""
    site.up()
    assert broker.expect(PUBACK) == b"\x00\x02"
    assert gateway.tally(2) == {"saved": 2}
    # This broker now answers no pings, so sealing by the clock would wait for its backlog.
    gateway.hand_over()
    assert counted(site, gateway) == (2, 11)


def test_a_connection_lost_with_a_full_spool_returns_with_the_room(cleanup: ExitStack, site: Cluster) -> None:
    broker = ScriptedBroker(cleanup)
    gateway = start(cleanup, site, broker.url, "--spool-readings", 1)
    broker.open_session(present=False)
    gateway.ready()
    site.down()
    broker.publish(1, TOPIC, "5")
    broker.expect(PUBACK)
    reset(broker.connection)
    site.up()
    broker.open_session(present=True)
    broker.publish(2, TOPIC, "6")
    assert broker.expect(PUBACK) == b"\x00\x02"
    assert gateway.tally(2) == {"saved": 2}


def test_a_huge_message_gets_a_verdict_and_takes_no_memory(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    def peak_kb() -> int:
        return int(Path(f"/proc/{gateway.process.pid}/status").read_text().split("VmHWM:")[1].split()[0])

    gateway = start(cleanup, site, broker.url).ready()
    before_kb = peak_kb()
    subprocess.run(
        ["mosquitto_pub", "-h", "127.0.0.1", "-p", str(broker.port), "-q", "1", "-t", TOPIC, "-s"],
        input=b"1" * (40 << 20),
        check=True,
    )
    broker.publish(TOPIC, 5)
    assert gateway.tally(2) == {"refused:malformed": 1, "saved": 1}
    assert peak_kb() - before_kb < 20 << 10


@pytest.mark.parametrize("step", ["TCP", "TLS", "MQTT"])
def test_sigterm_ends_a_connect_that_hangs(cleanup: ExitStack, site: Cluster, step: str) -> None:
    broker = ScriptedBroker(cleanup)
    if step == "TCP":
        # A full backlog makes the kernel ignore the next SYN.
        broker.listener.listen(0)
        cleanup.enter_context(socket.create_connection(("127.0.0.1", broker.port)))
    gateway = start(cleanup, site, broker.url.replace("mqtt", "mqtts") if step == "TLS" else broker.url)
    gateway.logged("granted")
    gateway.process.terminate()
    assert gateway.process.wait(5) == 0


def test_a_server_that_is_no_broker_is_named(cleanup: ExitStack, site: Cluster) -> None:
    broker = ScriptedBroker(cleanup)
    gateway = start(cleanup, site, broker.url)
    broker.accept()
    broker.expect(CONNECT)
    broker.connection.sendall(b"HTTP/1.1 400 Bad Request\r\n\r\n")
    gateway.logged("does not speak MQTT 5")
    broker.open_session(present=False)
    gateway.ready()


def test_a_client_certificate(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    certificate, key = make_certificate(tmp_path)
    broker = Broker(
        cleanup,
        tmp_path,
        f"certfile {certificate}\nkeyfile {key}\ncafile {certificate}\n"
        "require_certificate true\nuse_identity_as_username true",
    )
    url = f"mqtts://localhost:{broker.port}"
    trust = ("--mqtt-ca", certificate)
    stranger = start(cleanup, site, url, *trust)
    stranger.logged("no connection")
    stop(stranger.process)
    mixed_up = start(cleanup, site, url, *trust, "--mqtt-certificate", certificate, "--mqtt-key", certificate)
    assert mixed_up.process.wait(30) == 1
    mixed_up.logged("is not the certificate's PEM key")

    gateway = start(cleanup, site, url, *trust, "--mqtt-certificate", certificate, "--mqtt-key", key).ready()
    broker.publish(TOPIC, *[5] * 5000, options=["--cafile", certificate, "--cert", certificate, "--key", key])
    gateway.tally(5000)
    assert count_of(gateway) == 5000
