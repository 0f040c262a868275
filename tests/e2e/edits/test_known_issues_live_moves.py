"""Open faults of sensors that change their gateway with no failure."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from site_steps import await_round, campus_of, end, put


@pytest.mark.xfail(reason="the old gateway knows no name of a segment that it has lost")
def test_a_late_reading_counts_after_a_split(cleanup: ExitStack, clusters: Clusters) -> None:
    def run(name: str, *segments: str) -> Gateway:
        return serving(Gateway(cleanup, site, *segments[1:], *HTTP, "--spool", site.dir.parent / name,
                               name=name, segment=segments[0]))

    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    old = run("old", "s", "t")
    put(old, y=1)
    await_round(site, 2)
    line = f"y value=2 {now_ms()}"
    await_round(site, 2)
    put(old, y=3)
    end(old)
    assert 204 in [run("old", "s").write(line), run("new", "t").write(line)]
