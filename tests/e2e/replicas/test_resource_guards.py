"""Clients and campus files that are within the rules cannot use up what a process needs."""
import os
import socket
import subprocess
from contextlib import ExitStack
from urllib.parse import urlsplit

from api_calls import get_json, get_text, request
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, free_port, is_listening
from harness import GROVE, Cluster, wait_until
from resources import peak_mb
from site_steps import campus_of, pause

MAX_WORKING_MB = 256


def replica_of(site: Cluster) -> int:
    return int(site.nodes()[site.leader()]["pid"])


def expect_free_descriptors_under_crowd(pid: int, url: str, limit: int, least_free: int = 16) -> None:
    def used() -> int:
        return len(os.listdir(f"/proc/{pid}/fd"))
    before = used()
    with ExitStack() as crowd:
        for _ in range(limit):
            crowd.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port or 0), timeout=30))
        wait_until(lambda: used() > before + 20, "the clients to be let in")
        for _ in range(100):
            assert used() < limit - least_free
            pause(0.01)


def test_readers_leave_a_replica_descriptors_for_its_files(clusters: Clusters) -> None:
    site = clusters.prepare()
    site.prefix = ["prlimit", "--nofile=256"]
    site.up("--replicas", 1)
    expect_free_descriptors_under_crowd(replica_of(site), site.api_urls()[0], 256)
    site.send_and_check(range(3))


def test_writers_leave_a_gateway_descriptors_for_its_spool(site: Cluster, cleanup: ExitStack) -> None:
    gateway = Gateway(cleanup, site, *HTTP, *QUICK, prefix=["prlimit", "--nofile=256"]).ready()
    expect_free_descriptors_under_crowd(gateway.process.pid, gateway.url(), 256)
    wait_until(lambda: gateway.write("air,sensor=f1-t.0 value=1") == 204, "a write")


def test_writers_leave_a_gateway_descriptors_for_its_segments(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.up(campus_of({f"s{index}": [f"x{index}"] for index in range(100)}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, *QUICK, segment="s*", prefix=["prlimit", "--nofile=512"]).ready()
    # A segment that changes its relay has two connections for a moment.
    expect_free_descriptors_under_crowd(gateway.process.pid, gateway.url(), 512, least_free=116)


def test_a_gateway_outlasts_a_reader_of_verdicts_that_stalls(site: Cluster, cleanup: ExitStack) -> None:
    port = free_port()
    gateway = cleanup.enter_context(subprocess.Popen(
        [GROVE, "gateway", "bus1", "--dir", site.dir, "--influx", str(port), "--verdicts", "all"],
        stdout=subprocess.PIPE))
    cleanup.callback(gateway.kill)
    wait_until(lambda: is_listening(port), "the gateway")

    def is_answered(lines: int) -> bool:
        body = b"air,sensor=f1-t.0 value=999\n" * lines
        with request(f"http://127.0.0.1:{port}/write", body=body) as answer:
            return answer.status != 503
    for _ in range(20):
        wait_until(lambda: is_answered(200), "an answer")
    assert gateway.stdout
    assert all(b"refused" in gateway.stdout.readline() for _ in range(4000))
    for _ in range(20):
        wait_until(lambda: is_answered(200), "an answer")
    gateway.terminate()
    assert gateway.wait(30) == 0


def test_unknown_time_zones_are_not_kept(site: Cluster) -> None:
    def ask(zone: str) -> int:
        with request(f"{site.api_urls()[0]}/v1/results?window=1d&time_zone={zone}") as answer:
            return answer.status
    assert ask("Europe/Brussels") == 200
    before = peak_mb(replica_of(site))
    assert {ask(f"Z{number}" + "z" * 30_000) for number in range(2000)} == {400}
    assert peak_mb(replica_of(site)) - before < 30


def test_a_campus_too_large_for_the_log_is_refused(clusters: Clusters) -> None:
    tags = {f"{number:02}" + "n" * 250: "v" * 250 for number in range(63)}
    campus = campus_of({"bus": [f"s{number}" for number in range(9000)]}, group_by=["id", *tags])
    campus["segments"][0]["tags"] = tags
    site = clusters.prepare(campus)
    done = site.run("up", site.campus_file, "--replicas", 1, check=False, timeout_s=120)
    assert done.returncode == 1 and "over 255 MiB" in done.stderr


def test_results_are_private_in_a_directory_that_is_not(clusters: Clusters, cleanup: ExitStack) -> None:
    cleanup.callback(os.umask, os.umask(0o022))
    site = clusters.prepare()
    site.dir.mkdir()
    site.up("--replicas", 1)
    site.send_and_check(range(3))
    site.down()
    assert {file.stat().st_mode & 0o777 for file in site.dir.glob("data/*/blocks/*")} == {0o600}


def test_a_list_of_sensors_keeps_to_the_memory_limit(clusters: Clusters) -> None:
    campus = campus_of({"bus": []}, 60_000, group_by=[])
    campus["segments"][0]["sensors"] = [{"name": "s", "metric": "t", "count": 300_000}]
    site = clusters.up(campus, "--replicas", 1)
    before = peak_mb(replica_of(site))
    for path in "sensors", "sensors?format=csv", "sensors?format=table", "silent":
        assert get_text(f"{site.api_urls()[0]}/v1/{path}").count("s.") == 300_000
    assert peak_mb(replica_of(site)) - before < MAX_WORKING_MB


def test_a_page_of_long_rows_keeps_to_the_memory_limit(clusters: Clusters) -> None:
    names = [f"s{number}" for number in range(1000)]
    tags = {f"tag{number}": "v" * 250 for number in range(12)}
    campus = campus_of({"bus": names}, 1000, group_by=["id", *tags])
    campus["segments"][0]["tags"] = tags
    site = clusters.up(campus, "--replicas", 1)
    site.send((number, name, 5) for number in range(100) for name in names)
    before = peak_mb(replica_of(site))
    page = get_json(f"{site.api_urls()[0]}/v1/results?limit=100000")
    assert len(page["results"]) == 1000 * page["next_from"]
    assert peak_mb(replica_of(site)) - before < MAX_WORKING_MB
