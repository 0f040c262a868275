"""A restore on empty disks, after one under a clock that was ahead."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clocked_restores import restore
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from site_steps import apply, campus_of, open_gate, present, put


@pytest.mark.parametrize("replicas, restarted", [(1, ""), (1, "relay"), (1, "both"), (3, "both")])
def test_a_gateway_sends_again_what_it_took_in_between(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                                       replicas: int, restarted: str) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", replicas)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="a"))
    site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup", replicas, "+2h")
    gateway.logged("the collector was restored")
    apply(site, campus_of({"a": ["x", "y"]}))
    gateway.logged("granted 2")
    put(gateway, x=7)
    wait_until(lambda: values(site, "x") == [7], "the reading")

    if restarted == "both":
        gateway.crash()
    if restarted:
        site.fault("kill", "r-a")
    restore(site, tmp_path / "backup", replicas)
    if restarted:
        site.fault("start", "r-a")
    if restarted == "both":
        gateway.start()
    wait_until(lambda: site.run("apply", site.campus_file, check=False).returncode == 0, "the edit")
    wait_until(lambda: "A gateway has reported" in site.run("status", check=False).stdout, "its report")
    open_gate(site)
    wait_until(lambda: values(site, "x") == [7], "the reading to count again")


def test_a_relay_that_runs_on_serves_senders_again(clusters: Clusters, tmp_path: Path) -> None:
    def is_saved() -> bool:
        row = f"round,x\n{present(site)},1\n"
        return site.run("send", "-", stdin=row, check=False).returncode == 0

    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "backup")
    restore(site, tmp_path / "backup", 1, "+2h")
    wait_until(is_saved, "the relay to follow")
    restore(site, tmp_path / "backup", 1)
    open_gate(site)
    wait_until(is_saved, "the relay to follow again")
