"""An upgrade soon after an edit or a restore gives the results that 0.7.0 gave: see unsettled_samples.py."""
import csv
import json
import shutil
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, ROUND_MS, Gateway, final_below
from harness import Json, wait_until
from site_steps import retire_unheard
from test_clocks import with_clock
from test_gateway_ownership import serving

RESTORES = ["restore_to_its_lease", "restore_to_an_earlier_lease", "restore_that_took_its_lease"]


def cells(rows: list[Json]) -> dict[tuple[str, int], Json]:
    return {(row["group"]["floor"], row["round"]): (row["count"], float(row["sum"]), row.get("max"))
            for row in rows if row["count"]}


def by_sensor(rows: list[Json]) -> dict[tuple[str, int], Json]:
    found = {(floor.split()[0], number): cell for (floor, number), cell in cells(rows).items()}
    assert len(found) == sum(row["count"] for row in rows), "a sensor counts twice in a round"
    return found


class Upgraded:
    def __init__(self, clusters: Clusters, cleanup: ExitStack, plot: str, disk: str = "replica") -> None:
        shutil.unpack_archive(Path(__file__).with_name("unsettled-0.7.0.tar.xz"), clusters.folder)
        self.cleanup, self.sample = cleanup, clusters.folder / plot
        self.then = json.loads((self.sample / "answers.json").read_text())
        self.site = site = clusters.up(json.loads((self.sample / "campus.json").read_text()), "--replicas", 1)
        site.down()
        shutil.copy(self.sample / "campus.numbered", site.dir)
        shutil.rmtree(site.dir / "data")
        if disk == "backup":
            site.run("restore", self.sample / disk)
        else:
            shutil.copytree(self.sample / disk, site.dir / "data/collector-1")
        site.up()

    def start_gateway(self) -> Gateway:
        return Gateway(self.cleanup, self.site, *HTTP, *QUICK, "--spool", self.sample / "spool",
                       "--moved-spool")

    def start_gateway_in_time(self, folder: Path) -> tuple[Gateway, int, int]:
        """Its clock is a minute after the round that it returns, with that round's time."""
        origin_ms = self.site.status()["campus"]["origin_unix_us"] // 1000
        number = min(number for _, number, _ in self.then["spooled"]) + 5
        then_ms = origin_ms + number * ROUND_MS
        prefix = with_clock(folder / "clock", f"{then_ms // 1000 + 60 - int(time.time()):+d}")
        return Gateway(self.cleanup, self.site, *HTTP, "--lateness", 600, "--spool", self.sample / "spool",
                       "--moved-spool", prefix=prefix), number, then_ms

    def final_rows(self) -> list[Json]:
        self.site.run("apply", self.site.campus_file)

        def is_final() -> bool:
            if self.sample.name in RESTORES:
                retire_unheard(self.site)
            return bool(final_below(self.site) >= self.then["end"])

        wait_until(is_final, "final rounds", 120)
        return self.site.results("--to", self.then["end"])

    def check(self) -> None:
        """It may count more than 0.7.0, which gave some readings up after a restore."""
        now, then = by_sensor(self.final_rows()), by_sensor(self.then["rows"])
        assert {place: now.get(place) for place in then} == then
        undelivered = self.sample / "spool/undelivered.csv"
        lines = undelivered.read_text().splitlines() if undelivered.exists() else []
        kept = {(row["sensor"], int(row["round"]), float(row["value"])) for row in csv.DictReader(lines)}
        counted = {(*place, value) for place, (_, value, _) in now.items()}
        assert not kept & counted
        assert set(map(tuple, self.then["spooled"])) <= kept | counted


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
    upgraded.site.run("restore", upgraded.sample / "backup")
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
