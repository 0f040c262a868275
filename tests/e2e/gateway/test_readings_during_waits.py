"""Readings count while a gateway awaits a backlog, or the collector its gateways."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import QUICK, Broker, Gateway, now_ms
from gateway_steps import serving
from harness import wait_until
from mqtt_steps import values
from plain_restores import restore_and_wait
from second_hosts import SECOND_COPY, host
from site_steps import apply, campus_of, pause


def test_a_reserve_without_inputs_delivers_the_newest_held_value(cleanup: ExitStack, clusters: Clusters,
                                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, 1000, {"hold_s": 600}), "--replicas", 1)
    first = serving(host(cleanup, site, "first", "s"))
    Gateway(cleanup, site, "--reserve", *QUICK, "--spool", tmp_path / "reserve", name="reserve",
            segment="s").logged(SECOND_COPY)
    assert first.write(f"x value=7 {now_ms() + 1000}") == 204
    first.crash()
    wait_until(lambda: 7 in values(site, "x"), "the acknowledged value")


def test_a_sensor_that_moves_just_after_a_restore_keeps_its_timely_readings(
        cleanup: ExitStack, clusters: Clusters, broker: Broker, tmp_path: Path) -> None:
    site = clusters.up(campus_of({"a": ["x", "moved"], "b": ["y"]}, 200), "--replicas", 1)
    for name in "ab":
        Gateway(cleanup, site, "--mqtt", broker.url, "--topic", f"{name}/+", "--lateness", 10, name=name,
                segment=name).ready()
    site.run("backup", tmp_path / "backup")
    restore_and_wait(site, tmp_path / "backup")
    pause(3)
    apply(site, campus_of({"a": ["x"], "b": ["y", "moved"]}, 200))
    pause(2)
    for value in range(30):
        for topic in "a/x", "b/y", "b/moved":
            broker.publish(topic, f"{value} {now_ms()}")
        pause(1)
    wait_until(lambda: 29 in values(site, "moved"), "the last reading")
    assert values(site, "moved") == list(range(30))
