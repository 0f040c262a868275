"""A gateway takes the late readings of the sensors that it has lost, for as long as it has their rounds."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Broker, Gateway, final_below, now_ms
from gateway_steps import serving
from harness import Cluster, wait_until
from site_steps import apply, await_round, campus_of, end, present, put
from untimed_writes import counted

PATIENT = ("--lateness", 600)


def missed_time(site: Cluster, gateway: Gateway) -> int:
    """Has x count 1, and gives a time after that in which it has sent nothing."""
    put(gateway, x=1)
    await_round(site, 2)
    missed = now_ms()
    await_round(site, 2)
    return missed


def values_of_x(site: Cluster) -> list[float]:
    return [row["mean"] for row in site.results("--tag", "id=x") if row["count"]]


def edit(site: Cluster, gateway: Gateway, segments: dict[str, list[str]]) -> None:
    apply(site, campus_of(segments, grace_s=1))
    gateway.logged("version 2")
    await_round(site, 10)


@pytest.mark.parametrize("others", [{}, {"u": ["other"]}])
def test_a_late_reading_counts_after_its_segment_is_emptied(cleanup: ExitStack, clusters: Clusters,
                                                            others: dict[str, list[str]]) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"], **others}, grace_s=1), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, "t", *HTTP, *PATIENT, segment="s"))
    missed = missed_time(site, gateway)
    edit(site, gateway, {"s": [], "t": ["y"], **others})
    assert (gateway.write(f"x value=2 {missed}"), gateway.write(f"x value=3 {now_ms()}")) == (204, 400)
    assert counted(site, gateway)["x"] == [1, 2]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_late_reading_counts_after_its_gateway_is_emptied(cleanup: ExitStack, clusters: Clusters,
                                                            restarts: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}, grace_s=1), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *PATIENT, segment="s"))
    missed = missed_time(site, gateway)
    edit(site, gateway, {"s": [], "t": ["x", "y"]})
    if restarts:
        gateway.crash()
        gateway.start()
    wait_until(lambda: gateway.write(f"x value=2 {missed}") == 204, "the late reading's success")
    # Its writer keeps a present reading for the next gateway, and a balancer passes this one over.
    wait_until(lambda: gateway.write(f"x value=3 {now_ms()}") == 503, "the end of its seat")
    assert gateway.request("/ready")[0] == 503
    assert counted(site, gateway)["x"] == [1, 2]


@pytest.mark.parametrize("moves", [False, True])
def test_so_does_one_from_a_broker(cleanup: ExitStack, clusters: Clusters, broker: Broker,
                                   moves: bool) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}, grace_s=1), "--replicas", 1)
    inputs = (*HTTP, "--mqtt", broker.url, "--topic", "site/+", *PATIENT)
    gateway = serving(Gateway(cleanup, site, *inputs, segment="s").ready())
    serving(Gateway(cleanup, site, *HTTP, "--spool", site.dir.parent / "next", name="next", segment="t"))
    missed = missed_time(site, gateway)
    edit(site, gateway, {"s": [], "t": ["x", "y"] if moves else ["y"]})
    broker.publish("site/x", f"3 {now_ms()}", f"2 {missed}")
    wait_until(lambda: values_of_x(site) == [1, 2], "the late reading")


def test_an_emptied_gateway_leaves_a_moved_sensors_queue_for_its_own_restart(
        cleanup: ExitStack, clusters: Clusters, broker: Broker) -> None:
    def run(segment: str) -> Gateway:
        return serving(Gateway(cleanup, site, *HTTP, "--mqtt", broker.url, "--topic", "site/+", *PATIENT,
                               "--mqtt-client-id", "own", "--spool", site.dir.parent / "own",
                               segment=segment))

    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}, grace_s=60), "--replicas", 1)
    gateway = run("s").ready()
    missed_time(site, gateway)
    apply(site, campus_of({"s": [], "t": ["x", "y"]}, grace_s=60))
    wait_until(lambda: gateway.request("/ready")[0] == 503, "the end of its seat")
    await_round(site, 2)
    broker.publish("site/x", f"2 {now_ms()}")
    await_round(site, 5)
    end(gateway)
    run("t")
    wait_until(lambda: values_of_x(site) == [1, 2], "the queued reading")


@pytest.mark.parametrize("lateness", [1, 600])
def test_an_emptied_gateway_holds_rounds_until_its_lateness_or_its_stop(
        cleanup: ExitStack, clusters: Clusters, lateness: int) -> None:
    site = clusters.up(campus_of({"s": ["x"], "t": ["y"]}, grace_s=1), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", lateness, segment="s"))
    serving(Gateway(cleanup, site, *HTTP, "--lateness", 1, "--spool", site.dir.parent / "other", name="other",
                    segment="t"))
    await_round(site, 4)
    edit(site, gateway, {"s": [], "t": ["y"]})
    edited = present(site)
    if lateness > 1:
        end(gateway)
    wait_until(lambda: final_below(site) > edited, "final rounds")


def test_a_late_reading_counts_after_a_split(cleanup: ExitStack, clusters: Clusters) -> None:
    def run(name: str, *segments: str) -> Gateway:
        return serving(Gateway(cleanup, site, *segments[1:], *HTTP, *PATIENT, "--spool",
                               site.dir.parent / name, name=name, segment=segments[0]))

    site = clusters.up(campus_of({"s": ["y"], "t": ["x"]}), "--replicas", 1)
    old = run("old", "s", "t")
    missed = missed_time(site, old)
    put(old, x=3)
    end(old)
    old = run("old", "s")
    new = run("new", "t")
    put(new, x=4)
    line = f"x value=2 {missed}"
    assert (old.write(line), new.write(line), old.write(f"x value=9 {now_ms()}")) == (204, 400, 400)
    wait_until(lambda: values_of_x(site) == [1, 2, 3, 4], "each reading once")
