"""`grove retire` foretells what it does, and keeps a copy that it knows to have survived."""
import signal
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import readable
from gateway_steps import pair
from harness import wait_until
from site_steps import campus_of, put


def test_a_dry_run_spares_a_host_that_has_taken_over(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    first, twin = pair(cleanup, site, segment="a")
    first.logged("with a second copy")
    first.crash()
    put(twin, x=1)
    assert "Nothing is given up" in site.run("retire", "--segment", "a", "--dry-run").stdout


def test_the_copy_that_is_left_is_kept_though_it_falls_silent(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x", "y"]}), "--replicas", 1)
    first, twin = pair(cleanup, site, segment="a")
    first.logged("with a second copy")
    site.fault("kill", "r-a")
    put(first, x=3)
    for gateway in first, twin:
        gateway.process.send_signal(signal.SIGSTOP)
    first.crash()
    twin.crash()
    site.fault("start", "r-a")
    twin.start()
    retire = "retire", "--segment", "a"
    wait_until(lambda: "the copy that is left" in site.run(*retire, "--dry-run").stdout, "a true forecast")
    twin.crash()
    assert "the copy that is left" in site.run(*retire).stdout
    twin.start()
    wait_until(lambda: readable(site) == 1, "the reading")
