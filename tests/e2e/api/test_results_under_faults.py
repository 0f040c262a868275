"""What readers see while replicas fail, the campus changes and retention cuts the log."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from api_calls import events, following, get_json, request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import Cluster, Json, sensor_names, small_campus, wait_until
from replica_checks import under_load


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
        assert wait_until(lambda: get_json(latest)["results"], "the round") == rows[-1:]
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


def test_lost_blocks_and_an_empty_disk_give_the_same_results(cluster: Cluster) -> None:
    cluster.send_and_check(range(2000))
    rows = cluster.results()
    for part in ["blocks", ""]:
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


def test_minutes_outlive_retention_lost_blocks_an_empty_disk_and_a_restore(
        clusters: Clusters, tmp_path: Path) -> None:
    cluster = clusters.up({**small_campus(), "round_ms": 1000, "retention_s": 3})
    oldest_segment = min((Path(cluster.nodes()["collector-1"]["data_dir"]) / "log").glob("*.log"))
    cluster.send_and_check(range(300))
    minutes = finals(cluster.results("--window", "1m"))
    assert len(minutes) >= 4 * 3
    with under_load(cluster, range(300, 2100)):
        wait_until(lambda: not oldest_segment.exists(), "the oldest entries to go")
    for url in cluster.api_urls():
        wait_until(lambda: request(f"{url}/v1/results?from=299").status == 410, "retention")

    def expect_minutes(url: str) -> None:
        def listed() -> bool:
            with request(f"{url}/v1/results?window=1m") as answer:
                return answer.status == 200 and json.load(answer)["results"][:len(minutes)] == minutes
        wait_until(listed, "the minutes of the dropped rounds")

    expect_minutes(cluster.api_urls()[0])
    for part in ["blocks", ""]:
        cluster.fault("kill", "collector-2")
        shutil.rmtree(Path(cluster.nodes()["collector-2"]["data_dir"]) / part)
        cluster.run("start", "collector-2")
        expect_minutes(cluster.api_urls()[1])
    cluster.run("backup", tmp_path / "backup")
    cluster.down()
    cluster.run("restore", tmp_path / "backup")
    cluster.up()
    expect_minutes(cluster.api_urls()[2])
    [whole] = cluster.results("--window", "all", "--group-by", "", "--last", "1d")
    assert (whole["round"], whole["count"], whole["missing"]) == (0, 6 * 2100, 0)


def test_other_floors_stay_live_and_complete_while_rounds_wait_for_one(clusters: Clusters) -> None:
    cluster = clusters.up({**small_campus(), "grace_s": 3600})
    names = sensor_names(small_campus())
    with following(cluster, "--window", "1s", "--tag", "floor=1") as streamed:
        cluster.send((number, name, 20) for number in range(400) for name in names[:4])
        wait_until(lambda: len({row["round"] for row in streamed}) >= 10, "provisional windows")
    assert cluster.results("--final") == cluster.results("--final", "--last", "5s", "--window", "all") == []

    def figures(rows: list[Json]) -> list[tuple[object, ...]]:
        return [(row["round"], row["status"], row["count"], row.get("missing"), row["complete"])
                for row in rows]
    assert figures(cluster.results("--last", "5s", "--window", "all")) == [
        (200, "provisional", 400, 0, True), (200, "provisional", 400, 0, True),
        (200, "provisional", 0, 400, False)]
    for url in cluster.api_urls():
        assert figures(get_json(f"{url}/v1/latest")["results"]) == [
            (399, "provisional", 2, None, True), (399, "provisional", 2, None, True),
            (399, "provisional", 0, None, False)]
    with request(f"{cluster.api_urls()[0]}/v1/events?last=50ms&follow=false") as answer:
        to, *rest = events(answer)
    assert to == {"event": "to", "data": "400"}
    assert [(event["event"], event.get("id")) for event in rest] == [
        ("provisional", "399"), ("provisional", "400"), ("end", None)]

    cluster.send((number, name, 20) for number in range(400) for name in names[4:])
    cluster.final_results(399)
    assert figures(cluster.results("--window", "all", "--group-by", "")) == [(0, "final", 2400, 0, True)]


def test_a_reading_from_a_wrong_clock_is_not_the_newest(cluster: Cluster) -> None:
    cluster.send_and_check(range(100))
    assert cluster.send([(5_000_000, "f1-t.0", 1)], "--replay") == {(5_000_000, "f1-t.0"): "saved"}
    latest = get_json(f"{cluster.api_urls()[0]}/v1/latest")
    assert {row["round"] for row in latest["results"]} == {latest["newest_round"]} == {99}
    assert {row["round"] for row in cluster.results("--last", "1s")} == set(range(60, 100))
    assert [row["count"] for row in cluster.results("--window", "all", "--group-by", "")] == [600]
    assert cluster.results("--from", 5_000_000)[0]["count"] == 1


def test_a_late_reading_joins_its_round_and_its_windows(cleanup: ExitStack, cluster: Cluster) -> None:
    gateway = Gateway(cleanup, cluster, *HTTP).ready()
    taken_ms = now_ms() + 100
    for count, (sensor, missing) in enumerate([("f1-t.0", ["f1-t.1"]), ("f1-t.1", [])], start=1):
        # The second comes after its round has been sent.
        assert gateway.write(f"air,sensor={sensor} value=20 {taken_ms}") == 204
        assert gateway.tally(count) == {"saved": count}
        number = gateway.verdicts()[0]["round"]
        for url in cluster.api_urls():
            absent = get_json(f"{url}/v1/rounds/{number}/missing?tag=floor=1")["missing"]
            assert [row["sensor"] for row in absent] == missing
            for path in ["latest?", "results?window=1m&", "results?last=1s&window=all&"]:
                [row] = get_json(f"{url}/v1/{path}tag=floor=1")["results"]
                assert (row["status"], row["count"], row["mean"]) == ("provisional", count, 20)
                assert count == 2 or not row["complete"]
