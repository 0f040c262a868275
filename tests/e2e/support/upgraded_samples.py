"""Sites that earlier releases left in the middle of their work, and checks of their conversion."""
import csv
import json
import shutil
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from busy_sample import HOLD_ROUNDS, final_answers
from clusters import Clusters
from gateway_harness import HTTP, QUICK, ROUND_MS, Gateway, final_below, now_ms, round_at
from harness import STORED_SAMPLES, Cluster, Json, grove, wait_until
from site_steps import retire_unheard
from wrong_clocks import with_clock


class Sample:
    def __init__(self, clusters: Clusters, release: str = "0.7.0") -> None:
        self.clusters, self.folder = clusters, clusters.folder / release
        shutil.unpack_archive(STORED_SAMPLES / f"busy-{release}.tar.xz", self.folder)
        self.then = json.loads((self.folder / "answers.json").read_text())
        self.kept = range(*self.then["kept"])

    def stopped_lab(self, *disks: str) -> Cluster:
        campus = json.loads((self.folder / "campus.json").read_text())
        site = self.clusters.up(campus, "--replicas", len(disks))
        site.down()
        shutil.copy(self.folder / "campus.numbered", site.dir)
        shutil.rmtree(site.dir / "data")
        for number, disk in enumerate(disks, 1):
            shutil.copytree(self.folder / disk, site.dir / f"data/collector-{number}")
        return site

    def check_answers(self, site: Cluster) -> None:
        now = final_answers(site, self.kept)
        for kind, rows in self.then["final"].items():
            assert rows and like(rows, now[kind]) == rows, kind
        # Repeats of held values join the extremes of their open rounds.
        assert sums(site.results("--from", self.kept.stop)) == sums(self.then["open"])


def like(old_rows: list[Json], rows: list[Json]) -> list[Json]:
    return [{field: row[field] for field in old} for old, row in zip(old_rows, rows, strict=True)]


def sums(rows: list[Json]) -> list[Json]:
    return [[row[field] for field in ("round", "group", "count", "sum", "variance")] for row in rows]


def files_of(folder: Path) -> dict[Path, bytes]:
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def results_of(url: str) -> str:
    def answer() -> str:
        done = grove("results", "--url", url, "--format", "jsonl", check=False)
        return "" if done.returncode else str(sums([json.loads(line) for line in done.stdout.splitlines()]))

    return str(wait_until(answer, url))


def with_repeats(values: dict[int, int]) -> dict[int, int]:
    return {number: values[first] for first in sorted(values) for number in range(first, first + HOLD_ROUNDS)}


def deliver_and_check(sample: Sample, site: Cluster, spool: Path, cleanup: ExitStack) -> None:
    site.up()
    gateway = Gateway(cleanup, site, *HTTP, *QUICK, "--spool", spool, "--moved-spool", segment="bus2")
    now = now_ms()
    assert gateway.write(f"air,sensor=prompt value=77 {now}") == 204
    wait_until(lambda: final_below(site) > round_at(site, now), "final rounds")
    check_cells(sample, site, spool, [("prompt", round_at(site, now), 77)])


def check_cells(sample: Sample, site: Cluster, spool: Path, later: list[tuple[str, int, int]]) -> None:
    said: dict[str, dict[int, int]] = defaultdict(dict)
    for sensor, number, value in sample.then["acknowledged"] + later:
        said[sensor][number] = value
    counted: dict[str, dict[int, float]] = defaultdict(dict)
    for row in site.results("--from", sample.kept.start):
        if row["count"] and row["group"]["floor"] != "1":
            assert row["count"] == 1 and row.get("max") in (None, row["sum"])
            counted[row["group"]["floor"]][row["round"]] = float(row["sum"])
    counted["mover"] = counted.pop("old") | counted.pop("new")
    wanted = {sensor: with_repeats(values) if "held" in sensor else values for sensor, values in said.items()}
    assert counted == wanted
    assert not (spool / "undelivered.csv").exists()
    windows = site.results("--from", sample.kept.start, "--window", "1m", "--tag", "floor=held")
    assert sum(float(row["sum"]) for row in windows) == sum(wanted["held"].values())


RESTORES = ["restore_to_its_lease", "restore_to_an_earlier_lease", "restore_that_took_its_lease"]


def cells(rows: list[Json]) -> dict[tuple[str, int], Json]:
    return {(row["group"]["floor"], row["round"]): (row["count"], float(row["sum"]), row.get("max"))
            for row in rows if row["count"]}


def by_sensor(rows: list[Json]) -> dict[tuple[str, int], Json]:
    found = {(floor.split()[0], number): cell for (floor, number), cell in cells(rows).items()}
    assert len(found) == sum(row["count"] for row in rows), "a sensor counts twice in a round"
    return found


class Upgraded:
    def __init__(self, clusters: Clusters, cleanup: ExitStack, plot: str, disk: str = "replica") -> None:
        shutil.unpack_archive(STORED_SAMPLES / "unsettled-0.7.0.tar.xz", clusters.folder)
        self.cleanup, self.sample = cleanup, clusters.folder / plot
        self.then = json.loads((self.sample / "answers.json").read_text())
        self.site = site = clusters.up(json.loads((self.sample / "campus.json").read_text()), "--replicas", 1)
        site.down()
        shutil.copy(self.sample / "campus.numbered", site.dir)
        shutil.rmtree(site.dir / "data")
        if disk == "backup":
            site.run("restore", self.sample / disk, "--accept-loss")
        else:
            shutil.copytree(self.sample / disk, site.dir / "data/collector-1")
        if disk == "replica" and plot in RESTORES:
            self.refusal = site.run("upgrade", check=False).stderr
            site.run("upgrade", "--accept-loss")
        site.up()

    def start_gateway(self) -> Gateway:
        return Gateway(self.cleanup, self.site, *HTTP, *QUICK, "--spool", self.sample / "spool",
                       "--moved-spool")

    def start_gateway_in_time(self, folder: Path) -> tuple[Gateway, int, int]:
        """Its clock is a minute after the round that it returns, with that round's time."""
        origin_ms = self.site.status()["campus"]["origin_unix_us"] // 1000
        number = min(number for _, number, _ in self.then["spooled"]) + 5
        then_ms = origin_ms + number * ROUND_MS
        prefix = with_clock(folder / "clock", f"{then_ms // 1000 + 60 - int(time.time()):+d}")
        return Gateway(self.cleanup, self.site, *HTTP, "--lateness", 600, "--spool", self.sample / "spool",
                       "--moved-spool", prefix=prefix), number, then_ms

    def final_rows(self) -> list[Json]:
        self.site.run("apply", self.site.campus_file)

        def is_final() -> bool:
            if self.sample.name in RESTORES:
                retire_unheard(self.site)
            return bool(final_below(self.site) >= self.then["end"])

        wait_until(is_final, "final rounds", 120)
        return self.site.results("--to", self.then["end"])

    def check(self) -> None:
        """It may count more than 0.7.0, which gave some readings up after a restore."""
        now, then = by_sensor(self.final_rows()), by_sensor(self.then["rows"])
        assert {place: now.get(place) for place in then} == then
        undelivered = self.sample / "spool/undelivered.csv"
        lines = undelivered.read_text().splitlines() if undelivered.exists() else []
        kept = {(row["sensor"], int(row["round"]), float(row["value"])) for row in csv.DictReader(lines)}
        counted = {(*place, value) for place, (_, value, _) in now.items()}
        assert not kept & counted
        assert set(map(tuple, self.then["spooled"])) <= kept | counted
