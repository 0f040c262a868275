"""Aliases whose sensors a gateway does not have."""
from contextlib import ExitStack
from pathlib import Path

from bundle_steps import unpack
from clusters import Clusters, Machines
from gateway_harness import HTTP, Gateway
from site_bundles import estate, start
from site_steps import apply, await_round, campus_of, end, put


def test_a_reading_under_a_misspelt_row_gets_no_success(cleanup: ExitStack, clusters: Clusters,
                                                        machines: Machines, tmp_path: Path) -> None:
    machine = unpack(start(clusters, machines, estate()), "one")
    (tmp_path / "aliases.csv").write_text("name,sensor\nd.a,north-x\nd.b,nort-y\ne,nort-z\nf,south-x\n")
    gateway = Gateway(cleanup, machine, *HTTP, "--aliases", tmp_path / "aliases.csv", "--spool",
                      machine.dir / "spool", segment="north*")
    put(gateway, **{"d.a": 1})
    for line, sensor in [("d a=1,b=2", "nort-y"), ("e value=1", "nort-z")] * 2:
        status, answer = gateway.request("/write", line)
        assert status == 400 and "--aliases" in answer and sensor in answer


def test_a_removed_sensors_row_blocks_no_restart(cleanup: ExitStack, clusters: Clusters,
                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    (tmp_path / "aliases.csv").write_text("name,sensor\na,x\nb,y\n")
    gateway = Gateway(cleanup, site, *HTTP, "--aliases", tmp_path / "aliases.csv", segment="s")
    put(gateway, a=1)
    apply(site, campus_of({"s": ["x"]}))
    end(gateway)
    gateway.start()
    put(gateway, a=2)
    await_round(site, 2)  # The round of the edit is still the removed sensor's.
    assert gateway.write("b value=1") == 400
