#!/usr/bin/python3
"""Makes a sample of a site that a release left in the middle of its work, as a kill would:

    GROVE=RELEASE/grove tests/e2e/support/busy_sample.py tests/e2e/samples/busy-RELEASE.tar.xz
"""
import itertools
import json
import shutil
import sys
import tarfile
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

from gateway_harness import HTTP, ROUND_MS, Gateway, final_below, now_ms
from harness import STORED_SAMPLES, Cluster, Json, grove, small_campus, wait_until

HOLD_ROUNDS = 1600


def campus_with(origin_s: int, retention_s: int = 0, movers_floor: str = "old") -> Json:
    """bus1 is for `grove send`. Each sensor of the gateway's bus2 is a series."""
    campus = small_campus(floors=2)
    campus["metrics"].append({**campus["metrics"][0], "name": "peak", "extremes": True})
    hold = {"hold_s": HOLD_ROUNDS * ROUND_MS // 1000}
    kinds: Json = {"prompt": {}, "late": {}, "held": hold, "held-peak": {**hold, "metric": "peak"},
                   "mover": {"tags": {"floor": movers_floor}}}
    campus["segments"][0]["sensors"][0]["metric"] = "peak"
    campus["segments"][1]["sensors"] = [
        {"name": kind, "metric": "temperature", "tags": {"floor": kind}, **more}
        for kind, more in kinds.items()]
    origin = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(origin_s))
    return {**campus, "origin": origin, "retention_s": retention_s, "grace_s": 1}


def final_answers(site: Cluster, rounds: range) -> Json:
    """What readers are told of these rounds, and of the minutes up to their end."""
    def missing(number: int) -> Json:
        return json.load(urllib.request.urlopen(f"{site.api_urls()[0]}/v1/rounds/{number}/missing"))

    rows = site.results("--final", "--to", rounds.stop)
    return {"rounds": rows, "minutes": site.results("--final", "--to", rounds.stop, "--window", "1m"),
            "missing": [missing(number) for number in sorted({row["round"] for row in rows})[::3]]}


class Story:
    def __init__(self, cleanup: ExitStack, folder: Path) -> None:
        self.cleanup, self.folder = cleanup, folder
        self.site = Cluster(folder / "run", folder / "campus.json")
        self.origin_s = int(time.time()) - 600
        self.acknowledged: list[tuple[str, int, int]] = []
        self.site.campus_file.write_text(json.dumps(campus_with(self.origin_s, retention_s=2)))
        self.site.up("--replicas", 1)
        cleanup.callback(self.site.down)

    def edit(self, campus: Json) -> None:
        self.site.campus_file.write_text(json.dumps(campus))
        self.site.run("apply", self.site.campus_file)

    def copy_disk(self, name: str) -> None:
        shutil.copytree(self.site.dir / "data/collector-1", self.folder / name,
                        ignore=shutil.ignore_patterns("clock", "before-restore-*"))

    def keep_disk(self, name: str) -> None:
        self.site.fault("pause", "collector-1")
        self.copy_disk(name)
        self.site.fault("resume", "collector-1")

    def write(self, gateway: Gateway, *sensors_and_lags: tuple[str, int]) -> int:
        """Each lag is in rounds. Returns the present one."""
        present = (now_ms() - self.origin_s * 1000) // ROUND_MS
        readings = [(sensor, present - lag, len(self.acknowledged) + index)
                    for index, (sensor, lag) in enumerate(sensors_and_lags)]
        assert gateway.write(*(f"air,sensor={sensor} value={value} {self.origin_s * 1000 + number * ROUND_MS}"
                               for sensor, number, value in readings)) == 204
        self.acknowledged += readings
        return present

    def outlive_the_retention(self) -> None:
        self.site.send((number, f"f1-t.{number % 2}", number % 97) for number in range(0, 8000, 75))
        rounds = itertools.count(8000, 3)
        first_file = min(self.site.dir.glob("data/*/log/*.log"))
        wait_until(lambda: self.site.send([(next(rounds), "f1-t.0", 7)]) and not first_file.exists(), "a cut")
        self.edit(campus_with(self.origin_s))
        self.site.send((next(rounds), f"f1-t.{value % 2}", value) for value in range(20))

    def amend_repeats_through_an_edit(self) -> None:
        gateway = Gateway(self.cleanup, self.site, *HTTP, "--lateness", 4, segment="bus2").ready()
        time.sleep(3)
        self.write(gateway, ("held", 0), ("held-peak", 0), ("mover", -60))
        self.edit(campus_with(self.origin_s, movers_floor="new"))
        time.sleep(3)
        last = self.write(gateway, ("held", 30), ("held-peak", 30), ("prompt", 0), ("late", 20), ("mover", 0))
        wait_until(lambda: final_below(self.site) > last, "final rounds")
        gateway.crash()

    def go_through_a_restore(self) -> None:
        """Keeps the backup, and the disks as they are just before and just after `grove restore`."""
        self.site.run("token", "add", "gone", "--tag", "floor=late")
        self.site.run("token", "revoke", "gone")
        token = self.site.run("token", "add", "tenant", "--tag", "floor=prompt").stdout
        (self.folder / "tenant.token").write_text(token)
        self.site.run("backup", self.folder / "backup")
        gateway = Gateway(self.cleanup, self.site, *HTTP, "--lateness", 4, segment="bus2").ready()
        last = self.write(gateway, ("prompt", 0), ("held", 0), ("mover", 0))
        wait_until(lambda: final_below(self.site) > last, "final rounds")
        gateway.crash()
        self.site.fault("kill", "collector-1")
        shutil.copytree(self.site.dir / "gateways/bus2", self.folder / "spool-at-restore")
        (self.folder / "at-restore.json").write_text(json.dumps(self.acknowledged))
        self.copy_disk("replaced")
        self.site.run("restore", self.folder / "backup")
        self.copy_disk("restored")
        self.site.fault("start", "collector-1")
        gateway.start()
        wait_until(lambda: self.site.run("token", "resume", check=False).returncode == 0, "the replica")
        wait_until(lambda: final_below(self.site) > last, "the end of the restore", 120)
        gateway.crash()

    def leave_readings_on_their_way(self) -> None:
        gateway = Gateway(self.cleanup, self.site, *HTTP, "--lateness", 60, segment="bus2").ready()
        time.sleep(20)
        self.write(gateway, ("prompt", 0), ("late", 700))
        time.sleep(1)
        # The log gets these, and the gateway hears nothing of that.
        self.site.fault("pause", "collector-1")
        self.write(gateway, ("prompt", 0), ("late", 2), ("late", 700), ("held", 10), ("held-peak", 10))
        time.sleep(0.08)
        gateway.crash()
        self.site.fault("resume", "collector-1")
        time.sleep(1)
        rounds = self.site.status()["rounds"]
        kept = range(rounds["first_kept"], rounds["final_below"])
        answers = {"kept": [kept.start, kept.stop], "final": final_answers(self.site, kept),
                   "open": self.site.results("--from", kept.stop)}
        self.keep_disk("replica")
        self.site.send([(kept.stop + 100, "f1-t.0", 99)])
        self.keep_disk("ahead")
        for relay in "f1", "f2":
            self.site.fault("kill", relay)
        gateway.start()
        self.write(gateway, ("prompt", 0), ("prompt", -40), ("late", 100), ("late", 710), ("held", 0),
                   ("held-peak", 0))
        gateway.crash()
        (self.folder / "answers.json").write_text(json.dumps({**answers, "acknowledged": self.acknowledged}))


def add_converted(sample: tarfile.TarFile, folder: Path) -> None:
    """What this release makes of the sample of 0.7.0."""
    shutil.unpack_archive(STORED_SAMPLES / "busy-0.7.0.tar.xz", folder)
    grove("upgrade", "--dir", folder, "--backup", folder / "replica", "--spool", folder / "spool")
    for name in "replica", "spool":
        sample.add(folder / name, f"{name}-of-0.7.0")


def make_sample(archive: Path, folder: Path) -> None:
    series = int(grove("--version").stdout.split(".")[1])
    names = ["campus.json", "answers.json", "behind", "replica", "ahead"]
    with ExitStack() as cleanup:
        story = Story(cleanup, folder)
        story.outlive_the_retention()
        story.keep_disk("behind")
        story.amend_repeats_through_an_edit()
        if series >= 9:
            story.go_through_a_restore()
            names += ["tenant.token", "backup", "replaced", "restored", "spool-at-restore", "at-restore.json"]
        story.leave_readings_on_their_way()
    with tarfile.open(archive, "w:xz") as sample:
        sample.add(folder / "run/campus.numbered", "campus.numbered")
        sample.add(folder / "run/gateways/bus2", "spool")
        for name in names:
            sample.add(folder / name, name)
        if series >= 8:
            add_converted(sample, folder / "earlier")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make_sample(Path(sys.argv[1]), Path(scratch))
