"""Initials above a header say nothing of its dates."""
from pathlib import Path

from clusters import Clusters
from send_streams import by_minutes


def test_initials_are_no_date_format(clusters: Clusters, tmp_path: Path) -> None:
    (tmp_path / "export.csv").write_text("Logged by M.D.M.\ntime,a\n02.01.2016 00:00,1\n")
    assert "\n1440,a,saved" in by_minutes(clusters).run("send", tmp_path / "export.csv").stdout
