"""What readers see while replicas fail, the campus changes and retention cuts the log."""
import json
import shutil
from pathlib import Path

from api_calls import following, get_json, request
from conftest import Clusters
from harness import Cluster, Json, small_campus, wait_until


def finals(rows: list[Json]) -> list[Json]:
    return [row for row in rows if row["status"] == "final"]


def wait_for_results(url: str, rows: list[Json]) -> None:
    wait_until(lambda: request(f"{url}/v1/results?limit=1").status == 200, "the replica to answer")
    assert get_json(f"{url}/v1/results")["results"] == rows


def test_following_outlives_a_paused_replica_a_killed_leader_and_a_restart(cluster: Cluster) -> None:
    with following(cluster) as rows:
        def send(first: int) -> None:
            cluster.send_and_check(range(first, first + 50))
            wait_until(lambda: len(finals(rows)) >= (first + 50) * 3, "the follower to catch up")
        send(0)
        cluster.fault("pause", "collector-1")
        send(50)
        cluster.fault("resume", "collector-1")
        send(100)
        cluster.fault("kill", cluster.leader())
        send(150)
        cluster.down()
        cluster.up()
        send(200)
        assert finals(rows) == cluster.results()


def test_an_open_round_is_provisional_until_its_sensors_are_retired(cluster: Cluster) -> None:
    with following(cluster, "--group-by", "") as rows:
        for count, sensor in enumerate(["f1-t.0", "f2-t.0"], start=1):
            cluster.send([(0, sensor, 20)])
            wait_until(lambda: rows and rows[-1]["count"] == count, "a provisional row")
        assert {(row["status"], row["expected"]) for row in rows} == {("provisional", 6)}
        assert cluster.results("--final") == []
        latest = f"{cluster.api_urls()[2]}/v1/latest?group_by="
        assert wait_until(lambda: get_json(latest)["results"], "the round to be overdue") == rows[-1:]
        rounds = cluster.status()["rounds"]
        assert rounds["waiting_for"]["names"] == ["f1-t.1", "f2-t.1", "f3-t.0", "f3-t.1"]
        assert "Round 0 waits for 4 sensors of bus1, bus2, bus3." in cluster.run("status").stdout

        assert "no sensor 'f9'" in cluster.run("retire", "f9", check=False).stderr
        assert "4 sensors" in cluster.run("retire", "f1-t.1", "f2-t.1", "--segment", "bus3").stdout
        [final] = wait_until(lambda: finals(rows), "the round to be final")
        assert (final["count"], final["sum"]) == (2, "40.00")


def test_a_replica_with_no_majority_gives_its_status_but_no_results(cluster: Cluster) -> None:
    cluster.send_and_check(range(5))
    leader = cluster.leader()
    url = cluster.api_urls()[int(leader[-1]) - 1]
    for name in {"collector-1", "collector-2", "collector-3"} - {leader}:
        cluster.fault("kill", name)
    assert request(f"{url}/v1/results").status == 503
    text = cluster.run("status").stdout
    assert text.count("does not answer") == 2 and "cannot reach replica" in text


def test_a_lost_index_and_an_empty_disk_give_the_same_results(cluster: Cluster) -> None:
    cluster.send_and_check(range(2000))
    rows = cluster.results()
    for part in ["results", ""]:
        cluster.fault("kill", "collector-2")
        shutil.rmtree(Path(cluster.nodes()["collector-2"]["data_dir"]) / part)
        cluster.run("start", "collector-2")
        wait_for_results(cluster.api_urls()[1], rows)


def test_old_rounds_keep_their_campus(cluster: Cluster) -> None:
    cluster.send_and_check(range(10))
    before = cluster.results()
    with following(cluster) as rows:
        edited = small_campus(sensors=3)
        edited["metrics"][0]["resolution"] = 0.5
        cluster.campus_file.write_text(json.dumps(edited))
        cluster.run("apply", cluster.campus_file)
        cluster.send_and_check(range(10, 20))
        wait_until(lambda: len(finals(rows)) >= 60, "the follower to catch up")
        assert finals(rows) == cluster.results()
    assert cluster.results("--to", 10) == before
    assert {row["expected"] for row in cluster.results("--from", 10)} == {3}


def test_rounds_past_retention_are_said_to_be_gone(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "retention_s": 5})
    cluster.send_and_check(range(100))
    for url in cluster.api_urls():
        wait_until(lambda: request(f"{url}/v1/results?from=0").status == 410, "retention")
    assert "oldest round kept is 100" in cluster.run("results", "--from", 99, check=False).stderr
    cluster.send_and_check(range(100, 110))
    assert cluster.results()[0]["round"] == 100
