"""An older backup is restored and run, and then a newer one."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below, now_ms, readable
from harness import wait_until
from site_steps import await_round, campus_of, present, put


@pytest.mark.parametrize("gateway_is", ["new", "known"])
def test_it_closes_no_round_that_a_gateway_got(
        cleanup: ExitStack, clusters: Clusters, tmp_path: Path, gateway_is: str) -> None:
    def restore(name: str) -> str:
        return site.run("restore", tmp_path / name, check=False).stderr

    def serve(lateness_s: int) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--lateness", lateness_s, segment="s")

    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.send([(present(site), "x", 1)])
    site.run("backup", tmp_path / "monday")
    await_round(site, 2)
    between_ms = now_ms()
    later = await_round(site, 2)
    if gateway_is == "known":
        put(gateway := serve(1), x=2)
    else:
        site.send([(later, "x", 2)])
    wait_until(lambda: final_below(site) >= later, "final rounds")
    site.run("backup", tmp_path / "friday")
    site.fault("kill", "collector-1")
    assert not restore("monday")
    site.fault("start", "collector-1")
    if gateway_is == "new":
        gateway = serve(600)
        wait_until(lambda: gateway.request("/ready")[0] == 200, "the roll call", timeout_s=120)
        assert gateway.write(f"x value=3 {between_ms}") == 400
        put(gateway, x=4)
    wait_until(lambda: readable(site) == 2, "the gateway's reading")
    site.fault("kill", "collector-1")

    assert not restore("friday")
    site.fault("start", "collector-1")
    wait_until(lambda: readable(site) == (3 if gateway_is == "new" else 2), "every reading", timeout_s=90)


def test_only_force_restores_one_whose_replay_has_closed_such_rounds(cleanup: ExitStack, clusters: Clusters,
                                                                     tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    site.run("backup", tmp_path / "monday")
    ahead = present(site) + 5000
    site.send([(ahead, "x", 1)], "--replay")
    wait_until(lambda: final_below(site) > ahead, "the replay to be final")
    site.run("backup", tmp_path / "friday")
    site.fault("kill", "collector-1")
    site.run("restore", tmp_path / "monday")
    site.fault("start", "collector-1")
    gateway = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "spool", segment="s")
    wait_until(lambda: gateway.request("/ready")[0] == 200, "the roll call", timeout_s=120)
    put(gateway, x=4)
    wait_until(lambda: readable(site) == 1, "the gateway's reading")
    site.fault("kill", "collector-1")

    before = sorted(site.dir.glob("data/collector-1/*"))
    refusal = site.run("restore", tmp_path / "friday", check=False)
    assert refusal.returncode == 1 and 'the gateway of "s" got rounds' in refusal.stderr
    assert sorted(site.dir.glob("data/collector-1/*")) == before
    site.run("restore", tmp_path / "friday", "--force")
    site.fault("start", "collector-1")
    wait_until((listed := tmp_path / "spool/undelivered.csv").exists, "the list", 60)
    assert ",x,4" in listed.read_text()
