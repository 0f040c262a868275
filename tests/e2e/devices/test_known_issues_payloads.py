"""Open faults in what a gateway makes of its devices' messages."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from gateway_steps import serving
from harness import wait_until
from site_steps import campus_of, present


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason)


@known("only the repeats of a sensor's last 1,792 values can be replaced")
def test_a_timely_value_replaces_a_repeat_behind_thousands_of_others(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    def means(number: int) -> list[float]:
        return [row["mean"] for row in site.results("--from", number, "--to", number + 1)]

    site = clusters.up(campus_of({"s": ["x"]}, 2, {"hold_s": 600}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--verdicts", "refused", segment="s"))
    start_ms = now_ms() + 500
    first = round_at(site, start_ms)
    assert gateway.write(*(f"x value={1 + step % 2} {start_ms + 4 * step}" for step in range(3000))) == 204
    wait_until(lambda: present(site) > first + 6500 and means(first + 6001) == [2], "the repeats")
    gateway.write(f"x value=9 {start_ms + 2}")
    wait_until(lambda: means(first + 1) == [9], "the true value", 8)
