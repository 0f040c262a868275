"""Seeded faults that overlap. Each is undone well within the grace, so none excuses a refusal."""
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Callable, Iterator, Optional

from lab_commands import PATIENCE_S, wait_for
from trial import MAX_BACKLOG_READINGS, Trial

STORM_S = 60  # After each, or sooner with a large backlog, everything is healed and must recover.
MIN_MBPS = 0.001  # The least that `grove fault rate` takes.
UNDO = {"kill": "start", "wipe": "start", "restore-disk": "start", "pause": "resume"}
Fault = Callable[[random.Random], None]


class Taken(Exception):
    """The fault's target is in another fault, or cannot be found just now."""


class Chaos:
    def __init__(self, trial: Trial, seed: int, gap_s: float, longest_s: float) -> None:
        self.trial = trial
        self.lab = trial.lab
        self.campus = trial.campus
        self.dice = random.Random(seed)
        self.gap_s = gap_s
        self.longest_s = longest_s
        self.done: Counter[str] = Counter()
        self.busy: set[str] = set()
        self.lock = threading.Lock()
        self.kinds: dict[str, Fault] = {
            "kill a tenth": self.kill_a_tenth, "crash loop": self.crash_loop,
            "kill all replicas": self.kill_all_replicas,
            "empty disk": lambda dice: self.lose_disk("wipe", dice),
            "old disk": lambda dice: self.lose_disk("restore-disk", dice),
            "source crash": lambda dice: self.strike_sources("crash", dice),
            "twin": lambda dice: self.strike_sources("twin", dice)}
        verbs = ["kill", "pause"]
        if self.lab.links == "kernel":
            verbs += ["cut", "cut-from", "cut-to"]
            self.kinds |= {"slow link": self.slow_link, "cut link one way": self.cut_link}
        for verb in verbs:
            for target in ("a relay", "the busiest relay", "the leader"):
                self.kinds[f"{verb} {target}"] = self.node_fault(verb, target)

    @contextmanager
    def reserve(self, *names: str) -> Iterator[None]:
        with self.lock:
            if self.busy & set(names):
                raise Taken
            self.busy |= set(names)
        try:
            yield
        finally:
            with self.lock:
                self.busy -= set(names)

    def linger(self, dice: random.Random) -> None:
        time.sleep(dice.uniform(0.02, 1) * self.longest_s)

    def strike(self, verb: str, nodes: list[str], dice: random.Random, wait: Optional[Fault] = None) -> None:
        with self.reserve(*nodes), ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda node: self.lab.fault(verb, node), nodes))
            (wait or self.linger)(dice)
            list(pool.map(lambda node: self.lab.fault(UNDO.get(verb, "heal"), node), nodes))

    def find(self, target: str, dice: random.Random) -> str:
        found: Optional[str] = dice.choice(self.campus.relays)
        if target == "the busiest relay":
            found = next((relay for relay in self.lab.busiest_relays() if relay not in self.busy), None)
        elif target == "the leader":
            status = self.lab.leader_status()
            found = status and self.lab.replicas[status["replica"]["number"] - 1]
        if not found:
            raise Taken
        return found

    def node_fault(self, verb: str, target: str) -> Fault:
        return lambda dice: self.strike(verb, [self.find(target, dice)], dice)

    def kill_a_tenth(self, dice: random.Random) -> None:
        free = [relay for relay in self.campus.relays if relay not in self.busy]
        self.strike("kill", dice.sample(free, min(len(free), -(-len(self.campus.relays) // 10))), dice)

    def kill_all_replicas(self, dice: random.Random) -> None:
        self.strike("kill", self.lab.replicas, dice)

    def crash_loop(self, dice: random.Random) -> None:
        node = self.find(dice.choice(["a relay", "the busiest relay", "the leader"]), dice)
        with self.reserve(node):
            for _ in range(6):
                self.lab.fault("kill", node)
                self.lab.fault("start", node)
                time.sleep(dice.uniform(0, 0.1) * self.longest_s)

    def lose_disk(self, verb: str, dice: random.Random) -> None:
        """The promise covers one lost disk at a time, so the next waits until this replica answers."""
        replica = dice.choice([self.find("the leader", dice), dice.choice(self.lab.replicas)])
        with self.reserve("a disk"):
            self.strike(verb, [replica], dice)
            wait_for(lambda: self.has_caught_up(replica), f"{replica} to catch up", STORM_S + PATIENCE_S)

    def has_caught_up(self, replica: str) -> bool:
        """If it is empty and another has restarted meanwhile, it takes the override that its status names."""
        if self.lab.final_below(replica) is not None:
            return True
        with suppress(Taken), self.reserve(*self.lab.replicas):
            status = self.lab.get(replica, "/v1/status")
            advice = f"`grove override` on replica {self.lab.replicas.index(replica) + 1} accepts"
            if status and advice in (status["replica"]["waiting"] or ""):
                self.lab.run("override", replica)
                self.lab.note(f"override {replica}")
        return False

    def busy_link(self, dice: random.Random) -> tuple[str, str]:
        relay = dice.choice(self.lab.busiest_relays()[:10] or self.campus.relays)
        return dice.choice([link for link in self.campus.links if relay in link])

    def slow_link(self, dice: random.Random) -> None:
        link = self.busy_link(dice)
        with self.reserve(" ".join(link)):
            mbps = max(MIN_MBPS, self.campus.links[link] * dice.choice([0.5, 0.1, 0.002]))
            self.lab.fault("rate", *link, f"{mbps:f}")
            self.linger(dice)
            self.lab.fault("heal", *link)

    def cut_link(self, dice: random.Random) -> None:
        link = self.busy_link(dice)
        with self.reserve(" ".join(link)):
            ends = dice.sample(link, 2)
            self.lab.fault("cut-from", *ends)
            self.linger(dice)
            self.lab.fault("heal", *ends)

    def strike_sources(self, verb: str, dice: random.Random) -> None:
        struck = [segment for segment in dice.sample(range(len(self.campus.segments)), 4)
                  if self.trial.sources.strike(verb, segment)]
        if not struck:
            raise Taken
        self.lab.note(f"{verb} the sources of segments {struck}")

    def attempt(self, kind: str, seed: float, storm_end: float, owed: list[str]) -> None:
        """A fault waits for its target. One that never gets it is owed to the next storm."""
        dice = random.Random(seed)
        while time.monotonic() < storm_end:
            try:
                self.kinds[kind](dice)
            except Taken:
                time.sleep(dice.uniform(0.1, 1))
            else:
                with self.lock:
                    self.done[kind] += 1
                return
        owed.append(kind)

    def recover(self) -> float:
        return self.trial.await_recovery()

    def run(self, seconds: float, min_faults: int, more_cards: list[str]) -> None:
        """Goes on past `seconds` if it must, until there have been enough faults and one of every kind."""
        end = time.monotonic() + seconds
        cards = sorted(self.kinds) + more_cards
        deck: list[str] = []
        recoveries_s: list[float] = []
        while not self.trial.breaches and (time.monotonic() < end or self.done.total() < min_faults
                                           or len(self.done) < len(self.kinds)):
            for replica in self.lab.replicas:
                if not recoveries_s or self.dice.random() < 0.3:
                    self.lab.fault("save-disk", replica)
            storm_end = time.monotonic() + min(STORM_S, max(end - time.monotonic(), 3 * self.longest_s))
            owed: list[str] = []
            threads = []
            while time.monotonic() < storm_end and self.trial.backlog_readings() < MAX_BACKLOG_READINGS / 4:
                deck = deck or self.dice.sample(cards, len(cards))
                kind, seed = deck.pop(), self.dice.random()
                threads.append(self.trial.spawn(self.attempt, kind, seed, storm_end, owed))
                time.sleep(self.dice.expovariate(1 / self.gap_s))
            for thread in threads:
                thread.join()
            deck += sorted(set(owed), key=lambda kind: -self.done[kind])
            recoveries_s.append(round(self.recover(), 1))
            self.trial.figures |= {"faults": self.done.total(), "by kind": dict(self.done),
                                   "seconds to recover": recoveries_s}
