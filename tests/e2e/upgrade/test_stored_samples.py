"""All that each release stored opens whole: its log, checkpoint, index, backup, spool and numbered campus."""
import json
import re
import shutil
import tarfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest

from clusters import Clusters
from gateway_harness import HTTP, QUICK, Gateway
from harness import STORED_SAMPLES, Cluster, Json, wait_until
from site_steps import open_gate
from stored_sample import SPOOLED, make_sample
from wide_sample import METERS, ROUNDS, readings

STORED = STORED_SAMPLES / "stored"


@pytest.fixture(scope="module", params=[*sorted(path.name for path in STORED.iterdir()), "this build"])
def archive(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    if (STORED / request.param).exists():
        return Path(STORED / request.param)
    folder = tmp_path_factory.mktemp("sample")
    make_sample(folder / "sample.tar.xz", folder)
    return folder / "sample.tar.xz"


@pytest.fixture
def stopped(archive: Path, clusters: Clusters, tmp_path: Path) -> Cluster:
    return empty_lab(archive, clusters, tmp_path)


def empty_lab(archive: Path, clusters: Clusters, tmp_path: Path) -> Cluster:
    """A lab with the sample's campus and no data. A sample holds no keys, so the lab has its own."""
    with tarfile.open(archive) as sample:
        sample.extractall(tmp_path)
    site = clusters.up(json.loads((tmp_path / "campus.json").read_text()), "--replicas", 1)
    site.down()
    shutil.copy(tmp_path / "campus.numbered", site.dir)
    shutil.rmtree(site.dir / "data/collector-1")
    return site


def check_results(site: Cluster, folder: Path) -> int:
    """Returns the round after them."""
    then = json.loads((folder / "results.json").read_text())
    last: int = then[-1]["round"]
    assert [{field: row[field] for field in then[0]} for row in site.final_results(last)] == then
    assert site.results("--window", "all")[0]["count"] == sum(row["count"] for row in then)
    return last + 1


def test_a_replica_and_a_spool_open_whole(stopped: Cluster, tmp_path: Path, cleanup: ExitStack) -> None:
    folders = {file.parent.name for file in tmp_path.glob("replica/*/*")}
    assert folders >= {"log", "checkpoints"} and folders & {"results", "blocks"}
    shutil.move(tmp_path / "replica", stopped.dir / "data/collector-1")
    stopped.up()
    check_results(stopped, tmp_path)
    # If its index had to be made again, only the second start is from the checkpoint.
    stopped.down()
    stopped.up()
    end = check_results(stopped, tmp_path)
    gateway = Gateway(cleanup, stopped, *HTTP, *QUICK, "--spool", tmp_path / "spool", "--moved-spool")
    assert gateway.tally(len(SPOOLED)) == {"saved": len(SPOOLED)}
    rounds = ["--from", end, "--to", gateway.verdicts()[-1]["round"] + 1, "--final"]
    wait_until(lambda: [row["mean"] for row in stopped.results(*rounds) if row["count"]] == SPOOLED,
               "the spool")


def test_a_backup_opens_whole(stopped: Cluster, archive: Path, tmp_path: Path) -> None:
    is_early = re.match(r"0\.[2-8]\.|format-[78]\.", archive.name)
    stopped.run("restore", tmp_path / "backup", *(["--accept-loss"] if is_early else []))
    stopped.up()
    end = check_results(stopped, tmp_path)
    open_gate(stopped)
    stopped.send_and_check(range(end, end + 2))


@pytest.mark.parametrize("name", sorted(path.name for path in (STORED_SAMPLES / "wide").iterdir()))
def test_thousands_of_series_and_meters_open_whole(name: str, clusters: Clusters, tmp_path: Path) -> None:
    site = empty_lab(STORED_SAMPLES / "wide" / name, clusters, tmp_path)
    shutil.move(tmp_path / "replica", site.dir / "data/collector-1")
    site.up()
    rooms: Counter[str] = Counter()
    loads: Counter[int] = Counter()
    for number, sensor, value in readings(range(ROUNDS)):
        rooms[sensor] += int(value)
        loads[number] += int(value) * sensor.startswith("power")

    def rows(metric: str) -> list[Json]:
        return site.results("--metric", metric, "--window", "all", "--to", ROUNDS)

    wait_until(lambda: rows("power")[0]["status"] == "final", "the log's rounds to be final")
    assert {row["group"]["sensor"]: (row["count"], float(row["sum"])) for row in rows("temperature")} == {
        sensor: (ROUNDS, total) for sensor, total in rooms.items() if sensor.startswith("f1-t")}
    assert rows("power")[0]["peak"] == max(loads.values())
    assert int(rows("energy")[0]["increase"]) == (ROUNDS - 1) * sum(range(1, METERS + 1))
