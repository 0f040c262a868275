#!/usr/bin/python3
"""Makes a sample of what only large campuses and meters store: records in lanes and stripes, and summaries.
Run it once for each release, and never change a sample:

    GROVE=build/grove tests/e2e/support/wide_sample.py tests/e2e/samples/wide/VERSION.tar.xz
"""
import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, Json, small_campus

ROOMS, METERS, ROUNDS = 4200, 3, 24


def wide_campus() -> Json:
    campus = small_campus(floors=1, sensors=ROOMS)
    campus["metrics"][0]["per_sensor"] = True
    for name, kind in ("power", "additive"), ("energy", "counter"):
        campus["metrics"].append({"name": name, "kind": kind, "min": 0, "max": 10_000, "resolution": 1})
        campus["segments"][0]["sensors"].append({"name": name, "metric": name, "count": METERS})
    return campus


def readings(rounds: range) -> list[tuple[int, str, float]]:
    rows: list[tuple[int, str, float]] = []
    for number in rounds:
        rows += [(number, f"f1-t.{room}", room % 50 + number % 3) for room in range(ROOMS)]
        rows += [(number, f"power.{meter}", 7 * number % 11 + meter) for meter in range(METERS)]
        rows += [(number, f"energy.{meter}", 1000 + (meter + 1) * number) for meter in range(METERS)]
    return rows


def make_sample(archive: Path, folder: Path) -> None:
    """A stop puts the first half of the rounds into blocks, and a crash leaves the second in the log."""
    site = Cluster(folder / "run", folder / "campus.json")
    site.campus_file.write_text(json.dumps(wide_campus()))
    try:
        site.up("--replicas", 1)
        assert set(site.send(readings(range(ROUNDS // 2))).values()) == {"saved"}
        site.down()
        site.up()
        assert set(site.send(readings(range(ROUNDS // 2, ROUNDS))).values()) == {"saved"}
        site.fault("kill", "collector-1")
    finally:
        site.down()
    shutil.move(site.dir / "data/collector-1", folder / "replica")
    (folder / "replica/clock").unlink(missing_ok=True)  # Or its age would pass for a leap of the clock.
    shutil.move(site.dir / "campus.numbered", folder)
    with tarfile.open(archive, "w:xz") as sample:
        for name in ("campus.json", "campus.numbered", "replica"):
            sample.add(folder / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_sample(Path(sys.argv[1]), Path(scratch))
