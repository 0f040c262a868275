"""A standby is stopped just as it is needed."""
import signal
from contextlib import ExitStack
from pathlib import Path

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import Cluster, wait_until
from site_steps import await_round, campus_of, end, pause, put


def pair_with_open_rounds(cleanup: ExitStack, site: Cluster, tmp_path: Path) -> tuple[Gateway, Gateway, int]:
    """Also returns a time whose round has ended and is still open."""
    gateway = Gateway(cleanup, site, *HTTP, segment="*").fully_ready()
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "standby", segment="*", name="standby")
    standby.logged("standing by")
    late_ms = now_ms()
    await_round(site, 5)
    return gateway, standby, late_ms


def test_a_standby_that_is_restarted_just_after_a_handover_has_the_open_rounds(
    clusters: Clusters, cleanup: ExitStack, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway, standby, late_ms = pair_with_open_rounds(cleanup, site, tmp_path)
    put(gateway, x=1, y=1)
    wait_until(lambda: readable(site) == 2, "the readings")
    standby.process.send_signal(signal.SIGSTOP)
    gateway.hand_over()
    standby.process.terminate()
    standby.process.send_signal(signal.SIGCONT)
    assert standby.process.wait(30) == 0
    standby.start()
    standby.logged("serving")
    assert standby.write(f"x value=2 {late_ms}", f"y value=2 {late_ms}") == 204


def test_a_standby_that_is_restarted_within_a_handover_has_the_open_rounds(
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
    standby.start()
    standby.logged("serving")
    assert standby.write(f"x value=2 {late_ms}", f"y value=2 {late_ms}") == 204


def test_a_stopped_standby_keeps_the_open_rounds_though_a_relay_is_silent(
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
    standby.start()
    standby.logged("serving")
    assert standby.write(f"y value=2 {late_ms}") == 204


def test_a_handover_to_a_standby_that_is_lost_leaves_the_readings_with_the_first_host(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "standby", segment="s", name="standby")
    standby.logged("standing by, as the second copy")
    site.fault("pause", "r-s")
    put(gateway, x=1)
    standby.process.send_signal(signal.SIGSTOP)
    gateway.hand_over()
    standby.crash()
    site.fault("resume", "r-s")
    gateway.start()
    wait_until(lambda: "copy that is left" in site.run("retire", "--segment", "s", "--dry-run").stdout,
               "the first host")
    assert "copy that is left" in site.run("retire", "--segment", "s").stdout
    wait_until(lambda: readable(site) == 1, "the reading")
    assert gateway.write(f"x value=2 {now_ms()}") == 204
