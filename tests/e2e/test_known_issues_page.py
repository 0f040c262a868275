"""Open faults of the page and the status, and missed targets of speed and fairness."""
import csv
import json
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from api_calls import get_text
from browser_harness import Browser, expect, find, send_floors, visit
from conftest import Clusters
from gateway_harness import spawn
from harness import GROVE, ROOT, kernel_links_available, small_campus, wait_until


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@known("only a gateway tells the collector that it refuses readings")
def test_refused_sources_are_never_healthy(browser: Browser, clusters: Clusters, cleanup: ExitStack) -> None:
    """The buffer holds one round, so most are refused though links and processors are idle."""
    cluster = clusters.up(small_campus(), "--replicas", 1)
    spawn(cleanup, [GROVE, "load", "--dir", cluster.dir, "--quiet", "--rate", "1000", "--buffer", "0.001"])
    wait_until(lambda: any(row["count"] < row["expected"] for row in cluster.results("--final")),
               "a refused reading")
    visit(browser, cluster)
    wait_until(lambda: "refused" in find(browser, "#problems").text, "word of the refusals", timeout_s=6)


@known("the rate is that of final rounds, and those wait for an absent source")
def test_the_rate_holds_when_one_source_is_gone(browser: Browser, clusters: Clusters) -> None:
    """Floor 3 is absent, and the others send 600 rounds within the 3 s over which the rate is measured."""
    cluster = clusters.up({**small_campus(), "round_ms": 1000}, "--replicas", 1)
    visit(browser, cluster)
    expect(browser, "#rate b", "rounds/s")
    cluster.send((number, f"f{floor}-t.{index}", 20) for number in range(600)
                 for floor in (1, 2) for index in (0, 1))
    wait_until(lambda: float(find(browser, "#rate b").text.split()[0]) > 100, "the rate", timeout_s=5)


@known("the page takes a zone's offsets from the browser, and its CSV from the server")
def test_a_day_is_the_same_in_the_page_and_its_csv(browser: Browser, clusters: Clusters, tmp_path: Path,
                                                   monkeypatch: pytest.MonkeyPatch) -> None:
    """The server has other rules for Brussels, as if they had changed since the browser's release."""
    (tmp_path / "zones/Europe").mkdir(parents=True)
    shutil.copy("/usr/share/zoneinfo/Europe/Athens", tmp_path / "zones/Europe/Brussels")
    monkeypatch.setenv("TZDIR", str(tmp_path / "zones"))
    campus = {**small_campus(), "origin": "2016-02-01T00:00:00Z", "round_ms": 900_000}
    cluster = clusters.up(campus, "--replicas", 1)
    send_floors(cluster, range(300), [20, 20, 20])
    visit(browser, cluster, since="2016-02-02", until="2016-02-03", zone="Europe/Brussels")
    rows = csv.DictReader(get_text(find(browser, "#csv[href]").get_attribute("href")).splitlines())
    assert {row["time"][:10] for row in rows} == {"2016-02-02"}


@pytest.mark.parametrize("simulator, first_seed, count", [
    pytest.param("flow", 30, 10, marks=known("slow drains, unequal rates, a slow segment's small share")),
    pytest.param("repair", 1, 10, marks=known("victims and bystanders of a failure wait too long")),
    pytest.param("lost-packets", 16, 5, marks=known("lost packets cause a needless repair"))])
def test_simulated_targets(simulator: str, first_seed: int, count: int) -> None:
    command = [f"{GROVE.parent}/grove-sim-{simulator}", str(first_seed), str(count)]
    done = subprocess.run(["nice", *command], capture_output=True, text=True, timeout=90)
    assert done.returncode == 0, done.stdout


@known("after an outage or an election a gateway assumes that the links are full")
def test_gateways_are_fresh_again_after_faults(tmp_path: Path) -> None:
    """As in test_audit.py, but with the audit's own limit of 100 ms."""
    folder = tmp_path / "gateways"
    links = "kernel" if kernel_links_available() else "paced"
    options = f"--links {links} --seconds 20 --faults 20 --scale 0.25".split()
    # An interrupt lets the audit stop what it has started.
    limit = ["timeout", "--signal=INT", "--kill-after=30", "150"]
    with (tmp_path / "report.json").open("w") as report:
        subprocess.run([*limit, sys.executable, ROOT / "tests/audit/audit.py", "gateways", folder, *options],
                       stdout=report)
    subprocess.run([GROVE, "down", "--dir", folder / "run"], capture_output=True, timeout=60)
    shutil.rmtree(folder / "run" / "data", ignore_errors=True)
    assert json.loads((tmp_path / "report.json").read_text())["breaches"] == []
