"""Two hosts of one gateway take turns at a broker, and each message counts once."""
import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway
from harness import Cluster, wait_until
from mqtt_load import Load, load_campus
from site_steps import end, inject

SECOND_COPY = "standing by, as the second copy"


def host(cleanup: ExitStack, site: Cluster, name: str, url: str, *segments: str) -> Gateway:
    return Gateway(cleanup, site, *segments[1:], "--mqtt", url, "--topic", "site/#", "--sparkplug",
                   "--spool", site.dir.parent / name, name=name, segment=segments[0])


def spool_of(gateway: Gateway) -> Path:
    return gateway.log_file.with_suffix("")


def has_last_said(gateway: Gateway, words: str, since: str) -> bool:
    log = gateway.log_file.read_text()
    return log.rfind(words) > log.rfind(since)


def strike(gateway: Gateway, fault: str, repair: ExitStack) -> None:
    if fault == "freeze":
        gateway.process.send_signal(signal.SIGSTOP)
        repair.callback(gateway.process.send_signal, signal.SIGCONT)
    elif fault == "hung disk":
        # The other host hears nothing of it, while it goes on contending for the broker's session.
        records = max((spool_of(gateway) / "journal").glob("*.records"))
        inject(repair, gateway.process.pid, records, "fsync,fdatasync", "delay_enter=60s")
    else:
        {"stop": end, "handover": Gateway.hand_over}.get(fault, Gateway.crash)(gateway)
        if fault == "lost disk":
            shutil.rmtree(spool_of(gateway))
        repair.callback(gateway.start)


def fail_over_and_back(load: Load, first: Gateway, second: Gateway, fault: str) -> None:
    for primary, backup in (first, second), (second, first):
        wait_until(lambda: has_last_said(backup, SECOND_COPY, "serving"), "a second copy")
        load.go_on()
        with ExitStack() as repair:
            strike(primary, fault, repair)
            wait_until(lambda: has_last_said(backup, "subscribed", "standing by"), "the backup to subscribe")
            load.go_on()
    load.go_on()


@pytest.mark.parametrize("fault", ["kill", "freeze", "hung disk", "lost disk", "stop", "handover"])
def test_a_failover_loses_and_doubles_nothing(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                              fault: str) -> None:
    """The hosts differ in the broker's address and in their default client ids."""
    site = clusters.up(load_campus(), "--replicas", 1)
    first = host(cleanup, site, "first", broker.url, "s1", "s2").ready()
    second = host(cleanup, site, "second", broker.url.replace("127.0.0.1", "localhost"), "s*")
    load = Load(cleanup, broker.port, "site")
    fail_over_and_back(load, first, second, fault)
    load.assert_all_count_once(site)
    assert "reads from the broker" not in str(site.status()["problems"])
