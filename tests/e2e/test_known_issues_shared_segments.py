"""Gateways that share a segment by `--sensors`."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from site_steps import await_round, campus_of, put


@pytest.mark.xfail(reason="a gateway that is kept from its new sensors gives up its own lease", strict=False)
def test_a_widened_gateway_keeps_its_open_rounds(clusters: Clusters, cleanup: ExitStack,
                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["a", "b"]}), "--replicas", 1)

    def start(name: str, sensors: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--sensors", sensors, "--spool", tmp_path / sensors[0],
                       segment="s", name=name)

    narrow, other = start("narrow", "a*").ready(), start("other", "b").ready()
    late = now_ms()
    await_round(site, 20)
    put(narrow, a=1)
    narrow.tally(1)
    narrow.crash()
    wide = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "a", segment="s", name="wide")
    wide.logged("standing by")
    other.hand_over()
    put(wide, a=2)
    assert wide.request("/write?precision=ms", f"a value=1 {late}")[0] == 204
