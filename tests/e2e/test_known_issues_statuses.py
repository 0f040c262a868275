"""Known issues of bad statuses that come with no value."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import Broker
from test_absences import await_value, await_watch, held_site
from test_status_without_value import ended


@pytest.mark.xfail(strict=False, reason="a lone label overwrites the place of its element")
def test_an_elements_lone_update_keeps_it_apart(cleanup: ExitStack, clusters: Clusters,
                                                broker: Broker) -> None:
    names = ["plant.temp", "plant.other"]
    site = held_site(cleanup, clusters, *names)
    site.start("--mqtt", broker.url, "--topic", "site/+")
    broker.publish("site/plant", '[{"name": "boiler", "temp": 21}, {"name": "chiller", "other": 5}]')
    await_value(site, "plant.other", 5)
    broker.publish("site/plant", '[{"name": "boiler", "temp": 22}]')
    await_value(site, "plant.temp", 22)
    broker.publish("site/plant", '[{"name": "chiller", "status": "fault"}]')
    await_watch(site, broker)
    assert ended(site, names) == ["plant.other"]
