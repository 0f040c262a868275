"""Sends rounds of readings for a fixed list of sensors, and gives a verdict for each."""
import atexit
import contextlib
import math
import operator
import os
import time
import unicodedata
from datetime import datetime
from types import TracebackType
from typing import Iterable, Iterator, Mapping, Optional, Union

from . import _native, unclaimed
from .deployment import Deployment, PathLike
from .errors import GroveError, Unavailable
from .receipt import Receipt, wait_for
from .values import Value, Values, by_labels, parse_row
from .verdict import VERDICT_BY_CODE, Verdict

Time = Union[datetime, float, None]

MAX_AHEAD_S = 60
MAX_ROUND = 2**62  # Far beyond any horizon.
MAX_TOKEN = 2**63
GIVE_BACK_S = 5
SEARCH_S = 30  # A search for an earlier lease hears no signal, so it begins again after this long.
_STOP_REASONS = {"": "released", Verdict.EXPIRED.value: "forgotten"}
# Binding senders that failed to attach and whose threads still say goodbye, by _attempt_of().
_LEAVING: dict[object, "Sender"] = {}


class Sender:
    """Takes over its sensors from any earlier source. One thread may send, and any may wait on receipts."""

    def __init__(self, deployment: Union[Deployment, PathLike], sensors: Iterable[str], *,
                 attach_timeout_s: Optional[float] = 30, max_buffer_bytes: int = 64 << 20,
                 binding: bool = False, token: Optional[int] = None, token_was_granted: bool = False,
                 replay: bool = False) -> None:
        """Returns once the collector has granted every sensor. Each segment gets a share of the buffer.

        Rounds wait for a `binding` sender however long it is away, and nothing fences it. A sender with the
        `token` of an earlier one carries on as that one. The rounds of a `replay` become final even ahead of
        the clock, so live readings are late until the clock has passed them.
        """
        deployment = deployment if isinstance(deployment, Deployment) else Deployment(deployment)
        self.sensors = tuple(sensors)
        self._names = frozenset(self.sensors)
        self._by_normal_form = {_normal_form(name): name for name in self.sensors}
        self._check_sensors(deployment, may_be_removed=token is not None and (binding or token_was_granted))
        if token is not None and not 0 < token <= MAX_TOKEN:
            raise GroveError("a token is a whole number from 1 to 2**63")
        self._is_closed = self._is_live = False
        self._is_binding = binding
        self._first_open_round: Optional[int] = None
        self._note: Optional[unclaimed.Note] = None
        deadline = time.monotonic() + (math.inf if attach_timeout_s is None else attach_timeout_s)
        self._is_restart = token_was_granted
        attempt = _attempt_of(deployment, self.sensors)
        # Retries through a long outage would otherwise leave a thread each.
        if binding and (earlier := _LEAVING.get(attempt)):
            if debt := earlier._give_back(attempt, attach_timeout_s):
                raise Unavailable(f"an earlier sender of these sensors did not attach. {debt}")
        if token is not None:
            unclaimed.forget(deployment.directory, token)
        with contextlib.ExitStack() as goodbyes:
            for note in unclaimed.left_behind(deployment.directory, self.sensors):
                goodbyes.enter_context(_ending_leases(deployment, note, deadline))
            self._native = _start(deployment, self.sensors, int(max_buffer_bytes), binding, token or 0,
                                  token_was_granted, deadline, replay)
            atexit.register(self.abandon)  # The thread must end before the libraries that it uses do.
            try:
                if binding and token is None:
                    self._note = unclaimed.write(deployment.directory, self.token,
                                                 _by_segment(deployment, self.sensors))
                self._attach(attach_timeout_s)
                if self._note:
                    self._note.remove()
            except BaseException as error:
                # Nobody would come back for the segments that were granted, and nothing is acknowledged.
                is_refused = isinstance(error, GroveError) and not isinstance(error, Unavailable)
                if binding and (token is None or (is_refused and not token_was_granted)):
                    if (debt := self._give_back(attempt, GIVE_BACK_S)) and isinstance(error, GroveError):
                        error.args = (f"{error}. {debt}",)
                else:
                    self.abandon()
                raise

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, kind: Optional[type[BaseException]], error: Optional[BaseException],
                 traceback: Optional[TracebackType]) -> None:
        if kind or self._is_closed:
            self.abandon()
        else:
            self.close()

    @property
    def token(self) -> int:
        """With it, a later sender of the same sensors carries on as this one."""
        return self._native.token

    @property
    def first_open_round(self) -> Optional[int]:
        """For a binding sender: it may acknowledge new readings only from this round on.

        That is 2**62 once an edit has changed its sensors or one of its segments has stopped.
        """
        if self._is_binding and not self._is_closed:
            self._first_open_round = self._native.first_open_round()
        return self._first_open_round

    @property
    def stopped(self) -> dict[str, str]:
        """The segments that can send no more, each with its reason, such as "fenced" or "retired"."""
        return {segment.name: _stop_reason(segment) for segment in self._native.segments() if segment.stopped}

    @property
    def relays(self) -> dict[str, Optional[str]]:
        """The relay that each segment is connected to now."""
        return {segment.name: segment.relay for segment in self._native.segments()}

    def round_at(self, when: Time = None) -> int:
        """The round of a datetime or of Unix seconds; by default, of now."""
        if not self._is_live and not self._is_closed:
            self._native.set_live()
            self._is_live = True
        return (round(_unix_seconds(when) * 1e6) - self._origin_us) // self._period_us

    def send(self, round_number: int, values: Values, *, block: bool = True) -> Receipt:
        """Sends a whole round: values by sensor name, or in the order of `sensors`. Rounds must increase.

        A full buffer makes it wait, or with `block=False` refuses the readings as overloaded.
        """
        round_number = operator.index(round_number)
        return self._submit(round_number, values, Verdict.LATE if round_number < 0 else None, block)

    def send_at(self, when: Time, values: Values) -> Receipt:
        """Sends live readings, taken at `when` or, for None, now. It never waits."""
        # A wrong clock must not carry the sender past the rounds still to come.
        if _unix_seconds(when) > time.time() + MAX_AHEAD_S:
            return self._submit(self.round_at(when), values, Verdict.BEYOND_HORIZON, block=False)
        return self.send(self.round_at(when), values, block=False)

    def skip_to(self, round_number: int) -> None:
        """Says that nothing more comes before this round, so that those rounds can become final."""
        if not self._native.skip_to(max(0, min(operator.index(round_number), MAX_ROUND))):
            raise GroveError(f"round {round_number} is beyond the horizon")

    def flush(self, timeout_s: Optional[float] = None) -> None:
        """Waits until every reading has its verdict."""
        if not wait_for(self._native, lambda standing: not standing.unanswered_receipts, timeout_s):
            raise TimeoutError("some readings still have no verdict")

    def close(self, timeout_s: Optional[float] = None) -> None:
        """Waits for every verdict, then says goodbye, which gives up its sensors."""
        try:
            self._native.say_goodbye()
            if not wait_for(self._native, lambda standing: standing.stopped, timeout_s):
                raise TimeoutError("the collector has not confirmed the goodbye")
        finally:
            self.abandon()

    def abandon(self) -> None:
        """Stops at once, with no goodbye: rounds wait for a successor."""
        self._is_closed = True
        self._native.stop()
        if self._note:
            self._note.leave()
        atexit.unregister(self.abandon)

    def _check_sensors(self, deployment: Deployment, may_be_removed: bool) -> None:
        if not self.sensors or len(self._by_normal_form) != len(self.sensors):
            raise GroveError("a sender needs at least one sensor, and each only once")
        unknown = [name for name in self.sensors if name not in deployment.sensors]
        if unknown and not may_be_removed:
            known = set(map(_normal_form, deployment.sensors))
            if unknown := [name for name in unknown if _normal_form(name) not in known]:
                raise GroveError(f"the campus in {deployment.directory} has no sensor {unknown[0]!r}")

    def _attach(self, timeout_s: Optional[float]) -> None:
        wait_for(self._native, lambda standing: standing.answered, timeout_s)
        segments = self._native.segments()
        # A restart whose leases have all ended can still hear the verdicts of its stored rows.
        if any(not one.is_left_out or (self._is_restart and one.knows_verdicts) for one in segments):
            segments = [segment for segment in segments if not segment.is_left_out]
        held = "a gateway or a binding sender holds its sensors"
        for segment in segments:
            if segment.stopped:
                causes = {"held": held, "fenced": "a newer source has its sensors",
                          "forgotten": "the collector no longer knows the token"}
                cause = causes.get(reason := _stop_reason(segment), (
                    "the token's lease has ended, or its key or campus.numbered is not that of the running "
                    "campus, so copy them afresh"))
                raise GroveError(f"segment {segment.name!r} was refused ({reason}): {cause}")
        for segment in segments:
            if not segment.attached:
                cause = held if segment.held else segment.problem or "the collector has not answered"
                raise Unavailable(f"segment {segment.name!r} did not attach in {timeout_s} s: {cause}")
        self._origin_us: int = self._native.start_us(0)
        self._period_us: int = self._native.start_us(1) - self._origin_us
        self._first_open_round = self._native.first_open_round() if self._is_binding else None

    def _give_back(self, attempt: object, timeout_s: Optional[float]) -> str:
        """Says goodbye. If that takes longer it goes on in the background, and the result says so."""
        _LEAVING[attempt] = self
        with contextlib.suppress(GroveError):  # Its thread has ended.
            self._native.say_goodbye()
            wait_for(self._native, lambda standing: standing.stopped, timeout_s)
            if owed := [repr(segment.name) for segment in self._native.segments() if not segment.stopped]:
                heir = "start a sender of these sensors here again, " if self._note else ""
                return (f"It may still hold {', '.join(owed)}, and gives that back once the collector is in "
                        f"reach. If this process ends first, {heir}use `grove retire`, or close a binding "
                        f"sender of each such segment with the token {self.token}")
            if self._note:
                self._note.remove()
        _LEAVING.pop(attempt, None)
        self.abandon()
        return ""

    def _in_order(self, values: Mapping[str, Value]) -> tuple[list[Value], dict[str, Verdict]]:
        """A value for each of `sensors`, and the verdicts of the names that have no place among them."""
        strays = {}
        if not self._names.issuperset(values):
            values = dict(values)
            for name in [name for name in values if name not in self._names]:
                own_form = self._by_normal_form.get(_normal_form(name))
                if own_form is None or own_form in values:
                    strays[name] = Verdict.UNKNOWN_SENSOR if own_form is None else Verdict.DUPLICATE
                else:
                    values[own_form] = values[name]
        return list(map(values.get, self.sensors)), strays

    def _submit(self, round_number: int, values: Values, refusal: Optional[Verdict], block: bool) -> Receipt:
        values = by_labels(values)
        ordered, strays = self._in_order(values) if isinstance(values, Mapping) else (values, {})
        row = parse_row(self._native, len(self.sensors), ordered)
        if refusal:
            self._native.refuse(row, VERDICT_BY_CODE.index(refusal))
        else:
            if block and not self._native.has_room(row):
                wait_for(self._native, lambda _: self._native.has_room(row), None)
            self._native.send(min(round_number, MAX_ROUND), row)
        return Receipt(round_number, self._native, row, self.sensors, strays)


def _start(deployment: Deployment, sensors: tuple[str, ...], max_buffer_bytes: int, binding: bool, token: int,
           token_was_granted: bool, deadline: float, replay: bool = False) -> _native.Sender:
    while True:
        try:
            return _native.Sender(
                os.fsencode(deployment.directory), sensors, max_buffer_bytes, binding, token,
                token_was_granted, float(min(deadline - time.monotonic(), SEARCH_S)), replay)
        except Unavailable:
            if time.monotonic() >= deadline:
                raise


@contextlib.contextmanager
def _ending_leases(deployment: Deployment, note: unclaimed.Note, deadline: float) -> Iterator[None]:
    """Says the goodbye of a sender that has gone. That goes on while the new one attaches."""
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(note.leave)
        natives = []
        patience = min(deadline, time.monotonic() + SEARCH_S)
        # A segment that has lost a sensor fails if it has no lease, which must not hold up the others.
        known = set(map(_normal_form, deployment.sensors))
        intact: list[str] = []
        groups = []
        for sensors in note.segments:
            if known.issuperset(map(_normal_form, sensors)):
                intact += sensors
            else:
                groups.append(sensors)
        groups = [intact, *groups] if intact else groups
        for sensors in groups:
            with contextlib.suppress(GroveError):
                natives.append(_start(deployment, tuple(sensors), 1, True, note.token, True, patience))
                cleanup.callback(natives[-1].stop)
                natives[-1].say_goodbye()
        patience = time.monotonic() + min((deadline - time.monotonic()) / 2, SEARCH_S)
        for native in natives:
            with contextlib.suppress(GroveError):
                wait_for(native, lambda standing: standing.stopped, max(0, patience - time.monotonic()))
        try:
            yield
        finally:
            if len(natives) == len(groups) and all(
                    segment.stopped and _stop_reason(segment) != "not_allowed"
                    for native in natives for segment in native.segments()):
                with contextlib.suppress(GroveError):
                    note.remove()


def _by_segment(deployment: Deployment, sensors: tuple[str, ...]) -> list[list[str]]:
    segment_of = {_normal_form(name): sensor.segment for name, sensor in deployment.sensors.items()}
    groups: dict[object, list[str]] = {}
    for name in sensors:
        groups.setdefault(segment_of.get(_normal_form(name)), []).append(name)
    return list(groups.values())


def _attempt_of(deployment: Deployment, sensors: tuple[str, ...]) -> object:
    """Equal for retries that stand the same chance. Fresh files may have other keys or addresses."""
    directory = deployment.directory.resolve()
    files = directory / "campus.numbered", directory / "deployment.json"
    return os.getpid(), directory, sensors, *(file.stat().st_mtime_ns for file in files if file.exists())


def _stop_reason(segment: _native.SegmentStatus) -> str:
    return _STOP_REASONS.get(segment.stop_reason, segment.stop_reason.removeprefix("refused:"))


def _normal_form(name: object) -> object:
    return unicodedata.normalize("NFC", name) if isinstance(name, str) else name


def _unix_seconds(when: Time) -> float:
    if when is None:
        return time.time()
    # pandas' own method takes a time with no zone for UTC.
    return datetime.timestamp(when) if isinstance(when, datetime) else when
