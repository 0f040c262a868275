"""Holds what the devices of the `site` run were told against each reading in the final results.

Only the operator may cost an acknowledged reading, by retiring its gateway: if it was not saved by then, or
if a restore goes back to before it was. What a spool still has must then be in undelivered.csv. All times are
in rounds.
"""
import csv
import json
from bisect import bisect_right
from collections import Counter, defaultdict
from pathlib import Path
from typing import Iterator

from acknowledgments import Event, Message, Transcript, first_of_each_kind
from campus_model import Campus
from site_model import BASE, HELD, HOLD_ROUNDS, SEGMENTS, device_name, digit, habit_of
from sparkplug_node import BIRTH_ROUNDS

NEVER = float("inf")
RETIREMENTS = {"retire", "wipe"}
GIVING_UP = {*RETIREMENTS, "restore", "rejoin"}  # The last lasts until gateways have followed a restore.
NEW_LEASES = {*RETIREMENTS, "rejoin", "unseated"}  # In the last, a new gateway lacks some of its sensors.
BROKER_LOSSES = {"broker crash", "broker restart"}  # What is published meanwhile may never arrive.
FREEZES = {"pause a gateway", "frozen gateway", "frozen machine"}
VERDICT_ROUNDS = 10  # For a verdict to be printed and read, or a backup to be copied.
POLL_ROUNDS = 15  # A poll may be a second late and still count in the round in which it was due.


def answered_at(message: Message) -> float:
    return min(message.acknowledged + message.refused, default=NEVER)


def taken_at(message: Message) -> float:
    """The earliest time at which a gateway can have had it."""
    return min(message.deliveries or [message.sent if message.unanswered else answered_at(message) - 1])


def without_harmless_restores(events: list[Event]) -> list[Event]:
    """A journal sends again what a backup lacks, unless it has been given up since the backup."""
    restores, rejoins = ([one for one in events if one.kind == kind] for kind in ("restore", "rejoin"))
    harmless = [event for restore, rejoin in zip(restores, rejoins) for event in (restore, rejoin)
                if not any(one.kind in RETIREMENTS and restore.began <= one.ended
                           and one.began <= rejoin.ended for one in events)]
    return [one for one in events if one not in harmless]


class SensorJudge:
    def __init__(self, site: "SiteJudge", sensor: int, messages: list[Message]) -> None:
        self.site = site
        self.transcript = site.transcript
        self.sensor = sensor
        self.name = site.campus.sensors[sensor].name
        self.segment = site.campus.sensors[sensor].segment
        self.door = habit_of(messages[0].device).door
        self.cells = site.cells[sensor]
        self.saved = {int(number): when for number, when in site.saved.get(str(sensor), {}).items()}
        self.messages = [one for one in messages if self.door == "modbus" or taken_at(one) < NEVER]
        self.is_mover = messages[0].device.endswith("mover")
        self.events = without_harmless_restores([
            one for one in site.transcript.events
            if self.segment in one.segments or (self.is_mover and one.kind in GIVING_UP | NEW_LEASES)])
        self.losses = [one for one in self.events if one.kind in GIVING_UP]
        self.unseated = [one for one in self.events if one.kind == "unseated"]
        last_loss = max(
            (one.ended for one in self.events if one.kind in BROKER_LOSSES | NEW_LEASES), default=0)
        self.rounds_before_gaps = {one.round for one, following in zip(messages, messages[1:])
                                   if answered_at(following) == NEVER and following.sent <= last_loss}

    def losses_of(self, message: Message) -> list[Event]:
        saved_at = self.saved.get(message.round, NEVER)
        return [one for one in self.losses if taken_at(message) <= one.ended and saved_at >= one.began
                and message.round >= one.final_below - HOLD_ROUNDS
                and (one.kind == "restore" or saved_at == NEVER)]

    def was_unsaved(self, message: Message, loss: Event) -> bool:
        """Its verdict came from the history that a restore has cut off."""
        heard_by = max([loss.ended, *(one.ended for one in self.events
                                      if one.kind in FREEZES and one.began <= loss.ended + VERDICT_ROUNDS)])
        return loss.kind == "restore" and self.saved.get(message.round, NEVER) <= heard_by + VERDICT_ROUNDS

    def may_be_refused(self, message: Message) -> bool:
        if not self.transcript.is_in_time(message):
            return True
        for event in self.events:
            is_open = event.final_below <= message.round <= event.ended
            if is_open and (event.kind in NEW_LEASES or (event.kind == "move" and self.is_mover)):
                return True  # It is from before the new lease.
            if self.door == "sparkplug" and event.kind in BROKER_LOSSES | NEW_LEASES and (
                    event.began <= answered_at(message) and message.round <= event.ended + BIRTH_ROUNDS):
                return True  # Its birth is in doubt.
        return False

    def outcome(self, message: Message) -> str:
        """Breaches are those with a hyphen."""
        is_counted = message.round in self.cells
        is_undelivered = (self.name, message.round) in self.site.undelivered
        if is_counted:
            is_refused = not (message.acknowledged or message.unanswered or message.deliveries[1:])
            return "refused-but-counted" if message.refused and is_refused else "counted"
        if message.acknowledged:
            losses = self.losses_of(message)
            if any(one.kind == "wipe" or self.was_unsaved(message, one) for one in losses):
                return "given up with a disk"
            is_in_backup = any(one.kind == "restore" and message.round <= one.began + VERDICT_ROUNDS
                               for one in self.losses)
            has_cause = any(one.kind == "retire" or is_in_backup for one in losses)
            return "kept as undelivered" if has_cause and is_undelivered else "acknowledged-but-lost"
        if message.refused:
            has_reason = self.may_be_refused(message) or self.losses_of(message)
            return "refused" if has_reason else "needless-refusal"
        return "unanswered"

    def judge_plain(self) -> Iterator[str]:
        values = {one.round: one for one in self.messages if not one.is_end}
        for number, found in self.cells.items():
            if number not in values or found != digit(self.sensor, number):
                yield f"counted-but-never-taken {self.name} in round {number}"
        for message in values.values():
            outcome = self.outcome(message)
            self.site.counts[f"{self.door} {outcome}"] += 1
            if "-" in outcome:
                yield f"{outcome} {self.name}: {message}, saved at {self.saved.get(message.round)}"

    def binds(self, change: Message, number: int) -> bool:
        """Whether this value or end must have taken effect in that round, unless a later one has."""
        answered = answered_at(change)
        if answered == NEVER or any(
                number >= one.final_below and min(taken_at(change), number) <= one.ended
                for one in self.losses):
            return False
        if change.is_end and self.door != "http":
            return number > answered  # A death has no time of its own.
        if self.door == "sparkplug" and not change.acknowledged and self.may_be_refused(change):
            return False
        if not change.acknowledged and any(
                one.began <= answered and change.round <= one.ended for one in self.unseated):
            return False
        return answered < number + 1 + self.transcript.lateness or self.transcript.is_in_time(change)

    def is_unwatched(self, value: Message, number: int) -> bool:
        """A will has no time. So a queued one ends the value before it where the gateway's absence began."""
        for will in self.messages[bisect_right(self.messages, value.round, key=lambda one: one.round):]:
            if not will.is_end and answered_at(will) < NEVER:
                break
            if will.is_end and will.absent_from is not None and number + 1 > will.absent_from:
                return True
        return False

    def may_have_ended(self, value: Message, number: int) -> bool:
        """Holds end with a retired gateway, and where a broker may have lost or replayed a change."""
        if self.door == "sparkplug" and number > value.round and value.round in self.rounds_before_gaps:
            return True  # The sequence shows that a message is lost, but not how soon it followed.
        if self.door == "mqtt" and number > value.round and self.is_unwatched(value, number):
            return True
        kinds = {"mqtt": {"broker crash"}, "sparkplug": BROKER_LOSSES}.get(self.door, set())
        return number > value.round and any(
            one.kind in kinds and value.sent <= one.ended and number >= one.began - 1 for one in self.events)

    def judge_held(self) -> Iterator[str]:
        newest = 0
        for number in self.site.rounds:
            while newest < len(self.messages) and self.messages[newest].round <= number:
                newest += 1
            allowed = set()
            for change in reversed(self.messages[:newest]):
                if change.round < number - HOLD_ROUNDS:
                    allowed.add(0)
                    break
                # An edge node is dead from its death's round on, however late this process publishes that.
                if change.is_end and self.door == "mqtt" and number < change.sent - 1:
                    continue
                allowed.add(0 if change.is_end else digit(self.sensor, change.round))
                if self.may_have_ended(change, number):
                    allowed.add(0)
                if self.binds(change, number):
                    break
                allowed.add(0)
            else:
                allowed.add(0)
            self.site.counts["held rounds " + ("in doubt" if len(allowed) > 1 else "fixed")] += 1
            if self.cells.get(number, 0) not in allowed:
                near = [one for one in self.messages[:newest] if one.round >= number - HOLD_ROUNDS][-3:]
                yield (f"wrong-hold {self.name}: round {number} has {self.cells.get(number, 0)}, not one of "
                       f"{allowed}, after {[(digit(self.sensor, one.round), one) for one in near]}")
        for change in self.messages:
            is_owed = change.acknowledged and not change.is_end and change.round >= self.site.rounds.start
            if is_owed and self.saved.get(change.round, NEVER) < min(
                    (one.began for one in self.losses if one.ended >= taken_at(change)), default=NEVER):
                if self.transcript.is_in_time(change) and change.round not in self.cells:
                    yield f"acknowledged-but-lost {self.name}: {change}"

    def read_at(self, answer: Message) -> float:
        """A frozen gateway reads it on waking, as it would a slow bus's."""
        return max([answer.round, *(one.ended for one in self.events if one.kind in FREEZES
                                    and one.began - 1 <= answer.sent <= one.ended)])

    def judge_polled(self) -> Iterator[str]:
        """Each value in the results is one answer of this very meter, from about then."""
        unused = defaultdict(list)
        for answer in self.messages:
            unused[digit(self.sensor, answer.round)].append(answer)
        for number, found in sorted(self.cells.items()):
            near = [one for one in unused[found]
                    if one.round - POLL_ROUNDS <= number <= self.read_at(one) + POLL_ROUNDS]
            if near:
                unused[found].remove(min(near, key=lambda one: one.round))
                self.site.counts["modbus counted"] += 1
            else:
                yield f"counted-but-never-taken {self.name}: {found} in round {number}"
        owed = [one for one in self.messages if one.round in self.site.rounds and not any(
            loss.final_below <= one.round <= loss.ended for loss in self.losses + self.unseated)]
        uncounted = [one for one in owed if one in unused[digit(self.sensor, one.round)]]
        self.site.counts["modbus uncounted"] += len(uncounted)
        # An answer is no acknowledgment: it may be a probe's, or die with its gateway.
        if len(uncounted) > 5 + len(owed) / 10:
            yield f"polls-lost {self.name}: {len(uncounted)} of {len(owed)} answers are in no result"


class SiteJudge:
    def __init__(self, record: Path) -> None:
        self.campus = Campus(record / "campus.json")
        self.transcript = Transcript.read(record)
        self.saved = json.loads((record / "saved.json").read_text())
        self.finals = json.loads((record / "finals.json").read_text())
        self.rounds = range(self.finals["first"], self.finals["end"])
        self.undelivered = {(row["sensor"], int(row["round"])) for path in record.glob("undelivered-*.csv")
                            for row in csv.DictReader(path.read_text().splitlines())}
        self.cells: dict[int, dict[int, int]] = defaultdict(dict)  # Digits by sensor and round.
        self.counts: Counter[str] = Counter()

    def take_rows(self) -> Iterator[str]:
        losses = [one for one in without_harmless_restores(self.transcript.events) if one.kind in GIVING_UP]
        for number, series, digits, extremes in self.finals["rows"]:
            habit, index = series.split(".")
            names = {place: f"{device_name(place, habit)}.{index}" for place in range(len(SEGMENTS))}
            readings = [[str(one * BASE**place), names[place]] for place, one in enumerate(digits) if one]
            for place, one in enumerate(digits):
                if one:
                    self.cells[self.campus.sensor_ids[names[place]]][number] = one
            metric = self.campus.sensors[self.campus.sensor_ids[names[0]]].metric
            if "extremes" in metric:
                self.counts["extremes"] += 1
                is_given_up = metric in HELD and any(one.final_below <= number <= one.ended for one in losses)
                if extremes != readings[0] + readings[-1]:
                    if is_given_up:
                        self.counts["extremes without a lost gateway's repeats"] += 1
                    else:
                        yield f"wrong-extremes {series}: round {number} has {extremes} for {readings}"

    def findings(self) -> Iterator[str]:
        yield from self.take_rows()
        by_sensor = defaultdict(list)
        for message in self.transcript.messages:
            self.counts["redeliveries"] += len(message.deliveries[1:])
            for sensor in message.sensors:
                by_sensor[sensor].append(message)
        for sensor, entry in enumerate(self.campus.sensors):
            if not self.cells[sensor] or not by_sensor[sensor]:
                yield f"empty-record {entry.name} has no reading"
                continue
            judge = SensorJudge(self, sensor, by_sensor[sensor])
            yield from judge.judge_polled() if judge.door == "modbus" else (
                judge.judge_held() if entry.metric in HELD else judge.judge_plain())


def judge_site(record: Path) -> tuple[list[str], Counter[str]]:
    judge = SiteJudge(record)
    findings = list(judge.findings())
    judge.counts.update(finding.split()[0] for finding in findings)
    return first_of_each_kind(findings, " "), judge.counts
