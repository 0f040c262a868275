"""A retry is known for one though an edit has changed its metric's scale."""
from contextlib import ExitStack

import pytest

from clusters import Clusters
from gateway_harness import now_ms
from harness import Json
from held_edits import edit, ten_final_rows
from held_sensors import serving
from site_steps import campus_of


@pytest.mark.parametrize("change", [{"min": -40}, {"resolution": 0.001}, {"resolution": 1}],
                         ids=["range", "finer", "coarser"])
def test_only_a_retry_gets_success_after_an_edit_of_the_scale(clusters: Clusters, cleanup: ExitStack,
                                                              change: Json) -> None:
    site, gateway = serving(clusters, cleanup, campus_of({"s": ["x"]}), 300)
    start = now_ms()
    values = [0.2, 21.43, 21.57, 100]
    lines = [f"x value={value} {start + 100 * step}" for step, value in enumerate(values)]
    assert gateway.write(*lines) == 204
    edit(site, gateway, campus_of({"s": ["x"]}, metric=change))
    assert [gateway.write(line) for line in lines] == [204] * 4
    assert gateway.write(f"x value=21.6 {start + 100}") == 400
    assert gateway.write(f"x value=1 {start + 900}") == 204
    # In the old range, and in the new one, these have the steps of the reading that stands.
    assert gateway.write(f"x value=41 {start + 900}") == 400
    assert gateway.write(f"x value=60 {start + 300}") == 400
    assert [row["mean"] for row in ten_final_rows(site, gateway, start)] == [*values, 1]
