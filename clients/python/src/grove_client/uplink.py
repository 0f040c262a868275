"""Keeps a source connected: to its home relay if it can be, and otherwise to the segment's next."""
import selectors
import ssl
from typing import Callable, Optional

from . import messages
from .connection import Connection
from .deployment import RelayAddress
from .errors import Malformed
from .source import Source

MIN_REST_S, MAX_REST_S = 0.1, 2.0
# With nowhere else to go, a silent relay is worth waiting for.
ONLY_RELAY_PATIENCE_S = 3.0


class Uplink:
    def __init__(self, source: Source, context: ssl.SSLContext, relays: list[RelayAddress], mbps: float,
                 selector: selectors.BaseSelector, wake: Callable[[], None]) -> None:
        self.source = source
        self.problem = "the collector has not answered"
        self._connect: Callable[[int, float], Connection] = lambda relay, now_s: Connection(
            relays[relay], context, mbps, selector, wake, now_s)
        self._relays = relays
        self._rest_s = [MIN_REST_S] * len(relays)
        self._rested_at_s = [0.0] * len(relays)
        self._relay = 0
        self._connection: Optional[Connection] = None
        self._home = 0
        self._way_home: Optional[Connection] = None

    @property
    def relay_name(self) -> Optional[str]:
        return self._relays[self._relay].name if self._connection and self._connection.is_ready else None

    @property
    def has_backlog(self) -> bool:
        return self._connection is not None and self._connection.has_backlog

    def close(self) -> None:
        for connection in (self._connection, self._way_home):
            if connection:
                connection.close()
        self._connection = self._way_home = None

    def advance(self, now_s: float) -> None:
        if self.source.stopped is not None:
            self.close()
            return
        if self._connection:
            self._move_home(now_s)
            try:
                self._exchange(self._connection, now_s)
            except (OSError, Malformed) as error:
                self.close()
                self._rest(self._relay, error, now_s)
        if not self._connection:
            relay = min(range(len(self._relays)), key=lambda index: max(self._rested_at_s[index], now_s))
            if self._rested_at_s[relay] <= now_s:
                self._use(relay, self._connect(relay, now_s))

    def _use(self, relay: int, connection: Connection) -> None:
        self._relay, self._connection = relay, connection
        self.source.on_new_connection()

    def _rest(self, relay: int, error: Exception, now_s: float) -> None:
        address = self._relays[relay]
        self.problem = f"relay {address.name} at {address.host}:{address.port}: {error}"
        self._rested_at_s[relay] = now_s + self._rest_s[relay]
        self._rest_s[relay] = min(MAX_REST_S, 2 * self._rest_s[relay])

    def _exchange(self, connection: Connection, now_s: float) -> None:
        for kind, fields in connection.receive(now_s):
            if kind == messages.PROGRESS:
                self.source.on_progress(fields.number(), fields.number(), now_s)
            elif kind == messages.WELCOME:
                self.source.on_welcome(messages.read_welcome(fields), now_s)
                self._rest_s[self._relay] = MIN_REST_S
            elif kind == messages.NO_ROUTE:
                raise ConnectionError("it cannot reach the collector")
            else:
                raise Malformed(f"it sent a frame of type {kind}")
        if not connection.is_ready or self.source.stopped is not None:
            return
        patience_s = ONLY_RELAY_PATIENCE_S if len(self._relays) == 1 else 0
        if connection.silent_for_s(self.source.expects_an_answer, now_s) > patience_s:
            raise TimeoutError("it has gone silent")
        connection.transmit(now_s)
        is_draining = self._way_home is not None and self._way_home.is_ready
        while not (is_draining or connection.has_backlog) and (frame := self.source.next_frame(now_s)):
            connection.queue(frame)
            connection.transmit(now_s)

    def _move_home(self, now_s: float) -> None:
        """Leaves a relay that works only for one that has answered, and with nothing to resend."""
        assert self._connection
        if not self._way_home:
            home = self.source.welcome.home if self.source.welcome else self._relay
            if home != self._relay and home < len(self._relays) and self._rested_at_s[home] <= now_s:
                self._home, self._way_home = home, self._connect(home, now_s)
            return
        try:
            self._way_home.receive(now_s)
        except (OSError, Malformed) as error:
            self._way_home.close()
            self._way_home = None
            self._rest(self._home, error, now_s)
            return
        if self._way_home.is_ready and not self.source.has_readings_in_flight:
            self._connection.close()
            self._use(self._home, self._way_home)
            self._way_home = None
