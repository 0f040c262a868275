"""What a gateway's metrics and log say about sensors that come and go."""
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from site_steps import apply, campus_of, end, put


def test_an_emptied_segment_is_not_reported_as_detached(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="*").fully_ready()
    apply(site, campus_of({"a": [], "b": ["y", "z"]}))
    put(gateway, z=1)
    lines = gateway.request("/metrics")[1].splitlines()
    assert [line for line in lines if line.startswith("grove_gateway_attached")] == [
        'grove_gateway_attached{segment="b"} 1']


def test_a_writer_that_is_turned_away_does_not_fill_the_log(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="a").ready()
    put(gateway, x=1)
    site.fault("kill", "r-a")
    apply(site, campus_of({"a": ["x", "y"]}))
    gateway.logged("version 2")
    assert [gateway.write("y value=1") for _ in range(20)] == [503] * 20
    end(gateway)
    assert gateway.log_file.read_text().count("were not acknowledged") == 1
