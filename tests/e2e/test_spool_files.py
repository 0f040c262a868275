"""Files of a spool that are put back by hand."""
import shutil
from contextlib import ExitStack
from pathlib import Path

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import wait_until
from site_steps import apply, campus_of, end, put


def test_an_older_cells_file_is_noticed(clusters: Clusters, cleanup: ExitStack, tmp_path: Path) -> None:
    campus = campus_of({"s": ["x", "y"]})
    campus["segments"][0]["sensors"][1]["hold_s"] = 0.05
    site = clusters.up(campus, "--replicas", 1)
    spool = tmp_path / "spool"
    gateway = Gateway(cleanup, site, *HTTP, "--spool", spool, segment="s").ready()
    shutil.copy(spool / "cells", tmp_path / "older")
    line = f"x value=1 {now_ms()}"
    wait_until(lambda: gateway.write(line) == 204, "the first write")
    wait_until(lambda: readable(site) == 1, "the reading")
    first_file = (spool / "spool").stat().st_ino
    filler = [f"y value=1 {now_ms()}"] * 100_000
    wait_until(lambda: gateway.write(*filler) and (spool / "spool").stat().st_ino != first_file, "a rewrite")
    gateway.crash()
    shutil.copy(tmp_path / "older", spool / "cells")
    gateway.start()
    assert gateway.process.wait(30) == 1
    assert "from different times" in gateway.log_file.read_text()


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
    gateway.logged("it is an old copy")
    assert not (spool / "undelivered.csv").exists()
