"""A gateway renews its lease, and another source has some of the sensors."""
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_copies import sums
from gateway_harness import HTTP, Gateway, now_ms, readable
from gateway_steps import serving
from grove_client import Sender
from harness import wait_until
from site_steps import apply, await_round, campus_of, put


@pytest.mark.parametrize("both_want_more", [False, True])
def test_what_it_took_between_two_leases_counts(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path, both_want_more: bool
) -> None:
    site = clusters.up(campus_of({"s": ["x", "y"]}), "--replicas", 1)
    gateways = {
        name: serving(Gateway(cleanup, site, *HTTP, "--spool", tmp_path / name, "--sensors", name, name=name,
                              segment="s"))
        for name in ("x", "y")}
    for name, gateway in gateways.items():
        put(gateway, **{name: 1})
    wait_until(lambda: readable(site) == 2, "the first readings")
    site.fault("kill", "collector-1")
    for name in ("x", "y") if both_want_more else ("x",):
        gateway = gateways[name]
        gateway.crash()
        gateway.command[-1] = "*"
        gateway.start()
        (tmp_path / name / "served").touch()  # However long the start takes on a busy machine.
        put(gateway, **{name: 2})
    site.fault("start", "collector-1")
    lost = [tmp_path / name / "undelivered.csv" for name in gateways]
    wait_until(lambda: any(map(Path.exists, lost)) or readable(site) == 3 + both_want_more, "the readings")
    assert sums(site) == [("x", 1), ("x", 2), ("y", 1), ("y", 2)][:3 + both_want_more]
    # In the end one of them has both.
    gateways["y"].hand_over()
    wait_until(lambda: any(one.process.poll() is None and one.write("x value=3", "y value=3") == 204
                           for one in gateways.values()), "one gateway to serve both", 60)


def test_a_gateway_does_without_the_sensor_of_a_binding_sender(
    cleanup: ExitStack, clusters: Clusters
) -> None:
    site = clusters.up(campus_of({"s": ["x"]}), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    gateway.crash()
    apply(site, campus_of({"s": ["x", "y"]}))
    with Sender(site.dir, ["y"], binding=True):
        gateway.start()
        gateway.logged("that another gateway or a binding sender has")
        put(gateway, x=1)
        wait_until(lambda: "held" in gateway.request("/write", "y value=2")[1], "a refusal")
        wait_until(lambda: sums(site) == [("x", 1)], "the reading")
    put(gateway, y=3)
    wait_until(lambda: ("y", 3) in sums(site), "the gateway to take the sensor")
    assert "standing by," not in gateway.log_file.read_text()


def test_a_widened_gateway_keeps_its_open_rounds(clusters: Clusters, cleanup: ExitStack,
                                                 tmp_path: Path) -> None:
    site = clusters.up(campus_of({"s": ["a", "b"]}), "--replicas", 1)

    def start(name: str, sensors: str) -> Gateway:
        return Gateway(cleanup, site, *HTTP, "--sensors", sensors, "--spool", tmp_path / sensors[0],
                       segment="s", name=name)

    narrow, other = start("narrow", "a*").ready(), start("other", "b").ready()
    late = now_ms()
    await_round(site, 20)
    put(narrow, a=1)
    narrow.tally(1)
    narrow.crash()
    wide = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "a", segment="s", name="wide")
    wide.logged("standing by")
    other.hand_over()
    put(wide, a=2)
    assert wide.request("/write?precision=ms", f"a value=1 {late}")[0] == 204
