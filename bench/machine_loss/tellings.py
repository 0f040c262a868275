"""What devices and readers were told, and the promises that this is held against. Times are in rounds.

A device's sensors are a series. Each value has its message's stamp in the high bits, and a low bit of its
sensor's own. So a row's count, sum and sum of squares show exactly which readings it holds.
"""
import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from typing import Iterator, NamedTuple, Optional

ROUND_MS = 100
SENSORS = 24
ALL = 2**SENSORS - 1
HOLD_ROUNDS = 30
KINDS = "punctual", "logger", "held", "lateheld", "untimed", "mover", "mqtt", "mqttheld"


def values_of(stamp: int, sensors: int = ALL) -> list[int]:
    return [stamp << SENSORS | 1 << bit for bit in range(SENSORS) if sensors >> bit & 1]


@dataclass
class Message:
    stamp: int  # The round in which it was made.
    is_acknowledged: bool = False
    is_in_doubt: bool = False  # An attempt had no answer, or a 503.
    answered_at: float = float("inf")
    refusal: str = ""


class Row(NamedTuple):
    round: int
    device: str
    shade: str
    readings: int
    total: int
    squares: int
    extremes: tuple[int, int]

    def content(self) -> Optional[tuple[int, int]]:
        """The stamp and the sensors, if some readings of one message give this row."""
        stamp, sensors = (self.total >> SENSORS) // self.readings, self.total & ALL
        values = values_of(stamp, sensors)
        sums = len(values), sum(values), sum(value * value for value in values)
        return (stamp, sensors) if sums == (self.readings, self.total, self.squares) else None


@dataclass
class Record:
    lateness: float
    messages: dict[str, list[Message]] = field(default_factory=dict)  # By device.
    pages: list[tuple[range, list[Row]]] = field(default_factory=list)  # Final rounds, as read in the run.
    finals: list[list[Row]] = field(default_factory=list)  # Of each replica, at the end.
    windows: list[list[Row]] = field(default_factory=list)  # The same rounds, in windows of several lengths.
    complete: set[Row] = field(default_factory=set)  # Provisional rows that were said not to change.
    troubles: list[str] = field(default_factory=list)  # Stalls, crashes and stale answers.


Counted = dict[int, dict[int, int]]  # Of one device: the sensors, by round and stamp.


def judge_plain(messages: list[Message], counted: Counted) -> Iterator[str]:
    for number, stamps in counted.items():
        if set(stamps) != {number}:
            yield f"in-another-round: {number} has {stamps}"
    for one in messages:
        sensors = counted.get(one.stamp, {}).get(one.stamp, 0)
        if one.is_acknowledged and sensors != ALL:
            yield f"acknowledged-but-lost: {one}, has {sensors:x}"
        if sensors == ALL and not (one.is_acknowledged or one.is_in_doubt):
            yield f"refused-but-counted: {one}"


def judge_untimed(messages: list[Message], counted: Counted) -> Iterator[str]:
    places: Counted = defaultdict(dict)
    for number, stamps in counted.items():
        for stamp, sensors in stamps.items():
            places[stamp][number] = sensors
    for one in messages:
        parts = places[one.stamp].values()
        if sum(part.bit_count() for part in parts) != (sum(parts) & ALL).bit_count():
            yield f"counted-twice: {one}, in rounds {list(places[one.stamp])}"
        elif one.is_acknowledged and sum(parts) != ALL:
            yield f"acknowledged-but-lost: {one}"
        elif sum(parts) == ALL and not (one.is_acknowledged or one.is_in_doubt):
            yield f"refused-but-counted: {one}"


def judge_held(messages: list[Message], counted: Counted) -> Iterator[str]:
    """A value without success may or may not be held."""
    stamps = [one.stamp for one in messages]
    for number in range(stamps[0], stamps[-1] + 1):
        fresh = messages[bisect.bisect(stamps, number - HOLD_ROUNDS - 1):bisect.bisect(stamps, number)]
        has = counted.get(number, {})
        if fresh and fresh[-1].is_acknowledged:
            if has != {fresh[-1].stamp: ALL}:
                yield f"wrong-hold: round {number} has {has} for {fresh[-1]}"
        elif set(has) - {one.stamp for one in fresh}:
            yield f"wrong-hold: round {number} has the stale {has}"


def judge_device(record: Record, device: str, rows: list[Row]) -> Iterator[str]:
    messages = record.messages[device]
    stamps = {one.stamp for one in messages}
    counted: Counted = {}
    for row in rows:
        stamp, sensors = row.content() or (-1, 0)
        if stamp not in stamps:
            yield f"wrong-sums: {row}"
            continue
        values = values_of(stamp, sensors)
        if row.extremes != (values[0], values[-1]):
            yield f"wrong-extremes: {row}"
        others = counted.setdefault(row.round, {})
        if any(other & sensors for other in others.values()):
            yield f"counted-twice: {row}"
        others[stamp] = others.get(stamp, 0) | sensors
    judge = judge_held if "held" in device else judge_untimed if "untimed" in device else judge_plain
    if "mover" not in device and "untimed" not in device:
        # What came within the lateness is owed too, though older lines of its batch may have caused a 400.
        messages = [replace(one, is_acknowledged=True) if one.answered_at < one.stamp + record.lateness
                    else one for one in messages]
    yield from judge(messages, counted)


def totals(rows: list[Row]) -> Counter[tuple[str, str, int]]:
    sums: Counter[tuple[str, str, int]] = Counter()
    for row in rows:
        for power, value in enumerate((row.readings, row.total, row.squares)):
            sums[row.device, row.shade, power] += value
    return sums


def breaches(record: Record) -> Iterator[str]:
    yield from record.troubles
    if not record.finals:
        return
    final = record.finals[0]
    for other in record.finals[1:]:
        if other != final:
            yield f"replicas-differ: {sorted(set(other) ^ set(final))[:2]}"
    for windows in record.windows:
        if wrong := totals(windows).items() ^ totals(final).items():
            yield f"wrong-windows: {sorted(wrong)[:2]}"
    yield from (f"complete-changed: {row}" for row in sorted(record.complete - set(final)))
    numbers = [row.round for row in final]
    if numbers != sorted(numbers):
        yield "out-of-order: the final rows"
    for rounds, rows in record.pages:
        now = final[bisect.bisect_left(numbers, rounds.start):bisect.bisect_left(numbers, rounds.stop)]
        if Counter(now) != Counter(rows):
            yield f"final-changed: {sorted(set(rows) - set(now))[:1]} to {sorted(set(now) - set(rows))[:1]}"
    for device in record.messages:
        for breach in judge_device(record, device, [row for row in final if row.device == device]):
            yield f"{breach}, of {device}"
