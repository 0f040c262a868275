"""Each host has a broker at its own localhost, and those are bridged. Here they take turns on one port."""
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway
from harness import GROVE, Cluster, wait_until
from mqtt_steps import count, launch, other_broker, start, two_segments, values
from site_steps import await_round, end

SECOND_COPY = "as the second copy"


def stop(broker: Broker) -> None:
    broker.process.terminate()
    broker.process.wait(30)


def start_on(port: int, broker: Broker) -> None:
    settings = broker.settings_file.read_text()
    broker.settings_file.write_text(settings.replace(f"listener {broker.port}", f"listener {port}"))
    broker.port = port
    broker.start()


def upgrade_together(site: Cluster, hosts: list[Gateway]) -> None:
    """Either may lead afterwards."""
    for host in hosts:
        end(host)
        host.command[0] = GROVE
    site.up()
    for host in hosts:
        host.start()
    wait_until(lambda: any(SECOND_COPY in host.log_file.read_text() for host in hosts), "two copies")


@pytest.mark.parametrize("is_upgraded", [False, True] if "GROVE_0_8" in os.environ else [False])
def test_a_message_counts_once_however_often_the_hosts_take_turns(
        cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path,
        monkeypatch: pytest.MonkeyPatch, is_upgraded: bool) -> None:
    if is_upgraded:
        for module in "harness", "gateway_harness":
            monkeypatch.setattr(f"{module}.GROVE", Path(os.environ["GROVE_0_8"]))
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    localhost, elsewhere = broker.port, other.port
    primary = start(cleanup, site, broker, "first", "s1")
    standby = launch(cleanup, site, broker, "second", "s1")
    for value in 1, 2, 3:
        standby.logged(SECOND_COPY)
        count(site, broker, "a", value)
        other.publish("site/a", value)  # The bridge's copy.
        stop(broker)
        stop(other)
        if is_upgraded and value == 2:
            site.down()
            monkeypatch.undo()
            upgrade_together(site, [primary, standby])
        end(primary)
        start_on(localhost, other)
        start_on(elsewhere, broker)
        primary, standby, broker, other = standby, primary, other, broker
        primary.logged("subscribed")
        standby.start()
        await_round(site, 2)
    count(site, broker, "a", 4)
    assert values(site, "a") == [1, 2, 3, 4]


def test_a_message_counts_once_after_both_hosts_restart(cleanup: ExitStack, clusters: Clusters,
                                                        broker: Broker, tmp_path: Path) -> None:
    site, other = two_segments(clusters), other_broker(cleanup, tmp_path / "other")
    localhost, elsewhere = broker.port, other.port
    stop(other)
    first = start(cleanup, site, broker, "first", "s1")
    second = launch(cleanup, site, broker, "second", "s1")
    second.logged(SECOND_COPY)
    count(site, broker, "moved", 1)

    stop(broker)
    end(first)
    start_on(localhost, other)
    second.logged("subscribed")
    await_round(site, 4)
    count(site, other, "a", 7)
    first.start()
    first.logged(SECOND_COPY)
    stop(other)
    end(first)
    end(second)
    start_on(elsewhere, broker)
    broker.publish("site/a", 7)  # The bridge's copy.
    stop(broker)
    first.start()
    second.start()
    # Either may lead, and only the first has this broker at its localhost.
    if first.logged(f"serving|{SECOND_COPY}")[0] == SECOND_COPY:
        end(second)
        first.logged("serving")
        second.start()
    start_on(localhost, broker)
    first.logged("subscribed")
    await_round(site, 12)
    count(site, broker, "moved", 2)
    assert values(site, "a") == [7]
