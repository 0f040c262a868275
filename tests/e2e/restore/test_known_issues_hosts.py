"""A gateway stays on one copy if a host signs over and is emptied just after a restore."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import problems, restore
from harness import wait_until
from host_pairs import host
from second_hosts import SECOND_COPY
from site_steps import campus_of, end, put, retire_unheard


@pytest.mark.xfail(reason="the emptied host gets no copy until `grove retire`", strict=False)
def test_an_emptied_host_rejoins_the_host_that_it_signed_over_to(cleanup: ExitStack, clusters: Clusters,
                                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    # The backup must be older than the gateway's journal.
    site.run("backup", tmp_path / "saved")
    heir = host(cleanup, site, "heir")
    put(heir, x=1)
    giver = host(cleanup, site, "giver")
    giver.logged(SECOND_COPY)
    restore(site, tmp_path / "saved", loses_disk=True)
    for gateway in heir, giver:
        gateway.logged("the collector was restored")
    put(heir, x=2)

    site.fault("kill", "collector-1")
    end(giver)
    heir.logged("the other host has stopped in order")
    put(heir, y=3)
    shutil.rmtree(site.dir.with_name("giver"))
    giver.start()
    site.fault("start", "collector-1")

    def has_two_copies() -> bool:
        retire_unheard(site)
        return 'grove_gateway_copies{segment="s"} 2' in heir.request("/metrics")[1]

    wait_until(has_two_copies, "the second copy", timeout_s=20)
    wait_until(lambda: "waits for its other machine" not in problems(site), "a true status", timeout_s=10)
