"""Known issues that the gateway simulator shows. A change of any message gives a seed another story."""
import subprocess

import pytest

from harness import GROVE


@pytest.mark.xfail(reason="a retired lease's empty rows bar its successor after a restore", strict=False)
def test_a_successor_keeps_its_first_round_through_a_restore_and_a_retirement() -> None:
    run = subprocess.run([f"{GROVE}-sim-gateway", "776"], capture_output=True, text=True, timeout=120)
    assert run.returncode == 0, run.stdout[-500:]
