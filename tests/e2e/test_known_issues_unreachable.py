"""Open faults of a gateway that cannot reach the API, or one of its relays."""
import json
import shutil
import socket
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway, now_ms
from harness import wait_until
from site_steps import apply, await_round, campus_of, pause, put
from test_gateway_ownership import serving
from test_mqtt_sessions import values
from test_restore_gate import restore


@pytest.mark.xfail(reason="edits come only by the API", strict=False)
def test_a_gateway_without_the_api_follows_an_edit(cleanup: ExitStack, clusters: Clusters,
                                                   tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    walled = replace(site, dir=site.dir.with_name("walled"))
    shutil.copytree(site.dir, walled.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    closed = cleanup.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    deployment = json.loads((site.dir / "deployment.json").read_text())
    deployment["api"][0]["port"] = closed.getsockname()[1]
    (walled.dir / "deployment.json").write_text(json.dumps(deployment))
    gateway = serving(Gateway(cleanup, walled, *HTTP, *QUICK, "--spool", tmp_path / "spool", segment="s"))
    put(gateway, x=1)
    apply(site, campus_of({"s": ["x", "new"]}))
    wait_until(lambda: gateway.write(f"new value=1 {now_ms()}") == 204, "the edit", 20)


@pytest.mark.xfail(reason="only the segments that report within the roll call are awaited", strict=False)
def test_a_restore_gets_back_a_retired_gateways_segment_whose_relay_is_late(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="*")).fully_ready()
    site.run("backup", tmp_path / "backup")
    await_round(site, 2)
    put(gateway, x=7, y=8)
    wait_until(lambda: values(site, "x") and values(site, "y"), "their delivery")
    gateway.crash()
    site.run("retire", "--segment", "a", "--segment", "b")
    site.fault("kill", "r-b")
    restore(site, tmp_path / "backup", False)
    gateway.start()
    pause(45)
    site.fault("start", "r-b")
    wait_until(lambda: values(site, "x") == [7], "the timely segment's reading")
    wait_until(lambda: values(site, "y") == [8], "the late segment's reading", 15)
