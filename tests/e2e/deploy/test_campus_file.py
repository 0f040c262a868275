"""Fields that a campus file does not have."""
import json

import pytest

from clusters import Clusters
from harness import Cluster, grove, small_campus


@pytest.mark.parametrize("command", ["plan", "up", "init"])
def test_a_misspelt_field_is_refused_with_the_right_name(clusters: Clusters, command: str) -> None:
    campus = small_campus()
    campus["metrics"][0]["error_code"] = [85]
    site = clusters.prepare(campus)
    refused = grove(command, site.campus_file, *["--dir", site.dir] * (command != "plan"), check=False)
    assert refused.returncode == 1 and 'did you mean "error_codes"?' in refused.stderr
    assert not site.dir.exists()


def test_the_users_own_fields_are_ignored_at_every_level(clusters: Clusters) -> None:
    campus = small_campus(floors=1)
    for entry in [campus, campus["metrics"][0], campus["links"][0], campus["segments"][0],
                  campus["segments"][0]["sensors"][0]]:
        entry["x-owner"] = {"team": "facilities"}
    clusters.up(campus, "--replicas", 1).send_and_check(range(3))


def test_a_deployment_whose_file_has_unknown_fields_still_starts(cluster: Cluster) -> None:
    cluster.down()
    campus = {**small_campus(), "retention": 5, "outage_s": 7}  # Release 0.2.0 ignored both.
    for file in (cluster.campus_file, cluster.dir / "campus.as-written.json"):
        file.write_text(json.dumps(campus))
    assert 'did you mean "retention_s"?' in cluster.run("up", cluster.campus_file).stderr
    cluster.send_and_check(range(3))
    assert cluster.run("apply", cluster.campus_file, check=False).returncode == 1

    del campus["outage_s"]
    cluster.campus_file.write_text(json.dumps(campus, indent=2))
    cluster.up()
    cluster.campus_file.write_text(json.dumps({**campus, "grace": 5}))
    refused = cluster.run("up", cluster.campus_file, check=False)
    assert refused.returncode == 1 and 'did you mean "grace_s"?' in refused.stderr
