"""Gateways on machines of their own, through restores and moves of segments."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_copies import copy_of, sums
from gateway_harness import HTTP, QUICK, Gateway, final_below, now_ms, readable
from gateway_steps import serving
from harness import Json, wait_until
from site_steps import apply, await_round, campus_of, end, final_rows, pause, put


def test_a_remote_gateway_follows_edits_after_a_restore(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, copy_of(site, tmp_path / "machine"), *HTTP, *QUICK, segment="a"))
    site.run("backup", tmp_path / "backup")
    for names in ["y", "y1"], ["y", "y1", "y2"], ["y", "y1", "y2", "y3"]:
        apply(site, campus_of({"a": ["x"], "b": names}))
    gateway.logged("version 4")
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    site.run("apply", site.campus_file)
    campus = campus_of({"a": ["x", "new"], "b": names})
    campus["segments"][0]["sensors"][0]["scale"] = 0.1
    apply(site, campus)
    wait_until(lambda: gateway.write("new value=7") == 204, "the gateway to follow the edit")
    put(gateway, x=215)
    wait_until(lambda: sums(site) == [("new", 7), ("x", 21.5)], "both readings")


def test_a_gateway_that_awaits_a_segment_keeps_its_own(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    giver = serving(Gateway(cleanup, site, *HTTP, name="giver", segment="a"))
    spool = ("--spool", tmp_path / "spool")
    serving(Gateway(cleanup, site, *HTTP, *spool, segment="b")).crash()
    receiver = Gateway(cleanup, site, *HTTP, *spool, segment="*")
    receiver.logged("standing by")
    wait_until(lambda: receiver.write("y value=3") == 204, "its own segment to be served", 60)
    giver.hand_over()
    put(receiver, x=4)
    wait_until(lambda: sums(site) == [("x", 4), ("y", 3)], "both readings")
    assert "yielding" not in receiver.log_file.read_text()


def test_the_repeats_of_a_backup_join_the_extremes_and_can_be_replaced(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"bus1": ["hot", "late"]}, metric={"hold_s": 900, "extremes": True})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 300))
    put(gateway, hot=90, late=10)
    first = await_round(site, 2)
    stamp = now_ms()
    last = await_round(site, 30) - 20
    wait_until(lambda: any(row["count"] for row in site.results("--from", last)), "the repeats")
    site.run("backup", tmp_path / "backup")
    for _ in range(2):  # The second start reads a snapshot.
        await_round(site, 15)
        gateway.crash()
        gateway.start()
        serving(gateway)
    await_round(site, 15)
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    gateway.logged("was restored")
    assert serving(gateway).write(f"late value=20 {stamp}") == 204
    gateway.hand_over()
    wait_until(lambda: final_below(site) >= last, "the roll call to end", 90)
    assert {row["max"] for row in final_rows(site, first, last, "--tag", "id=hot")} == {"90.00"}
    assert {row["sum"] for row in final_rows(site, first + 5, last, "--tag", "id=late")} == {"20.00"}


def test_the_repeats_of_a_backup_join_the_extremes_after_a_clean_stop_with_a_short_lateness(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"bus1": ["hot", "late"]}, metric={"hold_s": 900, "extremes": True})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 12))
    put(gateway, hot=90, late=10)
    first = await_round(site, 2)
    stamp = now_ms()
    last = await_round(site, 30) - 20
    site.run("backup", tmp_path / "backup")
    await_round(site, 15)
    end(gateway)
    gateway.start()
    serving(gateway)
    await_round(site, 15)
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    gateway.logged("was restored")
    answer = serving(gateway).write(f"late value=20 {stamp}")
    wait_until(lambda: final_below(site) >= last, "the roll call to end", 90)
    assert {row["max"] for row in final_rows(site, first, last, "--tag", "id=hot")} == {"90.00"}
    sums = {row["sum"] for row in final_rows(site, first + 5, last, "--tag", "id=late")}
    assert answer != 204 or sums == {"20.00"}


def scaled(scale: float) -> Json:
    campus = campus_of({"a": ["x"]})
    campus["segments"][0]["sensors"][0]["scale"] = scale
    return campus


def test_a_remote_gateway_keeps_a_scale_that_the_backup_lacks(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(scaled(1), "--replicas", 1)
    gateway = serving(Gateway(cleanup, copy_of(site, tmp_path / "machine"), *HTTP, *QUICK, segment="a"))
    site.run("backup", tmp_path / "backup")
    apply(site, scaled(0.1))
    gateway.logged("version 2")
    gateway.crash()
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    # At its start it asks the collector, since its directory has another campus than its spool.
    gateway.start()
    pause(5)
    wait_until(lambda: gateway.write(f"x value=50 {now_ms()}") == 204, "the roll call to end", 60)
    assert wait_until(lambda: sums(site), "the reading") == [("x", 5)]


def test_a_remote_gateway_follows_an_old_directory_once_that_is_installed(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(scaled(1), "--replicas", 1)
    machine = copy_of(site, tmp_path / "machine")
    gateway = serving(Gateway(cleanup, machine, *HTTP, *QUICK, segment="a"))
    site.run("backup", tmp_path / "backup")
    old_campus = (site.dir / "campus.numbered").read_bytes()
    for scale in 2, 3:
        apply(site, scaled(scale))
    gateway.logged("version 3")
    site.down()
    site.run("restore", tmp_path / "backup")
    (site.dir / "campus.numbered").write_bytes(old_campus)
    site.campus_file.write_text(json.dumps(scaled(1)))
    site.up()
    apply(site, scaled(0.1))
    seen = gateway.log_file.read_text().count("version 2")
    shutil.copyfile(site.dir / "campus.numbered", machine.dir / "new")
    (machine.dir / "new").replace(machine.dir / "campus.numbered")
    wait_until(lambda: gateway.log_file.read_text().count("version 2") > seen, "the gateway to follow")
    put(gateway, x=215)
    assert wait_until(lambda: sums(site), "the reading") == [("x", 21.5)]


def test_a_timely_reading_counts_after_its_lease_was_lost(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a"))
    await_round(site, 10)
    empty_ms = now_ms()
    filled_ms = empty_ms - 200
    assert gateway.write(f"y value=3 {filled_ms}") == 204
    await_round(site, 5)
    put(gateway, x=1)
    wait_until(lambda: readable(site) == 2, "both readings")
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"a": ["x", "y", "z"]}))
    gateway.logged("granted 3 sensors")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    gateway.logged("once it has the newest campus")
    site.run("apply", site.campus_file)
    put(gateway, x=5)
    assert gateway.write(f"y value=4 {filled_ms}") == 400
    assert gateway.write(f"y value=2 {empty_ms}") == 204
    wait_until(lambda: sums(site) == [("x", 1), ("x", 5), ("y", 2), ("y", 3)], "each reading once", 60)
