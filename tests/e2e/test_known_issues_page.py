"""Open faults of the page and the status."""
from contextlib import ExitStack

import pytest

from browser_harness import Browser, expect, find, visit
from conftest import Clusters
from gateway_harness import spawn
from harness import GROVE, small_campus, wait_until


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@known("only a gateway tells the collector that it refuses readings")
def test_refused_sources_are_never_healthy(browser: Browser, clusters: Clusters, cleanup: ExitStack) -> None:
    """The buffer holds one round, so most are refused though links and processors are idle."""
    cluster = clusters.up(small_campus(), "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--rate", "1000", "--buffer", "0.001"])
    wait_until(lambda: any(row["count"] < row["expected"] for row in cluster.results("--final")),
               "a refused reading")
    visit(browser, cluster)
    wait_until(lambda: "refused" in find(browser, "#problems").text, "word of the refusals", timeout_s=6)


@known("the rate is that of final rounds, and those wait for an absent source")
def test_the_rate_holds_when_one_source_is_gone(browser: Browser, clusters: Clusters) -> None:
    """Floor 3 is absent, and the others send 600 rounds within the 3 s over which the rate is measured."""
    cluster = clusters.up({**small_campus(), "round_ms": 1000}, "--replicas", 1)
    visit(browser, cluster)
    expect(browser, "#rate b", "rounds/s")
    cluster.send((number, f"f{floor}-t.{index}", 20) for number in range(600)
                 for floor in (1, 2) for index in (0, 1))
    wait_until(lambda: float(find(browser, "#rate b").text.split()[0]) > 100, "the rate", timeout_s=5)
