"""Every kind of edit against every kind of source, which runs, is stopped or is cut off.

Each kind has a sensor with a metric of its own, and two edits in a row change them all. The Python sender is
the C++ library's feeds.
"""
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Callable, Optional

import pytest

from api_calls import get_json
from clusters import Clusters
from gateway_harness import HTTP, Gateway, final_below
from grove_client import Receipt, Sender
from harness import GROVE, Cluster, Json, wait_until
from site_steps import apply, await_round, campus_of, present

KINDS = ["none", "range", "resolution", "extremes", "hold", "scale", "tag", "segment", "removal", "all"]
RELAYS = ["r-a", "r-b"]
Cell = tuple[int, str]


def campus_after(edits: int) -> Json:
    campus = campus_of({"a": [], "b": []})
    usual = campus["metrics"].pop()
    for kind in KINDS:
        metric: Json = {**usual, "name": kind}
        sensor: Json = {"name": kind, "metric": kind, "tags": {"id": kind}}
        if kind in ("range", "all"):
            metric["max"] += edits
        if kind == "resolution":
            metric["resolution"] = [0.01, 0.1, 1][edits]
        if kind == "extremes":
            metric["extremes"] = edits == 1
        if kind == "hold" and edits > 0:
            sensor["hold_s"] = edits
        if kind == "scale":
            sensor["scale"] = 1 + edits
        if kind in ("tag", "all"):
            sensor["tags"]["id"] += "'" * edits
        campus["metrics"].append(metric)
        moves = kind in ("segment", "all") and edits == 1
        if (kind, edits) != ("removal", 1):
            campus["segments"][kind == "none" or moves]["sensors"].append(sensor)
    if edits > 0:
        campus["segments"][0]["relays"] = ["r-b"]
    return campus


class Source:
    """Sends a 1 for each sensor, and does what the manual asks of its kind after a stop or an edit."""

    def __init__(self, cleanup: ExitStack, site: Cluster) -> None:
        self.cleanup, self.site = cleanup, site

    def start(self) -> None:
        raise NotImplementedError

    def offer(self, round_number: int) -> None:
        raise NotImplementedError

    def crash(self) -> None:
        raise NotImplementedError

    def finish(self) -> set[Cell]:
        """Waits for every verdict, and says goodbye. Returns all that was ever acknowledged."""
        raise NotImplementedError


class GatewaySource(Source):
    gateway: Optional[Gateway] = None

    def __init__(self, cleanup: ExitStack, site: Cluster) -> None:
        super().__init__(cleanup, site)
        self.acknowledged: set[Cell] = set()

    def start(self) -> None:
        self.gateway = Gateway(self.cleanup, self.site, *HTTP, "--lateness", 60, segment="*")
        wait_until(lambda: self.gateway and self.gateway.request("/ready")[0] == 200, "the gateway to serve")

    def offer(self, round_number: int) -> None:
        assert self.gateway
        clock = self.site.status()["campus"]
        unix_ms = (clock["origin_unix_us"] + round_number * clock["round_us"]) // 1000 + 1
        for kind in KINDS:
            if self.gateway.write(f"{kind} value=1 {unix_ms}") == 204:
                self.acknowledged.add((round_number, kind))
        # In a round that its lease finds closed, a held value is taken for the rounds that follow.
        if (round_number, "scale") not in self.acknowledged:
            self.acknowledged.discard((round_number, "hold"))

    def crash(self) -> None:
        assert self.gateway
        self.gateway.crash()

    def finish(self) -> set[Cell]:
        assert self.gateway
        self.gateway.hand_over()
        return self.acknowledged


class StreamSource(Source):
    def __init__(self, cleanup: ExitStack, site: Cluster) -> None:
        super().__init__(cleanup, site)
        self.verdict_file = site.dir.with_name("verdicts.csv")
        self.note_file = site.dir.with_name("notes.txt")

    def start(self) -> None:
        with self.verdict_file.open("a") as verdicts, self.note_file.open("w") as notes:
            self.process = self.cleanup.enter_context(subprocess.Popen(
                [GROVE, "send", "-", "--dir", self.site.dir], stdin=subprocess.PIPE, stdout=verdicts,
                stderr=notes, bufsize=0))
        self.cleanup.callback(self.process.kill)
        self.write("round," + ",".join(KINDS))

    def write(self, line: str) -> None:
        assert self.process.stdin
        self.process.stdin.write(f"{line}\n".encode())

    def offer(self, round_number: int) -> None:
        row = str(round_number) + ",1" * len(KINDS)
        try:
            self.write(row)
        except BrokenPipeError:
            assert self.process.wait(timeout=60) == 1
            assert 'changed the hold_s of "hold", so start the command again' in self.note_file.read_text()
            self.start()
            self.write(row)

    def crash(self) -> None:
        self.process.kill()
        self.process.wait()

    def finish(self) -> set[Cell]:
        self.process.communicate(timeout=60)
        assert self.process.returncode >= 0, self.note_file.read_text()
        rows = (line.split(",") for line in self.verdict_file.read_text().splitlines())
        return {(int(row[0]), row[1]) for row in rows if row[-1] == "saved"}


class PlainSender(Source):
    def __init__(self, cleanup: ExitStack, site: Cluster) -> None:
        super().__init__(cleanup, site)
        self.receipts: dict[int, Receipt] = {}

    def connect(self) -> Sender:
        return Sender(self.site.dir, KINDS)

    def start(self) -> None:
        self.sender = self.connect()
        self.cleanup.callback(self.sender.abandon)

    def offer(self, round_number: int) -> None:
        self.receipts[round_number] = self.sender.send(round_number, [1] * len(KINDS))

    def crash(self) -> None:
        self.sender.flush(60)
        self.sender.abandon()

    def finish(self) -> set[Cell]:
        self.sender.close(60)
        return {(number, name) for number, receipt in self.receipts.items()
                for name, verdict in receipt.verdicts.items() if verdict == "saved"}


class BindingSender(PlainSender):
    """It acknowledges a reading as it takes it, whatever its verdict will be."""
    token: Optional[int] = None
    acknowledged: frozenset[Cell] = frozenset()

    def connect(self) -> Sender:
        sender = Sender(self.site.dir, KINDS, binding=True, token=self.token,
                        token_was_granted=self.token is not None)
        self.token = sender.token
        return sender

    def offer(self, round_number: int) -> None:
        first_open = self.sender.first_open_round
        if first_open is not None and round_number >= first_open:
            self.acknowledged |= {(round_number, kind) for kind in KINDS}
            super().offer(round_number)

    def finish(self) -> set[Cell]:
        self.token = None
        return super().finish() | self.acknowledged


def counts_of(site: Cluster) -> Counter[Cell]:
    counts: Counter[Cell] = Counter()
    for row in site.results():
        counts[row["round"], row["metric"]] += row["count"]
    return counts


def check_rounds(site: Cluster, rounds: range) -> None:
    """`count`, `expected` and the missing sensors agree."""
    rows = site.results("--from", rounds.start, "--to", rounds.stop)
    assert [row for row in rows if row["count"] > row["expected"]] == []
    for number in sorted({row["round"] for row in rows}):
        expected: Counter[str] = Counter()
        absent: Counter[str] = Counter()
        for row in (row for row in rows if row["round"] == number):
            expected[row["metric"]] += row["expected"]
            absent[row["metric"]] += row["expected"] - row["count"]
        assert expected.pop("removal", 0) <= 1 and expected == Counter(set(KINDS) - {"removal"})
        missing = get_json(f"{site.api_urls()[0]}/v1/rounds/{number}/missing")
        named = Counter(one["sensor"] for one in missing["missing"])
        assert not named - absent and sum((absent - named).values()) == missing.get("unnamed", 0), number


SOURCES: dict[str, Callable[[ExitStack, Cluster], Source]] = {
    "gateway": GatewaySource, "send": StreamSource, "plain": PlainSender, "binding": BindingSender}


@pytest.mark.parametrize("state", ["running", "stopped", "cut off"])
@pytest.mark.parametrize("kind", SOURCES)
def test_a_sensor_counts_once_through_two_edits(
    cleanup: ExitStack, clusters: Clusters, kind: str, state: str
) -> None:
    site = clusters.up(campus_after(0), "--replicas", 1)
    source = SOURCES[kind](cleanup, site)
    source.start()
    first = await_round(site, 1)
    source.offer(first)
    wait_until(lambda: all(counts_of(site)[first, name] for name in KINDS), "the first readings")

    if state == "stopped":
        source.crash()
    for relay in RELAYS if state == "cut off" else []:
        site.fault("kill", relay)
    for edits in 1, 2:
        apply(site, campus_after(edits))
        if state != "stopped":
            source.offer(await_round(site, 1))
    for relay in RELAYS if state == "cut off" else []:
        site.fault("start", relay)
    if state == "stopped":
        source.start()
    source.offer(await_round(site, 1))

    # An export of the same time is sent beside it.
    with ThreadPoolExecutor() as pool:
        export = [(number, name, 1) for number in range(first, present(site)) for name in KINDS]
        rival = pool.submit(site.send, export)
        acknowledged = source.finish()
        saved_by_rival = {cell for cell, verdict in rival.result().items() if verdict == "saved"}
    assert not acknowledged & saved_by_rival

    source.start()
    restarted = last = present(site)

    def is_counted() -> bool:
        nonlocal last
        source.offer(last := await_round(site, 1))
        return {name for number, name in +counts_of(site) if number > restarted} == set(KINDS)

    wait_until(is_counted, "readings under the new ids")
    acknowledged = source.finish() | saved_by_rival
    wait_until(lambda: final_below(site) > last, "the rounds to be final")
    counts = counts_of(site)
    assert [cell for cell in acknowledged if counts[cell] != 1] == []
    assert max(counts.values()) == 1
    check_rounds(site, range(first, last + 1))
