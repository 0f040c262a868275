"""Open faults in the use of links, files and time."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from running_command import open_stream
from site_steps import campus_of, pause, present
from test_gateway_ownership import serving
from test_slow_link import MIN_SHARE_OF_BOUND, bound_rounds_per_s


@pytest.mark.xfail(reason="each of a crowd gets so little credit that headers fill the segment", strict=False)
def test_many_sources_on_one_segment_are_saved_at_half_of_its_bound(cleanup: ExitStack, clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    rounds_per_s, seconds = 40, 15
    names = [f"s{index}" for index in range(48)]
    campus = campus_of({"bus": names}, 1000 // rounds_per_s, group_by=[])
    campus["segments"][0]["mbps"] = 0.1
    assert bound_rounds_per_s(campus, tmp_path) > 2 * rounds_per_s
    site = clusters.up(campus, "--replicas", 1, "--links", "kernel")
    senders = {name: open_stream(cleanup, site) for name in names}
    first = present(site)
    for start in range(first, first + seconds * rounds_per_s, 4):
        for name, sender in senders.items():
            sender.write(*(f"{number},{name},20.0{number % 7}" for number in range(start, start + 4)))
        pause(4 / rounds_per_s)
    saved = sum(sender.verdicts().count("saved") for sender in senders.values())
    assert saved / len(names) / seconds >= MIN_SHARE_OF_BOUND * rounds_per_s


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
