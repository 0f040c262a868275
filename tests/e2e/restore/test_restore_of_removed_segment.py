"""A gateway delivers again what it had in a segment that was removed or moved before the restore."""
import json
import shutil
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import problems, restore
from gateway_copies import sums
from gateway_harness import HTTP, Gateway
from gateway_steps import serving
from harness import Json, wait_until
from mqtt_steps import values
from site_steps import apply, campus_of, end, open_gate, put


def with_b(sensors: list[str]) -> Json:
    campus = campus_of({"a": ["x"]})
    campus["segments"].append({**campus_of({"b": sensors})["segments"][0], "relays": ["r-a"]})
    return campus


@pytest.mark.parametrize("backup_has_it", [True, False])
def test_its_readings_count_again(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                  backup_has_it: bool) -> None:
    without = campus_of({"a": ["x"]})
    site = clusters.up(with_b(["y"]) if backup_has_it else without, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2, segment="*")).fully_ready()
    site.run("backup", tmp_path / "backup")
    apply(site, with_b(["y"]))
    put(gateway, y=7)
    wait_until(lambda: sums(site) == [("y", 7)], "the reading")
    apply(site, with_b([]))
    site.campus_file.write_text(json.dumps(without))
    wait_until(lambda: site.run("apply", site.campus_file, check=False).returncode == 0, "the removal")

    restore(site, tmp_path / "backup", loses_disk=False)
    apply(site, without)
    wait_until(lambda: sums(site) == [("y", 7)], "the reading to count again", 60)
    gateway.hand_over()


def test_so_do_those_of_a_segment_that_has_moved_and_has_a_new_key(cleanup: ExitStack, clusters: Clusters,
                                                                   tmp_path: Path) -> None:
    def start(name: str, segments: str) -> Gateway:
        return serving(Gateway(cleanup, machine if name == "one" else site, *HTTP, "--spool", tmp_path / name,
                               name=name, segment=segments)).fully_ready()

    site = clusters.up(with_b(["y"]), "--replicas", 1)
    machine = replace(site, dir=shutil.copytree(site.dir, tmp_path / "machine",
                                                ignore=shutil.ignore_patterns("data", "logs")))
    one = start("one", "*")
    site.run("backup", tmp_path / "backup")
    put(one, y=7)
    end(one)
    start("one", "a")
    two = start("two", "b")
    put(two, y=8)
    wait_until(lambda: values(site, "y") == [7, 8], "the readings")
    two.hand_over()
    site.run("rotate", "b")
    start("two", "b")

    restore(site, tmp_path / "backup", loses_disk=False)
    site.run("apply", site.campus_file)
    wait_until(lambda: values(site, "y") == [7, 8], "both to count again", 60)


def test_rounds_wait_until_a_gateway_that_has_left_is_given_its_new_key(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(with_b(["y"]), "--replicas", 1)
    machine = replace(site, dir=shutil.copytree(site.dir, tmp_path / "machine",
                                                ignore=shutil.ignore_patterns("data", "logs")))
    gateway = serving(Gateway(cleanup, machine, *HTTP, "--spool", tmp_path / "spool", segment="b"))
    site.run("backup", tmp_path / "backup")
    put(gateway, y=7)
    gateway.hand_over()
    site.run("rotate", "b")

    restore(site, tmp_path / "backup", loses_disk=False)
    site.run("apply", site.campus_file)
    gateway.start()
    wait_until(lambda: "left b before its key was replaced" in problems(site), "the status to ask for it")
    gateway.crash()
    shutil.copytree(site.dir / "segments/b", machine.dir / "segments/b", dirs_exist_ok=True)
    gateway.start()
    wait_until(lambda: values(site, "y") == [7], "the reading to count again")


def test_a_gateways_only_segment_stays_until_it_has_delivered_again(cleanup: ExitStack, clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    site = clusters.up(with_b(["y"]), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="b"))
    site.run("backup", tmp_path / "backup")
    put(gateway, y=7)
    gateway.hand_over()
    apply(site, campus_of({"a": ["x"]}))

    restore(site, tmp_path / "backup", loses_disk=False)
    assert "keep the segment" in site.run("apply", site.campus_file, check=False).stderr
    apply(site, with_b(["y"]))
    gateway.start()
    wait_until(lambda: values(site, "y") == [7], "the reading to count again", 60)


@pytest.mark.parametrize("loses_disk, unrecorded", [(False, ""), (True, ""), (True, "23"), (True, "2")])
def test_so_does_one_that_the_backup_lacks(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                           loses_disk: bool, unrecorded: str) -> None:
    without, with_it = campus_of({"a": ["x"]}), campus_of({"a": ["x"], "b": ["y"]})
    site = clusters.up(without, "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    apply(site, with_it)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="b"))
    put(gateway, y=7)
    gateway.hand_over()
    apply(site, without)
    for version in unrecorded:
        (site.dir / "edits" / version).unlink()

    restore(site, tmp_path / "backup", loses_disk)
    assert "keep the segment" in site.run("apply", site.campus_file, check=False).stderr
    apply(site, with_it)
    gateway.start()
    gateway.logged("the collector was restored, and has lost readings")
    if loses_disk:
        open_gate(site)
    wait_until(lambda: values(site, "y") == [7], "the reading to count again", 60)


def test_a_segment_can_be_removed_once_no_gateway_is_missing(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(with_b(["y"]), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    apply(site, campus_of({"a": ["x"]}))
    restore(site, tmp_path / "backup", loses_disk=True)
    assert "keep the segment" in site.run("apply", site.campus_file, check=False).stderr
    open_gate(site)
    site.run("apply", site.campus_file)
