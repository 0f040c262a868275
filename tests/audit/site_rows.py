"""Takes apart every row of the `site` run, from its first provisional form to its final one."""
import json
import random
import threading
from contextlib import contextmanager
from typing import Iterator

from campus_model import Json, demand
from lab_commands import PATIENCE_S, wait_for
from readers import Readers
from site_model import HELD, Digits, digits_of, extremes_of

Key = tuple[int, str]  # A round and a series.


class SiteRows:
    def __init__(self, readers: Readers) -> None:
        self.readers = readers
        self.lab = readers.lab
        self.rows: dict[Key, tuple[Digits, object, bool]] = {}  # As last seen, with extremes and `complete`.
        self.position = self.final_below = readers.first  # Every round before `position` was seen final.
        self.lock = threading.Lock()

    def watch(self) -> None:
        dice = random.Random(0)
        while not self.readers.stopping.wait(0.3):
            with self.lock:
                replica = dice.choice(self.lab.replicas)
                # Every other look is at the newest rounds, where repeats are being replaced.
                newest = self.readers.sources.progress().due - 30
                first = dice.choice([self.position, max(self.position, newest)])
                page = self.lab.get(replica, f"/v1/results?from={first}&to={first + 60}")
                if page:
                    self.take(replica, page)
                    if first == self.position:
                        self.position = max(first, min(page["final_below"], first + 60))

    def take(self, replica: str, page: Json) -> None:
        demand(page["final_below"] >= self.final_below or self.final_below == self.readers.first,
               f"stale: {replica} gave final_below {page['final_below']} after {self.final_below}")
        self.final_below = max(self.final_below, page["final_below"])
        for row in page["results"]:
            key = (row["round"], row["group"]["id"])
            now = (digits_of(row), extremes_of(row), row["complete"])
            before = self.rows.get(key)
            demand(row["complete"] or row["status"] != "final", f"{replica}: {row} is final, not complete")
            if before and before != now:
                demand(not before[2], f"complete-changed: {replica} gave {row} after {before}")
                if any(old and old != new for old, new in zip(before[0], now[0])):
                    demand(row["metric"] in HELD, f"{replica}: readings vanished from {row} after {before}")
                    self.readers.seen["repeats seen amended"] += 1
            self.rows[key] = now
            self.readers.seen[f"{row['status']} rows"] += 1

    @contextmanager
    def restoring(self, final_below: int) -> Iterator[None]:
        """Only the rounds that were final before the backup must stay as they were."""
        with self.lock:
            yield
            self.rows = {key: row for key, row in self.rows.items() if key[0] < final_below}
            self.position, self.final_below = min(self.position, final_below), final_below

    def read_all(self, replica: str, end: int) -> list[Json]:
        finals: list[Json] = []
        position = self.readers.first
        while position is not None:
            path = f"/v1/results?from={position}&to={end}"
            page = wait_for(lambda: self.lab.get(replica, path, PATIENCE_S), f"{replica}'s results")
            self.take(replica, page)
            finals += [[row["round"], row["group"]["id"], digits_of(row), extremes_of(row)]
                       for row in page["results"] if row["count"]]
            position = page["next_from"]
        return finals

    def write_record(self, end: int) -> None:
        finals, *others = (self.read_all(replica, end) for replica in self.lab.replicas)
        demand(all(other == finals for other in others), "final-changed: the replicas' results differ")
        listed = {(number, series) for number, series, *_ in finals}
        gone = [key for key, row in self.rows.items() if key[0] < end and key not in listed and any(row[0])]
        demand(not gone, f"rows vanished: {gone[:5]}")
        (self.readers.record / "finals.json").write_text(
            json.dumps({"first": self.readers.first, "end": end, "rows": finals}))
