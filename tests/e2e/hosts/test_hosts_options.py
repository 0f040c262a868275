"""Hosts whose options or networks differ, and gateways that take each other's place."""
import signal
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import Broker, now_ms
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import launch, start, two_segments, values
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of, end, pause


def test_gateways_can_swap_their_segments_one_after_the_other(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    first, second = serving(host(cleanup, site, "first", "s")), serving(host(cleanup, site, "second", "t"))
    end(first)
    first = host(cleanup, site, "first", "t")
    first.logged(SECOND_COPY)
    end(second)
    second = host(cleanup, site, "second", "s")
    wait_until(lambda: takes(first, "y") and takes(second, "x"), "both segments to be served", 20)
    wait_until(lambda: values(site, "x") and values(site, "y"), "both readings")


def test_hosts_with_different_sensors_serve_them_all(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    serving(host(cleanup, site, "first", "s", "--name", "g", "--sensors", "x"))
    second = serving(host(cleanup, site, "second", "s", "--name", "g", "--sensors", "x", "y"))
    wait_until(lambda: takes(second, "y"), "the second host's sensor to be served", 10)


def test_a_merger_of_a_gateway_with_a_reserve_drops_no_timed_reading(cleanup: ExitStack, clusters: Clusters,
                                                                     broker: Broker) -> None:
    site = two_segments(clusters)
    leaver = start(cleanup, site, broker, "leaver", "s1 --name old")
    reserve = launch(cleanup, site, broker, "reserve", "s1 --name old --reserve")
    reserve.logged(SECOND_COPY)
    start(cleanup, site, broker, "heir", "s2 s1 --name new")
    for value in range(24):
        if value == 4:
            for gateway in leaver, reserve:
                gateway.process.send_signal(signal.SIGUSR1)
        broker.publish("site/a", f"{value} {now_ms()}")
        pause(0.5)
    wait_until(lambda: 23 in values(site, "a"), "the heir to count")
    assert values(site, "a") == list(range(24))


def test_a_host_stops_if_neither_it_nor_its_primary_has_all_sensors(cleanup: ExitStack,
                                                                    clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    first = serving(host(cleanup, site, "first", "s", "--name", "g", "--sensors", "x"))
    second = host(cleanup, site, "second", "s", "--name", "g", "--sensors", "y")
    assert second.process.wait(30) != 0
    second.logged("each have sensors that the other lacks")
    wait_until(lambda: takes(first, "x"), "the first host to go on")
    # It is advised to take a name of its own.
    second = host(cleanup, site, "second", "s", "--name", "h", "--sensors", "y")
    wait_until(lambda: takes(second, "y"), "the second host's sensor to be served")


def test_the_status_names_a_reserve_with_more_sensors(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    serving(host(cleanup, site, "first", "s", "--name", "g", "--sensors", "x"))
    host(cleanup, site, "second", "s", "--name", "g", "--reserve").logged(SECOND_COPY)
    wait_until(lambda: "the same segments and --sensors" in str(site.status()["problems"]), "the advice")
