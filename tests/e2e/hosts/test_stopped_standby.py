"""A standby is stopped just as it is needed."""
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, readable, round_at
from harness import Cluster, wait_until
from site_steps import await_round, campus_of, end, final_rows, pause, present, put

OPTIONS = (*HTTP, "--lateness", 10)


def pair_with_open_rounds(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> tuple[Gateway, Gateway, int]:
    """Also returns a time whose round has ended and is still open."""
    gateway = Gateway(cleanup, site, *OPTIONS, segment="*").fully_ready()
    standby = Gateway(cleanup, site, *OPTIONS, "--spool", tmp_path / "standby", segment="*", name="standby")
    standby.logged("standing by, as the second copy")
    late_ms = now_ms()
    await_round(site, 5)
    return gateway, standby, late_ms


def expect_each_success_once(site: Cluster, standby: Gateway, late_ms: int) -> None:
    """The late round is still open only if the standby had taken over before it stopped."""
    standby.start()
    standby.fully_ready().logged("serving")
    answer = standby.write(f"y value=10 {late_ms}")
    assert answer in (204, 400)
    put(standby, y=100)
    rows = final_rows(site, 0, present(site) + 31)
    assert sum(float(row["sum"]) for row in rows) == (112 if answer == 204 else 102)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP])
def test_a_gateway_whose_standby_does_not_answer_delivers_and_seals_before_it_leaves(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path, how: signal.Signals
) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway, standby, late_ms = pair_with_open_rounds(cleanup, site, tmp_path)
    assert gateway.write(f"x value=1 {late_ms}") == 204
    standby.process.send_signal(how)
    if how != signal.SIGSTOP:
        standby.process.wait(30)
    gateway.hand_over()
    wait_until(lambda: final_below(site) > round_at(site, late_ms), "the round to be final")
    assert readable(site) == 1


def test_a_standby_that_is_restarted_within_a_handover_loses_nothing(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway, standby, late_ms = pair_with_open_rounds(cleanup, site, tmp_path)
    put(gateway, y=1)
    assert gateway.write(f"x value=1 {now_ms() + 3000}") == 204
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("handing over")
    end(standby)
    assert gateway.process.wait(30) == 0
    expect_each_success_once(site, standby, late_ms)


def test_a_standby_that_stops_as_it_is_needed_loses_nothing_though_a_relay_is_silent(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway, standby, late_ms = pair_with_open_rounds(cleanup, site, tmp_path)
    put(gateway, y=1)
    assert gateway.write(f"x value=1 {now_ms() + 3000}") == 204
    site.fault("pause", "r-a")
    standby.process.terminate()
    pause(0.1)
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("handing over")
    site.fault("resume", "r-a")
    assert standby.process.wait(30) == gateway.process.wait(30) == 0
    expect_each_success_once(site, standby, late_ms)


def test_a_gateway_whose_standby_is_lost_stays_until_it_has_delivered(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway, standby, _ = pair_with_open_rounds(cleanup, site, tmp_path)
    site.fault("pause", "r-s")
    put(gateway, x=1)
    standby.crash()
    gateway.process.send_signal(signal.SIGUSR1)
    pause(8)
    assert gateway.process.poll() is None
    site.fault("resume", "r-s")
    assert gateway.process.wait(30) == 0
    wait_until(lambda: readable(site) == 1, "the reading")
