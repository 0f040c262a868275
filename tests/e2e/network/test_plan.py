"""`grove plan`, and its estimates against what a cluster writes."""
import json
from pathlib import Path

import pytest

from harness import Json, grove, small_campus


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


def test_what_retention_keeps_is_planned_too(ring: Path) -> None:
    assert plan(ring)["archive_bytes_per_day"] == 0
    ring.write_text(json.dumps({**small_campus(), "retention_s": 3 * 86400}))
    assert plan(ring)["archive_bytes_per_day"] > 1440 * 3 * 5  # Three series' sums for each minute.
    assert "after 3 days, retention replaces that with" in grove("plan", ring).stdout
