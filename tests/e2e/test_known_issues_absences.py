"""Open faults in what a gateway makes of the time in which it heard nothing."""
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, Gateway
from harness import wait_until
from site_steps import await_round
from test_absences import await_value, cuttable, held_site
from test_mqtt_other_sessions import other_broker
from test_sparkplug import EdgeNode, metric, payload


@pytest.mark.xfail(reason="that a birth is to confirm a value is not stored", strict=False)
def test_a_restart_keeps_the_doubt_that_a_bridges_notice_has_raised(cleanup: ExitStack, clusters: Clusters,
                                                                    tmp_path: Path) -> None:
    link, _ = cuttable(cleanup, other_broker(cleanup, tmp_path / "far"))
    link.works.clear()
    bridge = f"connection far\naddress 127.0.0.1:{link.port}\ntopic other/# out 1\nrestart_timeout 1"
    broker = Broker(cleanup, tmp_path, f"allow_anonymous true\n{bridge}")
    site = held_site(cleanup, clusters, "plant.edge.t")
    gateway = Gateway(cleanup, site.cluster, "--mqtt", broker.url, "--sparkplug", "--lateness", 600).ready()
    node = EdgeNode(cleanup, broker, tmp_path)
    node.call("publishNodeBirth", payload(metric("t", 20)))
    first = await_value(site, "plant.edge.t", 20)
    last = await_round(site.cluster, 5)
    link.works.set()
    node.await_request()
    gateway.crash()
    asked = len(node.commands())
    gateway.start()
    node.await_request(asked)
    node.call("publishNodeBirth", payload(metric("t", 80)))
    await_value(site, "plant.edge.t", 80)
    wait_until(lambda: [one for one in site.rounds("plant.edge.t") if one < last] == [first],
               "the old value's repeats to be taken back", 5)
