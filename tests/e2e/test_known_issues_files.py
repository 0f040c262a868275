"""Open faults of `grove send`."""
import shutil
from pathlib import Path

import pytest

from conftest import Clusters
from site_steps import campus_of
from test_mqtt_sessions import values
from test_send_again import by_minutes, early_rows


@pytest.mark.xfail(reason="a grant does not tell a final round from one that was reported", strict=False)
def test_one_row_from_another_directory_counts_once(clusters: Clusters, tmp_path: Path) -> None:
    site = by_minutes(clusters)
    site.run("send", "-", stdin="time,a\n" + early_rows(range(1, 6)))
    (site.dir / "senders").rename(tmp_path / "first")
    site.run("send", "-", "--leeway", 0, stdin="time,a\n" + early_rows(range(7, 8)))
    shutil.rmtree(site.dir / "senders")
    (tmp_path / "first").rename(site.dir / "senders")
    site.run("send", "-", stdin="time,a\n" + early_rows(range(7, 12)))
    assert values(site, "a") == [*range(1, 6), *range(7, 12)]


@pytest.mark.xfail(reason="the remark is taken for the unit", strict=False)
def test_a_remark_behind_a_titles_unit(clusters: Clusters) -> None:
    site = clusters.up(campus_of({"s": ["roof_watts"]}, metric={"unit": "W", "max": 100000}), "--replicas", 1)
    export = "round,Meter 2 kW (avg)\n0,68\n"
    sent = site.run("send", "-", "--sensor", "roof_watts", stdin=export, check=False)
    assert "wrong_unit" not in sent.stdout, sent.stdout
    assert values(site, "roof_watts") in ([], [68000])
