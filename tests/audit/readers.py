"""Read results in every way while the faults go on, and write down what they get."""
import itertools
import random
import struct
import threading
import time
import urllib.request
from collections import Counter
from operator import itemgetter
from pathlib import Path
from typing import Iterator, Optional

from campus_model import Json, Sums, demand
from lab_commands import NO_ANSWER, PATIENCE_S, Lab, wait_for
from source_process import Sources

WINDOWS = ("5s", "1m", "10m", "61s", "all")  # Replicas keep summaries of the first three.
FINAL_SNAPSHOTS = 20


def leb128(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb128(number >> 7)


def rounds_of(frame: bytes) -> range:
    numbers, shift = [0], 0
    for byte in frame[:20]:
        numbers[-1] |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            numbers.append(0)
            shift = 0
    return range(numbers[0], numbers[0] + numbers[1])


class Readers:
    def __init__(self, lab: Lab, sources: Sources, record: Path, first: int) -> None:
        self.lab = lab
        self.sources = sources
        self.record = record
        self.first = first
        self.end: Optional[int] = None  # Known once the sources have stopped.
        self.rows_end: dict[str, int] = {}  # How far each reader of rows has come.
        self.stopping = threading.Event()
        self.final_below = 0  # The highest that any replica has given.
        self.seen: Counter[str] = Counter()
        self.lock = threading.Lock()

    def follow_sums(self, replica: str, name: str) -> None:
        """Copies one replica's binary stream, resuming it after every failure."""
        position = self.first
        with (self.record / f"{name}-{replica}.sums").open("wb") as copy:
            while not self.stopping.is_set():
                end = self.end
                url = f"{self.lab.urls[replica]}/v1/sums?from={position}" + (f"&to={end}" if end else "")
                try:
                    with urllib.request.urlopen(url, timeout=3) as stream:
                        while end == self.end and not self.stopping.is_set():
                            length = stream.read(4)
                            if not length and end:
                                return
                            frame = stream.read(int.from_bytes(length, "little"))
                            if not frame or len(length) < 4 or len(frame) < int.from_bytes(length, "little"):
                                break
                            if rounds := rounds_of(frame):
                                copy.write(length + frame)
                                position = rounds.stop
                except NO_ANSWER:
                    time.sleep(0.1)

    def follow_rows(self, name: str, rows: Iterator[Json]) -> None:
        """Turns the rows that another kind of reader gives into the same form."""
        series = len(self.lab.campus.series)
        with (self.record / f"live-{name}.sums").open("wb", buffering=0) as copy:
            while len(batch := list(itertools.islice(rows, series))) == series:
                number, status = batch[0]["round"], batch[0]["status"]
                demand(all((row["round"], row["status"]) == (number, status) for row in batch),
                       f"{name} gave part of round {number}")
                demand(number >= self.rows_end[name], f"{name} gave round {number} again, as {status}")
                cells = b"".join(struct.pack("<3Q", *sums) for sums in self.lab.campus.sums_of(batch))
                if status == "final":
                    frame = b"".join(map(leb128, (number, 1, series, series, 8, 8, 8, 0))) + cells
                    copy.write(struct.pack("<I", len(frame)) + frame)
                    self.rows_end[name] = number + 1

    def read_windows(self, replica: str, end: int) -> None:
        """Writes down the roll-ups of all rounds, from summaries that have been through every fault."""
        with (self.record / "windows.txt").open("a") as file:
            for window in WINDOWS:
                position = self.first
                while position is not None:
                    path = f"/v1/results?from={position}&to={end}&window={window}"
                    page = wait_for(lambda: self.lab.get(replica, path, PATIENCE_S), f"{replica}'s windows")
                    position = page["next_from"]
                    for rounds, rows in itertools.groupby(page["results"], itemgetter("round", "end_round")):
                        sums = itertools.chain(*self.lab.campus.sums_of(list(rows)))
                        print(f"{replica}/{window}", *rounds, *sums, file=file)

    def probe(self, replica: str) -> None:
        """Asks without a pause while the replica is away, so as to get its very first answer."""
        dice = random.Random(replica)
        while not self.stopping.is_set():
            self.stopping.wait(0.25 if self.probe_once(replica, dice) else 0.02)

    def probe_once(self, replica: str, dice: random.Random) -> bool:
        known_final_below = self.final_below
        saved_end = self.sources.progress().saved_end
        segment = dice.randrange(len(saved_end))
        number = saved_end[segment] - 1
        if number < 0:
            return True
        page = self.lab.get(replica, f"/v1/results?from={number}&to={number + 1}")
        if not page:
            return False
        demand(page["final_below"] >= known_final_below,
               f"stale: {replica} gave final_below {page['final_below']} after {known_final_below}")
        demand(any(row["count"] for row in page["results"]), f"stale: {replica} lacks saved round {number}")
        with self.lock:
            self.final_below = max(self.final_below, page["final_below"])
            self.seen["fresh answers"] += 1
        missing = self.snapshot(replica, number)
        sensor = self.lab.campus.first_sensors[segment]
        demand(sensor not in (missing or []),
               f"stale: {replica} lacks saved {self.lab.campus.sensors[sensor].name} in round {number}")
        if dice.random() < 0.25:
            self.check_latest(replica)
        return True

    def check_latest(self, replica: str) -> None:
        """It must give the newest final round that has a reading, with the rows that /v1/results gives."""
        latest = self.lab.get(replica, "/v1/latest")
        finals = latest and [row for row in latest["results"] if row["status"] == "final"]
        path = finals and f"/v1/results?from={finals[0]['round']}&to={latest['final_below']}"
        page = path and self.lab.get(replica, path)
        if page:
            rows, later = page["results"][:len(finals)], page["results"][len(finals):]
            is_newest = any(row["count"] for row in rows) and not any(row["count"] for row in later)
            demand(rows == finals and is_newest,
                   f"{replica} gave {finals[0]} as the latest below {latest['final_below']}")
            sensors = self.lab.campus.sensors
            absent = len(sensors) - sum(row["expected"] for row in rows)
            demand(0 <= absent <= sum(sensor.comes_and_goes for sensor in sensors),
                   f"{replica} expected other sensors in {finals[0]}")
            with self.lock:
                self.seen["latest rounds"] += 1

    def snapshot(self, replica: str, number: int) -> Optional[list[int]]:
        """A round only gains readings: if the same are missing before and after, it holds the rest."""
        before = self.lab.get(replica, f"/v1/rounds/{number}/missing")
        page: Json = before and self.lab.get(replica, f"/v1/results?from={number}&to={number + 1}")
        after = page and self.lab.get(replica, f"/v1/rounds/{number}/missing")
        if not after:
            return None
        missing, missing_after = ([self.lab.campus.sensor_ids[one["sensor"]] for one in answer["missing"]]
                                  for answer in (before, after))
        demand(set(missing_after) <= set(missing), f"{replica}: readings vanished from round {number}")
        demand(before["status"] != "final" or before == after, f"{replica}: final round {number} changed")
        if "unnamed" in after:
            absent = sum(row["expected"] - row["count"] for row in page["results"])
            # A removed sensor is not expected, though its gateway may still deliver its readings.
            surplus = len(missing) + after["unnamed"] - absent
            removable = sum(sensor.comes_and_goes for sensor in self.lab.campus.sensors)
            demand(before != after or not page["results"] or 0 <= surplus <= removable,
                   f"{replica}: the count and the missing of round {number} disagree")
            with self.lock:
                self.seen["rounds with unnamed skips"] += 1
        if missing == missing_after:
            self.keep_snapshot(number, before["status"], self.lab.campus.sums_of(page["results"]), missing,
                               names_all="unnamed" not in before and "unnamed" not in after)
        return missing

    def keep_snapshot(self, number: int, status: str, sums: list[Sums], missing: list[int],
                      names_all: bool) -> None:
        """A series with a skip that has no name cannot be judged, and is written down as wholly missing."""
        if not names_all:
            sensors, named = self.lab.campus.sensors, set(missing)
            present = Counter(sensor.series for index, sensor in enumerate(sensors) if index not in named)
            vague = {series for series, (count, _, _) in enumerate(sums) if count < present[series]}
            sums = [(0, 0, 0) if series in vague else one for series, one in enumerate(sums)]
            missing = sorted(named.union(index for index, one in enumerate(sensors) if one.series in vague))
            if not any(count for count, _, _ in sums):
                return
        with self.lock, (self.record / "snapshots.txt").open("a") as snapshots:
            print(number, *itertools.chain(*sums), *missing, file=snapshots)
            self.seen[f"{status} snapshots" if names_all else "snapshots of some series"] += 1

    def take_final_snapshots(self, replica: str, end: int) -> None:
        """Probes see only the newest round, in which any series may lack a late sender."""
        for number in range(self.first, end, max(1, (end - self.first) // FINAL_SNAPSHOTS)):
            self.snapshot(replica, number)
