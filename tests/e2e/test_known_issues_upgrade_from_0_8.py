"""Open faults of an upgrade from 0.8.0. $GROVE_0_8 names that release's program."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from site_steps import campus_of, put


@pytest.mark.xfail(reason="a call of an earlier release is no sign of life", strict=False,
                   run="GROVE_0_8" in os.environ)
def test_a_running_gateway_of_0_8_0_is_not_retired_without_force(
        cleanup: ExitStack, clusters: Clusters, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as earlier:
        for module in "harness", "gateway_harness":
            earlier.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_8"]))
        site = clusters.up(campus_of({"bus1": ["x", "y"]}), "--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP).ready()
        put(gateway, x=1)
        site.down()
    site.up()
    put(gateway, y=1)
    assert site.run("retire", "--segment", "bus1", check=False).returncode != 0
