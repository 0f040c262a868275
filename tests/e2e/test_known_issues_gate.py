"""Open faults of a retirement and of the founding of a log."""
import os
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from gateway_harness import readable
from harness import wait_until
from site_steps import campus_of, put
from test_founding import copy_of, init, start_new_machines
from test_gateway_ownership import pair


@pytest.mark.xfail(reason="only the leader that heard the copy wait knows that it survived", strict=False)
def test_a_new_leader_keeps_the_copy_that_is_left(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"]}), "--replicas", 1)
    first, twin = pair(cleanup, site, segment="a")
    first.logged("with a second copy")
    site.fault("kill", "r-a")
    put(first, x=3)
    for gateway in first, twin:
        gateway.process.send_signal(signal.SIGSTOP)
    first.crash()
    twin.crash()
    site.fault("start", "r-a")
    twin.start()
    retire = "retire", "--segment", "a"
    wait_until(lambda: "the copy that is left" in site.run(*retire, "--dry-run").stdout, "a true forecast")
    twin.crash()
    site.fault("kill", "collector-1")
    site.fault("start", "collector-1")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    assert "the copy that is left" in site.run(*retire).stdout
    twin.start()
    wait_until(lambda: readable(site) == 1, "the reading")


@pytest.mark.xfail(reason="the directory does not know of the log that its copy founded", strict=False)
def test_an_install_on_replaced_machines_founds_no_second_log(
        clusters: Clusters, machines: Machines, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "ssh").write_text("#!/bin/sh\ncat > /dev/null; echo started\n")
    (tmp_path / "ssh").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    site = init(clusters, 1)
    copy = copy_of(site)
    start_new_machines(site, machines)
    wait_until(lambda: copy.run("found", check=False).returncode == 0, "the founding")
    start_new_machines(site, machines)
    wait_until(lambda: "no replica holds a log" in site.run("status", check=False).stdout, "an empty replica")
    site.run("install", check=False)
    assert site.status()["replica"]["term"] == 0
