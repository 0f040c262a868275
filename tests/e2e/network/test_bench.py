"""`grove bench`, `grove load` and `grove check` on a small campus of real processes."""
import json
import signal
import subprocess
import time
from pathlib import Path

import pytest

from bench_runs import bench
from clusters import Clusters
from harness import (GROVE, ROOT, STORED_SAMPLES, Cluster, grove, is_running,
                     kernel_links_available, wait_until)
from namespace_hosts import start_all

pytestmark = pytest.mark.usefixtures("scratch")

LINKS = ["paced", pytest.param("kernel", marks=pytest.mark.skipif(not kernel_links_available(),
                                                                  reason="kernel links need root"))]


@pytest.fixture
def campus(tmp_path: Path) -> Path:
    """Thin enough for two cores to pass its bound."""
    file = tmp_path / "campus.json"
    grove("generate", "--sensors", 800, "--relays", 10, "--group-by", "floor", "--bound", 500, "--seed", 1,
          "-o", file)
    return file


@pytest.mark.parametrize("options, connections", [([], range(1, 30)), (["--source-per-sensor"], [800])])
def test_a_fixed_rate_checks_every_reading(campus: Path, scratch: Path, options: list[str],
                                           connections: list[int]) -> None:
    figures = bench(campus, "--rate", 10, *options)
    assert figures["readings_checked"] == 3 * 10 * 800 and figures["refused"] == 0
    assert figures["connections"] in connections
    for name in ("rounds_per_s", "bound", "saved_p99_ms", "final_p99_ms", "relay_peak_rss_mb"):
        assert figures[name] > 0, name
    assert not list(scratch.iterdir())


@pytest.mark.parametrize("links", LINKS)
def test_full_speed_reports_the_busiest_links(campus: Path, links: str) -> None:
    figures = bench(campus, "--rate", "max", "--links", links)
    assert figures["refused"] == 0 and figures["rounds_per_s"] > 0
    assert 0 < figures["busiest_links"][0]["utilisation"] < 1.1


def test_efficiency_follows_the_coded_sizes_also_with_relays_started_singly(campus: Path) -> None:
    figures = bench(campus, "--rate", "50%", "--relays-singly", seconds=6)
    assert 13 < figures["mean_reading_bits"] < 20 and 20 < figures["mean_record_bits"] < 72
    assert figures["bound"] < figures["coded_bound"] < 2 * figures["bound"]
    assert figures["efficiency"] == pytest.approx(figures["rounds_per_s"] / figures["coded_bound"], abs=1e-3)
    assert figures["cpu_ns_per_reading"]["relays"] > 0 and figures["cpu_ns_per_reading"]["load"] > 0


@pytest.mark.parametrize("rate", ["40", "max"])
def test_an_untidy_load_leaves_out_only_dead_sensors_and_skips(campus: Path, rate: str) -> None:
    figures = bench(campus, "--rate", rate, "--untidy", "--seed", 1)
    assert figures["refused"] == 0 and figures["late_saved_p99_ms"] >= 30
    if rate == "40":
        assert 0.97 < figures["readings_checked"] / (3 * 40 * 800) < 1


@pytest.mark.parametrize("values, skip", [("uniform", "0.05"), ("room", "50%"), ("file", "0.95")])
def test_each_kind_of_values_is_checked_with_skips(campus: Path, tmp_path: Path, values: str,
                                                   skip: str) -> None:
    file = tmp_path / "real.csv"
    file.write_text("round,sensor,value\n" + "".join(f"{n},a,{20 + n / 100}\n" for n in range(50)))
    figures = bench(campus, "--rate", 40, "--values", file if values == "file" else values, "--skip", skip)
    assert figures["values"] == values and figures["refused"] == 0 and figures["rounds_per_s"] > 0
    assert figures["readings_checked"] / (3 * 40 * 800) == pytest.approx(1 - figures["skip"], abs=0.01)


@pytest.mark.parametrize("option, value, message", [("--skip", "5", "such as 0.05 or 5%"),
                                                    ("--skip", "", "such as 0.05 or 5%"),
                                                    ("--values", "rooms", "uniform, room or a file")])
def test_a_load_that_makes_no_sense_is_refused(campus: Path, option: str, value: str, message: str) -> None:
    done = grove("bench", campus, option, value, check=False)
    assert done.returncode != 0 and message in done.stderr


@pytest.mark.parametrize("options", [["--rate", 40], ["--rate", 300, "--skip", "2%"], ["--rate", "max"]])
def test_loggers_are_checked_in_every_round(campus: Path, options: list[object]) -> None:
    figures = bench(campus, "--loggers", "0.1,1,1,3", "--values", "room", *options, seconds=8)
    assert figures["refused"] == 0 and figures["readings_checked"] > 8 * 30 * 800


def test_the_rounds_of_loggers_become_final_far_ahead_of_the_clock(campus: Path) -> None:
    campus.write_text(json.dumps({**json.loads(campus.read_text()), "round_ms": 60_000}))
    figures = bench(campus, "--loggers", "0.1,1", "--rate", 200)
    assert figures["refused"] == 0 and figures["readings_checked"] == 3 * 200 * 800


def test_loggers_lose_nothing_through_crashes_of_gateways_relays_and_the_leader(
        campus: Path, tmp_path: Path) -> None:
    schedule = tmp_path / "faults.txt"
    schedule.write_text("1 crash-source <segment>\n2 kill <busiest-relay> for 2\n4 kill <leader> for 2\n"
                        "5 crash-source <segment>\n6 pause <relay> for 2\n")
    figures = bench(campus, "--loggers", "0.1,1,1,3", "--rate", 200, "--faults", schedule, seconds=10)
    assert len(figures["faults"]) == 5 and figures["refused"] == 0
    assert figures["readings_checked"] == 11 * 200 * 800


def test_overload_is_refused_with_a_reason(campus: Path) -> None:
    figures = bench(campus, "--rate", "400%", "--buffer", 0.2, seconds=3)
    assert list(figures["refused_by_reason"]) == ["refused:overloaded"]
    assert figures["saved_p99_ms"] is None and figures["fairness"]["worst_saved_share"] > 0


def test_scheduled_faults_lose_nothing(campus: Path, tmp_path: Path) -> None:
    schedule = tmp_path / "faults.txt"
    schedule.write_text("0 kill <busiest-relay> for 2\n1 crash-source <segment>\n2 twin-source <segment>\n"
                        "3 kill <leader> for 1\n3.2 crash-source <segment>\n6 pause <busiest-relay> for 1\n"
                        "7 kill <replicas> for 0.5\n")
    figures = bench(campus, "--rate", 40, "--faults", schedule, seconds=8)
    assert figures["readings_checked"] == 9 * 40 * 800 and figures["refused"] == 0
    assert len(figures["faults"]) == 7 and figures["epochs"] > 0
    assert figures["victim_saved_p99_ms"] > 0
    assert figures["bystander_saved_p99_ms"] is None, "the leader's fault leaves no bystanders"
    assert figures["faults"][3]["sensors"] == 800 and figures["faults"][3]["saved_p99_ms"] > 0


def test_readings_that_die_with_their_relay_count_as_resent(campus: Path, tmp_path: Path) -> None:
    relay = json.loads(campus.read_text())["segments"][0]["relays"][0]
    schedule = tmp_path / "faults.txt"
    schedule.write_text(f"1 pause {relay}\n2 kill {relay} for 0.5\n")
    figures = bench(campus, "--rate", 40, "--faults", schedule, seconds=4)
    assert figures["readings_checked"] == 5 * 40 * 800 and figures["refused"] == 0
    assert figures["victim_readings_resent"] > 0


def test_bystanders_are_told_from_a_source_that_runs_ahead(campus: Path, tmp_path: Path) -> None:
    segment = json.loads(campus.read_text())["segments"][0]
    sensors = sum(sensor.get("count", 1) for sensor in segment["sensors"])
    schedule = tmp_path / "faults.txt"
    schedule.write_text(f"1 ahead-source {segment['name']}")
    figures = bench(campus, "--rate", 10, "--faults", schedule)
    assert figures["readings_checked"] == 3 * 10 * 800 + 30 * 10 * sensors and figures["refused"] == 0
    assert figures["faults"][0]["sensors"] == sensors and figures["restarts"] <= figures["epochs"]
    assert figures["bystander_saved_p99_ms"] > 0 and figures["victim_saved_p99_ms"] > 0


@pytest.mark.skipif(not kernel_links_available(), reason="kernel links need root")
def test_the_table_of_troubles_causes_them(campus: Path, tmp_path: Path) -> None:
    """Its targets are times, so only the causes are held to account here."""
    script = ROOT / "bench/troubles.py"
    done = subprocess.run([script, "--campus", campus, "--build", Path(GROVE).parent, "--warm-up", "1",
                           "--seconds", "4", "--runs-file", tmp_path / "runs.jsonl", "twin", "catch-up"],
                          capture_output=True, text=True)
    twin, catch_up = map(json.loads, (tmp_path / "runs.jsonl").read_text().splitlines())
    assert twin["wrong"] == catch_up["wrong"] == 0, done.stdout
    assert twin["epochs"] > 0 and twin["faults"][0]["sensors"] == 40
    assert all(fault["caught_up_s"] > 0 for fault in catch_up["faults"]) and "catching up" in done.stdout


@pytest.mark.parametrize("links", LINKS)
def test_random_faults_lose_nothing(campus: Path, links: str) -> None:
    figures = bench(campus, "--rate", "50%", "--links", links, "--faults", 1, "--fault-gap", 0.7, seconds=12)
    assert len(figures["faults"]) >= 10 and figures["refused"] == 0


def test_a_wrong_schedule_is_named(campus: Path, scratch: Path, tmp_path: Path) -> None:
    schedule = tmp_path / "faults.txt"
    for line, message in (("1 kill nobody", "'nobody'"), ("1 cut <relay>", "--links kernel")):
        schedule.write_text(line)
        assert message in grove("bench", campus, "--faults", schedule, check=False).stderr
    assert not list(scratch.iterdir())


def test_ctrl_c_leaves_nothing(campus: Path, scratch: Path) -> None:
    with subprocess.Popen([GROVE, "bench", campus, "--rate", "40"], stderr=subprocess.PIPE, text=True) as run:
        assert run.stderr is not None
        assert any("warming up" in line for line in run.stderr)
        pids = [node["pid"] for node in json.loads(next(scratch.glob("*/nodes.json")).read_text())]
        pids += map(int, Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split())
        run.send_signal(signal.SIGINT)
        assert run.wait(30) != 0
    assert not any(map(is_running, pids)) and not list(scratch.iterdir())


def test_load_writes_records_that_check_holds_against_the_results(cluster: Cluster, tmp_path: Path) -> None:
    record, finals = tmp_path / "host.run", tmp_path / "finals.run"
    options = ["--rate", 50, "--warm-up", 0, "--seconds", 1, "--json"]
    figures = json.loads(cluster.run("load", *options, "--record", record, "--finals", finals).stdout)
    assert figures["readings_checked"] == 50 * 6
    checked = json.loads(grove("check", cluster.campus_file, record, finals, "--json").stdout)
    assert checked == {**figures, "campus": "small"}

    # A second load takes the rounds after the first, and its results do not pass for the first's.
    assert json.loads(cluster.run("load", *options, "--finals", finals).stdout)["readings_checked"] == 50 * 6
    assert "different runs" in grove("check", cluster.campus_file, record, finals, check=False).stderr
    assert "cannot use" in grove("check", cluster.campus_file, cluster.campus_file, check=False).stderr


def test_a_load_is_checked_across_an_edit_that_adds_series(cluster: Cluster) -> None:
    options = ["--rate", "20", "--warm-up", "0", "--seconds", "5", "--json"]
    with subprocess.Popen([GROVE, "load", "--dir", cluster.dir, *options], stdout=subprocess.PIPE) as load:
        wait_until(cluster.results, "results")
        edited = cluster.campus()
        edited["segments"].append({"name": "annex", "mbps": 10, "relays": ["f1"], "tags": {"floor": "0"},
                                   "sensors": [{"name": "annex-t", "metric": "temperature"}]})
        cluster.campus_file.write_text(json.dumps(edited))
        cluster.run("apply", cluster.campus_file)
        assert load.poll() is None
        figures = json.loads(load.communicate(timeout=90)[0])
    assert (figures["readings_checked"], figures["wrong"], load.returncode) == (100 * 6, 0, 0)


@pytest.mark.parametrize("load", [[], ["--loggers", "0.1,0.5"]], ids=["lockstep", "loggers"])
def test_records_of_many_hosts_are_one_history(hosts: list[Cluster], tmp_path: Path,
                                               load: list[str]) -> None:
    start_all(hosts, "paced")
    options = ["--rate", "50", "--warm-up", "0", "--seconds", "1", "--seed", "1",
               "--start-at", str(int(time.time()) + 4), *load]
    files = [tmp_path / f"{name}.run" for name in (*range(len(hosts)), "finals")]
    loads = [subprocess.Popen([*host.prefix, GROVE, "load", "--dir", host.dir, *options, "--record", file,
                               *(["--finals", str(files[-1])] if host is hosts[0] else [])])
             for host, file in zip(hosts, files)]
    assert {load.wait(60) for load in loads} == {0}
    figures = json.loads(grove("check", hosts[0].campus_file, *files, "--json").stdout)
    assert figures["readings_checked"] == 50 * 12 and figures["hosts"] == len(hosts)
    assert "each host's once" in grove("check", hosts[0].campus_file, *files, *files, check=False).stderr


def test_check_fails_on_results_of_other_values(clusters: Clusters, tmp_path: Path) -> None:
    true, other = clusters.up(), clusters.up()
    options = ["--rate", "50", "--warm-up", "0", "--seconds", "1", "--seed", "1",
               "--start-at", str(int(time.time()) + 3)]
    loads = [subprocess.Popen([GROVE, "load", "--dir", cluster.dir, *options, *more.split()], cwd=tmp_path)
             for cluster, more in ((true, "--share 0 2 --record 0.run --finals true.run"),
                                   (true, "--share 1 2 --record 1.run"),
                                   (other, "--plausible --finals other.run"))]
    assert {load.wait(60) for load in loads} == {0}
    for finals, code, wrong in (("true.run", 0, 0), ("other.run", 1, 4 * 50)):
        done = grove("check", true.campus_file, *(tmp_path / name for name in ("0.run", "1.run", finals)),
                     "--json", check=False)
        assert (done.returncode, json.loads(done.stdout)["wrong"]) == (code, wrong)


def test_the_records_of_release_0_2_0_are_checked() -> None:
    folder = STORED_SAMPLES / "records_0_2_0"
    done = grove("check", folder / "campus.json", folder / "load.run", folder / "finals.run", "--json")
    figures = json.loads(done.stdout)
    assert (figures["readings_checked"], figures["wrong"], figures["passes_over_results"]) == (400, 0, 4)
    assert figures["untidy"] and figures["rounds_per_s"] == 10.01 and figures["saved_p99_ms"] == 4.1


def test_a_live_load_runs_until_ctrl_c_with_plausible_values(cluster: Cluster) -> None:
    with subprocess.Popen([GROVE, "load", "--dir", cluster.dir, "--plausible", "--quiet"]) as load:
        try:
            rows = wait_until(lambda: [row for row in cluster.results() if row["count"] == 2], "results")
        finally:
            load.send_signal(signal.SIGINT)
        assert load.wait(30) == 0
    assert all(15 < row["mean"] < 30 for row in rows)
