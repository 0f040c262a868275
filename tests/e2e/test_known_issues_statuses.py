"""Known issues of bad statuses that come with no value."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import HTTP
from harness import wait_until
from test_absences import await_value, held_site
from test_status_without_value import ended


@pytest.mark.xfail(strict=False, reason="a known line does not note its measurement")
def test_a_parts_fault_ends_a_value_that_has_come_back_to_it(cleanup: ExitStack, clusters: Clusters) -> None:
    site = held_site(cleanup, clusters, "own.temp", "lead.temp")
    site.start(*HTTP)
    wait_until(lambda: site.gateway.write("pump,sensor=own temp=20") == 204, "the value to be taken")
    await_value(site, "own.temp", 20)
    for value, measurement in enumerate(["pump", "air", "pump"], 21):
        lead = [f"air,sensor=lead temp={value}"] if measurement == "pump" else []  # A first line is parsed.
        site.gateway.write(*lead, f"{measurement},sensor=own temp={value}")
        await_value(site, "own.temp", value)
    site.gateway.write("pump,sensor=own fault=true")
    assert ended(site, ["own.temp"]) == ["own.temp"]
