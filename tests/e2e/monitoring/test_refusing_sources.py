"""The page and the status tell of sources that refuse readings, though no queue stands."""
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from subprocess import DEVNULL, PIPE, Popen

from browser_harness import Browser, find, visit
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, spawn
from grove_client import Sender
from harness import GROVE, Cluster, Json, small_campus, wait_until
from site_steps import apply


def test_refused_sources_are_never_healthy(browser: Browser, clusters: Clusters, cleanup: ExitStack) -> None:
    """The buffer holds two rounds, so most are refused though links and processors are idle."""
    campus = small_campus(sensors=1000)
    for segment in campus["segments"]:
        segment["mbps"] = 1000
    cluster = clusters.up(campus, "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--rate", "1000", "--buffer", "0.001"])
    wait_until(lambda: any(row["count"] < row["expected"] for row in cluster.results("--final")),
               "a refused reading")
    visit(browser, cluster)
    wait_until(lambda: "refused" in find(browser, "#problems").text, "word of the refusals", timeout_s=6)


def test_a_python_sender_that_refuses_is_a_problem(clusters: Clusters) -> None:
    cluster = clusters.up(small_campus(floors=1), "--replicas", 1)
    rounds = count()
    with Sender(cluster.dir, ["f1-t.0", "f1-t.1"], max_buffer_bytes=1) as sender:
        def is_told() -> bool:
            for _ in range(100):
                sender.send(next(rounds), [1, 1], block=False)
            return "refused as overloaded" in str(cluster.status()["problems"])
        wait_until(is_told, "word of the refusals")
    wait_until(lambda: "refused" not in str(cluster.status()["problems"]), "the problem to pass")


def test_a_stream_that_an_edit_has_stopped_is_a_problem(clusters: Clusters, cleanup: ExitStack) -> None:
    campus = small_campus(floors=1)
    site = clusters.up(campus, "--replicas", 1)
    stream = cleanup.enter_context(Popen([GROVE, "send", "-", "--dir", site.dir], stdin=PIPE, stdout=DEVNULL))
    cleanup.callback(stream.kill)
    rounds = count()

    def write(text: str) -> None:
        assert stream.stdin
        stream.stdin.write(text.encode())
        stream.stdin.flush()

    def status_after_a_row() -> Json:
        write(f"{next(rounds)},f1-t.0,20\n")
        return site.status()

    write("round,sensor,value\n")
    wait_until(lambda: status_after_a_row()["sensors"]["age_s"] is not None, "a reading")
    campus["metrics"][0]["resolution"] = 0.1
    edit = cleanup.enter_context(ThreadPoolExecutor(1)).submit(apply, site, campus, "--force")
    wait_until(lambda: "refused:retired" in str(status_after_a_row()["problems"]), "word of the refusals")
    edit.result()
    site.send([(site.status()["rounds"]["highest"] + 1000, "f1-t.0", 20)])
    wait_until(lambda: "refused:retired" not in str(site.status()["problems"]), "the problem to pass")


def test_a_gateway_with_a_full_spool_is_a_problem(cleanup: ExitStack, site: Cluster) -> None:
    """It is not behind: its one reading waits for its round."""
    gateway = Gateway(cleanup, site, *HTTP, "--spool-readings", 1).ready()
    wait_until(lambda: gateway.write(f"f1-t.0 value=1 {now_ms() + 55_000}") == 204, "a write")
    assert gateway.write("f1-t.1 value=1") == 503
    wait_until(lambda: "full spool" in str(site.status()["problems"]), "word of the full spool")
