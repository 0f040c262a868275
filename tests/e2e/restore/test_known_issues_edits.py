"""An open fault in the dating of edits."""
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gated_restores import restore
from gateway_harness import HTTP, Gateway, readable
from gateway_steps import serving
from harness import Json, wait_until
from site_steps import apply, await_round, campus_of, open_gate, put
from tenant_rooms import bearer, totals


@pytest.mark.xfail(reason="only the lost log and the other directory knew its date")
def test_another_directorys_change_of_hands_keeps_its_date(cleanup: ExitStack, clusters: Clusters,
                                                           tmp_path: Path) -> None:
    def let_to(tenant: str) -> Json:
        campus = campus_of({"a": ["x"]}, 200)
        campus["segments"][0]["tags"] = {"tenant": tenant}
        return campus

    site = clusters.up(let_to("former"), "--replicas", 1)
    first_version = (site.dir / "campus.numbered").read_bytes()
    gateway, former = serving(Gateway(cleanup, site, *HTTP, segment="a")), bearer(site, "former")
    site.run("backup", tmp_path / "backup")
    apply(site, let_to("next"))
    await_round(site, 3)
    put(gateway, x=11)
    wait_until(lambda: readable(site), "the reading")
    shutil.rmtree(site.dir / "edits")  # It is now like a directory that did not make the edit.
    (site.dir / "campus.numbered").write_bytes(first_version)
    restore(site, tmp_path / "backup", loses_disk=True)
    await_round(site, 3)
    apply(site, let_to("next"))
    gateway.logged("They are sent again")
    open_gate(site)
    wait_until(lambda: readable(site), "the reading")
    site.run("token", "resume")
    assert sum(total for _, _, total in totals(site, former)) == 0
