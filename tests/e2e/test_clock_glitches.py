"""Clocks that are far ahead for a moment leave no trace once they are right again."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms
from harness import wait_until
from site_steps import campus_of, pause, present
from test_clocks import share_a_clock
from test_gateway_ownership import serving


@pytest.mark.parametrize("wrong", ["collector", "both"])
def test_rounds_become_final_after_a_glitch(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, wrong: str
) -> None:
    names = [f"n{number}" for number in range(120)]
    site = clusters.up(campus_of({"bus1": names}))
    prefix, set_clocks = share_a_clock(site, tmp_path)
    own_clock = prefix if wrong == "both" else []
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2, prefix=own_clock))
    last = 0
    for error in ["+0"] * 2 + ["+600"] * 4 + ["+0"] * 4:
        set_clocks(error)
        pause(1)
        last = present(site)
        stamps = range(now_ms() - 1000, now_ms() - 50, 100)
        gateway.write(*(f"{name} value=1 {stamp}" for stamp in stamps for name in names))
    wait_until(lambda: final_below(site) > last, "rounds after the glitch to be final")
