"""Each host has a broker at its own localhost, and those are bridged. Here they take turns on one port."""
from contextlib import ExitStack
from pathlib import Path

from conftest import Clusters
from gateway_harness import Broker
from site_steps import await_round, end
from test_mqtt_other_sessions import other_broker
from test_mqtt_sessions import count, launch, start, two_segments, values

SECOND_COPY = "as the second copy"


def stop(broker: Broker) -> None:
    broker.process.terminate()
    broker.process.wait(30)


def start_on(port: int, broker: Broker) -> None:
    settings = broker.settings_file.read_text()
    broker.settings_file.write_text(settings.replace(f"listener {broker.port}", f"listener {port}"))
    broker.port = port
    broker.start()


def test_a_message_counts_once_however_often_the_hosts_take_turns(
        cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> None:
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
        end(primary)
        start_on(localhost, other)
        start_on(elsewhere, broker)
        primary, standby, broker, other = standby, primary, other, broker
        primary.logged("subscribed")
        standby.start()
        await_round(site, 2)
    count(site, broker, "a", 4)
    assert values(site, "a") == [1, 2, 3, 4]
