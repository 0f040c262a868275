"""Queries by a tag outside group_by, through edits."""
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
