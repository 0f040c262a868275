"""Queries by a tag outside group_by, through edits."""
import pytest

from clusters import Clusters
from site_steps import apply, campus_of


def test_a_removed_sensor_does_not_count_under_the_tag_of_the_others(clusters: Clusters) -> None:
    campus = campus_of({"a": ["x", "y"]}, group_by=["floor"])
    for sensor in campus["segments"][0]["sensors"]:
        sensor["tags"]["floor"] = "1"
    site = clusters.up(campus, "--replicas", 1)
    site.send([(0, "x", 10), (0, "y", 90)])
    campus["segments"][0]["sensors"].pop()
    apply(site, campus)
    site.send([(1, "x", 10)])
    for options in ["--tag", "id=x"], ["--tag", "id=y"], ["--group-by", "id"]:
        assert "before round 1 " in site.run("results", *options, check=False).stderr
    assert [row["sum"] for row in site.results("--tag", "id=x", "--from", 1)] == ["10.00"]


@pytest.mark.parametrize("tagged, total",
                         [("sensor later", "12.00"), ("sensor at once", "10.00"), ("segment", "10.00")])
def test_a_first_value_reaches_back_across_a_move_if_it_is_not_the_new_places(
    clusters: Clusters, tagged: str, total: str
) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"], "b": ["z"]}), "--replicas", 1)
    site.send([(0, "x", 2), (0, "y", 50), (0, "z", 0)])
    campus = campus_of({"a": ["y"], "b": ["x", "z"]})
    if tagged != "sensor at once":
        apply(site, campus)
    segment = campus["segments"][1]
    (segment if tagged == "segment" else segment["sensors"][0]).setdefault("tags", {})["wing"] = "east"
    apply(site, campus)
    site.send([(5, "x", 10), (5, "y", 50), (5, "z", 0)])
    rows = site.results("--tag", "wing=east", "--tag", "id=x", "--window", "all")
    assert [row["sum"] for row in rows] == [total]
