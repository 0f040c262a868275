"""A link that carries less than the campus file states is named, avoided, and used again once it mends."""
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from harness import GROVE, Cluster, Json, small_campus, wait_until
from slow_links import MIN_SHARE_OF_BOUND, bound_rounds_per_s

MAIN_LINK = ("collector", "f1")
MAIN_MBPS = 0.4
SPARE_MBPS = 0.2
MEASURED_S = 10  # Many windows of credit, so that a burst of verdicts cannot pass for a rate.
PATIENCE_S = 90


def two_way_campus(main_mbps: float) -> Json:
    """A ring whose two links to the collector set the bound."""
    campus = small_campus(floors=3, sensors=20)
    campus["links"][0]["mbps"] = main_mbps
    campus["links"][-1]["mbps"] = SPARE_MBPS
    return campus


def troubled_links(cluster: Cluster) -> dict[tuple[str, str], str]:
    return {(link["a"], link["b"]): link["state"] for link in cluster.status()["links"]["troubled"]}


def await_share_of(bound: float, cluster: Cluster) -> None:
    """By the count of final rounds, and not by the rate that Grove reports."""
    samples: list[tuple[float, int]] = []

    def is_fast_enough() -> bool:
        time.sleep(0.5)
        samples.append((time.monotonic(), cluster.status()["rounds"]["final_below"]))
        now, final_now = samples[-1]
        rates = [(final_now - final) / (now - then) for then, final in samples if now - then >= MEASURED_S]
        print(f"{time.strftime('%T')} {rates[-1] if rates else 0:.0f} of {bound:.0f} rounds/s")
        return bool(rates) and rates[-1] >= MIN_SHARE_OF_BOUND * bound
    wait_until(is_fast_enough, f"{MIN_SHARE_OF_BOUND:.0%} of {bound:.0f} rounds/s", PATIENCE_S)


def test_a_link_at_a_tenth_of_its_rate(clusters: Clusters, cleanup: ExitStack, tmp_path: Path) -> None:
    cluster = clusters.up(two_way_campus(MAIN_MBPS), "--links", "kernel")
    whole_bound = bound_rounds_per_s(two_way_campus(MAIN_MBPS), tmp_path)
    remaining_bound = bound_rounds_per_s(two_way_campus(MAIN_MBPS / 10), tmp_path)
    assert remaining_bound < whole_bound / 2, "the whole rate must be out of reach without the link"
    load = subprocess.Popen([GROVE, "load", "--dir", cluster.dir, "--rate", "max", "--quiet"])
    cleanup.callback(load.wait)
    cleanup.callback(load.terminate)
    wait_until(lambda: cluster.status()["rounds"]["per_s"] > whole_bound / 2, "the load", PATIENCE_S)
    assert troubled_links(cluster) == {}

    cluster.fault("rate", *MAIN_LINK, MAIN_MBPS / 10)
    # Until it is measured it may pass for down, since its queue delays the signs of life.
    wait_until(lambda: troubled_links(cluster) == {MAIN_LINK: "slow"}, "the link to be slow", PATIENCE_S)
    assert "slower than stated: collector to f1" in cluster.run("status").stdout
    # The old trees would carry a tenth of the whole bound, so this rate needs new ones.
    assert whole_bound / 10 < remaining_bound / 2
    await_share_of(remaining_bound, cluster)
    assert troubled_links(cluster) == {MAIN_LINK: "slow"}

    cluster.fault("heal")
    wait_until(lambda: not troubled_links(cluster), "the link to be trusted again", PATIENCE_S)
    await_share_of(whole_bound, cluster)
    assert load.poll() is None
