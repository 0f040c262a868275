"""`grove plan`, and its estimates against what a cluster writes."""
import json
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, now_ms, round_at
from harness import Cluster, Json, grove, small_campus, wait_until
from site_steps import campus_of, pause, present
from test_gateway_ownership import serving


@pytest.fixture
def ring(tmp_path: Path) -> Path:
    """Three floors in a ring of 10 Mbit/s links. Each floor's record is 7 bytes."""
    campus = small_campus()
    for segment in campus["segments"]:
        segment["mbps"] = 1000
    file = tmp_path / "ring.json"
    file.write_text(json.dumps(campus))
    return file


def plan(*arguments: object) -> Json:
    return json.loads(grove("plan", *arguments, "--json").stdout)


def test_json_gives_the_bound_and_trees_that_reach_it(ring: Path) -> None:
    found = plan(ring)
    assert found["bound"] == pytest.approx(20e6 / (3 * 56))
    assert found["planned"] == pytest.approx(found["bound"], rel=0.01)
    assert found["single_tree"] == pytest.approx(10e6 / (2 * 56))
    assert sum(tree["share"] for tree in found["trees"]) == pytest.approx(1)
    assert {tree["parent"]["f2"] for tree in found["trees"]} == {"f1", "f3"}


def test_text_names_the_limiting_links_and_the_rate_of_one_tree(ring: Path) -> None:
    text = grove("plan", ring).stdout
    assert "link f1 -> collector, 10 Mbit/s" in text and "link f3 -> collector, 10 Mbit/s" in text
    assert "One tree: 89285.7 rounds/s (75.0%)" in text


def test_what_if_a_relay_is_lost_or_a_link_is_added(ring: Path) -> None:
    assert plan(ring, "--what-if")["single_points_of_failure"] == []
    lost = plan(ring, "--what-if", "--without", "f1")
    assert lost["what_if"]["bound"] == pytest.approx(lost["bound"] / 2)
    assert {"relay": "f3", "sensors": 6} in lost["single_points_of_failure"]
    assert {"link": ["f2", "f3"], "sensors": 2} in lost["single_points_of_failure"]
    added = plan(ring, "--what-if", "--link", "f2", "collector", 10)
    assert added["what_if"]["bound"] == pytest.approx(added["bound"] * 1.5)


def test_what_if_every_path_is_lost(ring: Path) -> None:
    changed = plan(ring, "--without", "f1", "--link", "f3", "collector", 0)["what_if"]
    assert (changed["bound"], changed["sensors_cut_off"]) == (0, 6)


def test_an_unknown_relay_is_named(ring: Path) -> None:
    done = grove("plan", ring, "--without", "f9", check=False)
    assert done.returncode != 0 and '"f9"' in done.stderr


def log_bytes(cluster: Cluster) -> int:
    return sum(file.stat().st_size for file in (cluster.dir / "data").rglob("*.log"))


@pytest.mark.parametrize("rooms, sensors, load, figure, least_share", [
    (30_000, 1, ["--rate", 4], "disk_bytes_per_day", 0.7),
    (1, 1000, ["--rate", 40, "--skip", 0.5], "untidy_disk_bytes_per_day", 0.04),
    (20, 20, ["--rate", 40, "--loggers", "0.05,0.1,0.25"], "untidy_disk_bytes_per_day", 0.04),
], ids=["many series", "gaps", "late"])
def test_the_log_takes_no_more_than_was_planned(clusters: Clusters, rooms: int, sensors: int,
                                                load: list[object], figure: str, least_share: float) -> None:
    campus: Json = {**small_campus(), "group_by": ["floor", "room"], "round_ms": 1000,
                    "origin": "2020-01-01T00:00:00Z"}
    for part in campus["links"] + campus["segments"]:
        part["mbps"] = 1000
    for segment in campus["segments"]:
        segment["sensors"] = [{"name": f"{segment['name']}-{room}", "metric": "temperature", "count": sensors,
                               "tags": {"room": str(room)}} for room in range(rooms)]
    cluster = clusters.up(campus, "--replicas", 1)
    before = log_bytes(cluster)
    cluster.run("load", *load, "--warm-up", 0, "--seconds", 5)
    rounds = cluster.status()["rounds"]["final_below"]
    planned = plan(cluster.campus_file)[figure] / 86400 * rounds
    assert least_share * planned < log_bytes(cluster) - before < planned


def test_the_plan_has_room_for_readings_that_all_just_miss_a_long_round(cleanup: ExitStack,
                                                                        clusters: Clusters) -> None:
    names = [f"x{number}" for number in range(50)]
    origin = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 54))
    site = clusters.up(campus_of({"bus1": names}, 60_000, origin=origin, group_by=[]), "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP))
    stamp = now_ms()
    wait_until(lambda: present(site) > round_at(site, stamp), "the round's end", 70)
    before = log_bytes(site)
    pause(1)
    for name in names:
        assert gateway.write(f"{name} value=1 {stamp}") == 204
        pause(0.05)
    wait_until(lambda: sum(row["count"] for row in site.results()) == len(names), "every reading")
    assert log_bytes(site) - before < plan(site.campus_file)["untidy_disk_bytes_per_day"] / 1440


def test_what_retention_keeps_is_planned_too(ring: Path) -> None:
    assert plan(ring)["archive_bytes_per_day"] == 0
    ring.write_text(json.dumps({**small_campus(), "retention_s": 3 * 86400}))
    assert plan(ring)["archive_bytes_per_day"] > 1440 * 3 * 10  # Three series' sums for each minute.
    assert "after 3 days, retention replaces that with" in grove("plan", ring).stdout
