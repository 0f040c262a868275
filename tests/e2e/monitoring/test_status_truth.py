"""The status blames whoever is at fault, and hides no refusal."""
import json
import subprocess
import time
from contextlib import ExitStack

from api_calls import get_json, get_text
from browser_harness import Browser, expect, find, visit
from clusters import Clusters
from gateway_harness import HTTP, Gateway
from grove_client import Sender
from harness import GROVE, Cluster, Json, small_campus, wait_until
from site_steps import retire_unheard


def troubles(cluster: Cluster) -> set[tuple[str, str, int]]:
    return {(one["segment"], one["kind"], one["amount"]) for one in cluster.status()["gateway_troubles"]}


def test_what_a_python_sender_refuses_is_a_problem(site: Cluster) -> None:
    with Sender(site.dir, ["f1-t.0", "f1-t.1"]) as sender:
        sender.send(5, [20, 85])
        sender.send(4, [20, 21])
        wanted = {("bus1", "refused:error_code", 1), ("bus1", "refused:late", 2)}
        wait_until(lambda: troubles(site) == wanted, "the refusals")
        assert ('The sender of bus1 had 1 refused:error_code in the last 10 min, as for "f1-t.1".'
                in site.status()["problems"])


def test_what_a_stream_refuses_is_a_problem(site: Cluster, cleanup: ExitStack) -> None:
    stream = cleanup.enter_context(
        subprocess.Popen([GROVE, "send", "-", "--dir", site.dir], stdin=subprocess.PIPE))
    assert stream.stdin
    rows = "".join(f"{number},f1-t.0,20\n{number},f1-t.1,{number % 2 * 999}\n" for number in range(10))
    stream.stdin.write(f"round,sensor,value\n{rows}".encode())
    stream.stdin.flush()
    wait_until(lambda: troubles(site) == {("bus1", "refused:out_of_range", 5)}, "the refusals")
    assert 'kind="refused:out_of_range",level="problem"} 5' in get_text(f"{site.api_urls()[0]}/metrics")


def test_no_gateway_is_absent_while_replicas_wait_for_an_override(clusters: Clusters,
                                                                  cleanup: ExitStack) -> None:
    cluster = clusters.up(small_campus(floors=1))
    gateway = Gateway(cleanup, cluster, *HTTP).ready()
    assert gateway.write("f1-t.0 value=20") == 204
    assert gateway.tally(1) == {"saved": 1}
    wiped, restarted = sorted({"collector-1", "collector-2", "collector-3"} - {cluster.leader()})
    for fault in (("kill", wiped), ("kill", restarted), ("wipe", wiped), ("start", wiped),
                  ("start", restarted)):
        cluster.fault(*fault)
    time.sleep(27)  # Longer than a gateway may deliver nothing.
    text = cluster.run("status").stdout
    assert "`grove override`" in text and "retire" not in text and "absent" not in text
    assert gateway.write("f1-t.0 value=21") == 204
    cluster.run("override", wiped)

    def is_delivered() -> bool:
        statuses = [get_json(f"{url}/v1/status") for url in cluster.api_urls()]
        problems = json.dumps([status["problems"] for status in statuses])
        assert "retire" not in problems.replace("retire --unheard", "")
        retire_unheard(cluster)
        return len(gateway.verdicts()) == 2
    wait_until(is_delivered, "the gateway's backlog")


def test_sites_that_are_away_are_summed_up_and_listed(clusters: Clusters, cleanup: ExitStack,
                                                      browser: Browser) -> None:
    campus: Json = {**small_campus(floors=6), "retention_s": 3600}
    for index, segment in enumerate(campus["segments"]):
        segment["tags"]["building"] = f"b{min(index, 4)}"
    cluster = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, cluster, *HTTP, segment="bus*").fully_ready()
    gateway.logged("serving")
    assert gateway.write(*(f"f{floor}-t.0 value=20" for floor in range(1, 7))) == 204
    wait_until(lambda: sum(row["count"] for row in cluster.results()) == 6, "the readings")
    wait_until(lambda: "until retention frees as much" in cluster.run("status").stdout, "a forecast")
    gateway.crash()
    wait_until(lambda: len(cluster.status()["rounds"]["absent"]) == 6, "the sites to be missed", 60)
    text = cluster.run("status").stdout
    assert "Rounds wait for 5 sites with 12 sensors." in text and "5 sites away since 20" in text
    assert "until retention frees as much" in text  # It does not wait for them.
    listed = cluster.run("status", "--away").stdout
    assert listed.count("\n") == 5 and "b4: 2 of 2 segments, 4 sensors\n" in listed

    visit(browser, cluster)
    expect(browser, "#rounds p", " and 2 more")
    expect(browser, "#list-away", "5 away")
    find(browser, "#list-away").click()
    expect(browser, "#away h2", "5 of 5")
    find(browser, "#away input").send_keys("B4")
    expect(browser, "#away h2", "1 of 1")
    expect(browser, "#away tbody", "2 of 2")
