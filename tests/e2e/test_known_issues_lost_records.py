"""Open faults where a record is damaged in every copy, or is kept elsewhere."""
import shutil
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest

from conftest import Clusters
from gateway_harness import HTTP, Gateway, readable
from harness import Json, wait_until
from site_steps import apply, await_round, open_gate, put
from test_edit_dates import rented_to
from test_gateway_ownership import serving
from test_last_copies import NAMES, acknowledge_unsent, flip_bit, pair
from test_restore_gate import restore
from test_tenants_through_edits import bearer, totals


@pytest.mark.xfail(reason="nothing behind a damaged record is read", strict=False)
def test_readings_behind_bytes_that_both_copies_lost_count_or_are_listed(cleanup: ExitStack,
                                                                         clusters: Clusters) -> None:
    def accounted_for() -> int:
        lists = site.dir.parent.glob("*/undelivered.csv")
        return readable(site) + len({line for file in lists for line in file.read_text().splitlines()[1:]})

    site, first, second = pair(cleanup, clusters)
    acknowledge_unsent(site, first)
    first.crash()
    second.crash()
    files = [max(site.dir.with_name(name).glob("journal/*.records")) for name in ("first", "second")]
    offset = files[0].stat().st_size * 6 // 10
    for file in files:
        flip_bit(file, (offset + 0.5) / file.stat().st_size)
    site.fault("start", "r-s")
    first.start()
    second.start()
    first.logged("damage")
    site.run("retire", "--segment", "s", check=False)
    wait_until(lambda: accounted_for() >= len(NAMES) - 1, "the readings of the sound records", 15)


@pytest.mark.xfail(reason="only the directory that made an edit has its date", strict=False)
def test_an_undone_edit_from_another_directory_keeps_its_date(cleanup: ExitStack, clusters: Clusters,
                                                              tmp_path: Path) -> None:
    def let_to(tenant: str) -> Json:
        return {**rented_to(tenant), "group_by": ["id"]}

    site = clusters.up(let_to("former"), "--replicas", 1)
    other = replace(site, dir=tmp_path / "other")
    shutil.copytree(site.dir, other.dir, ignore=shutil.ignore_patterns("data", "logs", "*.sock"))
    gateway = serving(Gateway(cleanup, site, *HTTP, segment="s"))
    site.run("backup", tmp_path / "backup")
    await_round(site, 2)
    put(gateway, room=5)
    await_round(site, 2)
    apply(other, let_to("next"))
    shutil.copy(other.dir / "campus.numbered", site.dir)
    gateway.logged("version 2")
    await_round(site, 2)
    put(gateway, room=7)
    wait_until(lambda: readable(site) == 2, "the readings")
    restore(site, tmp_path / "backup", loses_disk=True)
    apply(site, let_to("next"))
    gateway.logged("They are sent again")
    open_gate(site)
    wait_until(lambda: readable(site) == 2, "the readings to count again", 60)
    assert sum(total for _, _, total in totals(site, bearer(site, "next"))) == 7
