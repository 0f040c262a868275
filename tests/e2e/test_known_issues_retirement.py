"""Open faults of retirements."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, readable, round_at
from harness import wait_until
from site_steps import apply, await_round, campus_of, put
from test_gateway_ownership import serving
from test_rows_through_edits import rows_of


@pytest.mark.xfail(reason="a former id's rows follow the seal of a lease that cannot fill them", strict=False)
def test_rows_stay_complete_when_a_retired_gateways_successor_comes(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    campus = campus_of({"a": ["x", "y"], "b": ["z"]})
    site = clusters.up(campus, "--replicas", 1)
    other = serving(Gateway(cleanup, site, *HTTP, name="other", segment="b"))
    lost = serving(Gateway(cleanup, site, *HTTP, name="lost", segment="a"))
    await_round(site, 3)
    put(lost, x=1)
    wait_until(lambda: readable(site) == 1, "the reading")
    lost.crash()
    await_round(site, 30)
    unix_ms = now_ms()
    number = round_at(site, unix_ms)
    assert other.write(f"z value=1 {unix_ms}") == 204
    await_round(site, 10)
    put(other, z=1)
    wait_until(lambda: readable(site) == 3, "a later reading")
    campus["segments"][0]["sensors"][0]["tags"]["id"] = "new"
    apply(site, campus)
    site.run("retire", "--segment", "a", "--force")
    was_complete = rows_of(site, number)["x"]["complete"]
    successor = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "successor", segment="a"))
    put(successor, y=1)
    wait_until(lambda: readable(site) == 4, "the successor's reading")
    assert was_complete <= rows_of(site, number)["x"]["complete"]
