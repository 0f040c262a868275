"""Open faults of the page and the status."""
from contextlib import ExitStack

import pytest

from browser_harness import Browser, find, visit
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
