"""Known issues that the gateway simulator shows. A change of any message gives a seed another story."""
import subprocess

import pytest

from harness import GROVE


@pytest.mark.xfail(reason="a reading that seems too early ends its sensor's hold", strict=False)
def test_a_gateway_that_starts_with_a_slow_clock_and_no_uplink_keeps_its_holds() -> None:
    run = subprocess.run([f"{GROVE}-sim-gateway", "156933"], capture_output=True, text=True, timeout=120)
    assert run.returncode == 0, run.stdout[-500:]
