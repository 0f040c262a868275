"""`grove retire --gateway` gives up just the gateway that it names."""
import re
from contextlib import ExitStack

from clusters import Clusters
from gateway_harness import HTTP, Gateway
from harness import wait_until
from mqtt_steps import values
from site_steps import campus_of, final_rows, present, put


def test_one_of_a_segments_two_gateways_is_retired(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    gateways = {sensor: Gateway(cleanup, site, *HTTP, "--lateness", 1, "--sensors", sensor, "--spool",
                                site.dir.with_name(sensor), name=sensor, segment="s") for sensor in "xy"}
    for sensor, gateway in gateways.items():
        put(gateway.ready(), **{sensor: 1})
    gateways["y"].crash()
    status = wait_until(lambda: re.search(r"has the gateways (.*), and `grove retire --gateway ID`",
                                          " ".join(site.status()["problems"])), "the status to name both")
    ids = re.findall(r"\b[0-9a-f]{16}\b", status[1])
    assert "no gateway" in site.run("retire", "--gateway", "1", check=False).stderr
    assert "hexadecimal" in site.run("retire", "--gateway", "y", check=False).stderr

    outcomes = [site.run("retire", "--gateway", each, check=False) for each in ids]
    refused, done = sorted(outcomes, key=lambda outcome: outcome.returncode, reverse=True)
    assert "running and in reach" in refused.stderr
    assert "No longer waiting for 1 sensor" in done.stdout
    put(gateways["x"], x=2)
    final_rows(site, 0, present(site) + 1)
    assert values(site, "x") == [1, 2]
