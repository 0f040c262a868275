"""An edit that leaves a link too thin for any survey can be taken back."""
import time
from contextlib import suppress

from conftest import Clusters
from harness import small_campus, wait_until
from site_steps import apply


def test_a_link_that_is_far_too_thin_can_be_corrected(clusters: Clusters) -> None:
    good, bad = small_campus(floors=2), small_campus(floors=2)
    del bad["links"][1]
    bad["links"][1]["mbps"] = 0.000001
    site = clusters.up(good, "--replicas", 1)
    site.send_and_check(range(3))
    apply(site, bad)
    ended_at = time.monotonic()

    def is_stuck() -> bool:
        nonlocal ended_at
        if not site.status()["plan"]["surveying"]:
            ended_at = time.monotonic()
        return time.monotonic() - ended_at > 3

    # A survey that gets through is no fault.
    with suppress(AssertionError):
        wait_until(is_stuck, "a survey that does not end", 15)
    apply(site, good)
    site.send_and_check(range(3, 6))
