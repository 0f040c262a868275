"""Open faults of upgrades. $GROVE_0_7 and $GROVE_0_8 name the programs of those releases."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import apply, await_round, campus_of, end, put
from upgraded_samples import Upgraded


@pytest.mark.xfail(reason="the spool has forgotten what it sent under a former id")
def test_late_held_values_count_after_a_restore_has_undone_an_edit(clusters: Clusters,
                                                                   cleanup: ExitStack) -> None:
    upgraded = Upgraded(clusters, cleanup, "restore_to_an_earlier_lease")
    upgraded.start_gateway()
    upgraded.check()
    assert not (upgraded.sample / "spool/undelivered.csv").exists()


@pytest.mark.xfail(reason="a repeat in a former scale cannot be withdrawn",
                   run="GROVE_0_7" in os.environ)
def test_a_late_held_value_from_before_a_new_scale_counts(clusters: Clusters, cleanup: ExitStack,
                                                          monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier:
        for module in "harness", "gateway_harness":
            earlier.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_7"]))
        site = clusters.prepare(campus_of({"s": ["x", "y"]}, 200, {"hold_s": 600}))
        earlier.setattr("harness.first_ports", {})  # That release picks its own.
        site.up("--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="s").ready()
        put(gateway, x=1)
        await_round(site, 5)
        line = f"x value=2 {now_ms()}"
        await_round(site, 5)
        apply(site, campus_of({"s": ["x", "y"]}, 200, {"hold_s": 600, "resolution": 0.1}))
        gateway.logged("granted(.|\n)*granted")
        end(gateway)
        site.down()
    site.up()
    gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="s").ready()
    put(gateway, y=1)
    assert gateway.write(line) == 204
