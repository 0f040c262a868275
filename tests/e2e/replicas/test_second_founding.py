"""Gateways give nothing to a second log that was founded by mistake, since the restore would discard it."""
import json
import shutil
from contextlib import ExitStack
from pathlib import Path

from api_calls import request
from clusters import Clusters
from gateway_copies import sums
from gateway_harness import HTTP, QUICK, Gateway
from gateway_steps import pair, serving
from harness import Cluster, wait_until
from site_steps import campus_of, open_gate, put, retire_unheard


def found_again(site: Cluster) -> None:
    """Starts a lone replica with an empty disk, and does what `grove found` does in an old copy."""
    shutil.rmtree(site.dir / "data/collector-1")
    for node in site.nodes():
        site.run("start", node)
    api = json.loads((site.dir / "deployment.json").read_text())["api"][0]
    token = {"Authorization": "Bearer " + (site.dir / "keys/api.token").read_text().strip()}
    wait_until(lambda: "no replica holds a log" in site.run("status", check=False).stdout, "the replica")
    assert request(f"http://{api['host']}:{api['port']}/v1/found", {}, b"").status == 401
    assert request(f"http://{api['host']}:{api['port']}/v1/found", token, b"").status == 200
    site.up()


def test_a_standby_joins_no_second_founding(cleanup: ExitStack, clusters: Clusters, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    first, twin = pair(cleanup, site)
    site.run("backup", tmp_path / "backup")
    site.down()
    put(first, x=5)
    twin.process.terminate()
    twin.process.wait()
    found_again(site)
    twin.start()
    assert twin.logged("begun again with nothing|granted")[0] != "granted"
    put(twin, x=7)
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()

    def has_both() -> bool:
        retire_unheard(site)
        return sums(site) == [("x", 5), ("x", 7)]

    wait_until(has_both, "the spooled readings", 60)
    twin.logged("was restored|standing by")


def test_a_standby_serves_a_collector_that_was_bootstrapped(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus1": ["x"]}), "--replicas", 1)
    first, twin = pair(cleanup, site)
    first.crash()
    site.down()
    shutil.rmtree(site.dir / "data/collector-1")
    site.run("bootstrap", "collector-1")
    site.up()
    # Its partner may have gone on alone, for all that the new log knows.
    wait_until(lambda: "copy that is left" in site.run("retire", "--segment", "bus1").stdout, "the standby")
    put(twin, x=7)
    wait_until(lambda: sums(site) == [("x", 7)], "the reading")


def test_a_spool_waits_for_the_restore_on_replaced_machines(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *QUICK, segment="a"))
    site.run("backup", tmp_path / "backup")
    site.down()
    put(gateway, x=5)
    found_again(site)
    gateway.logged("begun again with nothing|the lease was ended")
    assert "the lease was ended" not in gateway.log_file.read_text()
    assert gateway.metric("spooled_readings") == 1 and sums(site) == []
    site.down()
    site.run("restore", tmp_path / "backup")
    site.up()
    open_gate(site)
    wait_until(lambda: sums(site) == [("x", 5)], "the spooled reading", 60)
