"""A writer turns to the gateway that its sensors have just passed to."""
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import Cluster, wait_until
from site_steps import campus_of


def before_merger(cleanup: ExitStack, clusters: Clusters) -> tuple[Cluster, Gateway, Gateway]:
    """The second gateway serves `b`, and stands by for the first one's sensors."""
    site = clusters.up(campus_of({"s1": ["a", "a2"], "s2": ["b"]}), "--replicas", 1)
    first = Gateway(cleanup, site, *HTTP, "--spool", site.dir.parent / "first", name="first", segment="s1")
    first.ready()
    second = Gateway(cleanup, site, "s1", *HTTP, "--spool", site.dir.parent / "second", name="second",
                     segment="s2").ready()
    wait_until(lambda: "refused:held" in write_a(second)[1], "word that the sensor is another's")
    return site, first, second


def write_a(gateway: Gateway) -> tuple[int, str]:
    return gateway.request("/write?precision=ms", f"a value=7 {now_ms() + 3000}")


def test_a_write_just_after_the_handover_is_taken(cleanup: ExitStack, clusters: Clusters) -> None:
    site, first, second = before_merger(cleanup, clusters)
    first.hand_over()
    status, answer = wait_until(lambda: (found := write_a(second))[0] != 503 and found, "an answer for good")
    assert status == 204, answer
    wait_until(lambda: [row["mean"] for row in site.results() if row["count"]] == [7], "the reading")
