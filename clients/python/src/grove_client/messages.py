"""The messages between a source and a relay: docs/protocol.md#sources."""
from dataclasses import dataclass
from enum import IntEnum
from typing import Iterable, Sequence

from .encoding import Cursor, encode_numbers
from .errors import Malformed
from .rows import PackedRow

PROTOCOL_VERSION = 1
MAX_ROUNDS_PER_FRAME = 1024
HORIZON_ROUNDS = 1 << 24

PING, RECEIVED, PADDING, HELLO, WELCOME, READINGS, PROGRESS, NO_ROUTE = range(8)


class State(IntEnum):
    ACTIVE = 0
    LAPSED = 1
    RELEASED = 2
    FENCED = 3
    RETIRED = 4
    NOT_ALLOWED = 5
    BEYOND_HORIZON = 6
    FORGOTTEN = 7


@dataclass(frozen=True)
class Welcome:
    serial: int
    generation: int
    window: int
    credit_end: int
    state: State
    frontier: int
    late: list[range]
    runs: list[tuple[int, int]]  # So many sensors, whose lease starts at this round.
    origin_us: int
    period_us: int
    present_round: int
    home: int


def read_welcome(cursor: Cursor) -> Welcome:
    serial, generation, window, credit_end, state, frontier = (cursor.number() for _ in range(6))
    if state > max(State):
        raise Malformed(f"a Welcome has the unknown state {state}")
    late = cursor.list_of(cursor.rounds)
    runs = cursor.list_of(lambda: [cursor.number() for _ in range(4)])
    _incarnation, origin_us, period_us, present_round, home = (cursor.number() for _ in range(5))
    return Welcome(serial, generation, window, credit_end, State(state), frontier, late,
                   [(count, start) for count, _, _, start in runs], origin_us, period_us, present_round, home)


def _runs(increasing: Iterable[int]) -> list[tuple[int, int]]:
    """Consecutive numbers as (distance from the run before, length)."""
    runs: list[tuple[int, int]] = []
    end = 0
    for number in increasing:
        if runs and number == end:
            runs[-1] = (runs[-1][0], runs[-1][1] + 1)
        else:
            runs.append((number - end, 1))
        end = number + 1
    return runs


def encode_sensor_set(ids: Iterable[int]) -> bytes:
    runs = _runs(ids)
    return encode_numbers(len(runs), *(number for run in runs for number in run))


def encode_hello(serial: int, token: int, resuming: bool, goodbye: bool, sensor_set: bytes, digest: int,
                 offered: range) -> bytes:
    return (encode_numbers(HELLO, PROTOCOL_VERSION, serial, token, resuming, goodbye) + sensor_set
            + encode_numbers(digest, offered.start, len(offered)))


def encode_skipped_rounds(generation: int, first_round: int, count: int) -> bytes:
    return encode_numbers(READINGS, generation, first_round, count, 0)


def encode_readings(generation: int, first_round: int, rows: Sequence[PackedRow]) -> bytes:
    count = len(rows)
    skipped = sorted(position * count + offset for offset, row in enumerate(rows) for position in row.gaps)
    runs = _runs(skipped)
    skips = (number for distance, length in runs
             for number in ((2 * distance,) if length == 1 else (2 * distance + 1, length)))
    return (encode_numbers(READINGS, generation, first_round, count, len(runs), *skips)
            + b"".join([row.bits for row in rows]))
