"""A part that is far slower than its healthy peer is passed over and named, and is used again when well."""
import os
import re
from contextlib import ExitStack
from typing import Callable

from api_calls import get_text
from clusters import Clusters
from gateway_harness import Gateway, counted, now_ms
from harness import Cluster, Json, small_campus, wait_until
from second_hosts import host
from site_steps import tamper

# The verdict needs a peer that is ten times quicker for eight seconds, which a busy machine may put off.
PATIENCE_S = 240


def under_load(gateway: Gateway, holds: Callable[[], object], what: str) -> None:
    wait_until(lambda: gateway.write(f"f1-t.0 value=1 {now_ms()}") and holds(), what, PATIENCE_S)


def slow_part(site: Cluster, name: str) -> Json:
    return next((part for part in site.status()["slow_parts"] if part["name"] == name), {})


def metric(text: str, name: str) -> float:
    found = re.search(rf"^{re.escape(name)} (\S+)$", text, re.MULTILINE)
    return float(found[1]) if found else 0


def assert_each_saved_reading_counts_once(site: Cluster, gateway: Gateway) -> None:
    def agree() -> bool:
        saved = sum(line["verdict"] == "saved" for line in gateway.verdicts())
        is_delivered = saved > 0 and gateway.metric("spooled_readings") == 0
        return is_delivered and counted(site, gateway) == (saved, saved)

    wait_until(agree, "the results to have each saved reading", PATIENCE_S)


def test_a_leader_with_a_slow_disk(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up({**small_campus(floors=1), "round_ms": 100})
    gateway = host(cleanup, site, "first", "bus1").ready()
    slow = site.leader()
    number = slow.removeprefix("collector-")
    url = site.api_urls()[int(number) - 1]
    with ExitStack() as fault:
        tamper(fault, site.nodes()[slow]["pid"], "fsync,fdatasync", "delay_exit=1000000", "-o", os.devnull)
        expected = {"kind": "replica", "name": number, "cause": "disk", "passed_over": True}
        under_load(gateway, lambda: slow_part(site, number) == expected and site.leader() != slow,
                   "it to give way")
        wait_until(lambda: f"Replica {number} is slow: its disk" in site.run("status").stdout, "its name")

        def leaders_metrics() -> bool:
            text = get_text(site.api_urls()[int(site.leader()[-1]) - 1] + "/metrics")
            names = (f'grove_slow_part{{kind="replica",name="{number}",cause="disk"}}', "grove_commits_total",
                     "grove_commit_seconds_total", f'grove_replica_lag_seconds{{replica="{number}"}}')
            return all(metric(text, name) > 0 for name in names)

        under_load(gateway, leaders_metrics, "the metrics")
    under_load(gateway, lambda: not slow_part(site, number), "it to be well")
    wait_until(lambda: metric(get_text(f"{url}/metrics"), "grove_sync_seconds_total") > 3, "its syncs")
    assert_each_saved_reading_counts_once(site, gateway)


def test_a_relay_that_is_short_of_processor_time(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up({**small_campus(), "round_ms": 100, "grace_s": 1}, "--replicas", 1)
    gateway = host(cleanup, site, "first", "bus1").ready()
    with ExitStack() as fault:
        tamper(fault, site.nodes()["f1"]["pid"], "epoll_pwait2", "delay_exit=400000", "-o", os.devnull)
        expected = {"kind": "relay", "name": "f1", "cause": "processor", "passed_over": True}
        under_load(gateway, lambda: slow_part(site, "f1") == expected, "it to be passed over")
        words = "Relay f1 is slow: it gets too little processor time", "bus1 from f1 to f2"
        wait_until(lambda: all(word in site.run("status").stdout for word in words), "its name")
        before = len(gateway.verdicts())
        under_load(gateway, lambda: len(gateway.verdicts()) > before + 20, "readings to go around it")
    under_load(gateway, lambda: not slow_part(site, "f1") and site.status()["ready"], "it to return")
    assert_each_saved_reading_counts_once(site, gateway)
