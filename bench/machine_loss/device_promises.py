"""Holds one device's final rows against what it was told."""
import bisect
from collections import defaultdict
from dataclasses import replace
from typing import Iterator

from tellings import HOLD_ROUNDS, POLL_TIMEOUT_ROUNDS, Loss, Message, Record, Row, kind_of, values_of

Counted = dict[int, dict[int, int]]  # The sensors, by round and stamp.


def first_at_risk(record: Record, loss: Loss) -> int:
    """A lost journal cannot send again what a restore drops."""
    return min([loss.final_below] + [one.final_below for one in record.restores
                                     if one.backup_at < loss.replaced_at and loss.at < one.at])


def as_owed(record: Record, device: str, message: Message) -> Message:
    if "mqtt" in device and message.answered_at >= message.stamp + record.lateness:
        return replace(message, is_acknowledged=False, is_in_doubt=True)  # A broker takes late ones too.
    for loss in record.losses:
        if message.site != loss.site or message.answered_at + HOLD_ROUNDS < first_at_risk(record, loss):
            continue
        # A retirement gives up what was not delivered. A broker's word does not bind the successor.
        if message.stamp <= (loss.replaced_at if "mqtt" in device else loss.at):
            return replace(message, is_acknowledged=False, is_in_doubt=True)
    has_gateway = "mover" not in device and not any(
        loss.site == message.site and loss.at < message.stamp <= loss.replaced_at for loss in record.losses)
    # What came within the lateness is owed too, though older lines of its batch may have caused a 400.
    if has_gateway and "untimed" not in device and message.answered_at < message.stamp + record.lateness:
        return replace(message, is_acknowledged=True)
    return message


def judge_plain(messages: list[Message], counted: Counted, everyone: int) -> Iterator[str]:
    for number, stamps in counted.items():
        if set(stamps) != {number}:
            yield f"in-another-round: {number} has {stamps}"
    for one in messages:
        sensors = counted.get(one.stamp, {}).get(one.stamp, 0)
        if one.is_acknowledged and sensors != everyone:
            yield f"acknowledged-but-lost: {one}, has {sensors:x}"
        if sensors == everyone and not (one.is_acknowledged or one.is_in_doubt):
            yield f"refused-but-counted: {one}"


def judge_untimed(messages: list[Message], counted: Counted, everyone: int,
                  losses: list[Loss]) -> Iterator[str]:
    places: Counted = defaultdict(dict)
    for number, stamps in counted.items():
        for stamp, sensors in stamps.items():
            places[stamp][number] = sensors
    for one in messages:
        parts = places[one.stamp].values()
        if any(loss.site == one.site and one.stamp <= loss.at < one.answered_at for loss in losses):
            continue  # The manual assumes that no write is a retry of one that a retired gateway took.
        if sum(part.bit_count() for part in parts) != (sum(parts) & everyone).bit_count():
            yield f"counted-twice: {one}, in rounds {list(places[one.stamp])}"
        elif one.is_acknowledged and sum(parts) != everyone:
            yield f"acknowledged-but-lost: {one}"
        elif sum(parts) == everyone and not (one.is_acknowledged or one.is_in_doubt):
            yield f"refused-but-counted: {one}"


def judge_held(messages: list[Message], counted: Counted, everyone: int) -> Iterator[str]:
    """A value without success may or may not be held."""
    stamps = [one.stamp for one in messages]
    for number in sorted({*range(stamps[0], stamps[-1] + HOLD_ROUNDS + 1), *counted}):
        fresh = messages[bisect.bisect(stamps, number - HOLD_ROUNDS - 1):bisect.bisect(stamps, number)]
        has = counted.get(number, {})
        if fresh and fresh[-1].is_acknowledged:
            if has != {fresh[-1].stamp: everyone}:
                yield f"wrong-hold: round {number} has {has} for {fresh[-1]}"
        elif set(has) - {one.stamp for one in fresh}:
            yield f"wrong-hold: round {number} has the stale {has}"


def judge_polled(record: Record, device: str, counted: Counted) -> Iterator[str]:
    """A poll leaves in its reading's round or the next, and is answered within the timeout."""
    messages = record.messages[device]
    stamps = [one.stamp for one in messages]
    hold = HOLD_ROUNDS if "held" in device else 0
    for number, has in counted.items():
        for stamp in has:
            one, *later = messages[bisect.bisect_left(stamps, stamp):][:2]
            if one.refusal:
                yield f"refused-but-counted: {one}"
            if stamp > number + 2 + POLL_TIMEOUT_ROUNDS or (later and later[0].answered_at < number - hold):
                yield f"polled-at-another-time: round {number} has {one}, before {later}"
    if missed := [number for number in record.calm if number not in counted]:
        if hold or len(missed) > len(record.calm) / 2:
            yield f"not-polled: rounds {missed[0]} to {missed[-1]}"


def is_cut_short(row: Row, messages: list[Message]) -> bool:
    """A retirement can leave a part of a message. Among copies, the sums do not show which part."""
    kind = kind_of(row.device)
    return (kind.copies > 1 and row.readings < kind.sensors * kind.copies
            and set(row.extremes) <= set(values_of(row.round, kind.everyone))
            and any(one.stamp == row.round and one.is_in_doubt and not one.is_acknowledged
                    for one in messages))


def judge_device(record: Record, device: str, rows: list[Row]) -> Iterator[str]:
    messages = [as_owed(record, device, one) for one in record.messages[device]]
    stamps = {one.stamp for one in messages}
    counted: Counted = {}
    for row in rows:
        stamp, sensors = row.content() or (-1, 0)
        if stamp not in stamps:
            if not is_cut_short(row, messages):
                yield f"wrong-sums: {row}"
            continue
        others = counted.setdefault(row.round, {})
        if any(other & sensors for other in others.values()):
            yield f"counted-twice: {row}"
        others[stamp] = others.get(stamp, 0) | sensors
    everyone = kind_of(device).everyone
    if "bacnet" in device:
        yield from judge_polled(record, device, counted)
    elif "untimed" in device:
        yield from judge_untimed(messages, counted, everyone, record.losses)
    else:
        yield from (judge_held if "held" in device else judge_plain)(messages, counted, everyone)
