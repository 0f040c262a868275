"""The readers, which fill the record with results."""
import itertools
import json
import random
import re
import subprocess
import threading
import time
from contextlib import suppress
from typing import Optional

from estate import PATIENCE_S, Estate
from estate_users import NO_ANSWER, TIMEOUT_S, exchange
from harness import GROVE, Json, wait_until
from tellings import TOP, Access, Dropped, Page, Ranking, Record, Row

UNDONE = r"drop those from round (\d+) on"
MIXED = r"from round (\d+) (?:to before round (\d+)|until .*) a series added up this token's sensors"
NO_END = 2**40
QUESTIONS = ["latest", "sensors", "silent", "ages", "status", "zones", "results?last=20s&top=3",
             "results?last=2s&format=csv", "results?last=2s&group_by=shade", "rounds/{}/missing"]


def row_of(row: Json) -> Row:
    return Row(row["round"], row["group"].get("device", ""), row["group"].get("shade", ""), row["count"],
               int(row["sum"]), int(row["sum_squares"]), (int(row["min"] or 0), int(row["max"] or 0)),
               tuple(map(int, row["band_edges"] or ())), tuple(row["bands"] or ()),
               row.get("end_round", row["round"] + 1))


def rows_of(page: Json) -> list[Row]:
    return [row_of(row) for row in page["results"] if row["count"]]


class Reader:
    def __init__(self, estate: Estate, record: Record) -> None:
        self.estate, self.record = estate, record
        self.ports = [int(url.rpartition(":")[2]) for url in estate.cluster.api_urls()]
        self.read_below = 0
        self.pages = record.pages

    def ask(self, port: int, path: str, timeout_s: float = TIMEOUT_S) -> Optional[str]:
        with suppress(*NO_ANSWER):
            status, text = exchange(port, f"/v1/{path}", timeout_s=timeout_s)
            assert status in (200, 503), f"{path} got {status}: {text}"
            return text if status == 200 else None
        return None

    def page(self, port: int, query: str, timeout_s: float = TIMEOUT_S) -> Json:
        return json.loads(self.ask(port, f"results?{query}", timeout_s) or "null")

    def first_readable(self, rounds: range) -> range:
        return rounds

    def run(self, is_over: threading.Event) -> None:
        """Reads each final round once, from any replica."""
        while not is_over.wait(0.1):
            restores, port = self.estate.restores, random.choice(self.ports)
            rounds = self.first_readable(range(self.read_below, NO_END))
            if not (page := self.page(port, f"status=final&from={rounds.start}&to={rounds.stop}")):
                continue
            if restores == self.estate.restores and restores % 2 == 0 and self.pages is self.record.pages:
                self.record.progress.append((restores // 2, page["final_below"]))
            end = min(page["next_from"] or rounds.stop, page["final_below"])
            if end > rounds.start:
                self.pages.append(Page(range(rounds.start, end), rows_of(page)))
                self.read_below = end
            self.look_around(port, int(random.uniform(self.read_below, self.estate.now())))

    def look_around(self, port: int, number: int) -> None:
        if page := self.page(port, f"from={number}&to={number + 3}"):
            self.record.sightings.update(rows_of(page))
        if page := self.page(port, f"complete=true&from={number}&to={number + 5}"):
            self.record.complete.update(rows_of(page))

    def final_below(self, replica: int) -> int:
        """Or -1, if it gives no answer."""
        return int((self.page(self.ports[replica], "from=0&to=1") or {"final_below": -1})["final_below"])

    def await_final_below(self) -> int:
        page = wait_until(lambda: self.page(random.choice(self.ports), "from=0&to=1"), "a page", PATIENCE_S)
        return int(page["final_below"])

    def read_all(self, port: int, rounds: range, query: str = "status=final") -> Page:
        rows: list[Row] = []
        first: Optional[int] = rounds.start
        while first is not None:
            page = wait_until(lambda: self.page(port, f"{query}&from={first}&to={rounds.stop}", 60), query)
            rows += rows_of(page)
            first = page["next_from"]
        return Page(rounds, rows)

    def read_rankings(self) -> None:
        for window in "7s", "all":
            rounds = range(*sorted(random.sample(range(self.read_below), 2)))
            candidates = self.read_all(self.ports[0], rounds, f"window={window}").rows
            for by, order in itertools.product(["mean", "variance"], ["highest", "lowest"]):
                query = f"window={window}&top={TOP}&by={by}&order={order}"
                rows = self.read_all(random.choice(self.ports), rounds, query).rows
                self.record.rankings.append(Ranking(by, order == "lowest", rows, candidates))


class Follower:
    """One `grove results --follow`, which only a restore that changes its rows may end."""

    def __init__(self, estate: Estate, kind: str) -> None:
        self.kind, self.file = kind, estate.folder / f"{kind}.jsonl"
        self.estate, self.log = estate, self.file.with_suffix(".log")
        self.earlier: list[Row] = []
        self.dropped: list[Dropped] = []
        self.process = self.start(0)
        threading.Thread(target=self.obey_restores, daemon=True).start()

    def start(self, first: int) -> "subprocess.Popen[bytes]":
        with self.file.open("w") as rows, self.log.open("w") as log:
            process = subprocess.Popen(
                [GROVE, "results", "--follow", f"--{self.kind}", "--from", str(first), "--format", "jsonl",
                 "--dir", self.estate.cluster.dir], stdout=rows, stderr=log)
        self.estate.cleanup.callback(process.kill)
        return process

    def obey_restores(self) -> None:
        while self.process.wait() > 0 and (told := re.search(UNDONE, self.log.read_text())):
            first, rows = int(told[1]), self.rows()
            ends = {(row.device, row.shade): row.end for row in rows}
            self.earlier = [row for row in rows if row.round < first]
            later = [row for row in rows if row.round >= first and row.readings]
            self.dropped.append(Dropped(self.kind, Page(range(first, max(ends.values())), later), ends))
            self.process = self.start(first)

    def rows(self) -> list[Row]:
        with self.file.open() as lines:
            return self.earlier + [row_of(json.loads(line)) for line in lines if line.endswith("\n")]

    def finish(self, record: Record, end: int) -> None:
        if self.process.poll() is not None or len(self.dropped) > len(record.restores):
            record.troubles.append(f"stream-ended: {len(self.dropped)} restarts, {self.log.read_text()}")
        self.process.kill()
        record.streams[self.kind] = [row for row in self.rows() if row.round < end and row.readings]
        record.dropped += self.dropped
        self.file.unlink()


class Tenant(Reader):
    """Reads with a limited token."""

    def __init__(self, estate: Estate, record: Record, token: str) -> None:
        super().__init__(estate, record)
        self.token, self.pages = token, record.tenant_pages
        self.suspensions = 0  # Odd from a restore until the tokens are resumed.

    def ask(self, port: int, path: str, timeout_s: float = TIMEOUT_S) -> Optional[str]:
        suspensions = self.suspensions
        with suppress(*NO_ANSWER):
            status, text = exchange(port, f"/v1/{path}", timeout_s=timeout_s, token=self.token)
            if mixed := re.search(MIXED, text):
                self.record.mixed.add(range(int(mixed[1]), int(mixed[2] or int(mixed[1]) + 1)))
            elif "from=" not in path:
                self.record.tenant_words.update(re.findall("[a-z]+", text))
            elif suspensions == self.suspensions and suspensions % 2 == 0:
                self.record.accesses.append(Access("valid", status, self.estate.now()))
            return text if status == 200 else None
        return None

    def first_readable(self, rounds: range) -> range:
        first = rounds.start
        for mixed in sorted(self.record.mixed, key=lambda each: each.start):
            if mixed.start > first:
                return range(first, min(mixed.start, rounds.stop))
            first = max(first, mixed.stop)
        return range(first, rounds.stop)

    def look_around(self, port: int, number: int) -> None:
        self.ask(port, random.choice(QUESTIONS).format(number))
        time.sleep(0.2)

    def try_token(self, token: str, standing: str) -> None:
        for port in self.ports:
            with suppress(*NO_ANSWER):
                status, _ = exchange(port, "/v1/latest", timeout_s=1, token=token)
                self.record.accesses.append(Access(standing, status, self.estate.now()))

    def read_totals(self, end: int) -> None:
        for port in self.ports * 3:
            wanted = range(*sorted(random.sample(range(end), 2)))

            def read() -> bool:
                if not (rounds := self.first_readable(wanted)):
                    return True
                if page := self.page(port, f"window=all&group_by=&from={rounds.start}&to={rounds.stop}", 60):
                    self.record.tenant_totals.append(Page(rounds, rows_of(page)))
                return bool(page)

            wait_until(read, "the tenant's total")
