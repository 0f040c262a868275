"""A stream of one site's rows, while rounds stay open and other sites add to them."""
import json
import time
from contextlib import ExitStack

from api_calls import events, request
from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from site_steps import campus_of


def test_rows_come_again_only_when_they_have_changed(cleanup: ExitStack, clusters: Clusters) -> None:
    def read_until_count(count: int) -> None:
        deadline = time.monotonic() + 30
        while count not in counts:
            assert time.monotonic() < deadline
            if (data := next(stream).get("data", "")).startswith("["):
                counts.extend(row["count"] for row in json.loads(data) if row["count"])

    others = [f"other-{number}" for number in range(5)]
    site = clusters.up(campus_of({"a": ["x", "y", "idle", *others]}, 1000), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="a"))
    stream = events(cleanup.enter_context(
        request(f"{site.api_urls()[0]}/v1/events?from=0&tag=id=x&tag=id=y&group_by=")))
    counts: list[int] = []
    stamp = now_ms()
    assert gateway.write(f"x value=1 {stamp}") == 204
    read_until_count(1)
    for count, sensor in enumerate(others, 2):
        assert gateway.write(f"{sensor} value=1 {stamp}") == 204
        wait_until(lambda: sum(row["count"] for row in site.results()) == count, "the reading to be saved")
    assert gateway.write(f"y value=1 {stamp}") == 204
    read_until_count(2)
    assert counts == [1, 2]
