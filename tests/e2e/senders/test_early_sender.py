"""One sender whose clock is fast is not the campus's present."""
from contextlib import ExitStack

from clusters import Clusters
from harness import wait_until
from site_steps import present, put
from wrong_clocks import beside_early_sender


def test_the_last_minute_is_the_campuss(cleanup: ExitStack, clusters: Clusters) -> None:
    site, gateway = beside_early_sender(cleanup, clusters)
    put(gateway, a=5)
    wait_until(lambda: any(row["count"] for row in site.results("--last", "1m") if row["group"]["id"] == "a"),
               "the reading to be in the last minute")


def test_retention_drops_no_round_ahead_of_the_clock(cleanup: ExitStack, clusters: Clusters) -> None:
    site, _ = beside_early_sender(cleanup, clusters, retention_s=3)
    sent_in = present(site)
    wait_until(lambda: site.status()["rounds"]["first_kept"] > sent_in + 1, "retention to pass it", 90)
    assert site.status()["rounds"]["first_kept"] <= present(site)
