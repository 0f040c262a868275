"""A gateway goes on acknowledging while a backup from before an edit is restored."""
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_copies import sums
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from replica_checks import REPLICAS
from site_steps import apply, campus_of, pause, put


def test_timely_and_late_readings_count_and_those_of_an_added_sensor(cleanup: ExitStack, clusters: Clusters,
                                                                     tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}))
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()

    def feed_zeros(count: int) -> None:
        for _ in range(count):
            pause(0.2)
            put(gateway, x=0)

    late_ms = now_ms() + 1000
    feed_zeros(20)
    site.run("backup", tmp_path / "backup")
    edited = campus_of({"s": ["x", "y", "z"]})
    apply(site, edited)
    gateway.logged("granted 3 sensors")
    feed_zeros(80)
    for replica in REPLICAS:
        site.fault("kill", replica)
    for value in range(1, 21):
        pause(0.2)
        put(gateway, x=value, z=value)
        assert gateway.write(f"y value={value} {late_ms + 200 * value}") == 204
    site.run("restore", tmp_path / "backup")
    for replica in REPLICAS:
        site.fault("start", replica)
    site.first_status()
    apply(site, edited)
    acknowledged = [("x", 0)] * 100 + [(name, value) for name in "xyz" for value in range(1, 21)]
    wait_until(lambda: sums(site) == acknowledged, "every reading", 60)
