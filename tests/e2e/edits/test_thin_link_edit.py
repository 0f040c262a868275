"""An edit that leaves a link too thin for any survey can be taken back."""
import json
import time
from contextlib import ExitStack, suppress

from clusters import Clusters
from grove_client import Sender
from harness import Cluster, Json, small_campus, wait_until
from site_steps import WIDER, apply, await_round, campus_of

SEGMENTS = {"a": ["x"], "b": ["y"]}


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


def choked_site(cleanup: ExitStack, clusters: Clusters) -> Cluster:
    """A sender's readings wait behind a link of 1 bit/s."""
    site = clusters.up(campus_of(SEGMENTS), "--replicas", 1)
    sender = Sender(site.dir, ["y"])
    cleanup.callback(sender.abandon)
    sender.send_at(None, [1]).wait(30)
    bad = campus_of(SEGMENTS)
    bad["links"][1]["mbps"] = 0.000001
    apply(site, bad)
    for _ in range(10):
        sender.send(await_round(site, 2), [1])
    return site


def try_to_apply(site: Cluster, campus: Json) -> bool:
    site.campus_file.write_text(json.dumps(campus))
    return site.run("apply", site.campus_file, check=False).returncode == 0


def test_an_edit_that_waits_for_a_thin_link_does_not_bar_its_correction(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = choked_site(cleanup, clusters)
    wider = campus_of(SEGMENTS, metric=WIDER)
    try_to_apply(site, wider)
    apply(site, campus_of(SEGMENTS))
    apply(site, wider)
    number = await_round(site, 2)
    assert site.send([(number, "y", 150)]) == {(number, "y"): "saved"}


def test_one_edit_corrects_a_thin_link_and_renumbers_the_sensors_behind_it(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = choked_site(cleanup, clusters)
    apply(site, campus_of(SEGMENTS, metric=WIDER))
    number = await_round(site, 2)
    assert site.send([(number, "y", 150)]) == {(number, "y"): "saved"}
