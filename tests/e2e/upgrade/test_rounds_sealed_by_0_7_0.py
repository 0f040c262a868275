"""A late held value for a round that 0.7.0 has sealed. $GROVE_0_7 names that release's program."""
import os
from contextlib import ExitStack

import pytest

from clusters import Clusters
from earlier_releases import release, upgrade
from gateway_harness import HTTP, Gateway, now_ms, round_at
from gateway_steps import serving
from harness import first_ports
from site_steps import apply, await_round, campus_of, end, final_rows


@pytest.mark.skipif("GROVE_0_7" not in os.environ, reason="needs the program of 0.7.0")
def test_it_gets_success_only_if_its_own_round_has_it(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.prepare(campus_of({"s": ["x"]}, 500, {"hold_s": 600}))
    del first_ports[site.dir]  # That release chooses its own.
    with release("GROVE_0_7"):
        site.up("--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
        # With no round missing, that release seals its lease at the edit.
        assert gateway.write(f"x value=1 {site.status()['campus']['origin_unix_us'] // 1000 + 1}") == 204
        await_round(site, 2)
        late_ms = now_ms()
        await_round(site, 4)
        apply(site, campus_of({"s": ["x"]}, 500, {"hold_s": 600, "min": -10}))
        gateway.logged("(?s)granted.*granted")
        await_round(site, 2)
        end(gateway)
        site.down()
    site.run("upgrade", "--accept-loss")
    site.up()
    status = serving(upgrade(gateway)).write(f"x value=2 {late_ms}")
    gateway.hand_over()
    number = round_at(site, late_ms)
    assert (status, [row["mean"] for row in final_rows(site, number, number + 1)]) in [(204, [2]), (400, [1])]
