"""Open faults of a gateway's keys."""
import shutil
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import free_port, now_ms
from harness import wait_until
from host_keys import CAMPUS, is_refused, without_second_key
from second_hosts import SECOND_COPY, host
from site_steps import pause, put


@pytest.mark.xfail(reason="keys are checked only when two hosts connect")
def test_a_host_gets_no_copy_of_a_segment_that_its_gateway_gains_without_its_key(cleanup: ExitStack,
                                                                                 clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    first = host(cleanup, without_second_key(site), "first", "s1", "--name", "g").ready()
    second = host(cleanup, site, "second", "s*", "--name", "g").fully_ready()
    put(second, y=1)
    assert is_refused(first, by=second)


@pytest.mark.xfail(reason="only its memory had the former member")
def test_a_restarted_host_serves_beside_a_spare_that_lacks_a_new_key(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    site = clusters.up(CAMPUS, "--replicas", 1)
    behind = without_second_key(site)
    shutil.copytree(site.dir / "segments/s2", behind.dir / "segments/s2")
    options = "s*", "--name", "g", "--copy-address"
    first = host(cleanup, site, "first", *options, f"127.0.0.1:{free_port()}").fully_ready()
    second = host(cleanup, behind, "second", *options, f"127.0.0.1:{free_port()}")
    second.logged(SECOND_COPY)
    first.logged("with a second copy")
    site.run("rotate", "s2")
    second.crash()
    first.logged("(?s)with a second copy.*serving\n")
    pause(2)
    put(first, x=1)
    for relay in "r-s1", "r-s2":
        site.fault("kill", relay)
    first.crash()
    pause(12)
    first.start()
    second.start()
    wait_until(lambda: first.write(f"x value=1 {now_ms()}") == 204, "a reading to be taken", 20)
