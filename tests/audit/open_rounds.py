"""Watches the rounds that are not final yet, for as long as they stay so."""
import random
from typing import Optional

from campus_model import demand
from lab_commands import PATIENCE_S, wait_for
from readers import Readers

SUMS = ("count", "sum", "sum_squares")


class OpenRounds:
    def __init__(self, readers: Readers) -> None:
        self.readers = readers
        self.lab = readers.lab
        self.counts: dict[tuple[object, ...], int] = {}  # These two are by round and series.
        self.complete: dict[tuple[object, ...], list[object]] = {}
        self.position = readers.first  # Every round before it was seen final.

    def watch(self) -> None:
        dice = random.Random(0)
        while not self.readers.stopping.wait(0.5):
            replica = dice.choice(self.lab.replicas)
            if newest := self.read(replica):
                self.readers.snapshot(replica, dice.randint(min(self.position, newest), newest))
        while self.readers.end and self.position < self.readers.end:
            wait_for(lambda: self.read(self.lab.replicas[0]) is not None, "the last rows", PATIENCE_S)

    def read(self, replica: str) -> Optional[int]:
        """No row loses a reading, and a complete one stays as it is. Returns the newest round, or 0."""
        page = self.lab.get(replica, f"/v1/results?from={self.position}")
        if not page:
            return None
        for row in page["results"]:
            key = (row["round"], row["metric"], *row["group"].values())
            demand(row["count"] >= self.counts.get(key, 0), f"{replica}: readings vanished from {row}")
            self.counts[key] = row["count"]
            demand(row["complete"] or row["status"] != "final", f"{replica}: {row} is final, not complete")
            sums = [row[name] for name in SUMS]
            if key in self.complete:
                demand(row["complete"] and sums == self.complete[key],
                       f"complete-changed: {replica} gave {row} after {self.complete[key]}")
            elif row["complete"]:
                self.complete[key] = sums
                with self.readers.lock:
                    self.readers.seen["rows complete before final"] += row["status"] != "final"
        self.position = max(self.position, min(page["final_below"], page["next_from"] or page["final_below"]))
        return int(page["results"][-1]["round"]) if page["results"] else 0
