"""Gateways that stop for good, or return after `grove retire`."""
import signal
import time
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import final_below, free_port, now_ms
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from second_hosts import SECOND_COPY, host, takes
from site_steps import campus_of, pause, present, put


def test_what_a_retired_pair_acknowledges_without_an_uplink_counts(cleanup: ExitStack,
                                                                   clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y", "z"]}), "--replicas", 1)
    other = serving(host(cleanup, site, "other", "t"))
    pair = [serving(host(cleanup, site, name, "s", "--copy-address", f"127.0.0.1:{free_port()}"))
            for name in ("first", "second")]
    pair[1].logged(SECOND_COPY)
    pause(1)
    for gateway in pair:
        gateway.crash()
    site.run("retire", "--segment", "s")
    for node in "r-s", "collector-1":
        site.fault("kill", node)
    for gateway in pair:
        gateway.start()
    acknowledged, deadline = False, time.monotonic() + 15
    while not acknowledged and time.monotonic() < deadline:
        acknowledged = takes(pair[0], "x")
        pause(0.2)
    for node in "r-s", "collector-1":
        site.fault("start", node)
    wait_until(lambda: site.run("results", check=False).returncode == 0, "the replica to answer")
    put(other, y=1, z=1)
    last = present(site) + 1
    # The writes that got 503 never come again, and a gateway keeps rounds open for those for 3 minutes.
    wait_until(lambda: final_below(site) >= last, f"round {last} to be final", timeout_s=180 + 30)
    assert len(values(site, "x")) == acknowledged


def test_a_final_stop_waits_in_plain_sight_for_an_early_reading(cleanup: ExitStack,
                                                                clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = serving(host(cleanup, site, "gateway", "s"))
    early_ms = now_ms() + 12_000
    assert gateway.write(f"x value=1 {early_ms}") == 204
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("handing over: .* readings that are ahead of the clock")
    assert gateway.process.wait(90) == 0
    # Had it left sooner, the rounds before that reading could have become final ahead of the clock.
    assert now_ms() >= early_ms - 1000
    assert values(site, "x") == [1]
