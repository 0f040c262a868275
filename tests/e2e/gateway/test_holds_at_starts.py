"""Held values at a gateway that starts without its collector, and leases that edits leave behind."""
import signal
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms
from harness import wait_until
from mqtt_steps import values
from site_steps import apply, await_round, campus_of, end, pause, put
from wrong_clocks import with_clock

HELD = {"hold_s": 3600}


def test_a_value_is_held_until_a_final_stop_that_follows_an_edit(cleanup: ExitStack,
                                                                 clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, metric=HELD), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s").ready()
    put(gateway, x=1)
    first = await_round(site, 2)
    end(gateway)
    apply(site, campus_of({"s": ["x"]}, metric={**HELD, "max": 200}))
    last = await_round(site, 30)
    site.fault("pause", "collector-1")
    gateway.start()
    gateway.logged("serving")
    gateway.process.send_signal(signal.SIGUSR1)
    gateway.logged("handing over")
    pause(0.5)
    site.fault("resume", "collector-1")
    assert gateway.process.wait(60) == 0
    assert [row["count"] for row in site.results("--from", first, "--to", last)] == [1] * (last - first)


def test_a_slow_clock_with_no_uplink_refuses_no_timely_value(cleanup: ExitStack, clusters: Clusters,
                                                             tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["x"]}, metric=HELD), "--replicas", 1)
    gateway = Gateway(cleanup, site, *HTTP, segment="s", prefix=with_clock(tmp_path / "clock", "+0")).ready()
    put(gateway, x=1)
    wait_until(lambda: values(site, "x"), "the first value")
    end(gateway)
    site.fault("pause", "collector-1")
    gateway.start()
    gateway.logged("serving")
    (tmp_path / "clock").write_text("-1h")
    assert gateway.write(f"x value=2 {now_ms()}") == 204
    assert gateway.write(f"x value=3 {now_ms() + 600_000}") == 503, "it may have been away for that long"
    site.fault("resume", "collector-1")
    wait_until(lambda: values(site, "x").count(2) > 30, "the value to be held")


def test_many_edits_of_a_small_segment_lock_no_lease_out(cleanup: ExitStack, clusters: Clusters) -> None:
    campus = campus_of({"a": ["y"], "b": ["x"]})
    site = clusters.up(campus, "--replicas", 1)
    gateway = Gateway(cleanup, site, "b", *HTTP, segment="a").fully_ready()
    for edit in range(22):
        campus["segments"][1]["sensors"][0]["tags"]["id"] = f"room{edit}"
        apply(site, campus)
        wait_until(lambda: gateway.log_file.read_text().count("b: the collector granted") >= edit + 2,
                   f"the lease of edit {edit}", 30)
        await_round(site, 2)
        gateway.write(f"x value=7 {now_ms()}")

    def counts() -> bool:
        gateway.write(f"x value=8 {now_ms()}")
        return 8 in values(site, "room21")

    wait_until(counts, "a reading in the last group")
