"""A site goes on by itself where that is safe."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from second_hosts import SECOND_COPY
from site_steps import campus_of, end


def copies(gateway: Gateway) -> int:
    lines = gateway.request("/metrics")[1].splitlines()
    return next(int(line.split()[-1]) for line in lines if line.startswith("grove_gateway_copies"))


@pytest.mark.parametrize("stopped", ["standby", "primary"])
def test_a_host_that_stops_in_order_lets_its_partner_go_on(cleanup: ExitStack, clusters: Clusters,
                                                           stopped: str) -> None:
    site = clusters.up(campus_of({"s": ["meter"]}), "--replicas", 1)
    first = Gateway(cleanup, site, *HTTP, "--spool", site.dir.parent / "a", name="first", segment="s").ready()
    second = Gateway(cleanup, site, *HTTP, "--spool", site.dir.parent / "b", name="second", segment="s")
    second.logged(SECOND_COPY)
    first.logged("with a second copy")
    giver, heir = (second, first) if stopped == "standby" else (first, second)
    site.down()
    end(giver)
    line = f"meter value=7 {now_ms()}"
    wait_until(lambda: heir.write(line) == 204, "a write with one host", timeout_s=15)
    assert copies(heir) == 1

    giver.start()
    wait_until(lambda: copies(heir) == 2, "the second copy")
    site.up()
    wait_until(lambda: [row["mean"] for row in site.results() if row["count"]] == [7], "the reading")
