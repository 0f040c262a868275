"""Open faults of knowing which broker a held value came from."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import Broker
from site_steps import await_round, end
from test_mqtt_hold_ways import is_held
from test_mqtt_moves import held, serve
from test_mqtt_other_sessions import other_broker
from test_mqtt_sessions import count


@pytest.mark.xfail(reason="an equal value from another broker passes for a bridge's copy", strict=False)
def test_a_steady_value_stays_held_at_the_broker_that_it_has_failed_over_to(
    cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path
) -> None:
    site = clusters.up(held({"s": ["a", "witness"]}), "--replicas", 1)
    old, new = (other_broker(cleanup, tmp_path / name) for name in ("old", "new"))
    gateway = serve(cleanup, site, broker, "only", "s", "--mqtt", old.url, "--topic", "site/+").ready()
    gateway.logged("(?s)subscribed.*subscribed")
    count(site, old, "a", 7)
    await_round(site, 15)
    broker.publish("site/a", 7)
    count(site, broker, "witness", 1)
    end(gateway)
    serve(cleanup, site, broker, "only", "s", "--mqtt", new.url, "--topic", "site/+").ready()
    assert is_held(site, "a")
