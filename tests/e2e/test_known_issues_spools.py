"""Spools whose keys have gone, and a standby that withdraws too late."""
import base64
import json
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import apply, await_round, campus_of, pause, put
from test_moved_gateway import entries
from test_rotation_after_moves import with_stopped_gateway


@pytest.mark.xfail(reason="the directory cannot know whether a bundle was installed by hand", strict=False)
def test_a_move_before_a_rotation_is_installed_strands_no_spool(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    site.run("rotate", "b")
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    key, files = "segments/b/key.pem", json.loads((site.dir / "bundles/one.bundle").read_text())["files"]
    assert base64.b64decode(files.get(key, "")) == (site.dir / key).read_bytes()


@pytest.mark.xfail(reason="the other segments' answers age while one is awaited", strict=False)
def test_a_stopped_standby_keeps_a_bequest_that_comes_while_it_awaits_an_answer(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="*").ready()
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "standby", segment="*", name="standby")
    standby.logged("a: standing by")
    standby.logged("b: standing by")
    late_ms = now_ms()
    await_round(site, 5)
    put(gateway, y=1)
    assert gateway.write(f"x value=1 {now_ms() + 3000}") == 204
    site.fault("pause", "r-a")
    standby.process.terminate()
    pause(0.1)
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("b: every reading is delivered")
    site.fault("resume", "r-a")
    assert standby.process.wait(30) == gateway.process.wait(30) == 0
    standby.start()
    standby.logged("serving")
    assert standby.write(f"y value=2 {late_ms}") == 204
