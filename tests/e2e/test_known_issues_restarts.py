"""Open faults of sources that start again from what they had stored."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from grove_client import Sender, Verdict
from site_steps import apply, campus_of, end, put


@pytest.mark.xfail(reason="a refusal is only in memory until the collector is reached", strict=False)
def test_a_row_that_was_overloaded_does_not_count_after_a_restart(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = Sender(site.dir, ["x"], token=77, max_buffer_bytes=1)
    site.fault("pause", "collector-1")
    receipts = [first.send(number, [number], block=False) for number in range(3)]
    first.abandon()
    site.fault("resume", "collector-1")
    assert receipts[2].verdicts["x"] == Verdict.OVERLOADED
    with Sender(site.dir, ["x"], token=77, token_was_granted=True) as second:
        again = [second.send(number, [number]).wait(30).verdicts["x"] for number in range(3)]
    assert again[2] != Verdict.SAVED


@pytest.mark.xfail(reason="it looks like the spool of a retired gateway", strict=False)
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
    assert gateway.process.wait(8) == 1
