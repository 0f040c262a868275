"""Judges a record: audit-check does the arithmetic, and this decides which refusals had a reason."""
import subprocess
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Collection

from acknowledgments import judge_acknowledgments
from lab_commands import GROVE


@dataclass
class Life:
    """A line of lives.tsv, which record.h describes."""
    id: int
    segment: int
    salt: int
    first: int
    end: int
    attached_at: int
    crashed: int


@dataclass
class Judgement:
    breaches: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)


def has_reason(verdict: str, end: int, life: Life, lives: list[Life], excuses: Collection[str]) -> bool:
    """Whether a life may have heard this verdict for rounds before `end`."""
    others = [other for other in lives if other.segment == life.segment]
    if verdict == "refused:fenced":
        return any(other.id > life.id for other in others)
    if verdict in ("refused:late", "refused:already_reported"):
        earlier_ends = [other.end for other in others if other.id < life.id]
        if earlier_ends and verdict == "refused:late" and "grace used up" in excuses:
            earlier_ends.append(life.attached_at)
        return end <= max(earlier_ends, default=0)
    if verdict == "refused:overloaded":
        return "overload" in excuses
    return verdict in ("saved", "skipped", "unanswered")


def judge(record: Path) -> Judgement:
    excuses = (record / "excuses.txt").read_text().splitlines()
    lines = (record / "lives.tsv").read_text().splitlines()
    lives = sorted((Life(*map(int, line.split())) for line in lines), key=lambda life: life.id)
    checked = subprocess.run([GROVE.parent / "tests" / "audit-check", record], stdout=subprocess.PIPE,
                             text=True, check=True)
    judgement = Judgement()
    for kind, *words in map(str.split, checked.stdout.splitlines()):
        if kind == "breach":
            judgement.breaches.append(" ".join(words))
        elif kind == "checked":
            judgement.counts[words[0]] = int(words[1])
        else:
            life, verdict, (readings, first, end) = lives[int(words[0])], words[1], map(int, words[2:])
            judgement.counts[verdict] += readings
            if not has_reason(verdict, end, life, lives, excuses):
                judgement.breaches.append(f"needless-refusal {readings} readings heard {verdict} in rounds "
                                          f"{first} to {end}: {life}")
    needed = ("saved", "streams", "snapshots", "windows")
    judgement.breaches += [f"empty-record no {what}" for what in needed if not judgement.counts[what]]
    if (record / "transcript.json").exists():
        breaches, counts = judge_acknowledgments(record)
        judgement.breaches += breaches
        judgement.counts += counts
    return judgement
