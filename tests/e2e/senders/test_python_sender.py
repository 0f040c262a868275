"""The Python client sends to running clusters."""
import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Callable, Iterable

import pytest

from clusters import Clusters
from grove_client import Deployment, GroveError, Query, Reader, Receipt, Sender, Unavailable, Value, Verdict
from harness import Cluster, Json, sensor_names, small_campus, wait_until
from python_totals import PATIENCE_S, SENSORS, final_totals


def value_in(round_number: int, column: int) -> Decimal:
    return Decimal((round_number * 37 + column * 1009) % 16501 - 4000) / 100


def send_rounds(sender: Sender, rounds: Iterable[int], gap_s: float = 0) -> list[Receipt]:
    receipts = []
    for number in rounds:
        receipts.append(sender.send(number, [value_in(number, column) for column in range(len(SENSORS))]))
        time.sleep(gap_s)
    return receipts


def expect_each_saved_once(cluster: Cluster, receipts: list[Receipt]) -> None:
    for receipt in receipts:
        assert receipt.wait(PATIENCE_S).verdicts == dict.fromkeys(SENSORS, "saved")
    assert final_totals(cluster, receipts[-1].round + 1) == {
        receipt.round: (len(SENSORS), sum(value_in(receipt.round, column) for column in range(len(SENSORS))))
        for receipt in receipts}


def test_a_replay_with_short_and_long_gaps_keeps_to_its_buffer_and_is_exact(cluster: Cluster) -> None:
    rounds = [*range(5000), *range(5003, 5100, 7), 900_000, 900_001, 5_000_000]
    with Sender(cluster.dir, SENSORS, max_buffer_bytes=500_000) as sender:
        receipts = send_rounds(sender, rounds)
    expect_each_saved_once(cluster, receipts)


def test_skipped_readings_are_not_counted(cluster: Cluster) -> None:
    chance = random.Random(1)
    rounds = [{name: chance.randrange(100) for name in SENSORS if chance.random() < 0.6} for _ in range(2000)]
    with Sender(cluster.dir, reversed(SENSORS)) as sender:
        receipts = [sender.send(number, values) for number, values in enumerate(rounds)]
    assert [receipt.verdicts for receipt in receipts] == [dict.fromkeys(values, "saved") for values in rounds]
    assert final_totals(cluster, len(rounds)) == {
        number: (len(values), sum(values.values())) for number, values in enumerate(rounds) if values}


def test_a_bad_reading_is_refused_alone(cluster: Cluster) -> None:
    with Sender(cluster.dir, SENSORS) as sender:
        unhashable: Json = [1]
        values: dict[str, Value] = {"f1-t.0": 21.5, "f1-t.1": float("nan"), "f2-t.0": "-3276.8",
                                    "f2-t.1": unhashable, "f3-t.0": None, "f3-t.1": "1.5", "nobody": 1}
        assert sender.send(3, values).wait(PATIENCE_S).verdicts == {
            "f1-t.0": "saved", "f1-t.1": "refused:not_a_number", "f2-t.0": "refused:out_of_range",
            "f2-t.1": "refused:not_a_number", "f3-t.1": "saved", "nobody": "refused:unknown_sensor"}
        assert sender.send(3, {"f3-t.0": 1}).unsaved == {"f3-t.0": Verdict.LATE}
        assert sender.send(10**12, {"f3-t.0": 1}).unsaved == {"f3-t.0": Verdict.BEYOND_HORIZON}
        tomorrow = time.time() + 86400
        assert sender.send_at(tomorrow, {"f3-t.0": 1}).unsaved == {"f3-t.0": Verdict.BEYOND_HORIZON}
        assert sender.send(4, {"f3-t.0": 1}).wait(PATIENCE_S).unsaved == {}
    assert final_totals(cluster, 5) == {3: (2, 23), 4: (1, 1)}


def test_values_are_rounded_and_refused_as_grove_send_does(clusters: Clusters) -> None:
    campus = small_campus(floors=1)
    campus["metrics"] = [
        {"name": "fine", "min": -40, "max": 125, "resolution": 0.01, "error_codes": [85, 99.9, -3276.8]},
        {"name": "odd", "min": -0.75, "max": 99.25, "resolution": 0.5},
        {"name": "tens", "min": 0, "max": 1000, "resolution": 10},
        {"name": "huge", "min": 0, "max": 2**53, "resolution": 1}]
    campus["segments"][0]["sensors"] = [{"name": metric["name"], "metric": metric["name"]}
                                        for metric in campus["metrics"]]
    chance = random.Random(2)
    texts = ["85", "85.001", "99.900002", "-3276.8", "125.004", "125.005", "125.01", "-40.005", "-40.006",
             "25", "0.5", "1.5", "2.675", "1e2", "+.5", "5.", "-0", "1e-999999999", "1e999999999", "NaN",
             "1_0", "0x10", "--1", "1e", "9007199254740991.5", "9007199254740992.5", "9007199254740993",
             "15", "inf", "0.00500000000000000000000000000000000000000000000001",
             *(f"{chance.uniform(-50, 130):.3f}" for _ in range(500))]
    names, ours, theirs = sensor_names(campus), clusters.up(campus), clusters.up(campus)
    with Sender(ours.dir, names) as sender:
        receipts = [sender.send(number, [text] * len(names)) for number, text in enumerate(texts)]
    verdicts = theirs.send(((number, name, text) for number, text in enumerate(texts) for name in names),
                           "--decimal", "point")
    assert {(each.round, name): str(each.verdicts[name]) for each in receipts for name in names} == verdicts
    assert ours.final_results(len(texts) - 1) == theirs.final_results(len(texts) - 1)


def test_a_float_means_the_decimal_that_it_prints_as(cluster: Cluster) -> None:
    values: list[Value] = [2.675, Decimal(2.675), 2.675, 2.665, 22.1]  # The double is just under 2.675.
    with Sender(cluster.dir, SENSORS) as sender:
        for number, value in enumerate(values):
            sender.send(number, {"f1-t.0": value})
    sums = [str(total) for _, total in final_totals(cluster, len(values)).values()]
    assert sums == ["2.68", "2.67", "2.68", "2.66", "22.10"]


def test_live_readings_land_in_the_round_of_their_time(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "round_ms": 100})
    with Sender(cluster.dir, SENSORS) as sender:
        taken_s = time.time()
        assert sender.send_at(taken_s, [1] * len(SENSORS)).wait(PATIENCE_S).unsaved == {}
    query = Query(since=taken_s - 0.1, until=taken_s, group_by=())
    assert [row.count for row in Reader.of(cluster.dir).results(query)] == [len(SENSORS)]


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "relay killed": lambda cluster: cluster.fault("kill", "f1"),
    "relay paused": lambda cluster: cluster.fault("pause", "f1"),
    "leader killed": lambda cluster: cluster.fault("kill", cluster.leader())}


@pytest.mark.parametrize("fault", FAULTS)
def test_readings_in_flight_during_a_fault_count_once(cluster: Cluster, fault: str) -> None:
    with Sender(cluster.dir, SENSORS) as sender, ThreadPoolExecutor() as pool:
        receipts = send_rounds(sender, range(50))
        receipts[-1].wait(PATIENCE_S)
        striking = pool.submit(FAULTS[fault], cluster)
        while not striking.done():
            receipts += send_rounds(sender, [len(receipts)], gap_s=0.001)
        striking.result()
        receipts += send_rounds(sender, range(len(receipts), len(receipts) + 200), gap_s=0.001)
        sender.flush(PATIENCE_S)
    expect_each_saved_once(cluster, receipts)


def test_a_segment_returns_to_its_home_relay(cluster: Cluster) -> None:
    with Sender(cluster.dir, SENSORS) as sender:
        receipts: list[Receipt] = []

        def sends_through(relay: str) -> bool:
            receipts.extend(send_rounds(sender, [len(receipts)]))
            return sender.relays["bus1"] == relay

        cluster.fault("kill", "f1")
        wait_until(lambda: sends_through("f2"), "the backup relay")
        cluster.fault("start", "f1")
        wait_until(lambda: sends_through("f1"), "the home relay")
    expect_each_saved_once(cluster, receipts)


def test_a_relay_with_no_route_is_left(clusters: Clusters) -> None:
    campus = small_campus()
    campus["links"] = [{"a": a, "b": b, "mbps": 10}
                       for a, b in [("f1", "f3"), ("f2", "collector"), ("f3", "collector")]]
    campus["segments"][2]["relays"] = ["f3", "f2"]
    cluster = clusters.up(campus)
    with Sender(cluster.dir, SENSORS) as sender:
        cluster.fault("kill", "f3")
        receipts = send_rounds(sender, range(20))
        sender.flush(PATIENCE_S)
    expect_each_saved_once(cluster, receipts)


def test_a_twin_fences_the_first_and_only_saved_values_count(cluster: Cluster) -> None:
    with Sender(cluster.dir, SENSORS) as first:
        receipts = [(1, first.send(number, [1] * len(SENSORS))) for number in range(100)]
        first.flush(PATIENCE_S)
        with Sender(cluster.dir, SENSORS) as twin:
            for number in range(50, 200):
                receipts.append((2, twin.send(number, [2] * len(SENSORS))))
                receipts.append((1, first.send(number + 50, [1] * len(SENSORS))))
        first.flush(PATIENCE_S)
        assert first.stopped == {"bus1": "fenced", "bus2": "fenced", "bus3": "fenced"}
    assert set(receipts[-1][1].verdicts.values()) == {Verdict.FENCED}
    saved = [(value, each.round) for value, each in receipts if Verdict.SAVED in each.verdicts.values()]
    assert saved == [(1 + number // 100, number) for number in range(200)]
    assert final_totals(cluster, 200) == {number: (6, 6 + number // 100 * 6) for number in range(200)}


def test_a_successor_is_refused_only_what_was_already_reported(cluster: Cluster) -> None:
    earlier = Sender(cluster.dir, ["f1-t.0"])
    earlier.send(2, [1]).wait(PATIENCE_S)
    earlier.abandon()
    with Sender(cluster.dir, SENSORS) as successor:
        receipts = [successor.send(number, [2] * len(SENSORS)) for number in range(4)]
    assert [receipt.unsaved for receipt in receipts] == [{"f1-t.0": "refused:already_reported"}] * 3 + [{}]
    assert final_totals(cluster, 4) == {0: (5, 10), 1: (5, 10), 2: (6, 11), 3: (6, 12)}


def test_a_sender_that_used_up_its_grace_is_late_and_then_carries_on(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "grace_s": 0.5})
    with Sender(cluster.dir, SENSORS[:2]) as slow, Sender(cluster.dir, SENSORS[2:]) as others:
        others.send(5, [1] * 4)
        assert final_totals(cluster, 6) == {5: (4, 4)}
        assert set(slow.send(5, [1, 1]).wait(PATIENCE_S).verdicts.values()) == {Verdict.LATE}
        assert slow.send(6, [1, 1]).wait(PATIENCE_S).unsaved == {}


def test_a_goodbye_or_a_skip_lets_rounds_become_final(cluster: Cluster) -> None:
    with Sender(cluster.dir, SENSORS[:2]) as leaving, Sender(cluster.dir, SENSORS[2:4]) as skipping, \
            Sender(cluster.dir, SENSORS[4:]) as staying:
        staying.send(0, [1, 1]).wait(PATIENCE_S)
        skipping.skip_to(1)
        assert {row.status for row in Reader.of(cluster.dir).results()} == {"provisional"}
        leaving.close(PATIENCE_S)
        wait_until(lambda: cluster.status()["rounds"]["final_below"] == 1, "round 0, well within the grace")


def test_a_full_buffer_refuses_live_readings_and_loses_none(clusters: Clusters) -> None:
    cluster = clusters.up(None, "--replicas", 1)
    with Sender(cluster.dir, SENSORS, max_buffer_bytes=10_000) as sender:
        cluster.fault("pause", "collector-1")
        receipts = [sender.send(number, [1] * len(SENSORS), block=False) for number in range(100)]
        assert set(receipts[-1].verdicts.values()) == {Verdict.OVERLOADED}
        with pytest.raises(TimeoutError):
            receipts[0].wait(0.1)
        cluster.fault("resume", "collector-1")
    saved = [receipt.round for receipt in receipts if not receipt.unsaved]
    assert saved and final_totals(cluster, 100) == dict.fromkeys(saved, (6, 6))


def test_an_edited_campus_retires_a_sender_and_numbers_new_sensors(cluster: Cluster, tmp_path: Path) -> None:
    shutil.copytree(cluster.dir / "segments", tmp_path / "stale" / "segments")
    shutil.copy(cluster.dir / "campus.numbered", tmp_path / "stale")
    campus = cluster.campus()
    kept = ["f1-t.1", "x009", "x010", "y9", "y10", "Küche 1"]
    campus["segments"][0]["sensors"] = [{"name": name, "metric": "temperature"} for name in kept]
    cluster.campus_file.write_text(json.dumps(campus))
    with Sender(cluster.dir, SENSORS[:2]) as sender:
        cluster.run("apply", cluster.campus_file)
        sender.skip_to(10**6)
        assert set(sender.send(10**6, [1, 1]).wait(PATIENCE_S).verdicts.values()) == {Verdict.RETIRED}
    with pytest.raises(GroveError, match="copy them afresh"):
        Sender(tmp_path / "stale", SENSORS[:2])
    assert set(Deployment(cluster.dir).sensors) == set(sensor_names(campus))
    with Sender(cluster.dir, sensor_names(campus)) as sender:
        assert sender.send(10**6, [1] * len(sender.sensors)).wait(PATIENCE_S).unsaved == {}


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_a_slow_segment_carries_everything(clusters: Clusters, links: str) -> None:
    campus = small_campus()
    campus["segments"][0].update(mbps=0.1, name="Büro (1)")
    cluster = clusters.up(campus, "--links", links)
    with Sender(cluster.dir, SENSORS) as sender:
        receipts = send_rounds(sender, range(3000))
    expect_each_saved_once(cluster, receipts)


def test_mistakes_in_setting_up_name_their_cause(cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(GroveError, match="no sensor 'nobody'"):
        Sender(cluster.dir, ["nobody"])
    with pytest.raises(GroveError, match="cannot read .*campus.numbered"):
        Sender(tmp_path, SENSORS)
    (tmp_path / "campus.numbered").write_bytes((cluster.dir / "campus.numbered").read_bytes()[:60])
    with pytest.raises(GroveError, match="damaged"):
        Sender(tmp_path, SENSORS)
    cluster.down()
    with pytest.raises(Unavailable, match="bus1.*Connection refused"):
        Sender(cluster.dir, SENSORS, attach_timeout_s=1)


@pytest.mark.parametrize("binding", [False, True])
def test_a_live_sender_goes_on_after_a_round_from_a_wrong_clock(clusters: Clusters, binding: bool) -> None:
    cluster = clusters.up({**small_campus(), "round_ms": 60_000}, "--replicas", 1)
    with Sender(cluster.dir, SENSORS, binding=binding) as sender:
        present = sender.round_at()
        for number, verdict in (present + 120, Verdict.BEYOND_HORIZON), (present, Verdict.SAVED):
            receipt = sender.send(number, {SENSORS[0]: 1, SENSORS[-1]: 2}).wait(PATIENCE_S)
            assert set(receipt.verdicts.values()) == {verdict}
