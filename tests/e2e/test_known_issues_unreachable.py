"""Open faults of a gateway that cannot reach the API."""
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
from site_steps import apply, campus_of, put
from test_gateway_ownership import serving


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
