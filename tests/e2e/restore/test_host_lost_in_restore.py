"""One of a gateway's two machines is lost before it has heard of a restore."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from harness import wait_until
from host_pairs import Pair, await_ready, host
from site_steps import campus_of, put


@pytest.mark.parametrize("victim", ["primary", "backup"])
def test_a_retirement_keeps_the_copy_that_is_left(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                                  victim: str) -> None:
    site = clusters.up(campus_of({"s": ["x", "y", "z"]}), "--replicas", 1)
    primary = host(cleanup, site, "primary")
    put(primary, x=1)
    pair = Pair(site, primary, host(cleanup, site, "backup"))
    pair.backup.logged("standing by, as the second copy")
    lost, survivor = (primary, pair.backup)[::1 if victim == "primary" else -1]
    site.run("backup", tmp_path / "saved")
    site.fault("kill", "collector-1")
    put(primary, y=2)
    lost.crash()
    site.run("restore", tmp_path / "saved")
    site.fault("start", "collector-1")
    survivor.logged("the collector was restored")
    wait_until(lambda: "A copy is left of the gateway of s" in site.run("status").stdout, "the advice")
    wait_until(lambda: site.run("retire", "--segment", "s", check=False).returncode == 0, "the retirement")
    await_ready(survivor)
    put(survivor, z=3)
    assert [pair.counted(sensor) for sensor in "xyz"] == [[1], [2], [3]]
