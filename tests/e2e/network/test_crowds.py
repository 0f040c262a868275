"""Many sources on one thin segment get its bound."""
import time
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from harness import wait_until
from running_command import open_stream
from site_steps import campus_of
from slow_links import MIN_SHARE_OF_BOUND, bound_rounds_per_s


def test_many_sources_on_one_segment_are_saved_at_its_bound(cleanup: ExitStack, clusters: Clusters,
                                                            tmp_path: Path) -> None:
    def save(rounds: range) -> None:
        for name, sender in senders.items():
            sender.write(*(f"{number},{name},20.0{number % 7}" for number in rounds))
        for sender in senders.values():
            wait_until(lambda: sender.verdicts().count("saved") == rounds.stop, "the verdicts", 90)

    names = [f"s{index}" for index in range(48)]
    campus = campus_of({"bus": names}, 25, group_by=[])
    campus["segments"][0]["mbps"] = 0.1
    bound = bound_rounds_per_s(campus, tmp_path)
    site = clusters.up(campus, "--replicas", 1, "--links", "kernel")
    senders = {name: open_stream(cleanup, site) for name in names}
    save(range(1))  # Their handshakes alone fill the segment for many seconds.
    rounds, began = range(1, int(15 * bound)), time.monotonic()
    save(rounds)
    assert len(rounds) / (time.monotonic() - began) >= MIN_SHARE_OF_BOUND * bound
