"""A link that loses packets is named while it does."""
import json
import subprocess
from contextlib import ExitStack

import pytest

from clusters import Clusters
from fleet import own_network
from gateway_harness import spawn
from harness import GROVE, small_campus, wait_until

PATIENCE_S = 180


@pytest.mark.parametrize("listener, kind, name", [("replicas/1", "link", "collector to f1"),
                                                  ("relays/f1", "segment", "bus1")])
def test_the_status_names_a_lossy_link(clusters: Clusters, cleanup: ExitStack,
                                       listener: str, kind: str, name: str) -> None:
    cleanup.enter_context(own_network())
    site = clusters.up(small_campus(floors=1), "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", site.dir, "--rate", 40, "--quiet"])

    def losses() -> list[str]:
        return [each for each in site.status()["problems"] if "losing packets" in each]

    wait_until(lambda: site.status()["rounds"]["final_below"] > 0, "the load")
    address = json.loads((site.dir / listener / "settings.json").read_text())["listen"][0]
    rules = ["add table ip lossy", "add chain ip lossy in { type filter hook input priority 0; }"]
    rules += [f"add rule ip lossy in ip {end}addr {address['host']} tcp {end}port {address['port']} "
              "numgen random mod 100 < 25 drop" for end in "sd"]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
    named, = wait_until(losses, "its name", PATIENCE_S)
    assert f"{kind} losing packets, so readings are slow: {name}" in named
    subprocess.run(["nft", "delete table ip lossy"], check=True)
    wait_until(lambda: not losses(), "the link to be well", PATIENCE_S)
