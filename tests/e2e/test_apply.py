"""grove apply."""
import json
import subprocess

import pytest

from conftest import Clusters
from harness import GROVE, Cluster, Json, is_running, sensor_names, small_campus, wait_until


def apply(cluster: Cluster, campus: Json) -> str:
    cluster.campus_file.write_text(json.dumps(campus))
    said = cluster.run("apply", cluster.campus_file).stdout
    wait_until(lambda: cluster.status()["ready"], "every relay to be in the plan")
    return said


@pytest.mark.parametrize("links", ["paced", "kernel"])
def test_relays_links_and_sensors_come_and_go(clusters: Clusters, links: str) -> None:
    cluster = clusters.up(small_campus(floors=3), "--links", links)
    cluster.send_and_check(range(0, 5))
    old_results, old_nodes = cluster.final_results(4), cluster.nodes()
    assert "Nothing differs" in apply(cluster, small_campus(floors=3))

    grown = small_campus(floors=4, sensors=3)
    grown["links"][0]["mbps"] = 1
    assert "version 2" in apply(cluster, grown)
    assert all(cluster.nodes()[name] == node and is_running(node["pid"]) for name, node in old_nodes.items())
    cluster.send_and_check(range(5, 10))

    grown_nodes = cluster.nodes()
    assert "version 3" in apply(cluster, small_campus(floors=2))
    assert [name for name, node in grown_nodes.items() if not is_running(node["pid"])] == ["f3", "f4"]
    cluster.send_and_check(range(10, 15))

    cluster.down()
    cluster.up()
    assert cluster.final_results(4) == old_results
    cluster.send_and_check(range(15, 20))


def test_a_running_source_loses_nothing_across_an_edit(cluster: Cluster) -> None:
    names, rounds = sensor_names(cluster.campus()), 400
    readings = cluster.dir.with_name("readings.csv")
    rows = (f"{number},{name},1\n" for number in range(rounds) for name in names)
    readings.write_text("round,sensor,value\n" + "".join(rows))
    edited = small_campus()
    edited["relays"].append("hub")
    edited["links"][0] = {"a": "hub", "b": "collector", "mbps": 100}
    edited["links"] += [{"a": "hub", "b": relay, "mbps": 100} for relay in ("f1", "f2")]
    with subprocess.Popen([GROVE, "send", readings, "--dir", cluster.dir, "--rate", "100"],
                          stdout=subprocess.PIPE, text=True) as send:
        try:
            cluster.final_results(5)
            apply(cluster, edited)
            verdicts = send.communicate(timeout=60)[0]
        finally:
            send.kill()
    assert verdicts.count(",saved\n") == rounds * len(names)
    totals = [(row["count"], row["sum"]) for row in cluster.final_results(rounds - 1)]
    assert totals == [(2, "2.00")] * rounds * 3


def test_a_wrong_file_changes_nothing(cluster: Cluster) -> None:
    wrong = small_campus()
    wrong["links"].append({"a": "f1", "b": "nowhere", "mbps": 1})
    cluster.campus_file.write_text(json.dumps(wrong))
    refused = cluster.run("apply", cluster.campus_file, check=False)
    assert refused.returncode != 0 and "nowhere" in refused.stderr
    assert cluster.status()["campus"]["version"] == 1
