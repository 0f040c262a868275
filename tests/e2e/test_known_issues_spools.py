"""Spools whose keys have gone, and what one spool cannot tell the next."""
import base64
import json
from contextlib import ExitStack
from pathlib import Path

import pytest

from conftest import Clusters, Machines
from gateway_harness import HTTP, Gateway
from site_steps import apply, await_round, campus_of
from test_moved_gateway import entries
from test_rotation_after_moves import with_stopped_gateway
from test_untimed_retries import LINE, SENSORS, ask, await_answer, serve


@pytest.mark.xfail(reason="the directory cannot know whether a bundle was installed by hand", strict=False)
def test_a_move_before_a_rotation_is_installed_strands_no_spool(
    cleanup: ExitStack, clusters: Clusters, machines: Machines
) -> None:
    site = with_stopped_gateway(cleanup, clusters, machines)
    site.run("rotate", "b")
    apply(site, {**site.campus(), "gateways": entries({"one": ["a"], "two": ["b"]})})
    key, files = "segments/b/key.pem", json.loads((site.dir / "bundles/one.bundle").read_text())["files"]
    assert base64.b64decode(files.get(key, "")) == (site.dir / key).read_bytes()


@pytest.mark.xfail(reason="unanswered writes are known only within a journal", strict=False)
def test_an_untimed_retry_counts_once_after_a_handover_with_no_standby(
    cleanup: ExitStack, clusters: Clusters, tmp_path: Path
) -> None:
    site = clusters.up(campus_of(SENSORS), "--replicas", 1)
    gateway = serve(cleanup, site)
    await_answer(ask(gateway, LINE)).close()
    gateway.hand_over()
    gateway = Gateway(cleanup, site, *HTTP, "--spool", tmp_path / "next", name="next", segment="s").ready()
    await_round(site, 2)
    assert gateway.write(LINE) == 400
