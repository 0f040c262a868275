"""Spools that are old copies, or whose keys have gone."""
import base64
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from gateway_harness import HTTP, Gateway
from site_steps import apply, campus_of, end, put
from test_moved_gateway import entries
from test_rotation_after_moves import with_stopped_gateway


@pytest.mark.xfail(reason="after a restore a successor's word ends a lease as a goodbye does", strict=False)
def test_an_old_copy_of_a_spool_stops_its_gateway_after_a_restore(cleanup: ExitStack, clusters: Clusters,
                                                                  tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    spool = tmp_path / "spool"
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, segment="s").ready()
    put(gateway, x=1)
    end(gateway)
    shutil.copytree(spool, tmp_path / "old")
    gateway.start()
    apply(site, campus_of({"s": ["x", "y"]}))
    gateway.logged("granted 2 sensors")
    end(gateway)
    site.run("backup", tmp_path / "backup")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "backup")
    site.fault("start", "collector-1")
    shutil.copytree(tmp_path / "old", spool, dirs_exist_ok=True)
    gateway.start()
    assert gateway.process.wait(8) == 1


@pytest.mark.xfail(reason="the directory cannot know whether a bundle was installed by hand", strict=False)
def test_a_move_before_a_rotation_is_installed_strands_no_spool(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    site.run("rotate", "b")
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    key, files = "segments/b/key.pem", json.loads((site.dir / "bundles/one.bundle").read_text())["files"]
    assert base64.b64decode(files.get(key, "")) == (site.dir / key).read_bytes()
