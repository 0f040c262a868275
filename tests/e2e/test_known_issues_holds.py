"""Open faults in where a held value ends."""
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import Clusters
from gateway_harness import Broker, Gateway
from harness import wait_until
from modbus_bus import Bus, Reply, Request
from payload_harness import Site
from site_steps import await_round, end, final_rows, present
from test_modbus_faults import Site as PolledSite, point
from test_queued_deaths import last_final_round


@pytest.mark.xfail(reason="the label is taken for the name of another point", strict=False)
def test_a_bad_quality_beside_a_label_ends_the_hold(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                                    tmp_path: Path) -> None:
    site = Site(cleanup, clusters, {"temperature": ["room.temp"]}, hold_s=3600)
    (tmp_path / "plc.json").write_text('{"topics": "plc/+"}')
    site.start("--mqtt", broker.url, "--mapping", tmp_path / "plc.json")
    broker.publish("plc/room", '[{"name": "Room 1", "temp": 21, "quality": "good"}]')
    wait_until(lambda: site.rounds("room.temp"), "the value")
    broker.publish("plc/room", '[{"name": "Room 1", "quality": "bad"}]')
    last = await_round(site.cluster, 8)
    assert last_final_round(site, "room.temp", last) < last - 3


@pytest.mark.xfail(reason="a refused poll dates from its turn, not from when it was due", strict=False)
def test_a_cut_bus_ends_holds_when_their_polls_were_due(cleanup: ExitStack, clusters: Clusters) -> None:
    is_cut = False

    def reply(_: Request) -> Reply:
        if not is_cut:
            return [50]
        time.sleep(0.8)
        return 4

    bus = Bus(cleanup, reply)
    points = {f"m{unit}": point(bus, unit_id=unit) for unit in range(1, 11)}
    site = PolledSite(cleanup, clusters, points, {name: {"hold_s": 600} for name in points})
    end(site.gateway)
    Gateway(cleanup, site.cluster, "--modbus", "--lateness", 3).ready()
    await_round(site.cluster, 20)
    site.values(len(points))
    is_cut = True
    cut = present(site.cluster)
    assert max(row["round"] for row in final_rows(site.cluster, 0, cut + 40)) < cut + 30
