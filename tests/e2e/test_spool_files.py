"""Files of a spool that are damaged, lost or put back by hand."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import HTTP, Gateway, readable
from harness import wait_until
from site_steps import apply, campus_of, end, put


def harm(spool: Path, how: str) -> None:
    records = max((spool / "journal").glob("*.records"))
    content = bytearray(records.read_bytes().rstrip(b"\0"))
    if how == "a flipped bit":
        content[len(content) // 2] ^= 1
        records.write_bytes(content)
    elif how == "half of the records":
        records.write_bytes(content[:len(content) // 2])
    elif how == "empty files":
        for file in (spool / "journal").iterdir():
            file.write_bytes(b"")
    elif how == "no journal":
        shutil.rmtree(spool / "journal")
    else:
        {"no records": records, "no host": spool / "host"}[how].unlink()


@pytest.mark.parametrize("how", ["a flipped bit", "half of the records", "empty files", "no journal",
                                 "no records", "no host"])
def test_a_damaged_sole_spool_stops_its_gateway(clusters: Clusters, cleanup: ExitStack, tmp_path: Path,
                                                how: str) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    spool = tmp_path / "spool"
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, segment="s").ready()
    put(gateway, x=1)
    gateway.crash()
    harm(spool, how)
    for _ in range(2):
        gateway.start()
        assert gateway.process.wait(30) == 1
        gateway.logged("is damaged|is older than")
        assert "serving" not in gateway.log_file.read_text()


def test_an_old_copy_of_a_spool_stops_its_gateway(cleanup: ExitStack, clusters: Clusters,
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
    shutil.copytree(tmp_path / "old", spool, dirs_exist_ok=True)
    gateway.start()
    assert gateway.process.wait(30) == 1
    gateway.logged("is older than what the collector has had")
    assert not (spool / "undelivered.csv").exists()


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


def test_a_spool_gives_nothing_to_another_deployment(cleanup: ExitStack, clusters: Clusters,
                                                     tmp_path: Path) -> None:
    own, other = (clusters.up(campus_of({"s": [sensor]}), "--replicas", 1) for sensor in "xy")
    options = *HTTP, "--spool", tmp_path / "spool"
    gateway = Gateway(cleanup, own, *options, segment="s").ready()
    own.fault("kill", "r-s")
    put(gateway, x=1)
    gateway.crash()
    stray = Gateway(cleanup, other, *options, name="stray", segment="s")
    wait_until(lambda: stray.process.poll() or "serving" in stray.log_file.read_text(), "its choice")
    assert stray.process.poll() == 1
    own.fault("start", "r-s")
    gateway.start()
    wait_until(lambda: readable(own) == 1, "the spooled reading")
    assert readable(other) == 0
