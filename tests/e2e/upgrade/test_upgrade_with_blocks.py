"""The conversion of a site that 0.8.0 or 0.9.0 left in the middle of its work: see busy_sample.py."""
import itertools
import json
import os
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from busy_sample import HOLD_ROUNDS
from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway, final_below
from harness import GROVE, wait_until
from tenants import ask
from upgraded_samples import Sample, check_cells, deliver_and_check, files_of, results_of


@pytest.fixture(params=["0.8.0", "0.9.0"])
def sample(clusters: Clusters, request: pytest.FixtureRequest) -> Sample:
    return Sample(clusters, request.param)


def test_all_results_stay_and_each_spooled_reading_counts_once(sample: Sample, cleanup: ExitStack) -> None:
    site, spool = sample.stopped_lab("replica"), sample.folder / "spool"
    site.up()
    sample.check_answers(site)
    site.down()
    deliver_and_check(sample, site, spool, cleanup)
    assert (spool / "host").read_bytes()[0] > 9


def test_replicas_that_were_behind_get_the_rest(sample: Sample) -> None:
    site = sample.stopped_lab("behind", "behind", "replica")
    site.up()
    assert len({results_of(url) for url in site.api_urls()}) == 1
    sample.check_answers(site)


def test_a_late_replica_gives_up_what_was_never_committed(sample: Sample) -> None:
    site = sample.stopped_lab("replica", "replica", "replica", "ahead")
    for number in 1, 2, 3:
        site.fault("start", f"collector-{number}")
    agreed = results_of(site.api_urls()[0])
    site.fault("start", "collector-4")
    assert results_of(site.api_urls()[3]) == agreed
    sample.check_answers(site)


def test_only_a_replica_with_peers_goes_on_without_its_blocks(sample: Sample) -> None:
    site = sample.stopped_lab("replica", "replica", "replica")
    data = site.dir / "data/collector-1"
    shutil.rmtree(data / "blocks")
    alone = subprocess.run([GROVE.with_name("grove-upgrade"), data], capture_output=True, text=True)
    assert alone.returncode == 1 and "its blocks lack results" in alone.stderr
    site.up()
    assert len({results_of(url) for url in site.api_urls()}) == 1
    sample.check_answers(site)


@pytest.mark.parametrize("call", ["fdatasync", "rename", "unlinkat"])
def test_a_kill_at_any_step_changes_nothing(sample: Sample, tmp_path: Path, call: str) -> None:
    converter, folder = GROVE.with_name("grove-upgrade"), tmp_path / "killed"
    subprocess.run([converter, shutil.copytree(sample.folder / "replica", tmp_path / "whole")], check=True)
    for step in itertools.count(1):
        shutil.copytree(sample.folder / "replica", folder)
        kill = ["strace", "-o", os.devnull, "-e", f"inject={call}:signal=KILL:when={step}"]
        if subprocess.run([*kill, converter, folder]).returncode == 0:
            break
        subprocess.run([converter, folder], check=True)
        assert files_of(folder) == files_of(tmp_path / "whole"), step
        shutil.rmtree(folder)
    assert step > 3


@pytest.mark.parametrize("was_gateway_upgraded", [False, True])
def test_a_site_that_the_release_had_just_converted(sample: Sample, clusters: Clusters, cleanup: ExitStack,
                                                    was_gateway_upgraded: bool) -> None:
    earlier = Sample(clusters)
    site = earlier.stopped_lab(str(sample.folder / "replica-of-0.7.0"))
    spool = sample.folder / "spool-of-0.7.0" if was_gateway_upgraded else earlier.folder / "spool"
    deliver_and_check(earlier, site, spool, cleanup)


def test_two_uncommitted_tails_need_no_override(sample: Sample) -> None:
    """The sample has no log of a later term, so the first replica gets one by running."""
    site = sample.stopped_lab("replica", "replica", "replica")
    site.up()
    wait_until(lambda: len({results_of(url) for url in site.api_urls()}) == 1, "a later term")
    site.down()
    for name in "collector-2", "collector-3":
        shutil.rmtree(site.dir / "data" / name)
        shutil.copytree(sample.folder / "ahead", site.dir / "data" / name)
    for name in site.nodes():
        site.fault("start", name)
    wait_until(lambda: site.run("results", check=False).returncode == 0, "results without an override")
    sample.check_answers(site)


def test_the_tokens_of_0_9_0_stay_as_they_were(clusters: Clusters) -> None:
    sample = Sample(clusters, "0.9.0")
    site = sample.stopped_lab("replica")
    site.up()
    listed = site.run("token", "list").stdout
    assert "tenant" in listed and "gone" not in listed and "suspended" not in listed
    token = (sample.folder / "tenant.token").read_text().split()[-1]
    url = f"{site.api_urls()[0]}/v1/results?from={sample.kept.start}&window=all"
    assert "vouch" in ask(url, token)[1]  # 0.9.0 did not note whose the sensors were during its restore.
    site.run("token", "vouch")
    status, answer = ask(url, token)
    assert status == 200, answer
    assert [row["group"]["floor"] for row in json.loads(answer)["results"]] == ["prompt"]


@pytest.mark.parametrize("disk, restores", [("restored", False), ("replaced", True), ("restored", True)])
def test_a_restore_that_the_upgrade_interrupts_needs_no_person(clusters: Clusters, cleanup: ExitStack,
                                                               disk: str, restores: bool) -> None:
    """What 0.9.0 knew of its gateways, from the lost log or from its note, still ends the wait."""
    sample = Sample(clusters, "0.9.0")
    sample.then["acknowledged"] = json.loads((sample.folder / "at-restore.json").read_text())
    site, spool = sample.stopped_lab(disk), sample.folder / "spool-at-restore"
    if restores:
        site.run("restore", sample.folder / "backup")
    site.up()
    Gateway(cleanup, site, *HTTP, *QUICK, "--spool", spool, "--moved-spool", segment="bus2")
    end = max(number for _, number, _ in sample.then["acknowledged"]) + HOLD_ROUNDS
    wait_until(lambda: final_below(site) > end, "final rounds", 120)
    check_cells(sample, site, spool, [])
