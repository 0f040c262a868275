"""Edits that give a segment to another gateway, whose bundle is installed last."""
import json
import shutil
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters, Machines
from fleet import Machine
from gateway_harness import free_port, now_ms, round_at
from gateway_moves import AWAITS, check_move, entries, gateway_of, start, with_held_sensor
from harness import Json, own_loopback, wait_until, with_addresses
from site_steps import apply, await_round, campus_of, end, final_rows, present, put


def test_a_segment_reaches_a_gateway_that_starts_late(cleanup: ExitStack, clusters: Clusters,
                                                      machines: Machines) -> None:
    campus = with_held_sensor({"a": ["held", "slow"], "b": ["y"]}, {"one": ["a", "b"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a", "b").fully_ready()
    line = f"slow value=1 {now_ms() + 1000}"
    assert one.write(line) == 204
    apply(site, {**campus, "gateways": entries({"one": ["b"], "two": ["a"]})})
    end(one)
    assert gateway_of(cleanup, site, "one", "b").ready().write("slow value=3") == 400
    await_round(site, 20)
    check_move(site, gateway_of(cleanup, site, "two", "a"), line)


@pytest.mark.parametrize("changed", [[], ["held"], ["held", "x"]])
def test_gateways_that_swap_segments_do_not_wait_for_each_other(
        cleanup: ExitStack, clusters: Clusters, machines: Machines, changed: list[str]) -> None:
    campus = with_held_sensor({"a": ["held", "x"], "b": ["y"]}, {"one": ["a"], "two": ["b"]})
    site = start(clusters, machines, campus)
    one, two = gateway_of(cleanup, site, "one", "a"), gateway_of(cleanup, site, "two", "b")
    put(one.ready(), held=5)
    put(two.ready(), y=1)
    end(one)
    end(two)
    for sensor in campus["segments"][0]["sensors"]:
        sensor["tags"]["id"] += "2" if sensor["name"] in changed else ""
    apply(site, {**campus, "gateways": entries({"one": ["b"], "two": ["a"]})})
    one, two = gateway_of(cleanup, site, "one", "b"), gateway_of(cleanup, site, "two", "a")
    wait_until(lambda: one.write("y value=2") == two.write("x value=3") == 204, "both to serve", 60)


def test_a_dismissed_gateway_waits_through_a_restart_until_no_successor_is_named(
        cleanup: ExitStack, clusters: Clusters, machines: Machines) -> None:
    campus = with_held_sensor({"a": ["held"]}, {"one": ["a"]})
    site = start(clusters, machines, campus)
    one = gateway_of(cleanup, site, "one", "a")
    put(one.ready(), held=5)
    apply(site, {**campus, "gateways": entries({"two": ["a"]})})
    one.crash()
    marks = site.dir.with_name("one") / "dismissed"
    marks.mkdir()
    (marks / "spool").touch()
    one.start()
    one.logged(AWAITS)
    apply(site, {**campus, "gateways": []})
    assert one.process.wait(30) == 0


def test_a_gateway_starts_before_it_has_the_key_of_a_new_segment(cleanup: ExitStack, clusters: Clusters,
                                                                 machines: Machines) -> None:
    campus = with_addresses(campus_of({"fa": ["x"]}))
    site = start(clusters, machines, campus)
    gateway = gateway_of(cleanup, site, "one", "f*")
    put(gateway.ready(), x=1)
    campus["segments"].append({**campus_of({"fb": ["y"]})["segments"][0], "relays": ["r-fa"]})
    apply(site, campus)
    gateway.logged("version 2")
    end(gateway)
    gateway.start()
    put(gateway, x=2)


def test_a_machine_with_a_relay_and_its_gateway_is_replaced(cleanup: ExitStack, clusters: Clusters,
                                                            package: Path, tmp_path: Path) -> None:
    collector, old, new = hosts = [own_loopback(index) for index in range(3)]
    fleet = {host: Machine(cleanup, tmp_path / host) for host in hosts}
    site, port = clusters.prepare(), free_port()
    campus = with_held_sensor({"a": ["held", "slow"]}, {})

    def on(host: str) -> Json:
        return {**campus, "addresses": {"collector": collector, "r-a": host}, "gateways": [
            {"name": "g", "host": host, "segments": ["a"], "options": ["--influx", port, "--lateness", 600]}]}

    def install(host: str) -> None:
        bundle = (site.dir / f"bundles/{host}.bundle").read_text()
        fleet[host].run("grove", "install", "-", stdin=bundle)

    def write(line: str) -> bool:
        try:
            urllib.request.urlopen(f"http://127.0.0.1:{port}/write?precision=ms", line.encode(), timeout=30)
        except OSError:
            return False
        return True

    for machine in fleet.values():
        shutil.copy(package, machine.root / "var/cache/grove.deb")
        machine.run("dpkg", "--install", "/var/cache/grove.deb")
    site.campus_file.write_text(json.dumps(on(old)))
    site.run("init", site.campus_file, "--replicas", 1)
    # As a disk that is mounted there leaves it.
    fleet[collector].run("mkdir", "-p", "/var/lib/grove/replicas/1/data/lost+found")
    fleet[collector].run("chown", "-R", "grove:", "/var/lib/grove")
    read_token = fleet[old].root / "var/lib/grove/keys/read.token"  # As a bundle of 0.7.0 leaves it.
    read_token.parent.mkdir(parents=True)
    shutil.copy(site.dir / "keys/read.token", read_token)
    fleet[old].run("chown", "-R", "grove:", "/var/lib/grove")
    install(collector)
    install(old)
    assert not read_token.exists()
    site.first_status()
    wait_until(lambda: write(f"held value=5 {now_ms()}"), "the old gateway")
    first, late_ms = present(site) + 1, now_ms() + 100
    apply(site, on(new))
    install(collector)
    install(old)
    # The old gateway gets a way to the collector long before its successor runs.
    relay_only = json.loads((site.dir / f"bundles/{new}.bundle").read_text())
    relay_only["units"] = [unit for unit in relay_only["units"] if unit["program"] == "relay"]
    fleet[new].run("grove", "install", "-", stdin=json.dumps(relay_only))
    wait_until(lambda: AWAITS in fleet[old].run("journalctl", "--unit=grove-gateway@g").stdout,
               "the old gateway to find the relay", 60)
    install(new)
    wait_until(lambda: write(f"slow value=9 {late_ms}"), "the new gateway", 60)
    wait_until(lambda: not fleet[old].units(), "the old gateway to end")
    last = await_round(site, 5)
    apply(site, {**on(new), "gateways": []})
    install(new)
    rows = final_rows(site, first, last)
    assert [row["round"] for row in rows if row["group"]["id"] == "slow"] == [round_at(site, late_ms)]
    assert [row["round"] for row in rows if row["group"]["id"] == "held"] == list(range(first, last))
