"""A second import keeps no number in a unit that has changed."""
import json
from pathlib import Path

import pytest

from harness import grove


@pytest.mark.parametrize("column, cell, title", [("offset", "-2", "unit"), ("offset", "-2", "sensor_unit"),
                                                 ("bands", "18 24", "unit")])
def test_a_new_unit_needs_the_column_of_a_number_in_the_old_one(tmp_path: Path, column: str, cell: str,
                                                                title: str) -> None:
    def errors_of(unit: str, **more: str) -> str:
        row = {"sensor": "x", "metric": "t", "relay": "r", "min": "0", "max": "200", "resolution": "0.1",
               "unit": "degC", title: unit, **more}
        points.write_text(",".join(row) + "\n" + ",".join(row.values()) + "\n")
        done = grove("import", points, links, "-o", campus, check=False)
        return done.stderr if done.returncode else ""

    points, links, campus = (tmp_path / name for name in ("points.csv", "links.csv", "campus.json"))
    links.write_text("a,b,mbps\nr,collector,10\n")
    assert not errors_of("degC", **{column: cell})
    first = json.loads(campus.read_text())
    assert not errors_of("degC")
    assert f"Give a column {column}" in errors_of("degF")
    assert json.loads(campus.read_text()) == first
    assert not errors_of("degF", **{column: cell})
