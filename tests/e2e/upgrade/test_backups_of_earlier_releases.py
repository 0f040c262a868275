"""Backups and journals that earlier releases leave behind. $GROVE_0_7 and $GROVE_0_8 name their programs."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from earlier_releases import release, upgrade
from gated_restores import restore
from gateway_harness import HTTP, Gateway
from gateway_steps import serving
from harness import first_ports, wait_until
from mqtt_steps import values
from site_steps import campus_of, end, put, retire_unheard


@pytest.mark.skipif("GROVE_0_8" not in os.environ, reason="needs the program of 0.8.0")
def test_a_journal_that_0_8_0_put_aside_is_sent_again(cleanup: ExitStack, clusters: Clusters,
                                                      tmp_path: Path) -> None:
    def has_both() -> bool:
        retire_unheard(site)
        return values(site, "x") == [1, 2]

    with release("GROVE_0_8"):
        site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
        first = serving(Gateway(cleanup, site, *HTTP, segment="s"))
        site.run("backup", tmp_path / "backup")
        put(first, x=1)
        first.hand_over()
        twin = serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "twin", name="twin", segment="s"))
        first.start()
        first.logged("as the second copy")
        put(twin, x=2)
        site.down()
    site.up()
    # Hosts of different releases refuse each other, so neither serves until both are upgraded.
    for gateway in [upgrade(first), upgrade(twin)]:
        serving(gateway)
    restore(site, tmp_path / "backup", loses_disk=False, options=["--accept-loss"])
    wait_until(has_both, "both readings", 60)
    assert not list(tmp_path.glob("**/undelivered.csv"))


@pytest.mark.skipif("GROVE_0_7" not in os.environ, reason="needs the program of 0.7.0")
def test_a_backup_of_0_7_0_does_not_replace_what_a_retired_gateway_has_delivered_unasked(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.prepare(campus_of({"s": ["x"]}))
    del first_ports[site.dir]  # That release chooses its own.
    with release("GROVE_0_7"):
        site.up("--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
        put(gateway, x=0)
        site.run("backup", tmp_path / "backup")
        site.down()
    site.up()
    put(serving(upgrade(gateway)), x=1)
    wait_until(lambda: 1 in values(site, "x"), "the reading")
    end(gateway)
    site.run("retire", "--segment", "s")
    gateway.start()
    gateway.logged("has been retired")
    put(serving(gateway), x=2)
    site.fault("kill", "collector-1")
    refusal = site.run("restore", tmp_path / "backup", check=False)
    assert refusal.returncode == 1 and "retired" in refusal.stderr and "--accept-loss" in refusal.stderr
    site.fault("start", "collector-1")
    site.first_status()
    wait_until(lambda: values(site, "x")[-2:] == [1, 2], "both readings")

    def has_both() -> bool:
        retire_unheard(site)
        return values(site, "x")[-2:] == [1, 2]

    restore(site, tmp_path / "backup", loses_disk=False, options=["--accept-loss"])
    wait_until(has_both, "both readings to be sent again", 60)
