"""Open faults of a gateway that cannot reach the API."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from edit_harness import without_api
from gateway_harness import Broker, Gateway
from harness import wait_until
from site_steps import apply, await_round, campus_of, present


@pytest.mark.xfail(reason="messages wait for the edit, and are dated when they are taken")
def test_a_silent_api_delays_no_untimed_reading(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 200), "--replicas", 1)
    gateway = Gateway(cleanup, without_api(cleanup, site, is_silent=True), "--mqtt", broker.url, "--verdicts",
                      "all", "--spool", tmp_path / "spool", segment="s").ready()
    apply(site, campus_of({"s": ["x", "new"]}, 200))
    sent_in = []
    for value in range(5):
        await_round(site, 3)
        broker.publish("grove/s/x", value)
        sent_in.append(present(site))
    wait_until(lambda: len(gateway.verdicts()) == len(sent_in), "the verdicts", 10)
    assert all(line["verdict"] == "saved" and line["round"] <= sent + 1
               for line, sent in zip(gateway.verdicts(), sent_in))
