"""Holds one sender's final rows against its verdicts. Several of its runs may have offered a round."""
from collections import defaultdict
from typing import Iterator

from tellings import NEVER, Message, Record, Row, kind_of


def is_undone(record: Record, message: Message) -> bool:
    """A restore loses what was saved after its backup began."""
    return any(one.backup_at <= message.answered_at and message.sent_at <= one.at for one in record.restores)


def is_reopened(record: Record, row: Row) -> bool:
    """Whether a restore may have dropped this round's readings, or its skips."""
    saved_at = [one.answered_at for one in record.messages.get(row.device, [])
                if one.stamp == row.round and one.saved]
    return any(one.final_below <= row.round <= one.at and one.backup_at <= min(saved_at, default=NEVER)
               for one in record.restores)


def judge_round(record: Record, offers: list[Message], counted: int) -> Iterator[str]:
    saved = unrefused = 0
    for one in offers:
        unrefused |= ~one.refused
        if is_undone(record, one):
            continue
        if one.saved & saved:
            yield f"saved-twice: {offers}"
        if one.saved & ~counted:
            yield f"saved-but-lost: {one}, has {counted:x}"
        saved |= one.saved
    if counted & ~unrefused:
        yield f"refused-but-counted: {offers}"


def judge_sender(record: Record, device: str, rows: list[Row]) -> Iterator[str]:
    everyone = kind_of(device).everyone
    counted: dict[int, int] = defaultdict(int)
    for row in rows:
        stamp, sensors = row.content() or (-1, 0)
        if stamp != row.round:
            yield f"wrong-sums: {row}"
        if counted[row.round] & sensors:
            yield f"counted-twice: {row}"
        counted[row.round] |= sensors
    offers = defaultdict(list)
    for one in record.messages[device]:
        offers[one.stamp].append(one)
        if one.is_acknowledged and counted[one.stamp] != everyone and not is_undone(record, one):
            yield f"acknowledged-but-lost: {one}"
    for stamp in sorted({*offers, *counted}):
        yield from judge_round(record, offers[stamp], counted[stamp])
    if unsaved := [stamp for stamp in record.calm if all(one.saved != everyone for one in offers[stamp])]:
        yield f"not-saved: the calm rounds {unsaved[0]} to {unsaved[-1]}"
