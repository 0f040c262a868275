"""Untimed readings that a broker sends a second time."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import Broker, Gateway, now_ms
from harness import wait_until
from mqtt_peers import NO_SUBSCRIPTION_IDS, PUBACK, ScriptedBroker
from mqtt_steps import await_count, count, two_segments, values
from site_steps import await_round, end


def test_a_copy_for_another_filter_counts_once_far_behind_its_twin(cleanup: ExitStack,
                                                                   clusters: Clusters) -> None:
    site, broker = two_segments(clusters), ScriptedBroker(cleanup)
    Gateway(cleanup, site, "--mqtt", broker.url, "--topic", "site/+", "site/#", segment="s1")
    broker.open_session(present=False)
    messages = [("site/+", "a", 1), *(("site/+", "other", number) for number in range(300)),
                ("site/#", "a", 1), ("site/+", "moved", 2)]
    for packet_id, (name, sensor, value) in enumerate(messages, 1):
        if name == "site/#":
            await_round(site, 2)
        broker.publish(packet_id, f"site/{sensor}", str(value), properties=broker.subscriptions[name])
        broker.expect(PUBACK)
    wait_until(lambda: values(site, "moved"), "a later reading")
    assert values(site, "a") == [1]


@pytest.mark.parametrize("filters", ["site/+ site/#", "site/# site/+"])
def test_a_long_backlog_without_its_copies_casts_no_doubt(cleanup: ExitStack, clusters: Clusters,
                                                          broker: Broker, filters: str) -> None:
    site = two_segments(clusters)
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--topic", *filters.split(), segment="s1").ready()
    count(site, broker, "a", 1)
    end(gateway)
    broker.process.terminate()
    broker.process.wait()
    broker.start()  # It now queues one copy of each message.
    broker.publish("site/moved", *range(600))
    gateway.start()
    gateway.ready()
    count(site, broker, "a", 2)
    assert "another filter" not in gateway.verdict_file.read_text()


def test_a_new_gateway_counts_no_old_queue_of_a_broker_without_subscription_ids(cleanup: ExitStack,
                                                                                clusters: Clusters) -> None:
    site, broker = two_segments(clusters), ScriptedBroker(cleanup, NO_SUBSCRIPTION_IDS)
    for value, name in enumerate(("first", "second"), 2):
        gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--spool", site.dir.parent / name, name=name,
                          segment="s1")
        broker.open_session(present=name == "second", requests=1)
        broker.publish(1, "grove/s1/a", "1")  # The second time, the broker has loaded an old state.
        broker.publish(2, "grove/s1/moved", f"{value} {now_ms()}")
        wait_until(lambda: value in values(site, "moved"), "a later reading")
        await_count(site, "a", 1)
        if name == "first":
            gateway.crash()
            site.run("retire", "--force", "--segment", "s1")
    assert values(site, "a") == [1]
