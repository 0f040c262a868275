"""What writers sent to a journal and heard from it, and what the journal must therefore hold."""
import time
import zlib
from itertools import count
from typing import NamedTuple


class Record(NamedTuple):
    place: int
    id: int
    crc: int


class Sent(NamedTuple):
    at: float
    size: int


class Acknowledged(NamedTuple):
    at: float
    id: int
    place: int


def crc_of(id: int, size: int) -> int:
    word = f"{id} ".encode()
    return zlib.crc32((word * (size // len(word) + 1))[:size])


class Witness:
    """Any thread may call it."""

    def __init__(self) -> None:
        self.ids = count()
        self.sent: dict[int, Sent] = {}
        self.acknowledged: list[Acknowledged] = []

    def send(self, size: int) -> int:
        id = next(self.ids)
        self.sent[id] = Sent(time.monotonic(), size)
        return id

    def acknowledge(self, id: int, place: int) -> None:
        self.acknowledged.append(Acknowledged(time.monotonic(), id, place))

    def has_intake_since(self, moment: float) -> bool:
        return bool(self.acknowledged) and self.sent[self.acknowledged[-1].id].at > moment

    def longest_pause_since(self, moment: float) -> float:
        times = sorted([moment, *(one.at for one in self.acknowledged if one.at > moment), time.monotonic()])
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def judge(self, records: list[Record], read_at: float) -> None:
        places = {record.id: record.place for record in records}
        assert len(places) == len(records), "a record is there twice"
        acknowledged = {one.id: one for one in self.acknowledged if one.at < read_at}
        for one in acknowledged.values():
            assert places.get(one.id) == one.place, f"{one} is missing or has moved"
        latest_sending = 0.0
        for record in records:
            sent = self.sent[record.id]
            assert record.crc == crc_of(record.id, sent.size), f"{record} is not what was sent"
            if record.id in acknowledged:
                assert acknowledged[record.id].at >= latest_sending, f"{record} follows a later one"
            latest_sending = max(latest_sending, sent.at)
