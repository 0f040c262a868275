"""One campus under load and watched by readers, from `grove up` to the judgement of its record."""
import json
import os
import subprocess
import threading
import time
from contextlib import ExitStack
from typing import Callable, Iterable, Iterator

from campus_model import Breach, Json, demand
from judge import judge
from lab_commands import Lab, wait_for, whole_lines
from readers import Readers
from source_process import SourceProcess, Sources

CAUGHT_UP_S = 3
MAX_BACKLOG_READINGS = 4e9  # The sources keep them all in memory.
MAX_REPLICA_MB = 640  # The documented limits of its queues, added up.
MAX_TEXT_ROWS_PER_S = 1000  # Past this, Python cannot keep up with `grove results --follow`.


class Trial:
    def __init__(self, lab: Lab, cleanup: ExitStack, max_relay_mb: float) -> None:
        self.lab = lab
        self.campus = lab.campus
        self.cleanup = cleanup
        self.max_relay_mb = max_relay_mb
        self.record = lab.folder / "record"
        self.record.mkdir()
        self.campus.write_sensors(self.record)
        self.breaches: list[str] = []
        self.figures: dict[str, object] = {}
        self.excuses: set[str] = set()  # For refusals: see judge.py.
        self.peak_mb: dict[str, float] = {}
        self.followers: list[threading.Thread] = []
        self.watchers: list[threading.Thread] = []

    def spawn(self, work: Callable[..., None], *arguments: object) -> threading.Thread:
        """Anything that goes wrong in the thread fails the trial."""
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception as error:
                self.fail(str(error) if isinstance(error, Breach) else repr(error))
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def fail(self, breach: str) -> None:
        self.breaches.append(breach)
        self.lab.note(f"BREACH {breach}")

    def circumstances(self) -> str:
        """Tells a stall of Grove's from an audit that is starved of processors."""
        share = time.process_time() / (time.monotonic() - self.lab.began)
        load = f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores, the audit used {share:.2f}"
        if not self.watchers:
            return load
        progress = self.sources.progress()
        status = self.lab.leader_status() or {}
        finals = [self.lab.final_below(replica) for replica in self.lab.replicas]
        return (f"{load}, round {progress.due} is due, saved below {progress.saved_end}, "
                f"final below {finals}, the last problems are {status.get('problems', [])[-2:]}")

    def begin(self, rounds_per_s: float, max_buffer_bytes: int = 256 << 20, gaps: bool = False) -> None:
        self.begin_with(SourceProcess(self.lab, self.record, rounds_per_s, max_buffer_bytes, gaps),
                        rounds_per_s)

    def begin_with(self, sources: Sources, rounds_per_s: float) -> None:
        self.sources = sources
        self.rounds_per_s = rounds_per_s
        self.cleanup.callback(self.sources.close)
        wait_for(lambda: all(self.sources.progress().attached), "the sources to attach")
        clock = self.lab.await_leader()["campus"]
        first = (time.time_ns() // 1000 - clock["origin_unix_us"]) // clock["round_us"]
        self.sources.begin(first)
        self.readers = Readers(self.lab, self.sources, self.record, first)
        self.cleanup.callback(self.readers.stopping.set)
        self.watchers = [self.spawn(self.watch_memory)]
        self.start_readers(self.readers)
        self.await_saved(first + 1)

    def start_readers(self, readers: Readers) -> None:
        for replica in self.lab.replicas:
            self.followers.append(self.spawn(readers.follow_sums, replica, "live"))
            self.watchers.append(self.spawn(readers.probe, replica))
        if self.rounds_per_s * len(self.campus.series) <= MAX_TEXT_ROWS_PER_S:
            command = self.lab.command("results", "--format", "jsonl", "--from", readers.first, "--follow")
            printer = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
            self.cleanup.callback(printer.wait)
            self.cleanup.callback(printer.terminate)
            self.follow_rows("command", map(json.loads, whole_lines(printer)))

    def follow_rows(self, name: str, rows: Iterator[Json]) -> None:
        self.readers.rows_end[name] = self.readers.first
        self.spawn(self.readers.follow_rows, name, rows)

    def watch_memory(self) -> None:
        while not self.readers.stopping.wait(1):
            for node, size_mb in self.lab.resident_mb().items():
                self.peak_mb[node] = max(size_mb, self.peak_mb.get(node, 0))

    def await_saved(self, end: int, segments: Iterable[int] = ()) -> None:
        """Until these segments, or all, have heard `saved` for the round before `end` or a later one."""
        chosen = list(segments) or range(len(self.campus.segments))
        wait_for(lambda: min(map(self.sources.progress().saved_end.__getitem__, chosen)) >= end,
                 f"verdicts up to round {end}")

    def backlog_s(self) -> float:
        progress = self.sources.progress()
        return (progress.due - min(progress.saved_end)) / self.rounds_per_s

    def backlog_readings(self) -> float:
        return self.backlog_s() * self.rounds_per_s * len(self.campus.sensors)

    def has_caught_up(self) -> bool:
        demand(self.backlog_readings() < MAX_BACKLOG_READINGS, "no progress: the backlog keeps growing")
        return self.backlog_s() < CAUGHT_UP_S

    def await_final(self, end: int) -> None:
        for replica in self.lab.replicas:
            wait_for(lambda: (self.lab.final_below(replica) or 0) >= end,
                     f"{replica} to be final below {end}")

    def await_recovery(self) -> float:
        """Until new readings are saved and final, and every node is in use. Returns how long that took."""
        began = time.monotonic()
        end = self.sources.progress().due + 1
        self.await_saved(end)
        self.await_final(end)
        if "overload" not in self.excuses:
            wait_for(self.has_caught_up, "the backlog to drain")
        wait_for(lambda: (self.lab.leader_status() or {}).get("ready"), "a plan with every relay")
        dead = {*self.campus.relays, *self.lab.replicas} - self.lab.resident_mb().keys()
        demand(not dead, f"these ended by themselves: {sorted(dead)}")
        self.lab.note(f"recovered in {time.monotonic() - began:.1f} s")
        return time.monotonic() - began

    def finish(self) -> None:
        demand(self.watchers, "there is no record, since the sources never began")
        if self.breaches and self.lab.links == "kernel":
            self.lab.fault("heal")
        end = self.sources.end()
        wait_for(lambda: all(self.sources.progress().done), "every verdict")
        self.readers.end = end
        self.await_final(end)
        self.check(end)
        self.judge_memory()

    def check(self, end: int) -> None:
        wait_for(lambda: min(self.readers.rows_end.values(), default=end) >= end, "the last rows")
        self.followers += [self.spawn(self.readers.follow_sums, name, "after") for name in self.lab.replicas]
        wait_for(lambda: not any(one.is_alive() for one in self.followers), "the streams to end")
        for replica in self.lab.replicas:
            self.readers.read_windows(replica, end)
            self.readers.take_final_snapshots(replica, end)
        self.readers.stopping.set()
        for watcher in self.watchers:
            watcher.join()
        self.sources.close()
        (self.record / "excuses.txt").write_text("\n".join(self.excuses))
        judgement = judge(self.record)
        self.breaches += judgement.breaches
        self.figures.update(judgement.counts + self.readers.seen)

    def judge_memory(self) -> None:
        for role, nodes, limit_mb in (("relay", self.campus.relays, self.max_relay_mb),
                                      ("replica", self.lab.replicas, MAX_REPLICA_MB)):
            size_mb, node = max((self.peak_mb[node], node) for node in nodes)
            self.figures[f"peak {role} MB"] = round(size_mb, 1)
            if size_mb > limit_mb:
                self.fail(f"memory: {node} reached {size_mb:.1f} MB, past {limit_mb}")
