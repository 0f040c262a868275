"""Open faults of held values and of the gateway's clocks."""
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms
from harness import wait_until
from site_steps import apply, await_round, campus_of, final_rows, pause, present, put
from test_clocks import share_a_clock, with_clock


def serving(gateway: Gateway) -> Gateway:
    wait_until(lambda: gateway.request("/ready")[0] == 200, "the gateway to serve")
    return gateway


def end(gateway: Gateway) -> None:
    gateway.process.terminate()
    try:
        gateway.process.wait(30)
    except subprocess.TimeoutExpired:
        gateway.crash()


@pytest.mark.xfail(reason="a gateway that restarted since a backup cannot tell its repeats", strict=False)
def test_the_repeats_of_a_backup_join_the_extremes_and_can_be_replaced(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"bus1": ["hot", "late"]}, metric={"hold_s": 900, "extremes": True})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 12))
    put(gateway, hot=90, late=10)
    first = await_round(site, 2)
    stamp = now_ms()
    last = await_round(site, 30) - 20
    site.run("backup", tmp_path / "backup")
    await_round(site, 15)
    end(gateway)
    gateway.start()
    serving(gateway)
    await_round(site, 15)
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    gateway.logged("was restored, and has lost")
    answer = serving(gateway).write(f"late value=20 {stamp}")
    assert {row["max"] for row in final_rows(site, first, last, "--tag", "id=hot")} == {"90.00"}
    sums = {row["sum"] for row in final_rows(site, first + 5, last, "--tag", "id=late")}
    assert answer != 204 or sums == {"20.00"}


@pytest.mark.xfail(reason="an edit waits for a reading of a future round", strict=False)
def test_a_reading_from_a_wrong_clock_blocks_no_edit(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    clock = tmp_path / "clock"
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 3, prefix=with_clock(clock, "+0")))
    end(gateway)
    site.run("fault", "kill", "r-bus1")
    clock.write_text("+3600")
    gateway.start()
    assert serving(gateway).write("x value=50") == 204
    clock.write_text("+0")
    site.run("start", "r-bus1")
    gateway.logged("granted")
    await_round(site, 30)
    apply(site, campus_of({"bus1": ["x", "new"]}))
    gateway.logged("version 2")
    with suppress(TimeoutError):
        gateway.write(f"new value=1 {now_ms()}")
    wait_until(lambda: any(row["count"] for row in site.results("--tag", "id=new")), "the new sensor", 10)


@pytest.mark.xfail(reason="a restarted gateway believes both clocks after the lateness", strict=False)
def test_a_restart_while_both_clocks_are_ahead_closes_no_future_round(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"bus1": ["x", "y"]}, 1000))
    wrong, set_clocks = share_a_clock(site, tmp_path)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 1, prefix=wrong))
    pause(2)
    set_clocks("+600")
    pause(2)
    end(gateway)
    gateway.start()
    serving(gateway)
    pause(5)
    set_clocks("+0")
    assert final_below(site) <= present(site) + 1


@pytest.mark.xfail(reason="finality stands after the collector's clock has been ahead", strict=False)
def test_rounds_become_final_after_a_glitch_of_the_collectors_clock(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    names = [f"n{number}" for number in range(120)]
    site = clusters.up(campus_of({"bus1": names}))
    _, set_clocks = share_a_clock(site, tmp_path)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2))
    last = 0
    for error in ["+0"] * 2 + ["+600"] * 4 + ["+0"] * 4:
        set_clocks(error)
        pause(1)
        last = present(site)
        stamps = range(now_ms() - 1000, now_ms() - 50, 100)
        gateway.write(*(f"{name} value=1 {stamp}" for stamp in stamps for name in names))
    wait_until(lambda: final_below(site) > last, "rounds after the glitch to be final", 10)
