"""Where the gateway lacks the words that would tell."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import Broker
from harness import wait_until
from payload_harness import Site


@pytest.mark.xfail(reason="an unknown word under `state` is taken for a mode", strict=False)
def test_an_unknown_state_is_not_passed_over(cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    site = Site(cleanup, clusters, {"temperature": ["cpu"]})
    site.start("--mqtt", broker.url, "--topic", "+")
    broker.publish("cpu", '{"value": 0, "Status": {"State": "Absent"}}')
    wait_until(site.gateway.verdicts, "a verdict")
    assert [line["verdict"] for line in site.gateway.verdicts()] == ["refused:bad_quality"]
