"""Missed targets of speed and fairness, and seeds that fail."""
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness import GROVE, ROOT, kernel_links_available


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, strict=False)


@pytest.mark.parametrize("simulator, first_seed, count", [
    pytest.param("flow", 54, 1, marks=known("a backlog drains too slowly")),
    pytest.param("flow", 17, 1, marks=known("buildings get unequal rates")),
    pytest.param("flow", 229, 1, marks=known("a backlog holds other sources up for too long")),
    pytest.param("repair", 1, 10, marks=known("victims and bystanders of a failure wait too long")),
    pytest.param("gateway", 2060029074, 1, marks=known("a host that has delivered all never exits")),
    pytest.param("locality", 2622, 1, marks=known("a source waits 1.6 s with no fault")),
    pytest.param("lost-packets", 1, 13, marks=known("lost packets cause a needless repair"))])
def test_simulated_targets(simulator: str, first_seed: int, count: int) -> None:
    command = [f"{GROVE.parent}/grove-sim-{simulator}", str(first_seed), str(count)]
    done = subprocess.run(["nice", *command], capture_output=True, text=True, timeout=90)
    assert done.returncode == 0, done.stdout


@known("a busy machine can miss a limit of 100 ms")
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
