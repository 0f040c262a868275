"""One wrong clock harms only itself. libfaketime gives single processes one."""
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, counted, final_below, now_ms, readable, round_at
from gateway_steps import add_sensor, serving
from harness import Cluster, small_campus, wait_until
from wrong_clocks import restart_under, share_a_clock, with_clock


@pytest.mark.parametrize("error", ["-20m", "+20m"])
def test_a_gateway_starts_under_a_leader_with_a_wrong_clock(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, error: str
) -> None:
    site = clusters.up(small_campus(floors=1))
    restart_under(site, "collector-1", with_clock(tmp_path / "clock", error))

    def wrong_clock_leads() -> bool:
        if (leader := site.leader()) != "collector-1":
            site.fault("kill", leader)
            site.fault("start", leader)
        return leader == "collector-1"

    wait_until(wrong_clock_leads, "replica 1 to lead", 120)
    gateway = Gateway(cleanup, site, *HTTP).ready()
    assert gateway.write("f1-t.0 value=1", f"f1-t.1 value=2 {now_ms()}") == 204
    assert gateway.write(f"f1-t.0 value=4 {now_ms() + 600_000}") == 400
    assert gateway.tally(3) == {"saved": 2, "refused:beyond_horizon": 1}
    gateway.hand_over()
    assert counted(site, gateway) == (2, 3)


@pytest.mark.parametrize("error", ["-20m", "+20m"])
def test_a_gateway_with_a_wrong_clock_closes_no_round_early(
    cleanup: ExitStack, site: Cluster, tmp_path: Path, error: str
) -> None:
    clock = tmp_path / "clock"
    wrong = Gateway(cleanup, site, *HTTP, "--lateness", 5, prefix=with_clock(clock, error)).ready()
    assert wrong.write("f1-t.0 value=9") == 400
    assert wrong.write(f"f1-t.0 value=1 {now_ms()}") == 204
    wrong.hand_over()
    assert wrong.tally(2)["saved"] == 1
    assert final_below(site) <= round_at(site, now_ms() + 2000)

    successor = Gateway(cleanup, site, *HTTP, *QUICK, "--spool", tmp_path / "other", name="other").ready()
    assert successor.write(f"f1-t.0 value=2 {now_ms() + 2000}") == 204
    assert successor.tally(1) == {"saved": 1}
    assert counted(site, successor) == (2, 3)


@pytest.mark.parametrize("event", ["restart", "handover", "edit"])
def test_a_change_under_clocks_that_are_ahead_closes_no_round_early(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, event: str
) -> None:
    site = clusters.up(small_campus(floors=1))
    prefix, set_clocks = share_a_clock(site, tmp_path)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 3, prefix=prefix))
    assert gateway.write(f"f1-t.0 value=1 {now_ms()}") == 204
    set_clocks("+10d")
    wait_until(lambda: gateway.write(f"f1-t.1 value=1 {now_ms() + 864_000_000}") == 204, "the leap")
    gateway.tally(2)
    if event == "restart":
        gateway.crash()
        gateway.start()
    elif event == "handover":
        twin = Gateway(cleanup, site, *HTTP, "--lateness", 3, "--spool", tmp_path / "twin", name="twin",
                       prefix=prefix)
        twin.logged("standing by")
        gateway.hand_over()
        gateway = twin
    else:
        add_sensor(site, "yard")
        gateway.logged("granted 3 sensors")
    serving(gateway)
    for _ in range(12):
        assert gateway.write(f"f1-t.0 value=1 {now_ms()}") == 204
        time.sleep(0.5)
    assert final_below(site) <= round_at(site, now_ms())
    set_clocks("+0")
    assert gateway.write(f"f1-t.0 value=1 {now_ms()}") == 204
    wait_until(lambda: readable(site) == 15, "all readings")


def test_clocks_that_leap_together_close_no_round_early(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(small_campus(floors=1))
    prefix, set_clocks = share_a_clock(site, tmp_path)
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 5, prefix=prefix).ready()
    set_clocks("+1h")
    wait_until(lambda: gateway.write(f"f1-t.0 value=1 {now_ms() + 3_600_000}") == 204, "the leap")
    # The gateway takes a leap for a freeze, and seals nothing for a while.
    leapt = round_at(site, now_ms())
    wait_until(lambda: final_below(site) > leapt + 40, "sealing to go on")
    assert gateway.write(f"f1-t.0 value=2 {now_ms()}") == 204
    set_clocks("+0")
    assert gateway.write(f"f1-t.1 value=4 {now_ms()}") == 204
    wait_until(lambda: gateway.tally(3)["saved"] == 3, "three saved readings")
    assert final_below(site) <= round_at(site, now_ms())

    # It has sent rounds an hour ahead, and so has none to send for longer than an absence takes to show.
    later = round_at(site, now_ms() + 24_000)
    wait_until(lambda: final_below(site) > later, "finality to follow the true time", 120)
    assert "absent since" not in str(site.status()["problems"])
