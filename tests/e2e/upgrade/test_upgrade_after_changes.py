"""An upgrade soon after an edit or a restore gives the results that 0.7.0 gave: see unsettled_samples.py."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_steps import serving
from harness import wait_until
from site_steps import retire_unheard
from upgraded_samples import RESTORES, Upgraded, by_sensor, cells


@pytest.mark.parametrize("plot", ["two_edits", "sensor_added_while_cut_off"])
def test_readings_near_an_edit_count_in_the_series_of_their_rounds(
    clusters: Clusters, cleanup: ExitStack, plot: str
) -> None:
    upgraded = Upgraded(clusters, cleanup, plot)
    upgraded.start_gateway()
    rows, old_rows = upgraded.final_rows(), upgraded.then["rows"]
    assert not (upgraded.sample / "spool/undelivered.csv").exists()
    assert by_sensor(rows) == by_sensor(old_rows)
    # Between an edit and the gateway's next lease, either series may have a sensor, if it expects that.
    rounds = {number for _, number, _ in upgraded.then["spooled"]}
    now, then = ([row for row in some if row["round"] in rounds] for some in (rows, old_rows))
    assert cells(now) == cells(then)
    assert {row["expected"] for row in rows if row["count"]} == {1}


@pytest.mark.parametrize("disk", ["replica", "backup"])
@pytest.mark.parametrize("plot", RESTORES)
def test_a_gateway_that_has_not_caught_up_with_a_restore(
    clusters: Clusters, cleanup: ExitStack, plot: str, disk: str
) -> None:
    upgraded = Upgraded(clusters, cleanup, plot, disk)
    upgraded.start_gateway()
    upgraded.check()


@pytest.mark.parametrize("plot", RESTORES[:2])
def test_the_old_backup_is_restored_again(clusters: Clusters, cleanup: ExitStack, plot: str) -> None:
    upgraded = Upgraded(clusters, cleanup, plot)
    upgraded.start_gateway()
    before = cells(upgraded.final_rows())
    upgraded.site.fault("kill", "collector-1")
    upgraded.site.run("restore", upgraded.sample / "backup", "--accept-loss")
    upgraded.site.fault("start", "collector-1")
    assert cells(upgraded.final_rows()) == before


def test_a_late_value_replaces_a_repeat_from_before_an_edit(clusters: Clusters, cleanup: ExitStack,
                                                            tmp_path: Path) -> None:
    upgraded = Upgraded(clusters, cleanup, "two_edits")
    site = upgraded.site
    gateway, number, then_ms = upgraded.start_gateway_in_time(tmp_path)
    sensors = {"held", "held-mover", "held-peak-mover"}
    for sensor in sensors:
        assert gateway.write(f"air,sensor={sensor} value=111 {then_ms}") == 204, sensor

    def replaced() -> set[str]:
        rows = site.results("--from", number + 14, "--to", number + 15)
        return {row["group"]["floor"].split()[0] for row in rows if row["mean"] == 111}

    wait_until(lambda: replaced() == sensors, "the values")
    # They hold until the next value, which the spool had too.
    cells_now = by_sensor(site.results("--from", number, "--to", number + 15))
    assert {cells_now[sensor, one][:2] for sensor in sensors for one in (number, number + 14)} == {(1, 111)}
    assert cells_now["held-peak-mover", number][2] == "111.00"


def test_no_success_for_a_late_value_whose_repeat_is_not_known(clusters: Clusters, cleanup: ExitStack,
                                                               tmp_path: Path) -> None:
    def is_granted() -> bool:
        retire_unheard(upgraded.site)
        return "granted" in gateway.log_file.read_text()

    upgraded = Upgraded(clusters, cleanup, "restore_to_an_earlier_lease")
    gateway, _, then_ms = upgraded.start_gateway_in_time(tmp_path)
    upgraded.site.run("apply", upgraded.site.campus_file)
    wait_until(is_granted, "its lease", 60)
    assert serving(gateway).write(f"air,sensor=held value=111 {then_ms}") == 204
    assert gateway.write(f"air,sensor=held-mover value=111 {then_ms}") == 400
