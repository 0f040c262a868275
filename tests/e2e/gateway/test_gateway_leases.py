"""What a gateway acknowledged is never refused later: outages, twins, retirement, edits and late readings."""
import json
import random
import shutil
import signal
import time
from contextlib import ExitStack
from datetime import datetime
from math import ceil
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import (HTTP, QUICK, ROUND_MS, Broker, Gateway, counted, final_below, lines_from, now_ms,
                             readable, round_at, spawn)
from harness import GROVE, Cluster, Json, small_campus, wait_until

GRACE_S = 1
SEVERAL_GRACES_S = 4 * GRACE_S


def two_buildings(**fields: object) -> Json:
    """Neither relay can stand in for the other. Most sensors are on bus2, so they set the pace."""
    campus: Json = {**small_campus(floors=2), "grace_s": GRACE_S, "outage_s": GRACE_S, **fields}
    for segment in campus["segments"]:
        segment["relays"] = segment["relays"][:1]
    campus["segments"][1]["sensors"][0]["count"] = 6
    return campus


@pytest.fixture
def busy_site(cleanup: ExitStack, clusters: Clusters) -> Cluster:
    """bus2 reports all the time, and bus1 is left to a gateway."""
    site = clusters.up(two_buildings(), "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", site.dir, "--share", 1, 2, "--quiet"])
    return site


def first_floor(site: Cluster, gateway: Gateway) -> int:
    """How many of its readings are counted, once they are final."""
    last_round = max(line["round"] for line in gateway.verdicts() if line["verdict"] == "saved")
    wait_until(lambda: final_below(site) > last_round, "the rounds to be final")
    return sum(row["count"] for row in site.results() if row["group"] == {"floor": "1"})


def leased(site: Cluster, gateway: Gateway) -> Gateway:
    """The others may have made the present round final, and then the lease starts with the next."""
    start = gateway.ready().metric("sealed_below")
    wait_until(lambda: round_at(site, now_ms()) >= start, "the lease's first round")
    return gateway


def write_for(gateway: Gateway, seconds: float) -> int:
    """Readings of one sensor, while the other is dead. Returns how many were acknowledged."""
    count = int(seconds * 10)
    for _ in range(count):
        assert gateway.write(f"f1-t.0 value=1 {now_ms()}") == 204
        time.sleep(0.1)
    return count


def test_relays_stop_for_several_graces_with_one_dead_sensor(cleanup: ExitStack, busy_site: Cluster) -> None:
    gateway = leased(busy_site, Gateway(cleanup, busy_site, *HTTP, *QUICK))
    busy_site.fault("kill", "f1")
    count = write_for(gateway, SEVERAL_GRACES_S)
    assert final_below(busy_site) <= round_at(busy_site, now_ms()) - 100
    busy_site.fault("start", "f1")
    count += write_for(gateway, 1)
    assert gateway.tally(count) == {"saved": count}
    assert first_floor(busy_site, gateway) == count


def test_the_gateway_is_dead_for_several_graces(cleanup: ExitStack, busy_site: Cluster) -> None:
    gateway = leased(busy_site, Gateway(cleanup, busy_site, *HTTP, *QUICK))
    start_ms = now_ms() + 1000
    assert gateway.write(*lines_from(start_ms, 20)) == 204
    gateway.crash()
    time.sleep(SEVERAL_GRACES_S)
    assert final_below(busy_site) <= round_at(busy_site, start_ms)
    gateway.start()
    count = 20 + write_for(gateway, 1)
    assert gateway.tally(count) == {"saved": count}
    assert first_floor(busy_site, gateway) == count


def test_a_building_that_powers_up_late_acknowledges_only_what_can_count(
    cleanup: ExitStack, busy_site: Cluster
) -> None:
    busy_site.fault("kill", "f1")
    gateway = Gateway(cleanup, busy_site, *HTTP, "--lateness", 8)
    early_ms = now_ms()
    assert gateway.write(f"f1-t.0 value=1 {early_ms}") == 503
    wait_until(lambda: final_below(busy_site) > round_at(busy_site, early_ms), "bus1 to be given up on")
    busy_site.fault("start", "f1")
    status, answer = leased(busy_site, gateway).request("/write?precision=ms", f"f1-t.0 value=1 {early_ms}")
    assert status == 400 and "late" in answer
    count = write_for(gateway, 0.5)
    assert gateway.tally(count + 1) == {"saved": count, "refused:late": 1}
    gateway.hand_over()
    assert first_floor(busy_site, gateway) == count


def test_rounds_longer_than_the_grace_with_a_dead_sensor(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(two_buildings(round_ms=3000), "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", site.dir, "--share", 1, 2, "--quiet"])
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 2).ready()
    assert gateway.write(f"f1-t.0 value=1 {now_ms() + 3000}") == 204
    assert gateway.tally(1) == {"saved": 1}
    assert first_floor(site, gateway) == 1


def await_saved(count: int, *hosts: Gateway) -> None:
    """Either host may give a reading's verdict, or both."""
    def verdicts() -> set[tuple[object, ...]]:
        return {(one["verdict"], one["round"], one["sensor"]) for host in hosts for one in host.verdicts()}

    wait_until(lambda: len(verdicts()) >= count, f"{count} verdicts")
    assert [one[0] for one in verdicts()] == ["saved"] * count


def test_a_twin_stands_by_until_the_handover(
    cleanup: ExitStack, site: Cluster, broker: Broker, tmp_path: Path
) -> None:
    inputs = (*HTTP, "--mqtt", broker.url)
    first = Gateway(cleanup, site, *inputs).ready()
    assert "another gateway" in site.run("gateway", "bus1", *HTTP, check=False).stderr
    twin = Gateway(cleanup, site, *inputs, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    assert twin.metric("standby") == 1
    assert site.send([(round_at(site, now_ms()), "f1-t.1", 1)]).popitem()[1] == "refused:held"

    broker.publish("grove/bus1/f1-t.1", 2)
    assert first.tally(1) == {"saved": 1}
    assert first.write(*lines_from(now_ms(), 40)) == 204
    first.hand_over()
    await_saved(41, first, twin)
    broker.publish("grove/bus1/f1-t.1", f"4 {now_ms() + 2000}")
    await_saved(42, first, twin)
    twin.hand_over()
    assert counted(site, twin) == (42, 46)


def test_a_slow_takeover_keeps_open_rounds_open(
    cleanup: ExitStack, busy_site: Cluster, broker: Broker, tmp_path: Path
) -> None:
    inputs = (*HTTP, "--mqtt", broker.url)
    first = leased(busy_site, Gateway(cleanup, busy_site, *inputs))
    twin = Gateway(cleanup, busy_site, *inputs, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    lines = lines_from(now_ms(), 40)
    assert first.write(*lines[1::2]) == 204
    twin.process.send_signal(signal.SIGSTOP)
    first.process.terminate()
    assert first.process.wait(30) == 0
    broker.publish("grove/bus1/f1-t.1", f"1 {now_ms()}")
    time.sleep(SEVERAL_GRACES_S)
    twin.process.send_signal(signal.SIGCONT)
    await_saved(21, first, twin)
    twin.crash()
    twin.start()
    assert twin.write(*lines) == 204
    twin.hand_over()
    assert sum(line["verdict"] == "refused:duplicate" for line in twin.verdicts()) == 20
    assert first_floor(busy_site, twin) == 41


def test_a_frozen_gateway_reads_its_backlog_before_it_seals(
    cleanup: ExitStack, site: Cluster, broker: Broker
) -> None:
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--lateness", 2).ready()
    gateway.process.send_signal(signal.SIGSTOP)
    broker.publish("grove/bus1/f1-t.0", *(f"1 {now_ms() + ROUND_MS * 2 * step}" for step in range(10)))
    time.sleep(SEVERAL_GRACES_S)
    broker.process.send_signal(signal.SIGSTOP)
    gateway.process.send_signal(signal.SIGCONT)
    broker.process.send_signal(signal.SIGCONT)
    assert gateway.tally(10) == {"saved": 10}


def test_a_standby_that_stops_leaves_no_lease(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    first = Gateway(cleanup, site, *HTTP).ready()
    twin = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    twin.process.terminate()
    assert twin.process.wait(30) == 0
    first.logged("(?s)serving\n.*serving\n")  # Alone again.
    first.hand_over()
    assert site.send([(round_at(site, now_ms()) + 1, "f1-t.1", 1)]).popitem()[1] == "saved"


def test_a_copied_spool_makes_no_twin(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> None:
    first = Gateway(cleanup, site, *HTTP, *QUICK).ready()
    assert first.write(*lines_from(now_ms() + 1000, 5)) == 204
    first.crash()
    for name in ("moved", "old"):
        shutil.copytree(site.dir / "gateways" / "bus1", tmp_path / name)
    copy = ("--spool", tmp_path / "moved")
    assert "is a copy" in site.run("gateway", "bus1", *HTTP, *copy, check=False).stderr

    moved = Gateway(cleanup, site, *HTTP, *QUICK, *copy, "--moved-spool", name="moved")
    assert moved.tally(5) == {"saved": 5}
    old = site.run("gateway", "bus1", *HTTP, "--spool", tmp_path / "old", "--moved-spool", check=False)
    assert old.returncode == 1 and "spool is older" in old.stderr and old.stdout == ""
    assert counted(site, moved) == (5, 5)


def test_a_retired_gateway_keeps_what_it_cannot_deliver(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP, *QUICK).ready()
    start_ms = now_ms() + 3000
    assert gateway.write(f"f1-t.0 value=21.5 {start_ms}", f"f1-t.1 value=-3 {start_ms}") == 204
    gateway.crash()
    site.run("retire", "--segment", "bus1")
    gateway.start()
    file = Path(gateway.logged(r"2 acknowledged readings .* kept in (\S+)")[1])
    assert gateway.tally(2) == {"refused:retired": 2}
    assert gateway.metric("undelivered_total") == 2
    # A write without a time may be a retry of one that the retired journal had.
    assert gateway.ready().write("f1-t.0 value=1") == 400
    assert gateway.write(f"f1-t.0 value=2 {now_ms() + 1000}") == 204
    assert gateway.tally(4) == {"refused:retired": 2, "refused:duplicate": 1, "saved": 1}
    gateway.hand_over()

    lost_round = round_at(site, start_ms)
    lines = [line.rsplit(",", 1) for line in file.read_text().splitlines()]
    assert [cells[0] for cells in lines] == ["round,sensor,value,unit_after_calibration",
                                             f"{lost_round},f1-t.0,21.50,degC",
                                             f"{lost_round},f1-t.1,-3.00,degC"]
    assert [round_at(site, ceil(datetime.fromisoformat(cells[1]).timestamp() * 1000))
            for cells in lines[1:]] == [lost_round] * 2
    assert len(site.run("send", file).stdout.splitlines()) == 3


def test_a_raised_lateness_reopens_no_seal(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP, *QUICK).ready()
    sealed_ms = now_ms()
    assert gateway.write(f"f1-t.0 value=1 {sealed_ms}") == 204
    wait_until(lambda: final_below(site) > round_at(site, sealed_ms) + 1, "the seal")
    gateway.crash()
    gateway.command[-1] = 7 * 86_400
    gateway.start()
    assert gateway.write(f"f1-t.0 value=1 {sealed_ms}") == 204
    for line in (f"f1-t.1 value=1 {sealed_ms}", f"f1-t.0 value=1 {sealed_ms + ROUND_MS}"):
        status, answer = gateway.request("/write?precision=ms", line)
        assert status == 400 and "late" in answer


def test_readings_in_any_order_are_readable_long_before_the_seal(
    cleanup: ExitStack, busy_site: Cluster
) -> None:
    gateway = leased(busy_site, Gateway(cleanup, busy_site, *HTTP))
    lines = lines_from(now_ms(), 60)
    time.sleep(SEVERAL_GRACES_S)
    random.Random(1).shuffle(lines)
    for count, line in enumerate(lines, 1):
        assert gateway.write(line) == 204
        if count % 20 == 0:
            gateway.crash()
            gateway.start()
    assert gateway.write(*lines) == 204
    wait_until(lambda: gateway.metric("spooled_readings") == 0, "every verdict")
    rows = [row for row in busy_site.results() if row["group"] == {"floor": "1"} and row["count"] > 0]
    assert [(row["count"], row["status"]) for row in rows] == [(1, "provisional")] * 60
    gateway.hand_over()
    assert first_floor(busy_site, gateway) == 60


def test_full_rounds_are_final_at_once(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP).ready()
    origin_ms = site.status()["campus"]["origin_unix_us"] // 1000 + 1
    count = round_at(site, now_ms())
    assert gateway.write(*lines_from(origin_ms, count), *lines_from(origin_ms, count, "f1-t.1")) == 204
    assert gateway.tally(2 * count) == {"saved": 2 * count}
    assert counted(site, gateway) == (2 * count, 2 * count)


def edit(site: Cluster, campus: Json) -> None:
    site.campus_file.write_text(json.dumps(campus))
    site.run("apply", site.campus_file)


def test_an_edit_loses_nothing_and_needs_no_restart(cleanup: ExitStack, site: Cluster) -> None:
    gateway = Gateway(cleanup, site, *HTTP, segment="bus*").fully_ready()
    start_ms = now_ms() + 1500
    assert gateway.write(f"f1-t.0 value=1 {start_ms}", f"f1-t.1 value=2 {start_ms}") == 204
    campus = site.campus()
    bus = campus["segments"][0]
    bus["sensors"] = [{**bus["sensors"][0], "count": 1}, {"name": "hall", "metric": "temperature"}]
    campus["segments"].append({**bus, "name": "bus7", "sensors": [{"name": "roof", "metric": "temperature"}]})
    edit(site, campus)
    wait_until(lambda: gateway.log_file.read_text().count("granted") == 3, "the new leases")
    later_ms = now_ms() + 100
    assert gateway.write(f"hall value=4 {later_ms}", f"roof value=8 {later_ms}") == 204
    wait_until(lambda: gateway.metric('verdicts_total.*"saved"') == 4, "the verdicts")
    gateway.hand_over()
    gateway.logged("summary: 4 saved")
    assert gateway.verdicts() == []
    assert sum(float(row["sum"]) for row in site.results()) == 15


def test_an_edit_keeps_open_rounds_open(cleanup: ExitStack, busy_site: Cluster, tmp_path: Path) -> None:
    gateway = leased(busy_site, Gateway(cleanup, busy_site, *HTTP))
    twin = Gateway(cleanup, busy_site, *HTTP, "--spool", tmp_path / "twin", name="twin")
    twin.logged("standing by")
    lines = lines_from(now_ms(), 40)
    assert gateway.write(*lines[2::3]) == 204
    for count, part in ((3, lines[1::3]), (1, lines)):
        campus = busy_site.campus()
        campus["segments"][0]["sensors"][0]["count"] = count
        edit(busy_site, campus)
        gateway.logged(f"granted {count} sensors")
        assert gateway.write(*part) == 204
    assert gateway.tally(66) == {"saved": 40, "refused:duplicate": 26}
    assert twin.metric("standby") == 1
    twin.hand_over()
    gateway.hand_over()
    assert first_floor(busy_site, gateway) == 40


def test_a_gateway_on_another_machine_fetches_the_edit(
    cleanup: ExitStack, site: Cluster, tmp_path: Path
) -> None:
    elsewhere = Cluster(tmp_path / "elsewhere", site.campus_file)
    for name in ("deployment.json", "campus.numbered", "keys/authority.pem", "keys/read.token"):
        (elsewhere.dir / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(site.dir / name, elsewhere.dir / name)
    shutil.copytree(site.dir / "segments", elsewhere.dir / "segments")
    gateway = Gateway(cleanup, elsewhere, *HTTP).ready()
    campus = site.campus()
    campus["segments"][0]["sensors"][0]["count"] = 3
    edit(site, campus)
    gateway.logged("granted 3 sensors")
    gateway.crash()
    gateway.start()
    assert gateway.ready().write("f1-t.2 value=1") == 204
    assert gateway.tally(1) == {"saved": 1}


def test_a_stalled_segment_holds_up_no_other(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(two_buildings(), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--spool-readings", 20, "--verdicts", "all", segment="bus?")
    gateway.logged("bus1: the collector granted")
    gateway.logged("bus2: the collector granted")
    site.fault("kill", "f1")
    assert gateway.write(*lines_from(now_ms(), 20)) == 204
    wait_until(lambda: gateway.write("f2-t.0 value=1") == 204, "bus2 to go on alone")
    status, answer = gateway.request("/write", "f1-t.1 value=1\nf2-t.1 value=1")
    assert status == 400 and "f1-t.1: refused:overloaded" in answer
    assert gateway.tally(3) == {"saved": 2, "refused:overloaded": 1}
    site.fault("start", "f1")
    assert gateway.tally(23)["saved"] == readable(site) == 22


def test_one_subscription_for_all_segments(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = clusters.up(two_buildings(), "--replicas", 1)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, *QUICK, "--verdicts", "all", segment="*")
    gateway.fully_ready()
    broker.publish("grove/bus1/f1-t.0", 1)
    broker.publish("grove/bus2/f2-t.0", 2)
    assert gateway.tally(2) == {"saved": 2}
    assert counted(site, gateway) == (2, 3)
