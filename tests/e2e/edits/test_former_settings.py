"""A late reading goes by the calibration and the error codes of its own time."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from dated_senders import send_dated
from gateway_harness import now_ms
from gateway_steps import serving
from harness import Cluster, Json
from past_rows import past_row
from site_steps import apply, await_round, campus_of, end, put
from untimed_writes import SENSORS, counted, serve
from wrong_clocks import with_clock


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_late_reading_keeps_the_settings_of_its_time(cleanup: ExitStack, clusters: Clusters,
                                                       is_stopped: bool) -> None:
    def lines(*values: float) -> list[str]:
        stamps = [now_ms() for _ in values if await_round(site, 2)]
        await_round(site, 2)
        return [f"x value={value} {stamp}" for value, stamp in zip(values, stamps)]

    campus = campus_of(SENSORS, metric={"error_codes": [40]})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serve(cleanup, site)
    if is_stopped:
        end(gateway)
    old_code, *plain = lines(40, 21, 22, 61)
    campus["segments"][0]["sensors"][0]["scale"] = 2
    apply(site, campus)
    doubled = lines(23, 30)
    campus["metrics"][0]["error_codes"] = [61]
    campus["segments"][0]["sensors"][0]["offset"] = 1
    apply(site, campus)
    campus["metrics"][0]["extremes"] = True  # The sensor gets a new id.
    apply(site, campus)
    new_code, *shifted = lines(30, 19.5, 24, 25)
    if is_stopped:
        gateway.start()
        serving(gateway)
    else:
        gateway.logged("version 4")
    assert gateway.write(old_code) == gateway.write(new_code) == 400
    assert gateway.write(*plain, *shifted, *doubled) == 204
    assert counted(site, gateway) == {"x": [21, 22, 61, 46, 60, 40, 49, 51]}


def test_a_row_from_before_a_new_calibration_keeps_its_own(clusters: Clusters) -> None:
    campus = campus_of({"s": ["x"]}, 1000)
    site = clusters.up(campus, "--replicas", 1)
    await_round(site, 1)
    assert send_dated(site, "x") == {"saved"}
    row = past_row(site, "x", 21)
    campus["segments"][0]["sensors"][0]["scale"] = 2
    apply(site, campus)
    site.run("send", "-", stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == ["7.00", "21.00"]


@pytest.mark.parametrize("choice, total", [("former", "21.00"), ("newest", "42.00")])
def test_a_first_file_from_before_a_new_calibration_asks_which(clusters: Clusters, choice: str,
                                                               total: str) -> None:
    campus = campus_of({"s": ["x"]}, 200)
    site = clusters.up(campus, "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 21)
    campus["segments"][0]["sensors"][0]["scale"] = 2
    apply(site, campus)
    stopped = site.run("send", "-", stdin=row, check=False)
    assert stopped.returncode == 1 and "--calibration" in stopped.stderr
    site.run("send", "-", "--calibration", choice, stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == [total]


def test_a_row_that_was_an_error_code_stays_one(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 200, {"error_codes": [40]}), "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 40)
    apply(site, campus_of({"s": ["x"]}, 200))
    assert "refused:error_code" in site.run("send", "-", stdin=row).stdout
    assert ",saved" in site.run("send", "-", "--calibration", "newest", stdin=row).stdout


@pytest.mark.parametrize("held", [False, True])
def test_a_restart_forgets_no_former_unit(cleanup: ExitStack, clusters: Clusters, held: bool) -> None:
    def in_unit(unit: str) -> Json:
        return campus_of(SENSORS, metric={"unit": unit, "max": 10_000, **({"hold_s": 600} if held else {})})

    site = clusters.up(in_unit("W"), "--replicas", 1)
    gateway = serve(cleanup, site)
    await_round(site, 2)
    unix_ms = now_ms()
    await_round(site, 2)
    apply(site, in_unit("kW"))
    gateway.logged("granted(.|\n)*granted")
    put(gateway, witness=2)
    end(gateway)
    gateway.start()
    serving(gateway)
    put(gateway, witness=3)
    assert gateway.write(f"x value=2 {unix_ms}") == 204
    assert counted(site, gateway)["x"][0] == 2


@pytest.mark.parametrize("error", ["-3m", "+3m"])
def test_the_operators_clock_does_not_date_a_calibration(cleanup: ExitStack, clusters: Clusters,
                                                         tmp_path: Path, error: str) -> None:
    campus = campus_of(SENSORS)
    site = clusters.up(campus, "--replicas", 1)
    gateway = serve(cleanup, site)
    await_round(site, 2)
    line = f"x value=5 {now_ms()}"
    await_round(site, 10)  # The status, which dates the edit, may be a little old.
    campus["segments"][0]["sensors"][0]["scale"] = 10
    apply(Cluster(site.dir, site.campus_file, with_clock(tmp_path / "clock", error)), campus)
    gateway.logged("version 2")
    put(gateway, x=6)
    assert gateway.write(line) == 204
    assert counted(site, gateway)["x"] == [5, 60]
