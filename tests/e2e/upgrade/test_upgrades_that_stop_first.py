"""An upgrade or a restore that cannot be whole stops first. $GROVE_0_7 names that release's program."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from earlier_releases import release
from gateway_harness import HTTP, Gateway
from harness import first_ports, wait_until
from site_steps import apply, await_round, campus_of, end, put
from upgraded_samples import RESTORES, Upgraded


@pytest.mark.parametrize("plot", RESTORES)
def test_an_upgrade_in_the_middle_of_a_restore(clusters: Clusters, cleanup: ExitStack, plot: str) -> None:
    refusal = Upgraded(clusters, cleanup, plot).refusal
    assert "has not ended" in refusal and "held values from round" in refusal and "--accept-loss" in refusal


@pytest.mark.parametrize("is_converted_in_place", [False, True])
def test_a_restore_of_a_backup_of_0_7_0(clusters: Clusters, cleanup: ExitStack,
                                        is_converted_in_place: bool) -> None:
    upgraded = Upgraded(clusters, cleanup, RESTORES[0])
    site, backup = upgraded.site, upgraded.sample / "backup"
    site.down()
    if is_converted_in_place:
        site.run("upgrade", "--backup", backup)
    before = sorted(site.dir.glob("data/*/*"))
    refusal = site.run("restore", backup, check=False)
    assert refusal.returncode == 1 and "may lack acknowledged readings" in refusal.stderr
    assert sorted(site.dir.glob("data/*/*")) == before
    site.run("restore", backup, "--accept-loss")


@pytest.mark.skipif("GROVE_0_7" not in os.environ, reason="needs the program of 0.7.0")
def test_an_upgrade_just_after_a_new_scale(clusters: Clusters, cleanup: ExitStack) -> None:
    site = clusters.prepare(campus_of({"s": ["x", "y"]}, 200, {"hold_s": 600}))
    del first_ports[site.dir]  # That release chooses its own.
    with release("GROVE_0_7"):
        site.up("--replicas", 1)
        gateway = Gateway(cleanup, site, *HTTP, "--lateness", 600, segment="s").ready()
        put(gateway, x=1)
        await_round(site, 10)
        apply(site, campus_of({"s": ["x", "y"]}, 200, {"hold_s": 600, "resolution": 0.1}))
        gateway.logged("granted(.|\n)*granted")
        end(gateway)
        site.down()
    refusal = site.run("upgrade", check=False)
    assert refusal.returncode == 1 and "has just been edited" in refusal.stderr
    with release("GROVE_0_7"):
        site.up()
        site.down()
    site.run("upgrade", "--accept-loss")


def test_a_replica_asks_for_its_daily_backup_after_a_conversion(clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, backup_folder=str(tmp_path / "backups")), "--replicas", 1)
    data = site.dir / "data/collector-1"
    site.send([(await_round(site, 1), "x", 1)])
    assert not (data / "backup-due").exists()
    site.fault("kill", "collector-1")
    (data / "converted").write_text("1")
    site.fault("start", "collector-1")
    wait_until((data / "backup-due").exists, "the file that systemd watches")
