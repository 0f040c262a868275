"""A gateway that is stopped for good while a restore waits for a person."""
import signal
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, Gateway
from gateway_steps import serving
from harness import wait_until
from site_steps import campus_of, put, retire_unheard


def test_its_log_says_what_it_waits_for(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    def has_left() -> bool:
        retire_unheard(site)  # Until the gateway has reported, the status asks only about t.
        return gateway.process.poll() is not None

    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    site.run("backup", tmp_path / "backup")
    put(gateway, x=1)
    restore(site, tmp_path / "backup", loses_disk=True)
    gateway.logged("the collector was restored")
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("handing over.*grove retire --unheard")
    wait_until(has_left, "the gateway to leave", 60)
    assert gateway.process.returncode == 0
