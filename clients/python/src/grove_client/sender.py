"""Sends rounds of readings for a fixed list of sensors, and gives a verdict for each."""
import operator
import time
from datetime import datetime
from types import TracebackType
from typing import Iterable, Mapping, Optional, Sequence, Union

from .campus import Segment, Sensor
from .deployment import Deployment, PathLike
from .errors import GroveError, Unavailable
from .messages import HORIZON_ROUNDS, State, Welcome
from .network_thread import NetworkThread
from .receipt import Receipt
from .rows import RowPacker
from .source import Offer, Source
from .uplink import Uplink
from .values import Value
from .verdict import Verdict

Values = Union[Mapping[str, Value], Sequence[Value]]
Time = Union[datetime, float, None]

MAX_AHEAD_S = 60
OFFER_OVERHEAD_BYTES = 300


class Sender:
    """Takes over its sensors from any earlier source. One thread may send, and any may wait on receipts."""

    def __init__(self, deployment: Union[Deployment, PathLike], sensors: Iterable[str], *,
                 attach_timeout_s: Optional[float] = 30, max_buffer_bytes: int = 64 << 20) -> None:
        """Returns once the collector has granted every sensor. Each segment gets a share of the buffer."""
        deployment = deployment if isinstance(deployment, Deployment) else Deployment(deployment)
        self.sensors = tuple(sensors)
        self._columns = {name: column for column, name in enumerate(self.sensors)}
        self._sources: list[tuple[Source, list[int]]] = []
        self._segments: dict[str, Uplink] = {}
        self._next_round = 0
        self._network = NetworkThread()
        try:
            self._add_sources(deployment)
            round_bytes = sum(source.packer.row_bytes + OFFER_OVERHEAD_BYTES for source, _ in self._sources)
            self._max_unanswered_rounds = max(1, max_buffer_bytes // round_bytes)
            self._network.start()
            self._clock = self._attach(attach_timeout_s)
        except BaseException:
            self._network.stop()
            raise

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, kind: Optional[type[BaseException]], error: Optional[BaseException],
                 traceback: Optional[TracebackType]) -> None:
        if kind or self._network.is_closed:
            self.abandon()
        else:
            self.close()

    @property
    def stopped(self) -> dict[str, str]:
        """The segments that can send no more, each with its reason, such as "fenced" or "retired"."""
        return {name: uplink.source.stopped.name.lower() for name, uplink in self._segments.items()
                if uplink.source.stopped is not None}

    @property
    def relays(self) -> dict[str, Optional[str]]:
        """The relay that each segment is connected to now."""
        with self._network.changed:
            return {name: uplink.relay_name for name, uplink in self._segments.items()}

    def round_at(self, when: Time = None) -> int:
        """The round of a datetime or of Unix seconds; by default, of now."""
        return (round(_unix_seconds(when) * 1e6) - self._clock.origin_us) // self._clock.period_us

    def send(self, round_number: int, values: Values, *, block: bool = True) -> Receipt:
        """Sends a whole round: values by sensor name, or in the order of `sensors`. Rounds must increase.

        A full buffer makes it wait, or with `block=False` refuses the readings as overloaded.
        """
        round_number = operator.index(round_number)
        refusal = None
        if round_number < self._next_round:
            refusal = Verdict.LATE
        elif self._is_beyond_horizon(round_number):
            refusal = Verdict.BEYOND_HORIZON
        return self._submit(round_number, values, refusal, block)

    def send_at(self, when: Time, values: Values) -> Receipt:
        """Sends live readings, taken at `when` or, for None, now. It never waits."""
        # A wrong clock must not carry the sender past the rounds still to come.
        if _unix_seconds(when) > time.time() + MAX_AHEAD_S:
            return self._submit(self.round_at(when), values, Verdict.BEYOND_HORIZON, block=False)
        return self.send(self.round_at(when), values, block=False)

    def skip_to(self, round_number: int) -> None:
        """Says that nothing more comes before this round, so that those rounds can become final."""
        if self._is_beyond_horizon(operator.index(round_number)):
            raise GroveError(f"round {round_number} is beyond the horizon")
        with self._network.changed:
            self._pass_rounds_before(round_number)

    def flush(self, timeout_s: Optional[float] = None) -> None:
        """Waits until every reading has its verdict."""
        if not self._network.wait(lambda: not any(source.unanswered_rounds for source, _ in self._sources),
                                  timeout_s):
            raise TimeoutError("some readings still have no verdict")

    def close(self, timeout_s: Optional[float] = None) -> None:
        """Waits for every verdict, then says goodbye, so that no round waits for these sensors."""
        try:
            with self._network.changed:
                for source, _ in self._sources:
                    source.is_leaving = True
            self._network.wake()
            if not self._network.wait(lambda: len(self.stopped) == len(self._segments), timeout_s):
                raise TimeoutError("the collector has not confirmed the goodbye")
        finally:
            self.abandon()

    def abandon(self) -> None:
        """Stops at once, with no goodbye: rounds wait the campus's grace for a successor."""
        self._network.stop()

    def _add_sources(self, deployment: Deployment) -> None:
        if not self.sensors or len(self._columns) != len(self.sensors):
            raise GroveError("a sender needs at least one sensor, and each only once")
        if unknown := [name for name in self.sensors if name not in deployment.sensors]:
            raise GroveError(f"the campus in {deployment.directory} has no sensor {unknown[0]!r}")
        by_segment: dict[Segment, list[Sensor]] = {}
        for sensor in sorted(deployment.sensors[name] for name in self.sensors):
            by_segment.setdefault(sensor.segment, []).append(sensor)
        for segment, members in by_segment.items():
            source = Source(members, RowPacker([sensor.metric for sensor in members]))
            self._sources.append((source, [self._columns[name] for name in source.names]))
            self._segments[segment.name] = Uplink(source, *deployment.network(segment), segment.mbps,
                                                  self._network.selector, self._network.wake)
        self._network.uplinks = list(self._segments.values())

    def _attach(self, timeout_s: Optional[float]) -> Welcome:
        self._network.wait(lambda: all(source.welcome for source, _ in self._sources), timeout_s)
        for name, uplink in self._segments.items():
            if not uplink.source.welcome:
                raise Unavailable(f"segment {name!r} did not attach in {timeout_s} s: {uplink.problem}")
            if uplink.source.stopped in (State.NOT_ALLOWED, State.RETIRED):
                raise GroveError(f"segment {name!r} was refused ({self.stopped[name]}): its key or "
                                 "campus.numbered is not that of the running campus, so copy them afresh")
        return next(source.welcome for source, _ in self._sources if source.welcome)

    def _is_beyond_horizon(self, round_number: int) -> bool:
        # The collector measures from its own present, which is never less than these.
        if round_number <= self._clock.present_round + HORIZON_ROUNDS:
            return False
        welcomes = [source.welcome for source, _ in self._sources if source.welcome]
        present = max(self.round_at(), self._next_round, *(welcome.present_round for welcome in welcomes))
        return round_number > present + HORIZON_ROUNDS

    def _in_order(self, values: Values) -> tuple[Sequence[Value], list[str]]:
        """A value for each of `sensors`, and the names that are not among them."""
        if isinstance(values, Mapping):
            unknown = [] if values.keys() <= self._columns.keys() else [
                name for name in values if name not in self._columns]
            return list(map(values.get, self.sensors)), unknown
        if isinstance(values, (str, bytes)) or len(values) != len(self.sensors):
            raise GroveError(f"give a mapping by sensor, or a sequence of {len(self.sensors)} values")
        return values, []

    def _submit(self, round_number: int, values: Values, refusal: Optional[Verdict], block: bool) -> Receipt:
        ordered, unknown = self._in_order(values)
        offers = []
        for source, columns in self._sources:
            row = source.packer.pack(list(map(ordered.__getitem__, columns)))
            if len(row.gaps) < len(columns):
                offers.append((source, Offer(round_number, row, refusal)))
            elif any(row.gaps.values()):  # Nothing is left to send, and so nothing to wait for.
                offers.append((source, Offer(round_number, row, Verdict.SAVED)))
        if not refusal:
            self._offer(round_number, [pair for pair in offers if pair[1].outcome is None], block)
        named = [(source.names, offer) for source, offer in offers]
        return Receipt(round_number, named, unknown, self._network.wait)

    def _offer(self, round_number: int, offers: list[tuple[Source, Offer]], block: bool) -> None:
        limit = self._max_unanswered_rounds
        with self._network.changed:
            self._network.check_running()
            if block and any(source.unanswered_rounds >= limit for source, _ in offers):
                self._network.wait(lambda: all(s.unanswered_rounds < limit for s, _ in offers), None)
            for source, offer in offers:
                if source.unanswered_rounds < limit:
                    source.submit(offer)
                else:
                    offer.outcome = Verdict.OVERLOADED
            self._pass_rounds_before(round_number + 1)

    def _pass_rounds_before(self, end: int) -> None:
        self._next_round = max(self._next_round, end)
        for source, _ in self._sources:
            source.pass_rounds_before(end)
        self._network.wake()


def _unix_seconds(when: Time) -> float:
    if when is None:
        return time.time()
    return when.timestamp() if isinstance(when, datetime) else when
