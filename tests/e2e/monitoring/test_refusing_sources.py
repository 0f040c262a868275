"""The page and the status tell of sources that refuse readings, though no queue stands."""
from contextlib import ExitStack
from itertools import count

from browser_harness import Browser, find, visit
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, spawn
from grove_client import Sender
from harness import GROVE, Cluster, small_campus, wait_until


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


def test_a_gateway_with_a_full_spool_is_a_problem(cleanup: ExitStack, site: Cluster) -> None:
    """It is not behind: its one reading waits for its round."""
    gateway = Gateway(cleanup, site, *HTTP, "--spool-readings", 1).ready()
    wait_until(lambda: gateway.write(f"f1-t.0 value=1 {now_ms() + 55_000}") == 204, "a write")
    assert gateway.write("f1-t.1 value=1") == 503
    wait_until(lambda: "full spool" in str(site.status()["problems"]), "word of the full spool")
