"""An edit changes a sensor's settings, and also gives it a new id."""
import pytest

from clusters import Clusters
from harness import Json
from past_rows import past_row
from site_steps import apply, await_round, campus_of


def test_a_row_from_before_a_move_keeps_its_calibration(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"], "t": ["z"]}, 200), "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 21)
    campus = campus_of({"s": ["y"], "t": ["x", "z"]}, 200)
    campus["segments"][1]["sensors"][0]["scale"] = 2
    apply(site, campus)
    stopped = site.run("send", "-", stdin=row, check=False)
    assert stopped.returncode == 1 and "--calibration" in stopped.stderr
    site.run("send", "-", "--calibration", "former", stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == ["21.00"]


def test_an_error_code_from_before_a_new_definition_stays_one(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 200, {"error_codes": [40]}), "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 40)
    apply(site, campus_of({"s": ["x"]}, 200, {"extremes": True}))
    assert "refused:error_code" in site.run("send", "-", stdin=row).stdout


def with_scale(scale: int) -> Json:
    campus = campus_of({"s": ["x", "y"]}, 200)
    campus["segments"][0]["sensors"][0]["scale"] = scale
    return campus


def test_a_sensor_takes_no_calibration_from_one_that_an_earlier_edit_removed(clusters: Clusters) -> None:
    site = clusters.up(with_scale(2), "--replicas", 1)
    apply(site, campus_of({"s": ["y"]}, 200))
    await_round(site, 8)
    row = past_row(site, "x", 10)
    apply(site, with_scale(5))
    sent = site.run("send", "-", "--calibration", "former", stdin=row, check=False)
    assert [one["sum"] for one in site.results() if one["count"]] == ["50.00"], sent


@pytest.mark.parametrize("kept", [["y"], ["z"]])
def test_a_removed_sensors_row_keeps_its_calibration_when_its_name_returns(clusters: Clusters,
                                                                           kept: list[str]) -> None:
    site = clusters.up(with_scale(2), "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 10)
    apply(site, campus_of({"s": kept}, 200))
    apply(site, with_scale(5))
    stopped = site.run("send", "-", stdin=row, check=False)
    assert stopped.returncode == 1 and "--calibration" in stopped.stderr
    site.run("send", "-", "--calibration", "former", stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == ["20.00"]


def test_a_sensor_that_returns_as_it_was_raises_no_doubt(clusters: Clusters) -> None:
    site = clusters.up(with_scale(2), "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 10)
    apply(site, campus_of({"s": ["y"]}, 200))
    apply(site, with_scale(2))
    site.run("send", "-", stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == ["20.00"]


def test_a_removed_sensors_row_keeps_its_unit(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}, 200, {"unit": "W"}), "--replicas", 1)
    await_round(site, 6)
    row = past_row(site, "x", 50)
    apply(site, campus_of({"s": ["y"]}, 200, {"unit": "W"}))
    apply(site, campus_of({"s": ["x", "y"]}, 200, {"unit": "kW"}))
    site.run("send", "-", "--calibration", "former", stdin=row)
    assert [one["sum"] for one in site.results() if one["count"]] == ["0.05"]
