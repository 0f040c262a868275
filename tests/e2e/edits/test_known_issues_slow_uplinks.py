"""Open faults of gateways whose uplink is slow."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_copies import copy_of
from gateway_harness import Broker, now_ms, round_at
from harness import wait_until
from mqtt_steps import count, start, values
from site_steps import apply, campus_of, pause
from slow_links import Uplink


@pytest.mark.xfail(reason="a broker's messages wait for the edit, and are dated when taken")
def test_a_slow_api_at_an_edit_delays_no_untimed_reading(cleanup: ExitStack, clusters: Clusters,
                                                         broker: Broker, tmp_path: Path) -> None:
    names = [f"n{index}" for index in range(10)]
    site = clusters.up(campus_of({"s": ["witness", *names]}), "--replicas", 1)
    remote, uplink = copy_of(site, tmp_path / "remote"), Uplink(cleanup)
    uplink.carry(remote.dir / "deployment.json")
    start(cleanup, remote, broker, "gateway", "s")
    count(site, broker, "witness", 1)
    uplink.delay_s = 10
    apply(site, campus_of({"s": ["witness", *names, "new"]}))
    published_ms = {}
    for name in names:
        broker.publish(f"site/{name}", 1)
        published_ms[name] = now_ms()
        pause(0.2)
    wait_until(lambda: values(site, names[-1]), "the last reading")
    rounds = {row["group"]["id"]: row["round"] for row in site.results() if row["count"]}
    assert max(rounds[name] - round_at(site, published_ms[name]) for name in names) < 10
