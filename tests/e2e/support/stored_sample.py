#!/usr/bin/python3
"""Makes a small sample of all that a release stores. Run it once for each release, and never change a sample:

    GROVE=build/grove tests/e2e/support/stored_sample.py tests/e2e/samples/stored/VERSION.tar.xz
"""
import itertools
import json
import shutil
import sys
import tarfile
import tempfile
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import HTTP, Gateway, now_ms
from harness import Cluster, Json, small_campus, wait_until

SPOOLED = [31, 32, 33]


def campus_with(sensors: int, retention_s: int = 0) -> Json:
    return {**small_campus(floors=1, sensors=sensors), "retention_s": retention_s}


def make_sample(archive: Path, folder: Path) -> None:
    site = Cluster(folder / "run", folder / "campus.json")
    # A retention makes checkpoints frequent, and ends before it has dropped anything.
    site.campus_file.write_text(json.dumps(campus_with(2, retention_s=24)))
    site.up("--replicas", 1)
    with ExitStack() as cleanup:
        cleanup.callback(site.down)
        site.send([(0, "f1-t.0", 21.5), (0, "f1-t.1", -3.25), (2, "f1-t.1", 124.99)])
        rounds, checkpoints = itertools.count(3), "data/*/checkpoints/*.checkpoint"
        before = set(site.dir.glob(checkpoints))
        wait_until(lambda: site.send([(next(rounds), "f1-t.0", 7)])
                   and set(site.dir.glob(checkpoints)) - before, "a checkpoint")
        site.campus_file.write_text(json.dumps(campus_with(3)))
        site.run("apply", site.campus_file)
        last = next(rounds)
        site.send_and_check(range(last, last + 1))
        (folder / "results.json").write_text(json.dumps(site.final_results(last)))
        site.run("backup", folder / "backup")

        gateway = Gateway(cleanup, site, *HTTP, "--spool", folder / "spool").ready()
        site.fault("kill", "f1")
        first_ms = now_ms() + 1000
        assert gateway.write(*(f"air,sensor=f1-t.0 value={value} {first_ms + 1000 * index}"
                               for index, value in enumerate(SPOOLED))) == 204
        gateway.crash()
    shutil.move(site.dir / "data/collector-1", folder / "replica")
    (folder / "replica/clock").unlink(missing_ok=True)  # Or its age would pass for a leap of the clock.
    shutil.move(site.dir / "campus.numbered", folder)
    with tarfile.open(archive, "w:xz") as sample:
        for name in ("campus.json", "campus.numbered", "results.json", "replica", "backup", "spool"):
            sample.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_sample(Path(sys.argv[1]), Path(scratch))
