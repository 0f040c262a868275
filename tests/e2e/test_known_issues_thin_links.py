"""Open faults of gateways behind thin links."""
import random
import time
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable
from harness import Json, wait_until
from site_steps import apply, campus_of, put, saved_count


@pytest.mark.xfail(reason="a goodbye carries its filled cells whatever the link, ahead of data", strict=False)
def test_an_added_sensor_delays_no_other_gateway(cleanup: ExitStack, clusters: Clusters) -> None:
    names = [f"s{index}" for index in range(1000)]
    seconds = 50
    origin = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 2 * seconds))

    def campus(sensors: list[str]) -> Json:
        whole = campus_of({"a": sensors, "b": ["other"]}, 25, group_by=[], origin=origin, relays=["r-a"],
                          links=[{"a": "r-a", "b": "collector", "mbps": 0.2}])
        whole["segments"][1]["relays"] = ["r-a"]
        return whole

    site = clusters.up(campus(names), "--replicas", 1)
    busy = Gateway(cleanup, site, *HTTP, segment="a").ready()
    other = Gateway(cleanup, site, *HTTP, "--spool", site.dir / "other", name="b", segment="b").ready()
    jitter, end = random.Random(1), now_ms()
    assert busy.write(*(f"{name} value=2 {end - 1000 * age - jitter.randrange(900)}"
                        for name in names for age in range(seconds))) == 204
    wait_until(lambda: readable(site) == seconds * len(names), "the readings", 30)
    apply(site, campus([*names, "new"]))
    while f"granted {len(names) + 1}" not in busy.log_file.read_text() and now_ms() < end + 60_000:
        before = saved_count(other)
        put(other, other=1)
        wait_until(lambda: saved_count(other) > before, "the other gateway's verdict", 2)
