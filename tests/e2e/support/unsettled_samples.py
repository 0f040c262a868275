#!/usr/bin/python3
"""Made the samples of test_upgrade_after_changes.py: sites of release 0.7.0 whose gateway has undelivered
readings from around an edit or a restore. Each has the results that 0.7.0 went on to give.

    GROVE=0.7.0/grove tests/e2e/support/unsettled_samples.py tests/e2e/samples/unsettled-0.7.0.tar.xz
"""
import json
import shutil
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from gateway_harness import HTTP, ROUND_MS, Broker, Gateway, final_below, now_ms
from harness import Cluster, Json, small_campus, wait_until

HOLD_ROUNDS = 1200
KEPT = ("campus.json", "campus.numbered", "answers.json", "backup", "replica", "spool")


def campus_with(origin_s: int, movers_floor: str) -> Json:
    """Each sensor is a series."""
    campus = small_campus(floors=1)
    campus["metrics"].append({**campus["metrics"][0], "name": "peak", "extremes": True})
    hold = {"hold_s": HOLD_ROUNDS * ROUND_MS // 1000}
    kinds: Json = {"plain": {}, "held": hold, "held-peak": {**hold, "metric": "peak"}}
    campus["segments"][0]["sensors"] = [
        {"name": kind + suffix, "metric": "temperature", "tags": {"floor": kind + floor}, **more}
        for kind, more in kinds.items() for suffix, floor in (("", ""), ("-mover", f"-mover {movers_floor}"))]
    return {**campus, "origin": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(origin_s)), "grace_s": 1}


class Story:
    def __init__(self, cleanup: ExitStack, folder: Path) -> None:
        self.folder, self.site = folder, Cluster(folder / "run", folder / "campus.json")
        self.origin_s = int(time.time()) - 600
        self.acknowledged: list[tuple[str, int, int]] = []
        self.site.campus_file.write_text(json.dumps(campus_with(self.origin_s, "first")))
        self.site.up("--replicas", 1)
        cleanup.callback(self.site.down)
        self.broker = Broker(cleanup, folder)
        self.gateway = Gateway(cleanup, self.site, *HTTP, "--mqtt", self.broker.url, "--lateness", 60).ready()
        time.sleep(16)  # Until then it repeats nothing past the newest value.
        self.first = self.present()
        self.write(0)
        time.sleep(6)

    def present(self) -> int:
        return (now_ms() - self.origin_s * 1000) // ROUND_MS

    def write(self, *offsets: int) -> None:
        """A value of each sensor, so many rounds after the first."""
        for number in (self.first + offset for offset in offsets):
            for sensor in self.site.campus()["segments"][0]["sensors"]:
                value, stamp = len(self.acknowledged), self.origin_s * 1000 + number * ROUND_MS
                assert self.gateway.write(f"air,sensor={sensor['name']} value={value} {stamp}") == 204
                self.acknowledged.append((sensor["name"], number, value))

    def regroup(self, floor: str) -> None:
        self.site.campus_file.write_text(json.dumps(campus_with(self.origin_s, floor)))
        self.site.run("apply", self.site.campus_file)
        time.sleep(3)

    def back_up(self) -> None:
        self.write(40)
        time.sleep(2)
        self.site.run("backup", self.folder / "backup")
        time.sleep(1)

    def leave_readings(self) -> None:
        """The collector saves the first of them."""
        self.write(80)
        time.sleep(2)
        self.site.fault("kill", "collector-1")
        self.saved = len(self.acknowledged)
        last = self.present() - self.first
        self.write(20, 60, 100, last - 50, last)
        time.sleep(0.5)
        self.gateway.crash()

    def restore(self) -> None:
        self.site.run("restore", self.folder / "backup")
        self.site.fault("start", "collector-1")
        self.site.first_status()

    def keep_and_go_on(self) -> None:
        site = self.site
        site.down()
        shutil.copytree(site.dir / "data/collector-1", self.folder / "replica",
                        ignore=shutil.ignore_patterns("clock"))
        shutil.copytree(site.dir / "gateways/bus1", self.folder / "spool")
        shutil.copy(site.dir / "campus.numbered", self.folder)
        site.up()
        self.gateway.start()
        site.run("apply", site.campus_file)
        end = self.acknowledged[-1][1] + HOLD_ROUNDS
        wait_until(lambda: final_below(site) >= end, "final rounds", 200)
        (self.folder / "answers.json").write_text(json.dumps(
            {"spooled": self.acknowledged[self.saved:], "end": end, "rows": site.results("--to", end)}))


def two_edits(story: Story) -> None:
    story.regroup("second")
    story.write(40)
    story.regroup("third")
    story.leave_readings()


def sensor_added_while_cut_off(story: Story) -> None:
    """The broker's readings of it wait for a lease."""
    story.site.fault("kill", "f1")
    campus = story.site.campus()
    campus["segments"][0]["sensors"].append(
        {"name": "added", "metric": "temperature", "tags": {"floor": "added"}})
    story.site.campus_file.write_text(json.dumps(campus))
    story.site.run("apply", story.site.campus_file)
    time.sleep(10)
    story.saved = len(story.acknowledged)
    number = story.present()
    story.broker.publish("grove/bus1/added",
                         json.dumps({"value": 99, "time": story.origin_s * 1000 + number * ROUND_MS}))
    story.acknowledged.append(("added", number, 99))
    time.sleep(1)
    story.gateway.crash()


def restore_to_its_lease(story: Story) -> None:
    story.back_up()
    story.leave_readings()
    story.restore()


def restore_to_an_earlier_lease(story: Story) -> None:
    story.back_up()
    story.regroup("second")
    story.leave_readings()
    story.restore()


def restore_that_took_its_lease(story: Story) -> None:
    """The gateway has heard so, and waits for the edit to be applied again."""
    restore_to_an_earlier_lease(story)
    story.gateway.start()
    time.sleep(5)
    story.gateway.crash()


def tell(plot: Callable[[Story], None], scratch: Path) -> Path:
    folder = scratch / plot.__name__
    folder.mkdir()
    with ExitStack() as cleanup:
        story = Story(cleanup, folder)
        plot(story)
        story.keep_and_go_on()
    return folder


def make_samples(archive: Path, scratch: Path) -> None:
    plots = (two_edits, sensor_added_while_cut_off, restore_to_its_lease, restore_to_an_earlier_lease,
             restore_that_took_its_lease)
    with ThreadPoolExecutor() as pool, tarfile.open(archive, "w:xz") as samples:
        for folder in pool.map(lambda plot: tell(plot, scratch), plots):
            for path in filter(Path.exists, map(folder.joinpath, KEPT)):
                samples.add(path, path.relative_to(scratch))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        make_samples(Path(sys.argv[1]), Path(temporary))
