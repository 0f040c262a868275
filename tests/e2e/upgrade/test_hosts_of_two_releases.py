"""A gateway whose hosts run different releases. $GROVE_0_9 names the program of release 0.9.0."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import GROVE, wait_until
from site_steps import campus_of, end, final_rows, present

pytestmark = pytest.mark.skipif("GROVE_0_9" not in os.environ, reason="needs the program of 0.9.0")


@pytest.mark.parametrize("first", [0, 1])
def test_hosts_of_two_releases_refuse_each_other_and_keep_their_readings(
        cleanup: ExitStack, clusters: Clusters, monkeypatch: pytest.MonkeyPatch, first: int) -> None:
    def host(name: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--lateness", 2, "--spool", site.dir.with_name(name), name=name)

    def upgrade(gateway: Gateway) -> None:
        end(gateway)
        gateway.command[0] = GROVE
        gateway.start()

    with monkeypatch.context() as earlier:
        for module in "harness", "gateway_harness":
            earlier.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_9"]))
        site = clusters.up(campus_of({"bus1": ["before", "after"]}), "--replicas", 1)
        hosts = [host("first").ready(), host("second")]
        hosts[1].logged("as the second copy")
        site.down()
        assert hosts[0].write(f"before value=1 {now_ms()}") == 204
    site.up()
    upgrade(hosts[first])
    hosts[first].logged("it runs another release of Grove")
    upgrade(hosts[1 - first])
    wait_until(lambda: hosts[0].request("/ready")[0] == 200, "the gateway to serve")
    assert hosts[0].write(f"after value=1 {now_ms()}") == 204
    rows = final_rows(site, 0, present(site) + 1)
    assert sorted(row["group"]["id"] for row in rows for _ in range(row["count"])) == ["after", "before"]
