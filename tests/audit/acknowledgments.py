"""What devices sent to gateways and got back, and its judgement.

audit-check proves that the results hold exactly the readings that heard `saved`. This proves that those are
exactly the ones that were acknowledged. All times are in rounds.
"""
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterator, Optional

from run_file import saved_rounds

MAX_PRINTED_BREACHES = 5


@dataclass
class Message:
    """One HTTP request or MQTT message, which holds a reading of each sensor of one device."""
    segment: int
    device: str
    sensors: list[int]
    round: int  # A device with no clock does not send it.
    sent: float = 0
    unanswered: int = 0  # HTTP attempts that may or may not have been taken.
    deliveries: list[float] = field(default_factory=list)  # By the broker.
    acknowledged: list[float] = field(default_factory=list)  # 204, or a PUBACK of success.
    refused: list[float] = field(default_factory=list)  # 400, or a PUBACK with an error.
    is_end: bool = False  # It is a bad value or a death, and ends a hold.
    absent_from: Optional[float] = None  # If it may have waited through a gateway's absence: since when.


@dataclass
class Event:
    kind: str
    segments: list[int]
    began: float
    ended: float
    final_below: int = 0  # When it began, if it may cost readings.


@dataclass
class Transcript:
    lateness: float
    messages: list[Message] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)

    def write(self, record: Path) -> None:
        (record / "transcript.json").write_text(json.dumps(self, default=vars))

    @staticmethod
    def read(record: Path) -> "Transcript":
        file = json.loads((record / "transcript.json").read_text())
        return Transcript(file["lateness"], [Message(**one) for one in file["messages"]],
                          [Event(**one) for one in file["events"]])

    def events_between(self, first: float, last: float, segment: int) -> set[str]:
        return {one.kind for one in self.events
                if segment in one.segments and one.began <= last and first <= one.ended}

    def is_in_time(self, message: Message) -> bool:
        """It was answered within the lateness, or its device gave it to the broker in good time."""
        end = message.round + 1
        return min(message.acknowledged + message.refused) < end + self.lateness or bool(
            message.deliveries and message.sent < end + self.lateness / 2)


def judge_timed(transcript: Transcript, message: Message, saved: dict[int, set[int]]) -> str:
    """The outcome of an answered message. Breaches are those with a hyphen."""
    counted = [message.round in saved[sensor] for sensor in message.sensors]
    if message.acknowledged and all(counted):
        return "acknowledged and counted"
    if message.acknowledged:
        return "acknowledged-but-lost"
    if any(counted):
        was_resent = message.unanswered or len(message.deliveries) > 1
        return "counted without an answer" if was_resent else "refused-but-counted"
    if message.device.endswith("spare"):
        return "refused around an edit"
    return "needless-refusal" if transcript.is_in_time(message) else "refused as too late"


def judge_clockless(transcript: Transcript, messages: list[Message], rounds: set[int]) -> Iterator[str]:
    """One sensor's equal messages are sent rounds apart, so each must fill a round of its own."""
    for message in messages:
        if message.acknowledged:
            # It counts in the round of its arrival, which lies between its delivery and its PUBACK.
            first, last = message.deliveries[0] - 1, message.acknowledged[0] + 1
            if rounds.isdisjoint(range(int(first), int(last) + 1)):
                events = transcript.events_between(first, last, message.segment)
                yield f"acknowledged-but-lost without a time, during {sorted(events)}: {message}"
    most = sum(bool(message.deliveries) for message in messages)
    least = sum(bool(message.acknowledged) for message in messages)
    if not least <= len(rounds) <= most:
        kind = "counted-twice" if len(rounds) > most else "acknowledged-but-lost"
        yield f"{kind} {messages[0].device} counts {len(rounds)} times, and not {least} to {most}"


def judge_acknowledgments(record: Path) -> tuple[list[str], Counter[str]]:
    transcript, saved = Transcript.read(record), saved_rounds(record)
    findings: list[str] = []
    counts: Counter[str] = Counter()
    clockless: dict[int, list[Message]] = defaultdict(list)
    offered: dict[int, set[int]] = defaultdict(set)
    for message in transcript.messages:
        counts["PUBACKs" if message.deliveries else "204s"] += len(message.acknowledged)
        counts["redeliveries"] += len(message.deliveries[1:])
        if message.device.endswith("clockless"):
            clockless[message.sensors[0]].append(message)
            counts["acknowledged without a time"] += bool(message.acknowledged)
            continue
        if message.acknowledged or message.refused:
            outcome = judge_timed(transcript, message, saved)
            counts[outcome] += len(message.sensors)
            if "-" in outcome:
                events = transcript.events_between(message.round - 1, max(
                    message.acknowledged + message.refused), message.segment)
                findings.append(f"{outcome} during {sorted(events)}: {message}")
        if message.acknowledged or message.unanswered or message.deliveries:
            for sensor in message.sensors:
                offered[sensor].add(message.round)
    for sensor, messages in clockless.items():
        findings += judge_clockless(transcript, messages, saved.pop(sensor, set()))
    findings += [f"counted-but-never-taken sensor {sensor} in round {min(rounds - offered[sensor])}"
                 for sensor, rounds in saved.items() if rounds - offered[sensor]]
    if not (counts["204s"] and counts["PUBACKs"] and counts["acknowledged without a time"]):
        findings.append("empty-record it lacks a 204, a PUBACK or a reading without a time")
    return first_of_each_kind(findings, ":"), counts


def first_of_each_kind(findings: list[str], separator: str) -> list[str]:
    by_kind: dict[str, list[str]] = defaultdict(list)
    for finding in findings:
        by_kind[finding.partition(separator)[0]].append(finding)
    return [one for kind in by_kind.values() for one in kind[:MAX_PRINTED_BREACHES]]
