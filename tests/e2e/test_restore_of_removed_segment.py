"""A gateway delivers again what it had in a segment that was removed before the restore."""
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway
from harness import Json, wait_until
from site_steps import apply, campus_of, put
from test_gateway_ownership import serving
from test_gateway_restores import sums
from test_restore_gate import restore


def with_b(sensors: list[str]) -> Json:
    campus = campus_of({"a": ["x"]})
    campus["segments"].append({**campus_of({"b": sensors})["segments"][0], "relays": ["r-a"]})
    return campus


@pytest.mark.parametrize("backup_has_it", [True, False])
def test_its_readings_count_again(cleanup: ExitStack, clusters: Clusters, tmp_path: Path,
                                  backup_has_it: bool) -> None:
    without = campus_of({"a": ["x"]})
    site = clusters.up(with_b(["y"]) if backup_has_it else without, "--replicas", 1)
    gateway = serving(Gateway(cleanup, site, *HTTP, "--lateness", 2, segment="*")).fully_ready()
    site.run("backup", tmp_path / "backup")
    apply(site, with_b(["y"]))
    put(gateway, y=7)
    wait_until(lambda: sums(site) == [("y", 7)], "the reading")
    apply(site, with_b([]))
    site.campus_file.write_text(json.dumps(without))
    wait_until(lambda: site.run("apply", site.campus_file, check=False).returncode == 0, "the removal")

    restore(site, tmp_path / "backup", loses_disk=False)
    apply(site, without)
    wait_until(lambda: sums(site) == [("y", 7)], "the reading to count again", 60)
    gateway.hand_over()
