"""What a retired gateway could not deliver counts, once it is sent, as the gateway acknowledged it."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from gateway_steps import ALL, serving
from harness import Cluster, small_campus, wait_until
from send_cases import campus
from send_streams import saved_rows
from site_steps import campus_of


@pytest.mark.parametrize("earlier", ["", "round,sensor,value\n0,raw_f,20.00\n"])
def test_its_values_are_not_calibrated_again(cleanup: ExitStack, clusters: Clusters, earlier: str) -> None:
    site = clusters.up(campus(), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, *ALL, segment="bus"))
    file = next(site.dir.glob("gateways/*")) / "undelivered.csv"
    if earlier:
        file.write_text(earlier)
    site.fault("kill", "r")
    assert gateway.write("raw_f value=700\nsupply_degF value=68") == 204
    site.run("retire", "--segment", "bus")
    site.fault("start", "r")
    wait_until(lambda: file.exists() and "supply_degF" in file.read_text(), "the file")

    fresh = clusters.up(campus(), "--replicas", 1)
    rows = saved_rows(fresh, fresh.run("send", file, "--replay").stdout)
    assert {row["mean"] for row in rows} == {20} and sum(row["count"] for row in rows) >= 2


def test_its_readings_keep_their_time_under_another_origin(cleanup: ExitStack, clusters: Clusters) -> None:
    def start(origin: str) -> Cluster:
        return clusters.up({**small_campus(floors=1), "round_ms": 1000, "origin": origin}, "--replicas", 1)

    site = start("2024-01-01T00:00:00Z")
    gateway = serving(Gateway(cleanup, site, *HTTP, *ALL))
    file = next(site.dir.glob("gateways/*")) / "undelivered.csv"
    site.fault("kill", "f1")
    taken_ms = now_ms()
    assert gateway.write(f"f1-t.0 value=20 {taken_ms}") == 204
    site.run("retire", "--segment", "bus1")
    site.fault("start", "f1")
    wait_until(file.exists, "the file")

    anew = start("2023-12-31T23:59:00Z")
    assert anew.run("send", file).stdout.endswith(f"{round_at(site, taken_ms) + 60},f1-t.0,saved\n")


def test_beside_a_running_gateway_the_gateway_is_named(cleanup: ExitStack, clusters: Clusters) -> None:
    site = clusters.up(campus(), "--replicas", 1)
    serving(Gateway(cleanup, site, *HTTP, *ALL, segment="bus"))
    text = f"round,sensor,value,unit_after_calibration,time\n0,hall,20.00,degC,{now_ms()}\n"
    done = site.run("send", "-", stdin=text)
    assert done.stdout.endswith(",hall,refused:held\n")
    assert "a gateway has its sensors" in done.stderr and "round 0" not in done.stderr


def test_names_and_units_that_look_like_formulas_are_read_back(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"bus": ["=AHU1-BT1", "x;=3+3"]}, metric={"unit": "-"}), "--replicas", 1)
    text = "round,sensor,value,unit_after_calibration\n0,'=AHU1-BT1,0.90,'-\n0,x;'=3+3,0.90,'-\n"
    assert site.run("send", "-", "--replay", stdin=text).stdout.splitlines()[1:] == [
        "0,'=AHU1-BT1,saved", "0,x;'=3+3,saved"]
