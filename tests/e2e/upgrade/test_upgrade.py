"""The conversion of a site that release 0.7.0 left in the middle of its work: see busy_sample.py."""
import fcntl
import itertools
import os
import shutil
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from harness import GROVE, grove
from upgraded_samples import Sample, deliver_and_check, files_of, results_of


@pytest.fixture
def sample(clusters: Clusters) -> Sample:
    return Sample(clusters)


def test_rounds_minutes_and_missing_sensors_stay_as_they_were(sample: Sample) -> None:
    site = sample.stopped_lab("replica")
    data = site.dir / "data/collector-1"
    site.run("upgrade")
    converted = files_of(data)
    assert not list(data.rglob("*.sqlite"))
    site.run("upgrade")
    assert files_of(data) == converted
    site.up()
    sample.check_answers(site)
    held = site.results("--from", sample.kept.stop, "--tag", "floor=held-peak")
    assert {row["min"] == row["max"] == row["sum"] for row in held if row["count"]} == {True}
    assert "retention has dropped" in site.run("results", "--from", sample.kept.start - 1, check=False).stderr


@pytest.mark.parametrize("call", ["fdatasync", "rename", "unlinkat"])
@pytest.mark.parametrize("kind", ["replica", "spool"])
def test_a_kill_at_any_step_changes_nothing(sample: Sample, tmp_path: Path, kind: str, call: str) -> None:
    options = ["--spool-of", str(sample.folder)] if kind == "spool" else []
    converter, folder = [str(GROVE.with_name("grove-upgrade")), *options], tmp_path / "killed"
    subprocess.run([*converter, shutil.copytree(sample.folder / kind, tmp_path / "whole")], check=True)
    for step in itertools.count(1):
        shutil.copytree(sample.folder / kind, folder)
        kill = ["strace", "-o", os.devnull, "-e", f"inject={call}:signal=KILL:when={step}"]
        if subprocess.run([*kill, *converter, folder]).returncode == 0:
            break
        grove("upgrade", "--dir", sample.folder, "--spool" if options else "--backup", folder)
        assert files_of(folder) == files_of(tmp_path / "whole"), step
        shutil.rmtree(folder)
    assert step > 3


@pytest.mark.parametrize("option, kind, lock_name",
                         [("--backup", "replica", "lock"), ("--spool", "spool", "")])
def test_a_folder_in_use_is_refused(sample: Sample, option: str, kind: str, lock_name: str) -> None:
    before = files_of(sample.folder)
    lock = os.open(sample.folder / kind / lock_name, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    refusal = grove("upgrade", "--dir", sample.folder, option, sample.folder / kind, check=False)
    os.close(lock)
    assert refusal.returncode == 1 and " is using " in refusal.stderr
    assert files_of(sample.folder) == before


@pytest.mark.parametrize("trouble", ["log/*.log", "archive.sqlite", "no room"])
def test_a_conversion_that_fails_leaves_the_old_files(sample: Sample, trouble: str) -> None:
    folder = sample.folder / "replica"
    for file in sorted(folder.glob(trouble))[:1]:
        file.write_bytes(file.read_bytes()[:-9] + b"scratched")
    before = {**files_of(folder), Path("state"): b""}
    limit = ["prlimit", "--fsize=4096"] if trouble == "no room" else []
    failure = grove("upgrade", "--dir", sample.folder, "--backup", folder, check=False, prefix=limit)
    assert failure.returncode == 1 and ("too large" if limit else "damaged") in failure.stderr
    assert {**files_of(folder), Path("state"): b""} == before


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a second user")
def test_the_files_stay_their_owners(sample: Sample, cleanup: ExitStack) -> None:
    home = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    folder = shutil.copytree(sample.folder / "replica", home / "replica")
    subprocess.run(["chown", "-R", "nobody", home], check=True)
    grove("upgrade", "--dir", sample.folder, "--backup", folder)
    assert {path.owner() for path in folder.rglob("*")} == {"nobody"} and (folder / "blocks").exists()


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


def test_each_reading_of_a_spool_counts_once(sample: Sample, cleanup: ExitStack) -> None:
    deliver_and_check(sample, sample.stopped_lab("replica"), sample.folder / "spool", cleanup)
