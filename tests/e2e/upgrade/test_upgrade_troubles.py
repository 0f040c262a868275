"""An upgrade from 0.7.0 with a lost archive, with late held values, and for the second time."""
import shutil
import time
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, ROUND_MS, Gateway, final_below
from harness import grove, wait_until
from upgraded_samples import Sample, check_cells, deliver_and_check
from wrong_clocks import with_clock


@pytest.fixture
def sample(clusters: Clusters) -> Sample:
    return Sample(clusters)


def minutes_of(url: str) -> str:
    command = ["results", "--url", url, "--window", "1m", "--final", "--format", "jsonl"]
    return str(wait_until(lambda: grove(*command, check=False).stdout, url).splitlines()[0])


def test_the_longest_log_gets_its_lost_minutes_from_another_replica(sample: Sample) -> None:
    site = sample.stopped_lab("behind", "behind", "replica")
    (site.dir / "data/collector-3/archive.sqlite").unlink()
    site.up()
    assert len({minutes_of(url) for url in site.api_urls()}) == 1
    sample.check_answers(site)


def test_only_a_person_gives_up_a_lone_replicas_minutes(sample: Sample) -> None:
    site = sample.stopped_lab("replica")
    (site.dir / "data/collector-1/archive.sqlite").unlink()
    assert "lacks the minutes of rounds 0 to" in site.run("upgrade", check=False).stderr
    assert not (site.dir / "data/collector-1/blocks").exists()
    site.run("upgrade", "--accept-gaps")
    site.up()
    assert site.results("--from", sample.kept.start)


def test_replicas_that_all_lack_minutes_keep_the_rest(sample: Sample) -> None:
    (sample.folder / "replica/archive.sqlite").unlink()
    site = sample.stopped_lab("replica", "replica", "replica")
    site.run("upgrade")
    assert not list(site.dir.glob("data/*/blocks"))
    site.run("upgrade", "--accept-gaps")
    site.up()
    rows = site.results("--from", sample.kept.start, "--to", sample.kept.stop)
    assert sum(row["count"] for row in rows) == sum(row["count"] for row in sample.then["final"]["rounds"])


def test_a_spool_is_converted_again_after_going_back(sample: Sample, cleanup: ExitStack) -> None:
    site, spool = sample.stopped_lab("replica"), sample.folder / "twice"
    site.run("upgrade", "--spool", shutil.copytree(sample.folder / "spool", spool))
    shutil.copytree(sample.folder / "spool", spool, dirs_exist_ok=True)
    site.run("upgrade", "--spool", spool)
    deliver_and_check(sample, site, spool, cleanup)
    assert (spool / "journal-before-going-back-1").exists()


def test_late_values_replace_the_repeats_of_0_7_0(sample: Sample, cleanup: ExitStack, tmp_path: Path) -> None:
    site, spool = sample.stopped_lab("replica"), sample.folder / "spool"
    origin_ms = int(datetime.fromisoformat(site.campus()["origin"].replace("Z", "+00:00")).timestamp()) * 1000
    last = max(number for sensor, number, _ in sample.then["acknowledged"] if sensor == "held")
    two_minutes_later = (origin_ms + last * ROUND_MS) // 1000 + 120
    site.prefix = with_clock(tmp_path / "clock", f"{two_minutes_later - int(time.time()):+d}")
    site.up()
    options = [*HTTP, "--spool", spool, "--moved-spool"]
    gateway = Gateway(cleanup, site, *options, "--lateness", 600, segment="bus2", prefix=site.prefix)
    taken = {number for _, number, _ in sample.then["acknowledged"]}
    later = [(sensor, last - lag, 100 + index) for index, lag in enumerate([300, 900, 2, 50, 600, 25])
             for sensor in ("held", "held-peak") if last - lag not in taken]
    for sensor, number, value in later:
        assert gateway.write(f"air,sensor={sensor} value={value} {origin_ms + number * ROUND_MS}") == 204
    gateway.crash()
    Gateway(cleanup, site, *options, *QUICK, segment="bus2", prefix=site.prefix)
    wait_until(lambda: final_below(site) > last + 100_000 // ROUND_MS, "final rounds")
    check_cells(sample, site, spool, later)
