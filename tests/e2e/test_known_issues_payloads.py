"""Open faults in what a gateway makes of its devices' messages."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Broker, Gateway, now_ms, round_at
from harness import Json, wait_until
from payload_harness import Site
from site_steps import await_round, campus_of, present
from test_gateway_ownership import serving
from test_mqtt_sessions import count, start, two_segments, values


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@pytest.mark.parametrize("message, sums", [
    pytest.param({"W": 500, "StatusCode": 7}, ["500.0"], id="another's status",
                 marks=known("any unknown code is taken for a fault")),
    pytest.param({"W": 5000, "W_SF": -1}, ["500.0"], id="factor",
                 marks=known("a factor may or may not have been applied")),
    pytest.param({"W": 500, "bemerkung": "Fühler defekt"}, [], id="unknown word",
                 marks=known("text under an unknown key is taken for a label"))])
def test_a_field_beside_a_value_is_understood(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                              message: Json, sums: list[str]) -> None:
    site = Site(cleanup, clusters, {"power": ["inverter.W"]})
    site.start("--mqtt", broker.url)
    broker.publish("grove/bus1/inverter", json.dumps(message))
    wait_until(lambda: any(line["sensor"] == "inverter.W" for line in site.gateway.verdicts()), "its verdict")
    assert [row["sum"] for row in site.rows()] == sums, site.gateway.verdicts()


@known("a state that was fetched for its will passes for a reading that has counted")
def test_a_first_reading_counts_though_it_equals_a_retained_one_on_the_wills_topic(
        cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["hall.t"]}, 500, {"hold_s": 3600}), "--replicas", 1)
    mapping = tmp_path / "mapping.json"
    mapping.write_text(json.dumps({"topics": "dev/#", "wills": {"topic": "dev/+/t", "payload": "gone"}}))
    broker.publish("dev/hall/t", 21, options=["--retain"])
    gateway = Gateway(cleanup, site, "--mqtt", broker.url, "--mapping", mapping, "--lateness", 1, segment="s")
    gateway.logged("subscribed")
    await_round(site, 4)
    broker.publish("dev/hall/t", 21, options=["--retain"])
    wait_until(lambda: values(site, "hall.t"), "the reading", 8)


@known("only the repeats of a sensor's last 1,792 values can be replaced")
def test_a_timely_value_replaces_a_repeat_behind_thousands_of_others(cleanup: ExitStack,
                                                                     clusters: Clusters) -> None:
    def means(number: int) -> list[float]:
        return [row["mean"] for row in site.results("--from", number, "--to", number + 1)]

    site = clusters.up(campus_of({"s": ["x"]}, 2, {"hold_s": 600}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--verdicts", "refused", segment="s"))
    start_ms = now_ms() + 500
    first = round_at(site, start_ms)
    assert gateway.write(*(f"x value={1 + step % 2} {start_ms + 4 * step}" for step in range(3000))) == 204
    wait_until(lambda: present(site) > first + 6500 and means(first + 6001) == [2], "the repeats")
    gateway.write(f"x value=9 {start_ms + 2}")
    wait_until(lambda: means(first + 1) == [9], "the true value", 8)


@known("a session is found only by its sensors or its client id")
def test_a_new_spool_with_more_sensors_reads_its_predecessors_queue(cleanup: ExitStack, clusters: Clusters,
                                                                    broker: Broker) -> None:
    site = two_segments(clusters)
    start(cleanup, site, broker, "old", "s1").hand_over()
    broker.publish("site/a", f"1 {now_ms() + 3000}")
    start(cleanup, site, broker, "new", "s2 s1")
    await_round(site, 8)
    count(site, broker, "moved", 2)
    assert values(site, "a") == [1]
