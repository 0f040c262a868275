"""What a broker keeps for the gateway is read, once, and in the right unit."""
import json
import signal
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, free_port, now_ms
from harness import wait_until
from mqtt_holds import TAG, held_site, is_held, stop
from payload_harness import Site
from sparkplug_nodes import EdgeNode, aliased, metric, payload, quality


def test_overlapping_filters_lose_nothing_when_the_broker_restarts(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["before", "during", "after"]})
    site.start("--mqtt", broker.url, "--topic", "site/#", "site/+")
    broker.publish("site/before", 1)
    site.expect({"before": "1"})
    stop(site.gateway)
    broker.process.terminate()
    broker.process.wait()
    broker.start()
    broker.publish("site/during", 2)
    site.gateway.start()
    site.gateway.ready()
    broker.publish("site/after", 3)
    assert site.expect({"before": "1", "during": "2", "after": "3"}) == {}


def test_a_spool_keeps_its_session_when_the_default_client_id_changes(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["first", "second"]})
    site.start("--mqtt", broker.url, "--spool", tmp_path / "spool")
    stop(site.gateway)
    site.gateway.command += ["--sensors", "*"]
    sums = {}
    for sensor in "first", "second":
        broker.publish(f"grove/bus1/{sensor}", 1)
        site.gateway.start()
        sums[sensor] = "1"
        site.expect(sums)
        stop(site.gateway)


def test_a_clean_restart_keeps_a_sparkplug_backlog_at_qos_0(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    broker = Broker(cleanup, tmp_path, "allow_anonymous true\nqueue_qos0_messages true")
    site = Site(cleanup, clusters, {"temperature": [f"plant.edge.{name}" for name in "ab"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("a", 1), metric("b", None)))
    site.expect({"plant.edge.a": "1"})
    stop(site.gateway)
    node.call("publishNodeData", payload(metric("b", 2)))
    sent = now_ms()
    wait_until(lambda: now_ms() > sent + 2000, "the message to be plainly one of the absence")
    site.gateway.start()
    site.expect({"plant.edge.a": "1", "plant.edge.b": "2"})


def test_a_change_with_a_slow_clock_outlasts_its_birth(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["plant.edge.t"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    before_birth = now_ms() - 1000
    node.call("publishNodeBirth", payload(metric("t", 20, timestamp=before_birth - 60_000)))
    node.call("publishNodeData", payload(metric("t", 25, timestamp=before_birth)))
    later = site.round_at(now_ms() / 1000) + 2
    wait_until(lambda: any(row["round"] > later and float(row["sum"]) == 25 for row in site.rows()),
               "the newer value to be held")


def test_a_will_spares_a_device_whose_name_begins_alike(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["kitchen", "kitchen.wall"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mapping", "zigbee2mqtt")
    for device in "kitchen", "kitchen/wall":
        broker.publish(f"zigbee2mqtt/{device}", json.dumps({"temperature": 21}))
    assert site.gateway.tally(2) == {"saved": 2}
    broker.publish("zigbee2mqtt/kitchen/availability", "offline")
    wait_until(lambda: site.rounds("kitchen") and site.rounds("kitchen.wall"), "both values")
    wait_until(lambda: max(site.rounds("kitchen.wall")) > max(site.rounds("kitchen")) + 4, "one hold to end")


def test_an_equal_value_after_a_will_in_a_backlog_is_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--mapping", "zigbee2mqtt")
    stop(site.gateway)
    broker.publish("zigbee2mqtt/hall", '{"temperature": 21}')
    broker.publish("zigbee2mqtt/hall/availability", "offline")
    broker.publish("zigbee2mqtt/hall", '{"temperature": 21}')
    site.gateway.start()
    wait_until(lambda: len(site.rounds("hall")) > 4, "the value to be held")


def test_a_timed_value_after_a_will_in_a_backlog_is_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["hall"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--topic", "site/#")
    site.gateway.crash()
    for value in 20, 21:
        broker.publish("site/hall/status", "offline")
        broker.publish("site/hall", json.dumps({"value": value, "ts": now_ms()}))
    site.gateway.start()
    wait_until(lambda: sum(float(row["sum"]) == 21 for row in site.rows()) > 8, "the value to be held")


@pytest.mark.parametrize("topic, words", [("site/hall", '{"online": false}'),
                                          ("site/hall/status", '{"state": "offline", "reason": "lwt"}')])
def test_a_device_that_says_it_is_offline_is_not_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, topic: str, words: str
) -> None:
    site = held_site(cleanup, clusters, "hall")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    broker.publish("site/hall", 21)
    wait_until(lambda: site.rounds("hall"), "the value")
    broker.publish(topic, words)
    assert not is_held(site, broker, "hall")


def test_history_revives_no_dead_sensor(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, TAG)
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    before = now_ms() + 1000
    wait_until(lambda: now_ms() > before + 1500, "the value to be history")
    node.call("publishNodeBirth", payload(metric("t", None)))
    node.call("publishNodeData", payload(metric("t", 77, timestamp=before, isHistorical=True)))
    assert not is_held(site, broker, TAG)


def test_a_tag_that_comes_back_good_is_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = held_site(cleanup, clusters, TAG)
    site.start("--mqtt", broker.url, "--sparkplug", "--topic", "site/+")
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 19)))
    changed = now_ms() + 1
    node.call("publishNodeData", payload(metric("t", 20, timestamp=changed)))
    node.call("publishNodeData", payload(metric("t", 20, timestamp=now_ms() + 2, properties=quality(500))))
    node.call("publishNodeData", payload(metric("t", 20, timestamp=changed, properties=quality(192))))
    assert is_held(site, broker, TAG)


def test_a_will_and_a_timed_value_that_come_twice_leave_it_held(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = held_site(cleanup, clusters, "hall")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    reading = json.dumps({"value": 21, "ts": now_ms()})
    for _ in range(2):
        stop(site.gateway)
        broker.publish("site/hall/status", "offline")
        broker.publish("site/hall", reading)
        site.gateway.start()
        site.gateway.ready()
        wait_until(lambda: len(site.rounds("hall")) > 2, "the value to be held")
    assert is_held(site, broker, "hall")


def test_a_value_that_a_crashed_broker_sends_again_without_its_will_revives_no_device(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = held_site(cleanup, clusters, "hall")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    broker.publish("site/hall/status", "offline")  # So the next will may be a copy.
    assert not is_held(site, broker, "hall")
    stop(site.gateway)
    broker.publish("site/hall", json.dumps({"value": 21, "ts": now_ms()}))
    broker.process.terminate()  # It saves the queue, with the value.
    broker.process.wait()
    broker.start()
    site.gateway.start()
    site.gateway.ready()
    assert is_held(site, broker, "hall", mark=2)
    broker.publish("site/hall/status", "offline")
    assert not is_held(site, broker, "hall", mark=3)
    broker.process.kill()
    broker.process.wait()
    broker.start()
    site.gateway.logged("returned to an old state")
    site.gateway.ready()
    assert not is_held(site, broker, "hall", mark=4)


def test_a_retained_copy_after_a_second_will_revives_no_device(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = held_site(cleanup, clusters, "hall")
    site.start("--mqtt", broker.url, "--topic", "site/#")
    reading = json.dumps({"value": 21, "ts": now_ms()})
    for _ in range(2):
        broker.publish("site/hall/status", "offline")
        broker.publish("site/hall", reading, options=["--retain"])
        wait_until(lambda: site.rounds("hall"), "the value")
    assert not is_held(site, broker, "hall")


def test_a_loggers_fahrenheit_is_not_read_as_celsius(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["mast.AirTF_Avg", "witness"]})
    site.start("--mqtt", broker.url, "--topic", "site/+")
    broker.publish("site/mast", '{"AirTF_Avg": 68}')
    broker.publish("site/witness", 1)
    wait_until(lambda: site.rounds("witness"), "a later reading")
    assert 68 not in [float(row["sum"]) for row in site.rows()]


def test_ready_mappings_leave_other_topics_and_lines_alone(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["ahu.set", "fan.set", "hall.temp"]})
    port = free_port()
    site.start("--mqtt", broker.url, "--mapping", "zigbee2mqtt", "--mapping", "home-assistant",
               "--topic", "zigbee2mqtt/#", "grove/bus1/#", "site/#", "--influx", port)
    broker.publish("site/fan/set", 23)
    broker.publish("grove/bus1/ahu/set", 22)
    urllib.request.urlopen(f"http://127.0.0.1:{port}/write", b"air,sensor=hall temp=21.5").close()
    assert site.expect({"ahu.set": "22", "hall.temp": "21.5"})["fan.set"]["verdict"] == "refused:malformed"


def test_a_mapping_reads_groves_topics_if_it_has_no_others(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"energy": ["plug.ENERGY.Total"]})
    site.start("--mqtt", broker.url, "--mapping", "tasmota", "--topic", "grove/bus1/+/SENSOR")
    broker.publish("grove/bus1/plug/SENSOR", '{"ENERGY": {"Total": 2}}')
    site.expect({"plug.ENERGY.Total": "2000"})


def test_an_array_with_the_newest_value_first_is_held_by_its_times(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = Site(cleanup, clusters, {"temperature": ["alive", "broken", "witness"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--topic", "site/+")
    now = now_ms()
    for sensor, values in ("alive", [20, "error", 10]), ("broken", ["error", 20, 10]):
        array = [{"value": value, "ts": now + 1000 - 500 * age} for age, value in enumerate(values)]
        broker.publish(f"site/{sensor}", json.dumps(array))
    assert is_held(site, broker, "alive")
    assert len(site.rounds("broken")) == 2


def test_an_old_record_in_an_array_spares_the_newer_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    sensors = ["back", "reversed", "seen", "set", "gone"]
    site = Site(cleanup, clusters, {"temperature": [*sensors, "witness"]}, hold_s=3600)
    site.start("--mqtt", broker.url, "--topic", "site/+")
    wait_until(lambda: site.round_at(now_ms() / 1000) > 4, "some rounds")
    now = now_ms()
    arrays = ([{"online": False, "ts": now - 2}, {"value": 21, "ts": now - 1}],
              [{"value": 21, "ts": now - 1}, {"online": False, "ts": now - 500}],
              [{"value": 5, "last_seen": now - 10**9}, {"value": 21, "last_seen": now - 1}],
              [{"value": 5, "ts": "1970-01-01T00:00:12Z"}, {"value": 21, "ts": now - 1}],
              [{"online": False, "ts": now - 1}, {"value": 21, "ts": now - 500}])
    for sensor, array in zip(sensors, arrays):
        broker.publish(f"site/{sensor}", json.dumps(array))
    assert not is_held(site, broker, "gone")
    late_round = sorted(site.rounds("witness"))[4]
    assert {sensor for sensor in sensors if late_round in site.rounds(sensor)} == set(sensors) - {"gone"}


@pytest.mark.parametrize("time", ['"1970-01-01T00:00:12Z"', '"soon"', str(now_ms() + 86_400_000)],
                         ids=["unset", "word", "ahead"])
def test_a_value_with_a_wrong_time_ends_the_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, time: str
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    site.start("--mqtt", broker.url, "--topic", "site/+")
    broker.publish("site/ahu", json.dumps({"value": 20, "ts": now_ms()}))
    wait_until(lambda: site.rounds("ahu"), "the value")
    broker.publish("site/ahu", f'{{"value": 30, "ts": {time}}}')
    assert not is_held(site, broker, "ahu")


@pytest.mark.parametrize("lead_ms", [-(50 * 365 * 86_400_000), 86_400_000])
def test_a_retry_with_a_wrong_time_spares_the_value_behind_it(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, lead_ms: int
) -> None:
    site = held_site(cleanup, clusters, "hall")
    site.start("--mqtt", broker.url, "--topic", "site/+", "--influx", 0)
    lines = f"hall value=5 {now_ms() + lead_ms}", f"hall value=21 {now_ms()}"
    for _ in range(2):
        assert site.gateway.write(*lines) == 400
        wait_until(lambda: site.rounds("hall"), "the value")
    assert is_held(site, broker, "hall")


def test_a_stale_line_spares_the_fresh_one_behind_it(
    cleanup: ExitStack, clusters: Clusters, broker: Broker
) -> None:
    site = held_site(cleanup, clusters, "hall")
    port = free_port()
    site.start("--mqtt", broker.url, "--topic", "site/+", "--influx", port)
    now = now_ms()
    lines = f"air,sensor=hall value=10,age_s=200000 {now - 2}\nair,sensor=hall value=20,age_s=0 {now - 1}"
    with pytest.raises(OSError, match="400"):
        urllib.request.urlopen(f"http://127.0.0.1:{port}/write?precision=ms", lines.encode())
    assert is_held(site, broker, "hall")


@pytest.mark.parametrize("added", [[], ["--mapping", "ttn"]])
def test_an_old_will_spares_a_newer_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path, added: list[str]
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain"])
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    site.gateway.command += added
    site.gateway.start()
    site.gateway.ready()
    assert is_held(site, broker, "ahu")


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

    def has_passed_the_old_queue() -> bool:
        broker.publish("site/witness", 1)
        return bool(site.rounds("witness"))

    wait_until(has_passed_the_old_queue, "a later reading")
    assert len(site.rounds("hall")) == 1


@pytest.mark.parametrize("qos", [0, 1])
def test_a_second_death_during_an_absence_ends_the_hold(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path, qos: int
) -> None:
    site = held_site(cleanup, clusters, "ahu")
    mapping = tmp_path / "site.json"
    mapping.write_text(json.dumps({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}}))
    site.start("--mqtt", broker.url, "--mapping", mapping)
    broker.publish("gone/ahu", "lost", options=["--retain"])
    broker.publish("site/ahu", 21)
    wait_until(lambda: site.rounds("ahu"), "the value")
    stop(site.gateway)
    broker.publish("gone/ahu", "lost", options=["--retain", "-q", qos])
    site.gateway.start()
    site.gateway.ready()
    assert not is_held(site, broker, "ahu")


def test_a_slow_clock_passes_no_live_data_for_a_backlog(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = Site(cleanup, clusters, {"temperature": [TAG, "plant.edge.u"]})
    site.start("--mqtt", broker.url, "--sparkplug")
    node = EdgeNode(cleanup, broker, tmp_path)
    birth = payload(metric("t", 1, alias=1), metric("u", 2, alias=2))
    node.call("publishNodeBirth", birth)
    site.expect({TAG: "1", "plant.edge.u": "2"})
    stop(site.gateway)
    node.call("publishNodeBirth", payload(metric("u", 2, alias=1), metric("t", 1, alias=2)))
    left = now_ms()
    wait_until(lambda: now_ms() > left + 1000, "an absence")
    site.gateway.start()
    site.gateway.ready()
    data = {**aliased(1, 7, now_ms()), "timestamp": birth["timestamp"] + 1}
    node.call("publishBare", "spBv1.0/plant/NDATA/edge", data, 0)
    site.gateway.tally(3)
    assert site.gateway.verdicts()[-1]["verdict"] == "refused:malformed"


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
