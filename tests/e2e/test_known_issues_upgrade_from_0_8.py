"""Open faults of an upgrade from 0.8.0. $GROVE_0_8 names that release's program, for tests that run it."""
import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import now_ms
from harness import GROVE, wait_until
from site_steps import campus_of, end, put
from test_gateway_ownership import pair
from test_upgrade import Sample, results_of


@pytest.mark.xfail(reason="hosts of two releases refuse each other, and no collector can drop one",
                   strict=False, run="GROVE_0_8" in os.environ)
def test_a_gateway_takes_readings_while_only_its_standby_is_upgraded(
        cleanup: ExitStack, clusters: Clusters, monkeypatch: pytest.MonkeyPatch) -> None:
    for module in "harness", "gateway_harness":
        monkeypatch.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_8"]))
    site = clusters.up(campus_of({"bus1": ["x", "y"]}), "--replicas", 1)
    first, standby = pair(cleanup, site)
    standby.logged("as the second copy")
    site.down()
    put(first, x=1)
    end(standby)
    standby.command[0] = GROVE
    standby.start()
    wait_until(lambda: first.write(f"y value=2 {now_ms()}") == 204, "a reading beside the new release", 15)


@pytest.mark.xfail(reason="a converted log cannot be cut, so both replicas begin empty", strict=False)
def test_two_uncommitted_tails_need_no_override(clusters: Clusters) -> None:
    """The sample has no log of a later term, so the first replica gets one by running."""
    sample = Sample(clusters, "0.8.0")
    site = sample.stopped_lab("replica", "replica", "replica")
    site.up()
    wait_until(lambda: len({results_of(url) for url in site.api_urls()}) == 1, "a later term")
    site.down()
    for name in "collector-2", "collector-3":
        shutil.rmtree(site.dir / "data" / name)
        shutil.copytree(sample.folder / "ahead", site.dir / "data" / name)
    for name in site.nodes():
        site.fault("start", name)
    wait_until(lambda: site.run("results", check=False).returncode == 0, "results without an override", 10)
    sample.check_answers(site)
