"""Clocks that are far ahead for a moment leave no trace once they are right again."""
import ctypes
import signal
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Callable

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms
from gateway_steps import serving
from harness import Cluster, wait_until
from site_steps import apply, await_round, campus_of, end, pause, present, put
from wrong_clocks import share_a_clock, with_clock


def count_of(site: Cluster, value: str) -> int:
    return sum(row["sum"] == value for row in site.results())


@pytest.mark.parametrize("wrong", ["collector", "both"])
def test_rounds_become_final_after_a_glitch(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, wrong: str
) -> None:
    names = [f"n{number}" for number in range(120)]
    site = clusters.up(campus_of({"bus1": names}))
    prefix, set_clocks = share_a_clock(site, tmp_path)
    own_clock = prefix if wrong == "both" else []
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2, prefix=own_clock))
    last = 0
    for error in ["+0"] * 2 + ["+600"] * 4 + ["+0"] * 4:
        set_clocks(error)
        pause(1)
        last = present(site)
        stamps = range(now_ms() - 1000, now_ms() - 50, 100)
        gateway.write(*(f"{name} value=1 {stamp}" for stamp in stamps for name in names))
    wait_until(lambda: final_below(site) > last, "rounds after the glitch to be final", 10)


@pytest.mark.parametrize("edit", ["addition", "addition beside a hold", "new range", "new range of a hold"])
def test_a_reading_from_a_wrong_clock_blocks_no_edit(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, edit: str
) -> None:
    held = {"hold_s": 0.05} if "hold" in edit else None
    site = clusters.up(campus_of({"bus1": ["x"]}, metric=held))
    wrong, set_clocks = share_a_clock(site, tmp_path)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 3, prefix=wrong))
    set_clocks("+3600")
    wait_until(lambda: gateway.write(f"x value=50 {now_ms() + 3_650_000}") == 204, "the leap")
    set_clocks("+0")
    wait_until(lambda: gateway.write(f"x value=60 {now_ms() + 600_000}") == 400, "the clocks to return")
    wider = {"max": 200} if "range" in edit else {}
    apply(site, campus_of({"bus1": ["x", "new"]}, metric={**(held or {}), **wider}))
    gateway.logged("granted 2 sensors")
    put(gateway, x=1, new=1)
    last = present(site)
    wait_until(lambda: final_below(site) > last, "rounds after the edit to be final")
    assert count_of(site, "1.00") >= 2 if held else count_of(site, "1.00") == 2
    if held:
        gateway.hand_over()  # Until then, a held value waits for its round.
    assert count_of(site, "50.00") >= 1 if held else count_of(site, "50.00") == 1


def test_a_reading_from_a_gateway_that_restarts_alone_with_a_wrong_clock_blocks_no_edit(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}))
    _, set_replicas_clocks = share_a_clock(site, tmp_path)
    clock = tmp_path / "own-clock"
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 3, prefix=with_clock(clock, "+0")))
    end(gateway)
    site.run("fault", "kill", "r-bus1")
    clock.write_text("+3600")
    gateway.start()
    gateway.url()
    pause(3)
    assert gateway.write("x value=40") == 400, "the API has told another time"
    set_replicas_clocks("+3600")
    wait_until(lambda: gateway.write("x value=50") == 204, "the gateway to hear of the leap")
    set_replicas_clocks("+0")
    clock.write_text("+0")
    site.run("start", "r-bus1")
    gateway.logged("granted")
    await_round(site, 30)
    apply(site, campus_of({"bus1": ["x", "new"]}))
    gateway.logged("version 2")
    with suppress(TimeoutError):
        gateway.write(f"new value=1 {now_ms()}")
    wait_until(lambda: any(row["count"] for row in site.results("--tag", "id=new")), "the new sensor", 10)


@pytest.mark.parametrize("stop", [Gateway.crash, end])
@pytest.mark.parametrize("leaps", ["before the stop", "while it is stopped"])
def test_a_restart_while_both_clocks_are_ahead_closes_no_future_round(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, leaps: str, stop: Callable[[Gateway], None]
) -> None:
    site = clusters.up(campus_of({"bus1": ["x", "y"]}, 1000))
    wrong, set_clocks = share_a_clock(site, tmp_path)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 1, prefix=wrong))
    pause(2)
    if leaps == "before the stop":
        set_clocks("+600")
        pause(2)
    stop(gateway)
    set_clocks("+600")
    gateway.start()
    serving(gateway)
    pause(5)
    set_clocks("+0")
    assert final_below(site) <= present(site) + 1
    put(gateway, x=1)
    wait_until(lambda: count_of(site, "1.00") == 1, "a true reading")


def stop_all(site: Cluster, gateway: Gateway, machines_too: bool) -> None:
    gateway.crash()
    site.down()
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    for file in site.dir.glob("data/*/clock") if machines_too else []:
        file.write_text(file.read_text().replace(boot_id, str(uuid.uuid4())))


@pytest.mark.parametrize("reboots", [False, True])
def test_a_start_of_all_under_a_wrong_clock_closes_no_future_round(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, reboots: bool
) -> None:
    if reboots and ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(512)) in range(5):
        pytest.skip("this machine's time server would vouch for the faked clock")
    site = clusters.up(campus_of({"bus1": ["x"]}, 1000))
    clock = tmp_path / "clock"
    wrong = with_clock(clock, "+0")
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 1, prefix=wrong))
    for _ in range(2):
        stop_all(site, gateway, reboots)
        clock.write_text("+600")
        Cluster(site.dir, site.campus_file, wrong).up()
        gateway.start()
        assert serving(gateway).write(f"x value=9 {now_ms() + 600_000}") == 204
        pause(4)
        assert final_below(site) <= present(site) + 1
    clock.write_text("+0")
    put(gateway, x=1)
    last = present(site)
    wait_until(lambda: final_below(site) > last, "the true reading's round to be final")
    assert count_of(site, "1.00") == 1


def test_rounds_become_final_by_themselves_after_a_power_cut(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus1": ["x", "y"]}, 1000))
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 1))
    stop_all(site, gateway, machines_too=True)
    pause(3)
    site.up()
    gateway.start()
    put(serving(gateway), x=1)
    last = present(site)
    wait_until(lambda: final_below(site) > last, "the reading's round to be final")
    assert count_of(site, "1.00") == 1


@pytest.mark.parametrize("round_ms", [1000, 60_000])
def test_a_sender_that_shares_the_replicas_wrong_clock_closes_no_future_round(
    clusters: Clusters, tmp_path: Path, round_ms: int
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, round_ms), "--replicas", 1)
    site.down()
    wrong = Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+3600"))
    wrong.up()
    for ahead_s in 3600, 3660:
        row = f"{now_ms() // 1000 + ahead_s},x,9"
        assert "saved" in wrong.run("send", "-", stdin=f"time,sensor,value\n{row}\n").stdout
    pause(1.5)
    assert final_below(site) <= present(site) + 1
    (tmp_path / "clock").write_text("+0")
    assert "saved" in site.run("send", "-", stdin=f"time,sensor,value\n{now_ms() // 1000},x,1\n").stdout
    assert (count_of(site, "1.00"), count_of(site, "9.00")) == (1, 2)


@pytest.mark.parametrize("replicas", [1, 3])
def test_after_a_week_of_sleep_senders_are_saved_and_the_status_explains_the_wait(
    clusters: Clusters, tmp_path: Path, replicas: int
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 25), "--replicas", replicas)
    site.down()
    site.prefix = with_clock(tmp_path / "clock", "+170h")
    site.up()
    row = f"{now_ms() // 1000 + 170 * 3600},x,9"
    assert "x,saved" in site.run("send", "-", stdin=f"time,sensor,value\n{row}\n").stdout
    pause(1.5)
    status = site.status()
    assert "final in 16 h: the clocks have leapt by 7 days" in status["rounds"]["why_not_final"]
    assert status["rounds"]["why_not_final"] in status["problems"]
    assert final_below(site) <= present(site) + 1


def test_gateways_hand_over_and_follow_an_edit_while_the_clocks_are_in_doubt(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    """The hour has truly passed, and the replicas learn that only at the end."""
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    site.down()
    later = with_clock(tmp_path / "clock", "+3600")
    site.prefix = later
    site.up()
    first = serving(Gateway(cleanup, site, *HTTP, "--lateness", 1, prefix=later))
    assert first.write("x value=1") == 204
    second = Gateway(cleanup, site, *HTTP, "--lateness", 1, "--spool", tmp_path / "spool", name="second",
                     prefix=later)
    second.logged("standing by")
    first.process.send_signal(signal.SIGUSR1)
    first.process.wait(30)
    serving(second)
    pause(0.5)
    assert second.write("x value=2") == 204
    apply(site, campus_of({"bus1": ["x", "new"]}))
    second.logged("granted 2 sensors")
    pause(0.5)
    assert serving(second).write("x value=3", "new value=4") == 204
    wait_until(lambda: count_of(site, "4.00") == 1, "the last reading")
    wait_until(lambda: "bus1 doubts a leap of the clocks" in str(site.status()["problems"]), "its own wait")

    stop_all(site, second, machines_too=False)
    (site.dir / "data/collector-1/clock").unlink()
    site.up()
    second.start()
    wait_until(lambda: sorted(row["mean"] for row in site.results("--final") if row["count"]) == [1, 2, 3, 4],
               "all four to be final")


def test_no_edit_of_sensors_is_dated_by_a_guess_after_a_power_cut(cleanup: ExitStack, clusters: Clusters,
                                                                  tmp_path: Path) -> None:
    if ctypes.CDLL(None).adjtimex(ctypes.create_string_buffer(512)) in range(5):
        pytest.skip("this machine's time server would vouch for the faked clock")
    site = clusters.up(campus_of({"bus1": ["x", "y"]}, 1000))
    stop_all(site, serving(Gateway(cleanup, site, *HTTP)), True)
    Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", "+600")).up()
    with pytest.raises(AssertionError, match="give them a time server"):
        apply(site, campus_of({"bus1": ["x"]}, 1000))
    apply(site, campus_of({"bus1": ["x", "y"]}, 1000, grace_s=30))
