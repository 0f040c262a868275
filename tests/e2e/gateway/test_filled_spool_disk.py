"""Another program fills a gateway's disk to the last byte."""
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, free_port, now_ms
from harness import wait_until
from mqtt_steps import values
from site_steps import campus_of, put


def small_disk(cleanup: ExitStack, tmp_path: Path) -> Path:
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", disk]).returncode:
        pytest.skip("a small disk needs the right to mount a tmpfs")
    cleanup.callback(lambda: subprocess.run(["umount", "-l", disk]))
    return disk


def fill(disk: Path) -> None:
    with suppress(OSError):
        (disk / "filler").write_bytes(bytes(48 << 20))


def test_senders_wait_until_there_is_room(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    disk = small_disk(cleanup, tmp_path)
    site = clusters.up(campus_of({"s": ["before", "during", "then", "after"]}, 25), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 2, "--spool", disk / "spool", segment="s")
    put(gateway, before=1)
    logged = len(gateway.log_file.read_text())
    fill(disk)
    wait_until(lambda: gateway.process.poll() or "confirming" in gateway.log_file.read_text()[logged:],
               "its own records to outgrow their page")
    assert gateway.process.poll() is None
    assert gateway.write(f"during value=1 {now_ms()}") == 503
    (disk / "filler").unlink()
    put(gateway, then=1)
    gateway.crash()
    gateway.start()
    put(gateway, after=1)
    wait_until(lambda: all(values(site, name) for name in ("before", "then", "after")), "all readings")


def test_a_gateway_changes_its_address_meanwhile(cleanup: ExitStack, clusters: Clusters,
                                                 tmp_path: Path) -> None:
    disk = small_disk(cleanup, tmp_path)
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--spool", disk / "spool", segment="s").ready()
    gateway.crash()
    fill(disk)
    gateway.command += ["--copy-address", f"127.0.0.1:{free_port()}"]
    gateway.start()
    wait_until(lambda: gateway.process.poll() or "listening" in gateway.log_file.read_text(), "its start")
    assert gateway.process.poll() is None
    (disk / "filler").unlink()
    put(gateway, x=1)


def test_a_retired_gateway_waits_for_room_to_begin_anew(cleanup: ExitStack, clusters: Clusters,
                                                        tmp_path: Path) -> None:
    disk = small_disk(cleanup, tmp_path)
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, "--spool", disk / "spool", segment="s").ready()
    gateway.crash()
    site.run("retire", "--segment", "s")
    fill(disk)
    gateway.start()
    wait_until(lambda: gateway.process.poll() or "is full" in gateway.log_file.read_text(), "its refusal")
    assert gateway.process.poll() is None
    (disk / "filler").unlink()
    put(gateway, x=1)
