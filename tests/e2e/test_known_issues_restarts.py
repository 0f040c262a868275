"""Open faults of sources that start again from what they had stored."""
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from grove_client import Sender, Verdict
from site_steps import apply, await_round, campus_of, end, put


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


@pytest.mark.xfail(reason="it withdraws from all segments while one has a rival", strict=False)
def test_a_standby_that_is_restarted_within_a_handover_has_the_open_rounds(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="*").ready()
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "standby", segment="*", name="standby")
    standby.logged("s: standing by")
    standby.logged("t: standing by")
    late_ms = now_ms()
    await_round(site, 5)
    put(gateway, y=1)
    assert gateway.write(f"x value=1 {now_ms() + 4000}") == 204  # It keeps that segment from leaving.
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("t: every reading is delivered")
    end(standby)
    standby.start()
    standby.logged("serving")
    assert standby.write(f"y value=2 {late_ms}") == 204
