"""After a restore, rounds wait for gateways that the backup knows nothing of."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import problems, restore
from gateway_harness import HTTP, Gateway, final_below, free_port, now_ms, readable
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from site_steps import (apply, await_round, await_unheard, campus_of, end, open_gate, present, put,
                        retire_unheard)


@pytest.mark.parametrize("loses_disk", [False, True])
def test_the_status_names_the_wait_for_a_gateway_that_began_after_the_backup(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, loses_disk: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    put(gateway, x=1)
    wait_until(lambda: readable(site) == 1, "the reading")
    gateway.crash()
    restore(site, tmp_path / "backup", loses_disk)
    advice = "`grove retire --unheard`" if loses_disk else "`grove retire --segment s`"
    wait_until(lambda: advice in problems(site), "the advice")
    assert "has not reported since the restore" in site.run(*advice.strip("`").split()[1:]).stdout
    wait_until(lambda: "Since a restore" not in problems(site), "the wait to end")


def test_no_round_waits_for_a_gateway_that_was_retired_after_the_backup(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    site.run("backup", tmp_path / "backup")
    gateway.crash()
    site.run("retire", "--segment", "a")
    restore(site, tmp_path / "backup", loses_disk=False)
    wait_until(lambda: site.status()["sensors"]["expected"] == 0, "the retirement to hold")


def test_no_sender_gets_a_sensor_before_a_person_has_opened_the_gate(clusters: Clusters,
                                                                     tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"], "idle": ["y"]}), "--replicas", 1)
    site.run("retire", "y")
    site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup", loses_disk=True)
    assert site.send([(0, "x", 1)]) == {(0, "x"): "refused:held"}
    wait_until(lambda: "wait for 2 sensors" in problems(site), "the status to name them")
    assert final_below(site) == 0
    open_gate(site)
    assert site.send([(0, "x", 1)]) == {(0, "x"): "saved"}
    wait_until(lambda: final_below(site) == 1, "the round to be final")


@pytest.mark.parametrize("successor", ["gateway", "sender"])
def test_rounds_wait_for_a_gateway_that_came_and_left_after_the_backup(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, successor: str) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    first = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    put(first, x=1)
    first.hand_over()
    if successor == "gateway":
        twin = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin", segment="s"))
    restore(site, tmp_path / "backup", loses_disk=True)
    if successor == "gateway":
        put(twin, x=2)
        wait_until(lambda: "A gateway has reported" in problems(site), "the successor")
    else:
        site.send([(present(site), "x", 2)])
    assert final_below(site) == 0 and "Since a restore" in problems(site)
    first.start()
    first.logged("listening on")
    wait_until(lambda: "A gateway has reported" in problems(site), "a gateway")
    open_gate(site)
    wait_until(lambda: values(site, "x") == [1, 2][:1 + (successor == "gateway")], "every reading", 60)


def test_a_gateway_that_waits_at_the_gate_is_not_taken_for_lost(cleanup: ExitStack, clusters: Clusters,
                                                                tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"], "lost": ["y"]}), "--replicas", 1)
    gateways = [serving(Gateway(cleanup, site, *HTTP, name=name, segment=name)) for name in ("s", "lost")]
    end(gateways[0])
    await_round(site, 30)
    site.run("backup", tmp_path / "backup")
    gateways[1].crash()
    restore(site, tmp_path / "backup", loses_disk=True)
    gateways[0].start()
    await_unheard(site)
    wait_until(lambda: "the gateway of lost, absent" in problems(site), "the other to be missed", 90)
    assert "the gateway of s," not in problems(site)


@pytest.mark.parametrize("lost_disks", [[False], [True, False]])
def test_a_host_that_has_joined_its_successor_sends_its_former_journal_again(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, lost_disks: list[bool]) -> None:
    def has_both() -> bool:
        if any(lost_disks):
            retire_unheard(site)
        return values(site, "x") == [1, 2]

    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    site.run("backup", tmp_path / "backup")
    put(first, x=1)
    first.hand_over()
    twin = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin", segment="s"))
    first.start()
    first.logged("as the second copy")
    put(twin, x=2)
    for loses_disk in lost_disks:
        restore(site, tmp_path / "backup", loses_disk)
        wait_until(has_both, "both readings", 60)


def test_a_restore_of_the_wrong_backup_forgets_no_gateway(cleanup: ExitStack, clusters: Clusters,
                                                          tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "monday")
    site.send([(present(site), "x", 1)])
    site.run("backup", tmp_path / "tuesday")
    serving(Gateway(cleanup, site, *HTTP, segment="s")).crash()
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "monday")
    site.run("restore", tmp_path / "tuesday")
    site.fault("start", "collector-1")
    wait_until(lambda: "a gateway that served s after" in site.run("status", check=False).stdout, "the wait")


def test_two_members_that_restart_across_a_restore_need_no_spare(cleanup: ExitStack, clusters: Clusters,
                                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    hosts = []
    for name, role in ("first", "serving"), ("second", "as the second copy"), ("third", "as a spare"):
        address = f"127.0.0.1:{free_port()}"
        hosts.append(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / name, "--copy-address", address,
                             name=name, segment="s"))
        hosts[-1].logged(role)
    for name in "first", "second":
        wait_until(lambda: address.encode() in (tmp_path / name / "host").read_bytes(), "the spare's entry")
    site.run("backup", tmp_path / "backup")
    put(hosts[0], x=1)
    for gateway in reversed(hosts):
        gateway.crash()
    restore(site, tmp_path / "backup", loses_disk=False)
    for gateway in hosts[:2]:
        gateway.start()
    wait_until(lambda: readable(site) == 1, "the reading")


def test_an_earlier_edit_ends_no_wait_for_a_new_segments_gateway(cleanup: ExitStack, clusters: Clusters,
                                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"a": ["x"]}, grace_s=50))
    apply(site, campus_of({"a": ["x"], "b": ["y"]}))
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="b"))
    put(gateway, y=7)
    gateway.crash()
    restore(site, tmp_path / "backup", loses_disk=False)
    site.run("apply", site.campus_file)
    wait_until(lambda: "a gateway that served b" in problems(site), "the status to name it")
    gateway.start()
    wait_until(lambda: values(site, "y") == [7], "the reading to count again")


def test_a_retirement_says_that_it_spares_a_later_gateway(cleanup: ExitStack, clusters: Clusters,
                                                          tmp_path: Path) -> None:
    def start(name: str) -> Gateway:
        return serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / name, name=name, segment="s"))

    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    start("first").hand_over()
    later = start("later")
    put(later, x=1)
    wait_until(lambda: values(site, "x") == [1], "the reading")
    restore(site, tmp_path / "backup", loses_disk=False)
    later.logged("They are sent again")
    later.crash()
    assert "run this command again" in site.run("retire", "--segment", "s").stdout
    assert "run this command again" not in site.run("retire", "--segment", "s").stdout
    new = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "new", name="new", segment="s")
    new.logged("until it has heard the other gateways|granted")


def test_a_sensor_that_is_added_while_a_restore_waits_loses_no_reading(cleanup: ExitStack, clusters: Clusters,
                                                                       tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"], "away": ["y", "moved"]}), "--replicas", 1)
    gateway, away = (serving(Gateway(cleanup, site, *HTTP, name=name, segment=name))
                     for name in ("s", "away"))
    site.run("backup", tmp_path / "backup")
    end(away)
    restore(site, tmp_path / "backup", loses_disk=False)
    apply(site, campus_of({"s": ["x", "moved", "new"], "away": ["y"]}))
    gateway.logged("version 2")
    await_round(site, 2)
    # A writer sends nothing again that got 400.
    gateway.write(*(f"{name} value=1 {now_ms()}" for name in ("x", "moved", "new")))
    away.start()
    wait_until(lambda: [values(site, name) for name in ("x", "moved", "new")] == [[1]] * 3, "all three", 60)
