#!/usr/bin/env python3
"""Runs a command, such as `grove bench`, and says what its replicas did in their loops' longest turns.

It needs `scripts/build turn_sampler`. A turn is shown as a tree of functions, each with its milliseconds.
"""
import argparse
import bisect
import functools
import itertools
import math
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

SAMPLER = Path(__file__).resolve().parents[1] / "build/bench/libturn_sampler.so"
Stack = tuple[str, ...]  # Outermost first.


@dataclass
class Turn:
    process: "Process"
    ended_ms: int
    length_ms: int
    samples: list[str] = field(default_factory=list)

    def stacks(self) -> Counter[Stack]:
        gaps: Counter[Stack] = Counter()
        for count, *frames in map(str.split, self.samples):
            gaps[tuple(self.process.name_at(int(frame, 16) - 1) for frame in reversed(frames))] += int(count)
        return gaps


@functools.cache
def symbols_of(program: str) -> list[tuple[int, str]]:
    command = ["nm", "--demangle", "--defined-only", program]
    lines = (line for each in (command, [*command, "--dynamic"])
             for line in subprocess.run(each, capture_output=True, text=True).stdout.splitlines())
    return sorted((int(line[:16], 16), line[19:]) for line in lines if line[17] in "tTwW")


def short_name(symbol: str) -> str:
    symbol, count = symbol.replace("(anonymous namespace)::", "").replace("grove::", ""), 1
    while count:
        symbol, count = re.subn(r"<[^<>]*>|\([^()]*\)|\[[^][]*\]| const|@.*", "", symbol)
    return symbol.split()[-1]


class Process:
    def __init__(self, file: Path) -> None:
        self.pid = file.name
        self.turns: list[Turn] = []
        self.starts: list[tuple[int, str]] = []
        for line in file.read_text().split("\n")[:-1]:
            words = line.split()
            if words[0] == "turn":
                self.turns.append(Turn(self, int(words[1]), int(words[2])))
            elif words[0] != "map":
                self.turns[-1].samples.append(line)
            elif int(words[3], 16) == 0 and len(words) > 6:
                self.starts.append((int(words[1].partition("-")[0], 16), words[6]))

    def name_at(self, address: int) -> str:
        start, program = self.starts[bisect.bisect(self.starts, (address, "")) - 1]
        symbols = symbols_of(program)
        place = bisect.bisect(symbols, (address - start + 1, ""))
        return short_name(symbols[place - 1][1]) if place else program


def print_tree(stacks: Counter[Stack], least_ms: float, depth: int = 0) -> None:
    """A function that spends nearly all of its time in one other shares that one's line."""
    callees: dict[str, Counter[Stack]] = {}
    for stack, gaps in stacks.items():
        if stack:
            callees.setdefault(stack[0], Counter())[stack[1:]] += gaps
    for name, below in sorted(callees.items(), key=lambda item: -item[1].total()):
        if (total := below.total()) < least_ms:
            return
        chain = [name]
        while True:
            inner = Counter[str]()
            for stack, gaps in below.items():
                inner[stack[0] if stack else ""] += gaps
            name, gaps = inner.most_common(1)[0]
            if not name or gaps < 0.9 * total:
                break
            chain.append(name)
            below = Counter({stack[1:]: gaps for stack, gaps in below.items() if stack[:1] == (name,)})
        telling = [name for name in chain if not name.startswith("std::")]
        print(f"{'  ' * depth}{total}", " > ".join(telling[-3:] or chain[:1]))
        print_tree(below, least_ms, depth + 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns", type=int, default=5, help="how many to show")
    parser.add_argument("--least", type=float, default=0.08, help="a line's least share of its turn")
    parser.add_argument("--after", type=float, default=0, help="leave out the turns before this second")
    parser.add_argument("--before", type=float, default=math.inf, help="leave out those after this second")
    parser.add_argument("--within", default="", help="show only turns in a function of this name")
    parser.add_argument("--by-cpu", action="store_true", help="count only processor time")
    parser.add_argument("--keep", type=Path, help="a folder for samples, to show again with no command")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = (options.keep or Path(scratch)).resolve()
        folder.mkdir(exist_ok=True)
        settings = {"LD_PRELOAD": str(SAMPLER), "GROVE_TURNS_FOLDER": str(folder)}
        settings |= {"GROVE_TURNS_BY_CPU": "1"} if options.by_cpu else {}
        status = subprocess.call(options.command, env=os.environ | settings) if options.command else 0
        turns = [turn for file in folder.iterdir() for turn in Process(file).turns]
    first_ms = min((turn.ended_ms for turn in turns), default=0)
    shown = (turn for turn in sorted(turns, key=lambda turn: -turn.length_ms)
             if options.after <= (turn.ended_ms - first_ms) / 1000 <= options.before
             and any(options.within in name for stack in turn.stacks() for name in stack))
    for turn in itertools.islice(shown, options.turns):
        ended_s = (turn.ended_ms - first_ms) / 1000
        print(f"== {turn.length_ms} ms in process {turn.process.pid}, at {ended_s:.1f} s")
        print_tree(turn.stacks(), options.least * turn.length_ms)
    return status


if __name__ == "__main__":
    sys.exit(main())
