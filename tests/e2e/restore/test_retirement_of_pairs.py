"""What `grove retire` keeps of a gateway with two hosts, and how a retired one comes back."""
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import readable
from gateway_steps import pair, serving
from harness import wait_until
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of, end, pause, put


def test_a_new_leader_keeps_the_copy_that_is_left(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"]}), "--replicas", 1)
    first, twin = pair(cleanup, site, segment="a")
    first.logged("with a second copy")
    site.fault("kill", "r-a")
    put(first, x=3)
    for gateway in first, twin:
        gateway.process.send_signal(signal.SIGSTOP)
    first.crash()
    twin.crash()
    site.fault("start", "r-a")
    twin.start()
    retire = "retire", "--segment", "a"
    wait_until(lambda: "the copy that is left" in site.run(*retire, "--dry-run").stdout, "a true forecast")
    twin.crash()
    site.fault("kill", "collector-1")
    site.fault("start", "collector-1")
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    assert "the copy that is left" in site.run(*retire).stdout
    twin.start()
    wait_until(lambda: readable(site) == 1, "the reading")


def test_force_retires_a_gateway_that_lost_its_standby_a_while_ago(cleanup: ExitStack,
                                                                   clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first, second = (serving(host(cleanup, site, name, "s")) for name in ("first", "second"))
    second.logged(SECOND_COPY)
    second.crash()
    wait_until(lambda: "lost its second copy" in str(site.status()["problems"]), "it to go on alone")
    pause(17)  # A loss is news for 15 s.
    put(first, x=1)
    assert "left alone" not in site.run("retire", "--segment", "s", "--force").stdout
    first.logged("retired")


def test_a_retired_gateway_serves_again_while_one_segment_is_out_of_reach(cleanup: ExitStack,
                                                                          clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s1": ["x"], "s2": ["y"]}), "--replicas", 1)
    gateway = host(cleanup, site, "gateway", "s*").fully_ready()
    site.fault("kill", "r-s2")
    put(gateway, x=1, y=1)
    end(gateway)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda segment: site.run("retire", "--segment", segment), ["s1", "s2"]))
    gateway.start()
    gateway.logged("has been retired")
    wait_until(lambda: takes(gateway, "x"), "the segment in reach to be served", 60)  # It gives s2 30 s.
