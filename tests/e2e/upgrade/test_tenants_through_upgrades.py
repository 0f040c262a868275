"""A floor changed hands under a release that kept no former tags: see tenant_sample.py."""
import os
import shutil
from pathlib import Path

import pytest

from clusters import Clusters
from earlier_releases import release
from harness import STORED_SAMPLES, Cluster, first_ports
from site_steps import apply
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


needs_0_9 = pytest.mark.skipif("GROVE_0_9" not in os.environ, reason="needs the program of 0.9.0")


def started_by_0_9(clusters: Clusters, tenant: str) -> Cluster:
    site = clusters.prepare(rooms(["floor"], a=tenant))
    del first_ports[site.dir]  # That release chooses its own.
    site.up("--replicas", 1)
    return site


def upgrade_from_backup(site: Cluster, backup: Path) -> None:
    shutil.rmtree(site.dir / "data/collector-1")
    shutil.copytree(backup, site.dir / "data/collector-1", ignore=shutil.ignore_patterns("grove-backup"))
    site.up()


@needs_0_9
def test_a_backup_of_a_site_that_0_9_0_only_converted(clusters: Clusters, tmp_path: Path) -> None:
    """No tag has changed since, so nothing in the checkpoint shows the change of hands."""
    shutil.unpack_archive(STORED_SAMPLES / "tenants.tar.xz", tmp_path / "samples")
    with release("GROVE_0_9"):
        site = started_by_0_9(clusters, "second")
        site.down()
        shutil.copy(tmp_path / "samples/0.8.0/campus.numbered", site.dir)
        shutil.rmtree(site.dir / "data/collector-1")
        shutil.move(tmp_path / "samples/0.8.0/replica", site.dir / "data/collector-1")
        site.up()
        site.down()
        site.run("backup", tmp_path / "backup")
    upgrade_from_backup(site, tmp_path / "backup")
    token = bearer(site, "second")
    assert "from round 0 to before round 1," in ask(site, "results?since=2024-01-01", token).get("error", "")
    assert totals(site, token) == [(1, 1, 10)]


@needs_0_9
def test_a_backup_of_a_site_that_0_9_0_began(clusters: Clusters, tmp_path: Path) -> None:
    """An edit of a link comes before the change of hands."""
    with release("GROVE_0_9"):
        site = started_by_0_9(clusters, "first")
        token = bearer(site, "first")
        site.send([(0, "a", 1)])
        edited = rooms(["floor"], a="first")
        edited["links"][0]["mbps"] += 1
        apply(site, edited)
        site.send([(1, "a", 10)])
        apply(site, rooms(["floor"], a="second"))
        site.down()
        site.run("backup", tmp_path / "backup")
    upgrade_from_backup(site, tmp_path / "backup")
    assert totals(site, token, "from=0") == [(1, 1, 1), (1, 1, 10)]
