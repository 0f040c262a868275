"""An edit or a retirement whose command has failed, or was interrupted, does not take effect later."""
import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, readable
from gateway_steps import serving
from harness import GROVE, Cluster, wait_until
from replica_checks import wait_for_trouble
from site_steps import apply, campus_of, pause, put


def fill(site: Cluster, disk: Path) -> None:
    with pytest.raises(OSError):
        (disk / "filler").write_bytes(bytes(32 << 20))
    wait_for_trouble(site, "collector-1", "disk is full")


def begin(cleanup: ExitStack, site: Cluster, *arguments: str) -> subprocess.Popen[str]:
    command = [str(GROVE), *arguments, "--dir", str(site.dir)]
    process = cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
    cleanup.callback(process.kill)
    return process


def test_an_edit_that_failed_on_a_full_disk_is_not_made_later(small_disk: Path, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1, "--data-root", small_disk)
    site.send([(0, "x", 1)])
    fill(site, small_disk)
    site.campus_file.write_text(json.dumps(campus_of({"a": ["x", "y"]})))
    assert site.run("apply", site.campus_file, check=False).returncode == 1
    (small_disk / "filler").unlink()
    assert set(site.send([(1, "x", 1)]).values()) == {"saved"}
    assert site.status()["campus"]["version"] == 1
    apply(site, campus_of({"a": ["x", "y"]}))


def test_a_retirement_that_waits_for_room_spares_a_gateway_that_returns(
    cleanup: ExitStack, small_disk: Path, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1, "--data-root", small_disk)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="a"))
    fill(site, small_disk)
    put(gateway, x=5)
    gateway.crash()
    retire = begin(cleanup, site, "retire", "--segment", "a")
    pause(12)  # It has stopped listening.
    gateway.start()
    assert retire.wait() == 1
    (small_disk / "filler").unlink()
    wait_until(lambda: readable(site) == 1, "the reading")
    assert "the lease was ended" not in gateway.log_file.read_text()


def test_an_interrupted_retirement_retires_nobody(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    serving(Gateway(cleanup, site, *HTTP, segment="a")).crash()
    retire = begin(cleanup, site, "retire", "--segment", "a")
    pause(2)
    retire.terminate()
    retire.wait()
    pause(10)
    assert site.status()["sensors"]["expected"] == 1
