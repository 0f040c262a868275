"""A kill or a failure at each kind of write to the blocks, beside a late backlog and after an edit."""
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path
from threading import Event

import pytest

from clusters import Clusters
from grove_client import Sender
from harness import Cluster, Json, Reading, is_running, sensor_names, small_campus, wait_until
from replica_checks import REPLICAS, get, readings_for
from site_steps import apply

CAMPUS: Json = {**small_campus(), "round_ms": 1000, "origin": "2020-01-01T00:00:00Z", "retention_s": 1,
                "grace_s": 3600}
STEP = 100
LATENESS = 3 * STEP

Minutes = dict[tuple[int, str], tuple[float, ...]]


def minutes_of(readings: list[Reading]) -> Minutes:
    sums: Minutes = {}
    for number, name, text in readings:
        key, value = (number // 60 * 60, name[1]), float(str(text))
        count, total, squares = sums.get(key, (0, 0, 0))
        sums[key] = (count + 1, total + value, squares + value * value)
    return sums


def minutes_at(cluster: Cluster, replica: str) -> Minutes | None:
    if not (page := get(cluster, replica, "/v1/results?window=1m")):
        return None
    return {(row["round"], row["group"]["floor"]):
            (row["count"], float(row["sum"]), float(row["sum_squares"]))
            for row in page["results"] if row["count"]}


class Feed:
    """The third floor is always late, and an edit adds a fourth."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.stop = cluster, Event()
        self.readings: list[Reading] = []
        self.saved = 0
        self.senders: dict[str, Sender] = {}

    def attach(self, floor: str, stack: ExitStack) -> None:
        names = [name for name in sensor_names(self.cluster.campus()) if name[1] == floor]
        self.senders[floor] = stack.enter_context(Sender(self.cluster.dir, names))

    def save(self, floor: str, first: int) -> None:
        batch = [one for one in readings_for(self.cluster, range(first, first + STEP)) if one[1][1] == floor]
        self.readings += batch
        receipts = [self.senders[floor].send(number, [str(value) for _, _, value in row])
                    for number, row in groupby(batch, lambda one: one[0])]
        assert not any(receipt.wait(90).unsaved for receipt in receipts)
        self.saved += len(batch)

    def run(self) -> None:
        with ExitStack() as stack:
            for floor in "123":
                self.attach(floor, stack)
            first = 0
            while first <= 2 * LATENESS or not self.stop.wait(0.2):
                if first == LATENESS:
                    apply(self.cluster, {**CAMPUS, **small_campus(floors=4)})
                    self.attach("4", stack)
                for floor in self.senders:
                    if (own := first - LATENESS * (floor == "3")) >= 0:
                        self.save(floor, own)
                first += STEP

    def check(self, replica: str) -> bool:
        """False if it gives no answer."""
        least = minutes_of(self.readings[:self.saved])
        found = minutes_at(self.cluster, replica)
        if found is None:
            return False
        most = minutes_of(self.readings[:])
        assert least.keys() <= found.keys() <= most.keys()
        for key, sums in found.items():
            for low, one, high in zip(least.get(key, (0, 0, 0)), sums, most[key]):
                assert low <= one <= high, key
        return True


def strike(pid: int, call: str, effect: str, trace: Path) -> None:
    with subprocess.Popen(["strace", "-fq", "-p", str(pid), "-e", f"trace={call}",
                           "-e", f"inject={call}:{effect}", "-o", trace]) as tracer, ExitStack() as stack:
        stack.callback(tracer.kill)
        wait_until(lambda: not is_running(pid) or (trace.exists() and "INJECTED" in trace.read_text()),
                   f"a {call} to be struck", 90)


@pytest.mark.skipif(os.geteuid() != 0, reason="tracing needs root")
@pytest.mark.parametrize("effect", ["signal=KILL", "error=EIO"])
@pytest.mark.parametrize("call", ["rename", "f.*sync", "unlink"])
def test_every_answer_holds_all_that_was_saved_once(clusters: Clusters, tmp_path: Path, call: str,
                                                    effect: str) -> None:
    cluster = clusters.up(CAMPUS)
    feed = Feed(cluster)
    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        stack.callback(pool.submit(feed.run).result)
        stack.callback(feed.stop.set)
        wait_until(lambda: "4" in feed.senders, "the edit", 90)
        for nth in range(1, 7):
            victim = REPLICAS[nth % 3]
            strike(cluster.nodes()[victim]["pid"], f"/^{call}", f"{effect}:when={nth}",
                   tmp_path / f"trace{nth}")
            feed.check(victim)
            if effect == "error=EIO":
                cluster.run("fault", "kill", victim, check=False)  # It may have stopped by itself.
            cluster.fault("start", victim)
            for replica in REPLICAS:
                wait_until(lambda: feed.check(replica), f"{replica}'s answer", 90)
    for replica in REPLICAS:
        assert minutes_at(cluster, replica) == minutes_of(feed.readings)
