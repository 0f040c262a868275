"""One sender whose clock is fast is not the campus's present."""
from contextlib import ExitStack

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from harness import Cluster, wait_until
from site_steps import campus_of, present, put
from test_gateway_ownership import serving


def beside_early_sender(cleanup: ExitStack, clusters: Clusters, **fields: int) -> tuple[Cluster, Gateway]:
    site = clusters.up(campus_of({"live": ["a", "b"], "cellar": ["logger"]}, 1000) | fields, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2, segment="live"))
    site.send([(number, "logger", 1) for number in range(3000)])
    return site, gateway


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
