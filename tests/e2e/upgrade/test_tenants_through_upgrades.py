"""A floor changed hands under a release that kept no former tags: see tenant_sample.py."""
import shutil
from pathlib import Path

import pytest

from clusters import Clusters
from harness import STORED_SAMPLES, Cluster
from tenant_rooms import ask, bearer, rooms, totals


def upgraded(clusters: Clusters, folder: Path, sample: str, is_copy: bool = False) -> Cluster:
    shutil.unpack_archive(STORED_SAMPLES / "tenants.tar.xz", folder / "samples")
    site = clusters.up(rooms(["floor"], a="first"), "--replicas", 1)
    site.down()
    shutil.copy(folder / "samples" / sample / "campus.numbered", site.dir)
    shutil.rmtree(site.dir / "data/collector-1")
    shutil.move(folder / "samples" / sample / "replica", site.dir / "data/collector-1")
    if is_copy:  # Only the replica that 0.9.0 converted has this file.
        (site.dir / "data/collector-1/converted").unlink()
    site.up()
    return site


@pytest.mark.parametrize("sample, tenant, own", [("0.8.0", "second", 10), ("converted", "third", 100)])
def test_a_token_is_refused_the_rounds_before_the_last_unrecorded_edit(clusters: Clusters, tmp_path: Path,
                                                                       sample: str, tenant: str,
                                                                       own: int) -> None:
    site = upgraded(clusters, tmp_path, sample)
    token = bearer(site, tenant)
    assert totals(site, token) == [(1, 1, own)]
    assert "from round 0 to before round 1," in ask(site, "results?since=2024-01-01", token)["error"]
    assert "outside group_by are refused from round 0 " in site.run("token", "list").stderr
    of_floor = site.run("token", "add", "floor", "--tag", "floor=a").stdout.split()[-1]
    assert totals(site, {"Authorization": f"Bearer {of_floor}"}, "to=2") == [(1, 1, 1), (1, 1, 10)]
    assert site.run("token", "vouch").stderr == ""
    assert "error" not in ask(site, "results?since=2024-01-01", token)


def test_a_copy_of_a_converted_replica_refuses_the_same_rounds(clusters: Clusters, tmp_path: Path) -> None:
    site = upgraded(clusters, tmp_path, "converted", is_copy=True)
    token = bearer(site, "third")
    assert "from round 0 to before round 1," in ask(site, "results?since=2024-01-01", token).get("error", "")
    assert totals(site, token) == [(1, 1, 100)]


def test_a_log_that_has_all_former_tags_refuses_nothing(clusters: Clusters, tmp_path: Path) -> None:
    site = upgraded(clusters, tmp_path, "0.9.0")
    assert totals(site, bearer(site, "third"), "from=0") == [(1, 1, 100)]
    rows = site.results("--window", "all", "--group-by", "tenant")
    assert {row["group"]["tenant"]: row["mean"] for row in rows} == {"first": 1, "second": 10, "third": 100}


def test_a_restore_by_an_earlier_release_leaves_unknown_rounds(clusters: Clusters, tmp_path: Path) -> None:
    site = upgraded(clusters, tmp_path, "restored")
    added = site.run("token", "add", "floor", "--tag", "floor=a")
    assert "All tokens are refused from round 3 " in added.stderr
    token = {"Authorization": f"Bearer {added.stdout.split()[-1]}"}
    assert len(totals(site, token, "to=3")) == 3
    assert "from round 3 " in ask(site, "results", token)["error"]
