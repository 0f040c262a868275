"""Open faults in the use of links, files and time."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from site_steps import campus_of


@pytest.mark.xfail(reason="a new primary first reads its whole backlog; this takes minutes and 2.5 GB",
                   strict=False, run=False)
def test_a_days_backlog_delays_no_takeover(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    names = [f"s{index}" for index in range(1400)]
    site = clusters.up(campus_of({"a": names}, 1, group_by=[]), "--replicas", 1)
    first, second = (serving(Gateway(cleanup, site, *HTTP, "--verdicts", "none", "--lateness", 3600,
                                     "--spool", tmp_path / name, name=name, segment="a"))
                     for name in ("first", "second"))
    second.logged("as the second copy")
    site.fault("kill", "r-a")
    start = now_ms()
    for batch in range(start, start + 100_000, 100):
        wait_until(lambda: now_ms() + 50_000 > batch, "the clock")
        stamps = range(batch, batch + 100)
        assert first.write(*(f"{name} value=21.5 {stamp}" for stamp in stamps for name in names)) == 204
    first.crash()
    lost_at = now_ms()
    wait_until(lambda: second.write(f"s0 value=1 {now_ms() + 55_000}") == 204, "the takeover", 120)
    assert now_ms() - lost_at <= 10_000
