"""An open fault of many sources on one thin segment."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from running_command import open_stream
from site_steps import campus_of, pause, present
from slow_links import MIN_SHARE_OF_BOUND, bound_rounds_per_s


@pytest.mark.xfail(reason="a crowd's handshakes fill the segment for many seconds", strict=False)
def test_a_crowd_that_is_still_connecting_is_saved_at_half_of_the_bound(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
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
