"""Spools whose keys have gone."""
import base64
import json
from contextlib import ExitStack

import pytest

from conftest import Clusters, Machines
from site_steps import apply
from test_moved_gateway import entries
from test_rotation_after_moves import with_stopped_gateway


@pytest.mark.xfail(reason="the directory cannot know whether a bundle was installed by hand", strict=False)
def test_a_move_before_a_rotation_is_installed_strands_no_spool(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    site.run("rotate", "b")
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    key, files = "segments/b/key.pem", json.loads((site.dir / "bundles/one.bundle").read_text())["files"]
    assert base64.b64decode(files.get(key, "")) == (site.dir / key).read_bytes()
