"""A late reading goes by the calibration and the error codes of its own time."""
from contextlib import ExitStack

import pytest

from conftest import Clusters
from gateway_harness import now_ms
from site_steps import apply, await_round, campus_of, end
from test_gateway_ownership import serving
from test_untimed_retries import SENSORS, counted, serve


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_late_reading_keeps_the_settings_of_its_time(cleanup: ExitStack, clusters: Clusters,
                                                       is_stopped: bool) -> None:
    def lines(*values: float) -> list[str]:
        stamps = [now_ms() for _ in values if await_round(site, 2)]
        await_round(site, 2)
        return [f"x value={value} {stamp}" for value, stamp in zip(values, stamps)]

    campus = campus_of(SENSORS, metric={"error_codes": [40]})
    site = clusters.up(campus, "--replicas", 1)
    gateway = serve(cleanup, site)
    if is_stopped:
        end(gateway)
    old_code, *plain = lines(40, 21, 22, 61)
    campus["segments"][0]["sensors"][0]["scale"] = 2
    apply(site, campus)
    doubled = lines(23, 30)
    campus["metrics"][0]["error_codes"] = [61]
    campus["segments"][0]["sensors"][0]["offset"] = 1
    apply(site, campus)
    campus["metrics"][0]["extremes"] = True  # The sensor gets a new id.
    apply(site, campus)
    new_code, *shifted = lines(30, 19.5, 24, 25)
    if is_stopped:
        gateway.start()
        serving(gateway)
    else:
        gateway.logged("version 4")
    assert gateway.write(old_code) == gateway.write(new_code) == 400
    assert gateway.write(*plain, *shifted, *doubled) == 204
    assert counted(site, gateway) == {"x": [21, 22, 61, 46, 60, 40, 49, 51]}
