"""A gateway's goodbye suits the links that carry it, and proves only what was saved."""
import random
import signal
import time
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_copies import sums
from gateway_harness import HTTP, Gateway, now_ms, readable
from gateway_steps import serving
from harness import Json, wait_until
from site_steps import apply, await_round, campus_of, put, saved_count


def test_a_handover_sends_a_thin_link_only_the_newest_proofs(cleanup: ExitStack, clusters: Clusters,
                                                             tmp_path: Path) -> None:
    names = [f"s{index}" for index in range(200)]
    campus = campus_of({"s": names}, group_by=[])
    campus["links"][0]["mbps"] = 0.05
    site = clusters.up(campus, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    standby = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "standby", name="standby", segment="s")
    standby.logged("standing by")
    start = now_ms()
    for step in range(180):
        lines = [f"{name} value=20 {start + 100 * step}" for name in names]
        assert gateway.write(*lines) == 204
    wait_until(lambda: readable(site) == 180 * len(names), "the readings", 60)
    gateway.process.send_signal(signal.SIGUSR1)
    # All proofs would take the link over a minute. Until then the standby only forwards to the leaver.
    standby.logged("the collector granted")
    assert serving(standby).write(*lines) == 204


def test_a_gateway_that_is_retired_in_its_handover_leaves_no_false_proof(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"a": ["x"], "b": ["y"]}), "--replicas", 1)
    first = serving(Gateway(cleanup, site, *HTTP, segment="*")).fully_ready()
    first.logged("b: the collector granted")
    site.fault("kill", "r-b")
    lines = f"x value=1 {now_ms()}", f"y value=2 {now_ms()}"
    assert first.write(*lines) == 204
    first.process.send_signal(signal.SIGUSR1)
    first.logged("handing over")
    wait_until(lambda: sums(site) == [("x", 1)], "the segment that is in reach")
    first.crash()
    site.run("retire", "--segment", "b")
    site.fault("start", "r-b")
    twin = Gateway(cleanup, site, *HTTP, "--spool", site.dir.parent / "twin", name="twin", segment="*")
    first.start()
    first.logged("b: the lease was ended")
    twin.logged("b: the collector granted")
    # A retry of the reading that was given up gets success only if it counts.
    expected = [("x", 1), ("y", 2)] if serving(twin).write(lines[1]) == 204 else [("x", 1)]
    await_round(site, 2)
    put(twin, y=3)
    wait_until(lambda: sums(site) == [*expected, ("y", 3)], "the readings")


def test_an_added_sensor_delays_no_other_gateway(cleanup: ExitStack, clusters: Clusters) -> None:
    names = [f"s{index}" for index in range(1000)]
    seconds = 50
    origin = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 2 * seconds))

    def campus(sensors: list[str]) -> Json:
        whole = campus_of({"a": sensors, "b": ["other"]}, 25, group_by=[], origin=origin, relays=["r-a"],
                          links=[{"a": "r-a", "b": "collector", "mbps": 0.2}])
        whole["segments"][1]["relays"] = ["r-a"]
        return whole

    site = clusters.up(campus(names), "--replicas", 1)
    busy = Gateway(cleanup, site, *HTTP, segment="a").ready()
    other = Gateway(cleanup, site, *HTTP, "--spool", site.dir / "other", name="b", segment="b").ready()
    jitter, end = random.Random(1), now_ms()
    assert busy.write(*(f"{name} value=2 {end - 1000 * age - jitter.randrange(900)}"
                        for name in names for age in range(seconds))) == 204
    wait_until(lambda: readable(site) == seconds * len(names), "the readings", 30)
    apply(site, campus([*names, "new"]))
    while f"granted {len(names) + 1}" not in busy.log_file.read_text() and now_ms() < end + 60_000:
        before = saved_count(other)
        put(other, other=1)
        wait_until(lambda: saved_count(other) > before, "the other gateway's verdict", 2)
