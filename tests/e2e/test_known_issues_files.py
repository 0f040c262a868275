"""Open faults in the leeway that `grove send` gives to early rows."""
import shutil
from pathlib import Path

import pytest

from conftest import Clusters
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
