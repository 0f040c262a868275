"""One segment's side of the protocol, with no I/O: what to send next, and what each answer settles."""
import math
import secrets
from collections import deque
from dataclasses import dataclass
from typing import Optional, Sequence, Union

from . import messages
from .campus import Sensor, digest
from .errors import Malformed
from .messages import State, Welcome
from .rows import PackedRow, RowPacker
from .verdict import Verdict

MAX_FRAME_ROW_BYTES = 32_000
LAPSED_HELLO_GAP_S = 0.25
LEASE_DOUBT_S = 1.0

_STOP_VERDICTS = {State.RELEASED: Verdict.LATE, State.FENCED: Verdict.FENCED, State.RETIRED: Verdict.RETIRED,
                  State.NOT_ALLOWED: Verdict.NOT_ALLOWED, State.BEYOND_HORIZON: Verdict.BEYOND_HORIZON,
                  State.FORGOTTEN: Verdict.EXPIRED}


@dataclass(slots=True)
class Offer:
    """A segment's readings of one round."""
    round: int
    row: PackedRow
    outcome: Union[None, Verdict, list[Verdict]] = None  # One verdict for all, or one for each position.
    was_sent: bool = False


class Source:
    def __init__(self, sensors: Sequence[Sensor], packer: RowPacker) -> None:
        self.names = [sensor.name for sensor in sensors]
        self.packer = packer
        self.welcome: Optional[Welcome] = None  # The latest.
        self.stopped: Optional[State] = None
        self.is_leaving = False
        self._sensor_set = messages.encode_sensor_set(sensor.id for sensor in sensors)
        self._digest = digest(sensors)
        self._token = secrets.randbelow(2**63) + 1
        self._was_granted = False
        self._serial = 0
        self._hello_is_due = True
        self._hello_at_s = -math.inf
        self._answered_at_s = -math.inf
        self._awaits_welcome = True
        self._said_goodbye = False
        self._sent: deque[Offer] = deque()
        self._unsent: deque[Offer] = deque()
        self._offered_end = 0
        self._send_next = 0
        self._settled_below = 0
        self._credit_end = 0

    @property
    def unanswered_rounds(self) -> int:
        return len(self._sent) + len(self._unsent)

    @property
    def has_readings_in_flight(self) -> bool:
        return bool(self._sent)

    @property
    def expects_an_answer(self) -> bool:
        return self._awaits_welcome or self.unanswered_rounds > 0 or self._settled_below < self._send_next

    def submit(self, offer: Offer) -> None:
        """Rounds must increase."""
        if self.stopped is not None:
            offer.outcome = _STOP_VERDICTS[self.stopped]
        elif self.welcome and offer.round < self.welcome.frontier:
            self._settle(offer)
        else:
            self._unsent.append(offer)

    def pass_rounds_before(self, end: int) -> None:
        self._offered_end = max(self._offered_end, end)

    def on_new_connection(self) -> None:
        self._hello_is_due = self._awaits_welcome = True

    def on_welcome(self, welcome: Welcome, now_s: float) -> None:
        if welcome.serial != self._serial or self._hello_is_due:
            return
        if welcome.runs and sum(count for count, _ in welcome.runs) != len(self.names):
            raise Malformed("a Welcome's runs do not cover the source's sensors")
        self.welcome = welcome
        self._awaits_welcome, self._answered_at_s = False, now_s
        self._was_granted |= bool(welcome.runs)
        self._unsent.extendleft(reversed(self._sent))
        self._sent.clear()
        while welcome.runs and self._unsent and self._unsent[0].round < welcome.frontier:
            self._settle(self._unsent.popleft())
        self._send_next = self._settled_below = welcome.frontier
        self._credit_end = welcome.credit_end
        if welcome.state in _STOP_VERDICTS:
            self.stopped = welcome.state
            while self._unsent:
                self._unsent.popleft().outcome = _STOP_VERDICTS[welcome.state]

    def on_progress(self, saved_below: int, credit_end: int, now_s: float) -> None:
        if self._awaits_welcome:
            return
        self._credit_end = credit_end
        if saved_below > self._settled_below:
            self._settled_below, self._answered_at_s = saved_below, now_s
        while self._sent and self._sent[0].round < saved_below:
            self._settle(self._sent.popleft())

    def next_frame(self, now_s: float) -> Optional[bytes]:
        if self._hello_is_due:
            return self._hello(now_s)
        if self._awaits_welcome or self.stopped is not None or not self.welcome:
            return None
        if self.is_leaving and not self.unanswered_rounds:
            return None if self._said_goodbye else self._hello(now_s)
        if self._offered_end <= self._send_next:
            return None
        if self.welcome.state is State.LAPSED:
            return self._hello(now_s) if now_s >= self._hello_at_s + LAPSED_HELLO_GAP_S else None
        # The others have gone on while this source was idle, so its lease may have lapsed unannounced.
        is_behind = self._credit_end > self._settled_below + self.welcome.window
        if is_behind and not self._sent and now_s > self._answered_at_s + LEASE_DOUBT_S:
            return self._hello(now_s)

        gap_end = self._unsent[0].round if self._unsent else self._offered_end
        if gap_end - self._send_next > self.welcome.window:
            return None if self._sent else self._hello(now_s)
        first = self._send_next
        end = min(self._credit_end, self._settled_below + self.welcome.window,
                  first + messages.MAX_ROUNDS_PER_FRAME)
        if end <= first:
            return None
        if gap_end > first:
            self._send_next = min(end, gap_end)
            return messages.encode_skipped_rounds(self.welcome.generation, first, self._send_next - first)
        return messages.encode_readings(self.welcome.generation, first, self._take_rows(end))

    def _take_rows(self, end: int) -> list[PackedRow]:
        """Consecutive rounds, from the next one up to `end` or a gap."""
        end = min(end, self._send_next + max(1, MAX_FRAME_ROW_BYTES // self.packer.row_bytes))
        rows = []
        while self._send_next < end and self._unsent and self._unsent[0].round == self._send_next:
            offer = self._unsent.popleft()
            offer.was_sent = True
            rows.append(offer.row)
            self._sent.append(offer)
            self._send_next += 1
        return rows

    def _hello(self, now_s: float) -> bytes:
        self._serial += 1
        self._hello_is_due, self._awaits_welcome, self._hello_at_s = False, True, now_s
        unanswered = self._sent or self._unsent
        self._said_goodbye = self.is_leaving and not unanswered
        offered = range(unanswered[0].round if unanswered else self._offered_end, self._offered_end)
        return messages.encode_hello(self._serial, self._token, self._was_granted, self._said_goodbye,
                                     self._sensor_set, self._digest, offered)

    def _settle(self, offer: Offer) -> None:
        assert self.welcome
        if any(offer.round in late for late in self.welcome.late):
            offer.outcome = Verdict.LATE
            return
        # Whatever the frontier says, a reading that never left cannot have been counted.
        own = Verdict.SAVED if offer.was_sent else Verdict.LATE
        runs = self.welcome.runs
        if all(start <= offer.round for _, start in runs):
            offer.outcome = own
        else:
            offer.outcome = [own if start <= offer.round else Verdict.ALREADY_REPORTED
                             for count, start in runs for _ in range(count)]
