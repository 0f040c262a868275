"""An edit from a directory that missed earlier ones, after a restore has made the collector forget them."""
import shutil
from contextlib import ExitStack
from pathlib import Path

from clusters import Clusters
from edit_harness import remote_gateway
from harness import Cluster, wait_until
from site_steps import apply, campus_of, put


def sums(site: Cluster) -> list[tuple[str, str]]:
    return sorted((row["group"]["id"], row["sum"]) for row in site.results() if row["count"])


def restore(site: Cluster, backup: Path) -> None:
    site.run("restore", backup)
    site.run("up", site.dir / "campus.as-written.json")


def test_spooled_readings_never_count_for_another_sensor(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of({"a": ["x"]}), "--replicas", 1)
    stale = Cluster(tmp_path / "stale", site.campus_file)
    shutil.copytree(site.dir, stale.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    gateway = remote_gateway(cleanup, site, "a")
    site.run("backup", tmp_path / "backup")
    for names in ["boiler", "x"], ["freezer", "boiler", "x"]:
        apply(site, campus_of({"a": names}))
    gateway.logged("granted 3 sensors")
    site.down()
    put(gateway, boiler=90, freezer=1)

    restore(site, tmp_path / "backup")
    for grace_s in 61, 62, 63:
        apply(stale, campus_of({"a": names}, grace_s=grace_s))
    gateway.logged("numbers the sensor 'boiler' differently")
    assert sums(site) == []

    site.down()
    restore(site, tmp_path / "backup")
    apply(site, campus_of({"a": names}))
    wait_until(lambda: sums(site) == [("boiler", "90.00"), ("freezer", "1.00")], "the spooled readings", 90)
