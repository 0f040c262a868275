"""What devices, readers and the operator were told. Times are in rounds.

A device's sensors are a series. Each value has a level, which spreads it over the bands, then its message's
stamp, and a low bit of its sensor's own. So a row's sums show exactly which readings it holds.
"""
from dataclasses import dataclass, field
from typing import NamedTuple, Optional

ROUND_MS = 100
HOLD_ROUNDS = 30
POLL_TIMEOUT_ROUNDS = 10
STAMP_SHIFT, LEVEL_SHIFT, LEVELS = 24, 44, 16
LASTING_EDGE = LEVELS // 2 << LEVEL_SHIFT  # No edit of the bands removes it.
TENANT = "0"  # The shade that the limited tokens may read.
TOP = 20  # Rows of a ranking. Many devices tie, so a few would show little.
NEVER = float("inf")


class Kind(NamedTuple):
    sensors: int = 24
    copies: int = 1  # Of each sensor, for load.

    @property
    def everyone(self) -> int:
        return (1 << self.sensors) - 1


SENDERS = ["d1-command", "d1-library", "d2-binding"]  # They use no gateway.
KINDS = {**dict.fromkeys(["punctual", "logger", "held", "lateheld", "untimed", "mover", "mqtt", "mqttheld"],
                         Kind()), "bulk": Kind(copies=40), "bacnet": Kind(6), "bacnetheld": Kind(1)}


def kind_of(device: str) -> Kind:
    return Kind() if device in SENDERS else KINDS[device.partition("-")[2]]


def values_of(stamp: int, sensors: int) -> list[int]:
    return [(stamp + bit * 5) % LEVELS << LEVEL_SHIFT | stamp << STAMP_SHIFT | 1 << bit
            for bit in range(sensors.bit_length()) if sensors >> bit & 1]


@dataclass
class Message:
    stamp: int  # The round in which it was made.
    is_acknowledged: bool = False
    is_in_doubt: bool = False  # An attempt had no answer, or a 503.
    answered_at: float = NEVER  # For a BACnet device: when its objects had these values.
    refusal: str = ""  # For a BACnet device: why they must not count.
    site: str = ""  # Whose gateway it was for. For a mover, the first that acknowledged it.
    sent_at: float = NEVER  # Only senders note this and the verdicts, which have a bit for each sensor.
    saved: int = 0
    refused: int = 0


class Row(NamedTuple):
    round: int
    device: str
    shade: str
    readings: int
    total: int
    squares: int
    extremes: tuple[int, int]
    edges: tuple[int, ...]
    bands: tuple[int, ...]
    end: int  # The round after its last.

    def content(self) -> Optional[tuple[int, int]]:
        """The stamp and the sensors, if some readings of one message give this row."""
        kind = kind_of(self.device)
        total = self.total // kind.copies % (1 << LEVEL_SHIFT)
        stamp, sensors = (total >> STAMP_SHIFT) * kind.copies // self.readings, total & kind.everyone
        values = values_of(stamp, sensors)
        sums = [kind.copies * sum(value**power for value in values) for power in range(3)]
        return (stamp, sensors) if sums == [self.readings, self.total, self.squares] else None


class Page(NamedTuple):
    """All rows of some rounds."""
    rounds: range
    rows: list[Row]


class Dropped(NamedTuple):
    """What a stream told its reader to drop after a restore."""
    kind: str
    page: Page
    ends: dict[tuple[str, str], int]  # How far it had come in each series, empty rows included.


@dataclass
class Loss:
    """Of every copy of a gateway's journal, which the operator then retires."""
    site: str
    at: float
    final_below: int
    replaced_at: float = NEVER


class Restore(NamedTuple):
    backup_at: float  # When the backup began.
    final_below: int  # Before that.
    at: float


class Absence(NamedTuple):
    """Of one machine, while nothing else that a device needs had a fault."""
    what: str
    device: str
    at: float
    end: float


class Ranking(NamedTuple):
    by: str
    is_lowest: bool
    rows: list[Row]
    candidates: list[Row]  # The same query's rows without `top`.


class Access(NamedTuple):
    token: str  # "valid", "revoked" or "suspended", by the commands that had returned.
    status: int
    at: float


@dataclass
class Record:
    lateness: float
    messages: dict[str, list[Message]] = field(default_factory=dict)  # By device.
    pages: list[Page] = field(default_factory=list)  # Final rounds, as read in the run.
    sightings: set[Row] = field(default_factory=set)  # Provisional rows.
    finals: list[list[Row]] = field(default_factory=list)  # Of each replica, at the end.
    windows: list[list[Row]] = field(default_factory=list)  # The same rounds, in windows of several lengths.
    complete: set[Row] = field(default_factory=set)  # Provisional rows that were said not to change.
    tenant_pages: list[Page] = field(default_factory=list)  # Final rounds, as read with a limited token.
    tenant_totals: list[Page] = field(default_factory=list)  # Likewise, over all series and rounds.
    # By device, for each edit of its shades: the first round, and whether the tenant then has a sensor of it.
    lettings: dict[str, list[tuple[int, bool]]] = field(default_factory=dict)
    mixed: set[range] = field(default_factory=set)  # Rounds that the tenant was refused.
    tenant_words: set[str] = field(default_factory=set)  # Of its other answers.
    accesses: list[Access] = field(default_factory=list)
    edges: list[tuple[int, ...]] = field(default_factory=lambda: [(LASTING_EDGE,)])  # As edits gave them.
    absences: list[Absence] = field(default_factory=list)
    streams: dict[str, list[Row]] = field(default_factory=dict)  # "final" and "complete", as they came.
    dropped: list[Dropped] = field(default_factory=list)
    rankings: list[Ranking] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    calm: range = range(0)  # Rounds well after the last fault.
    troubles: list[str] = field(default_factory=list)  # Stalls and crashes.
    progress: list[tuple[int, int]] = field(default_factory=list)  # Restores so far, and `final_below`.
