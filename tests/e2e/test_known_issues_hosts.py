"""Open faults of a gateway's hosts, and of gateways that take each other's place."""
import json
import shutil
import signal
import socket
from contextlib import ExitStack
from dataclasses import replace

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Broker, Gateway, now_ms
from harness import Cluster, wait_until
from site_steps import apply, campus_of, end, pause, put
from test_gateway_ownership import serving
from test_mqtt_sessions import launch, start, two_segments, values

SECOND_COPY = "as the second copy"


def host(cleanup: ExitStack, site: Cluster, name: str, segment: str, *options: object) -> Gateway:
    return Gateway(cleanup, site, *HTTP, *QUICK, "--spool", site.dir.parent / name, *options, name=name,
                   segment=segment)


def takes(gateway: Gateway, sensor: str) -> bool:
    return gateway.write(f"{sensor} value=1 {now_ms()}") == 204


@pytest.mark.xfail(reason="a member of a journal stays one when its sensors change", strict=False)
def test_gateways_can_swap_their_segments_one_after_the_other(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    first, second = serving(host(cleanup, site, "first", "s")), serving(host(cleanup, site, "second", "t"))
    end(first)
    first = host(cleanup, site, "first", "t")
    pause(15)
    end(second)
    second = host(cleanup, site, "second", "s")
    wait_until(lambda: takes(first, "y") and takes(second, "x"), "both segments to be served", 20)


@pytest.mark.xfail(reason="the host that leads decides", strict=False)
def test_hosts_with_different_sensors_serve_them_all(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    serving(host(cleanup, site, "first", "s", "--name", "g", "--sensors", "x"))
    second = serving(host(cleanup, site, "second", "s", "--name", "g", "--sensors", "x", "y"))
    wait_until(lambda: takes(second, "y"), "the second host's sensor to be served", 10)


@pytest.mark.xfail(reason="the leaver stops reading before it gives up its seats", strict=False)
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


@pytest.mark.xfail(reason="edits come only by the API, and the status misses their absence", strict=False)
def test_a_gateway_without_the_api_follows_an_edit_or_is_named(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    walled = replace(site, dir=site.dir.with_name("walled"))
    shutil.copytree(site.dir, walled.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    closed = cleanup.enter_context(socket.socket())
    closed.bind(("127.0.0.1", 0))
    deployment = json.loads((site.dir / "deployment.json").read_text())
    deployment["api"][0]["port"] = closed.getsockname()[1]
    (walled.dir / "deployment.json").write_text(json.dumps(deployment))
    gateway = serving(host(cleanup, walled, "gateway", "s"))
    put(gateway, x=1)
    apply(site, campus_of({"s": ["x", "new"]}))
    wait_until(lambda: takes(gateway, "new") or "API" in str(site.status()["problems"]),
               "the edit, or word of its absence", 20)


@pytest.mark.xfail(reason="a copy that has restarted cannot be told from an old disk", strict=False)
def test_a_host_that_restarts_just_as_the_other_is_lost_serves(cleanup: ExitStack,
                                                               clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    first = serving(host(cleanup, site, "first", "s"))
    second = host(cleanup, site, "second", "s")
    second.logged(SECOND_COPY)
    put(first, x=1)
    second.crash()
    first.crash()
    second.start()
    wait_until(lambda: takes(second, "x"), "the survivor to take a reading", 20)
