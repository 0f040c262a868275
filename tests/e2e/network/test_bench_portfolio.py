"""`grove bench --portfolio` on a few sites of real processes."""
import json
import os
import subprocess
from pathlib import Path

import pytest

from bench_runs import bench
from harness import GROVE, Json, grove, kernel_links_available, wait_until

pytestmark = pytest.mark.usefixtures("scratch")

SITES = 6
SENSORS_PER_SITE = 16
ROUNDS_PER_S = 4


def portfolio(has_own_relays: bool = True) -> Json:
    """Sites of two floors. Without relays of their own, their gateways dial the hub."""
    relays, links, segments = ["hub"], [("hub", "collector")], []
    for site in (f"site{index}" for index in range(SITES)):
        floors = [f"{site}-1", f"{site}-2"]
        if has_own_relays:
            relays += [site, *floors]
            links += [(site, "hub"), *((floor, site) for floor in floors)]
        segments += [{"name": f"{floor}-bus", "relays": [floor, site] if has_own_relays else ["hub"],
                      "mbps": 10, "x-gateway": site, "x-loggers": [0.25, 1], "tags": {"floor": floor},
                      "sensors": [{"name": f"{floor}-t", "metric": "heat", "count": SENSORS_PER_SITE // 2}]}
                     for floor in floors]
    return {"name": "estate", "round_ms": 1000 // ROUNDS_PER_S, "collector": "collector", "relays": relays,
            "metrics": [{"name": "heat", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01}],
            "group_by": ["floor"], "links": [{"a": a, "b": b, "mbps": 1} for a, b in links],
            "segments": segments}


def saved(campus: Json, folder: Path) -> Path:
    file = folder / "portfolio.json"
    file.write_text(json.dumps(campus))
    return file


def nodes_in(folder: Path) -> list[Json]:
    return list(json.loads((folder / "nodes.json").read_text()))


def test_the_calm_load_takes_its_rate_and_loggers_from_the_campus(tmp_path: Path) -> None:
    campus = portfolio()
    campus["segments"][3]["x-loggers"] = [3600]
    figures = bench(saved(campus, tmp_path), "--portfolio", "calm", "--seed", 1, seconds=3)
    assert (figures["sites"], figures["rate"], figures["values"]) == (SITES, ROUNDS_PER_S, "room")
    assert figures["readings_checked"] == 4 * ROUNDS_PER_S * SITES * SENSORS_PER_SITE
    assert figures["fairness"]["buildings"] == 2 * SITES - 1, "the slow logger delivers only at the end"
    assert "outages" not in figures and len(figures["memory"]) == 5
    assert all(role["last_mb"] > 0 for role in figures["memory"].values())


@pytest.mark.parametrize("links, has_own_relays", [("paced", True), ("paced", False), ("kernel", True)])
def test_the_troubled_load_holds_every_round_open_and_loses_nothing(tmp_path: Path, links: str,
                                                                    has_own_relays: bool) -> None:
    if links == "kernel" and not kernel_links_available():
        pytest.skip("kernel links need root")
    figures = bench(saved(portfolio(has_own_relays), tmp_path), "--portfolio", "troubled", "--links", links,
                    "--seed", 1, seconds=12)
    assert figures["readings_checked"] == 13 * ROUNDS_PER_S * SITES * SENSORS_PER_SITE
    assert figures["refused"] == 0 and figures["provisional_rounds_checked"] > 0
    assert not any(figures["rounds_by_second"][6:]), "one site is away to the end"
    assert [outage["kind"] for outage in figures["outages"]] == ["throughout", "storm", "single", "single"]
    assert all(outage["sensors"] == SENSORS_PER_SITE and outage["drained_s"] > 0
               for outage in figures["outages"])
    assert ["<leader>" in fault["fault"] for fault in figures["faults"]] == [False, True]
    assert figures["epochs"] >= 1 and figures["restarts"] == 0 and figures["saved_p99_ms"] > 0


def test_wide_links_add_their_round_trips_to_the_waits(tmp_path: Path) -> None:
    campus = portfolio()
    for link in campus["links"]:
        if link["a"] in ("site0", "site1"):
            link.update({"x-rtt-ms": 600, "x-loss": 0.02})
        elif link["b"] == "collector":
            link["x-rtt-ms"] = 40
    figures = bench(saved(campus, tmp_path), "--portfolio", "calm", "--wide-links", seconds=4)
    waits = figures["saved_p99_ms_by_rtt"]
    assert set(waits) == {"40", "640"} and all(wait > int(round_trip) for round_trip, wait in waits.items())
    assert figures["readings_checked"] == 5 * ROUNDS_PER_S * SITES * SENSORS_PER_SITE


def test_an_edit_under_load_adds_a_segment_and_loses_nothing(tmp_path: Path) -> None:
    (tmp_path / "faults").write_text("1 edit site2-1-bus\n")
    figures = bench(saved(portfolio(), tmp_path), "--portfolio", "calm", "--faults", tmp_path / "faults",
                    "--keep", tmp_path / "run", seconds=4)
    assert figures["faults"][0]["applied_s"] > 0 and figures["leader_longest_turn_ms"] > 0
    added = json.loads((tmp_path / "run/campus.as-written.json").read_text())["segments"][2 * SITES:]
    assert [segment["relays"] for segment in added] == [["site2-1", "site2"]]


def test_replicas_keep_their_own_cores_through_a_restart(tmp_path: Path) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        pytest.skip("it needs two cores")
    folder, half = tmp_path / "run", len(cores) // 2
    (tmp_path / "faults").write_text("0.5 kill <follower> for 0.5\n1 watch hub\n2 watch site0\n")
    options = ["--portfolio", "calm", "--warm-up", "0", "--seconds", "600", "--replica-cores", str(half),
               "--faults", str(tmp_path / "faults"), "--keep", str(folder)]
    with subprocess.Popen([GROVE, "bench", saved(portfolio(), tmp_path), *options],
                          stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        try:
            assert run.stderr is not None and any("watch site0" in line for line in run.stderr)
            wait_until(lambda: all(Path(f"/proc/{node['pid']}/exe").exists() for node in nodes_in(folder)),
                       "the follower to be back")
            placed = {(node["role"], *sorted(os.sched_getaffinity(node["pid"]))) for node in nodes_in(folder)}
        finally:
            run.terminate()
            run.communicate()
    assert placed == {("collector", *cores[:half]), ("relay", *cores[half:])}


def test_one_reading_planted_in_an_open_round_is_caught(tmp_path: Path) -> None:
    campus, folder = portfolio(), tmp_path / "run"
    options = "--portfolio troubled --warm-up 0 --seconds 15 --seed 1 --json".split()
    with subprocess.Popen([GROVE, "bench", saved(campus, tmp_path), "--keep", folder, *options],
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as run:
        assert run.stderr is not None and any("running" in line for line in run.stderr)
        campus["segments"].append({"name": "planted", "relays": ["hub"], "mbps": 10,
                                   "tags": {"floor": "site0-1"},
                                   "sensors": [{"name": "stranger", "metric": "heat"}]})
        grove("apply", "--dir", folder, saved(campus, tmp_path))
        grove("send", "--dir", folder, "-", "--replay", stdin="round,sensor,value\n55,stranger,20\n")
        figures = json.loads(run.communicate(timeout=120)[0])
    sensors = SITES * SENSORS_PER_SITE
    assert run.returncode == 1 and figures["problems"] == [
        f"{reader}: round 55: {sensors + 1} readings are counted and {sensors} heard saved"
        for reader in ("live results", "replica 1", "replica 2", "replica 3")]


@pytest.mark.parametrize("options, message", [(["--rate", "max"], "fixed --rate"),
                                              (["--faults", "1"], "no --faults"),
                                              (["--wide-links"], "x-rtt-ms"),
                                              (["--replica-cores", "9999"], "leave a core"),
                                              (["--untidy"], "excludes")])
def test_options_that_do_not_suit_the_troubled_load_are_refused(tmp_path: Path, options: list[str],
                                                                message: str) -> None:
    done = grove("bench", saved(portfolio(), tmp_path), "--portfolio", "troubled", *options, check=False)
    assert done.returncode != 0 and message in done.stderr
