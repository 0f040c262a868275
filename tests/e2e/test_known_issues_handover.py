"""Open faults of handovers, retirements and restores."""
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from harness import wait_until
from site_steps import apply, campus_of
from test_gateway_ownership import apart, pair, serving
from test_gateway_restores import copy_of, sums


@pytest.mark.xfail(reason="after a brief absence a gateway serves on unconfirmed", strict=False)
def test_a_retired_gateway_that_restarts_in_an_outage_takes_nothing(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(apart(), "--replicas", 1)
    first, twin = pair(cleanup, site)
    first.crash()
    site.run("retire", "--segment", "bus1", "--force")
    serving(twin)
    site.down()
    first.start()
    with suppress(AssertionError):
        wait_until(lambda: first.request("/ready")[0] == 200, "the gateway to serve", 5)
    assert first.write("f1-t.0 value=1") == 503


@pytest.mark.xfail(reason="a running gateway takes a campus that gives its ids to others", strict=False)
def test_a_stale_directory_does_not_swap_spooled_readings(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    stale = copy_of(site, tmp_path / "stale")
    gateway = serving(Gateway(cleanup, copy_of(site, tmp_path / "machine"), *HTTP, *QUICK, segment="a"))
    site.run("backup", tmp_path / "backup")
    for names in ["boiler", "x"], ["freezer", "boiler", "x"]:
        campus = campus_of({"a": names})
        apply(site, campus)
        gateway.logged(f"granted {len(names)} sensors")
    site.down()
    assert gateway.write("boiler value=90", "freezer value=1") == 204
    site.run("restore", tmp_path / "backup")
    site.up()
    for mbps in 90, 80, 70:
        campus["links"][0]["mbps"] = mbps
        apply(stale, campus)
    with suppress(AssertionError):
        wait_until(lambda: len(sums(site)) == 2, "the spooled readings", 15)
    assert set(sums(site)) <= {("boiler", 90), ("freezer", 1)}
