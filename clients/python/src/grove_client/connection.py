"""Frames over TLS to one relay, with pacing, receipts and pings: docs/protocol.md#frames."""
import os
import selectors
import socket
import ssl
from typing import Callable, Optional

from . import messages
from .deployment import RelayAddress, identity
from .encoding import Cursor, Truncated, encode_numbers
from .errors import Malformed
from .sockets import dial

HANDSHAKE_STEP_S = 1.5
BUSY_QUIET_S, IDLE_QUIET_S, PING_PATIENCE_S = 0.06, 4.0, 0.16
REPORT_GAP_S = 0.05
PACKET_BYTES, PACKET_PAYLOAD_BYTES, PACKET_HEADER_BYTES = 1514, 1426, 88
UNREPORTED_S, UNREPORTED_PACKETS = 0.15, 6
BURST_S = 0.02
TLS_RECORD_BYTES = 16384
MAX_FRAME_BYTES = 64 << 20
MAX_READS_PER_TURN = 64


class Connection:
    """Every method may raise OSError or Malformed, after which it is good only for closing."""

    def __init__(self, address: RelayAddress, context: ssl.SSLContext, mbps: float,
                 selector: selectors.BaseSelector, wake: Callable[[], None], now_s: float) -> None:
        self.is_ready = False
        self.is_signalled = False  # Set by whoever polls the selector.
        self._address, self._context, self._selector = address, context, selector
        self._dialling = dial(address)
        self._dialling.add_done_callback(lambda _: wake())
        self._socket: Optional[socket.socket] = None
        self._bytes_per_s = mbps * 1e6 / 8
        self._packets_s = UNREPORTED_PACKETS * PACKET_BYTES / self._bytes_per_s
        self._max_unreported = int(max(UNREPORTED_S, self._packets_s) * self._bytes_per_s)
        self._incoming, self._outgoing = b"", bytearray()
        self._blocked_record = b""
        self._unreported_by_peer = self._unreported_by_us = 0
        self._heard_at_s = self._reported_at_s = self._link_free_at_s = now_s
        self._pinged_at_s: Optional[float] = None

    @property
    def has_backlog(self) -> bool:
        return bool(self._outgoing)

    def close(self) -> None:
        if self._socket:
            self._unwatch().close()
        self._dialling.add_done_callback(lambda done: None if done.exception() else done.result().close())

    def queue(self, frame: bytes) -> None:
        self._outgoing += encode_numbers(len(frame)) + frame

    def receive(self, now_s: float) -> list[tuple[int, Cursor]]:
        """The types and fields of the frames that have come for the source."""
        is_signalled, self.is_signalled = self.is_signalled, False
        if not self.is_ready:
            self._set_up(is_signalled, now_s)
            return []
        if not is_signalled or not self._read(now_s):
            return []
        frames = []
        stream, consumed = Cursor(self._incoming), 0
        while frame := self._next_frame(stream):
            consumed = stream.position
            kind = frame.number()
            if kind == messages.PING:
                self._report(now_s)
            elif kind == messages.RECEIVED:
                self._unreported_by_peer -= frame.number()
            elif kind != messages.PADDING:
                frames.append((kind, frame))
        self._incoming = self._incoming[consumed:]
        return frames

    def silent_for_s(self, is_busy: bool, now_s: float) -> float:
        """Pings a quiet peer, and gives the time by which the answer is overdue."""
        if self._pinged_at_s is None:
            if now_s - self._heard_at_s >= (BUSY_QUIET_S if is_busy else IDLE_QUIET_S):
                self._pinged_at_s = now_s
                self.queue(encode_numbers(messages.PING))
            return 0
        # With more to read, the answer may be there already: this process was the one that stalled.
        if now_s > (due_s := self._pinged_at_s + PING_PATIENCE_S + self._packets_s) and self._read(now_s):
            self.is_signalled = True
            return 0
        return max(0, now_s - due_s)

    def transmit(self, now_s: float) -> None:
        assert self._socket
        if self._unreported_by_us > PACKET_BYTES and now_s - self._reported_at_s >= REPORT_GAP_S:
            self._report(now_s)
        self._link_free_at_s = max(self._link_free_at_s, now_s - BURST_S)
        while self._outgoing and self._link_free_at_s <= now_s:
            burst = max(PACKET_PAYLOAD_BYTES, int(BURST_S * self._bytes_per_s))
            size = min(TLS_RECORD_BYTES, burst, self._max_unreported - self._unreported_by_peer)
            record = self._blocked_record or bytes(self._outgoing[:size])
            if not record:
                return
            try:
                sent = self._socket.send(record)
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                self._blocked_record = record  # TLS must be given the same bytes again.
                return
            self._blocked_record = b""
            del self._outgoing[:sent]
            self._unreported_by_peer += sent
            headers = PACKET_HEADER_BYTES * (sent // PACKET_PAYLOAD_BYTES + 1)
            self._link_free_at_s += (sent + headers) / self._bytes_per_s

    def _report(self, now_s: float) -> None:
        self.queue(encode_numbers(messages.RECEIVED, self._unreported_by_us))
        self._unreported_by_us, self._reported_at_s = 0, now_s

    def _read(self, now_s: float) -> bool:
        """Takes what has come, and says whether anything waits to be parsed."""
        assert self._socket
        chunks = []
        try:
            for _ in range(MAX_READS_PER_TURN):
                if not (chunk := self._socket.recv(TLS_RECORD_BYTES)):
                    raise ConnectionError("it closed the connection")
                chunks.append(chunk)
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            pass
        except OSError:
            if not chunks:  # Otherwise its last words count, and the next read fails again.
                raise
        if chunks:
            self._heard_at_s, self._pinged_at_s = now_s, None
            self._unreported_by_us += sum(map(len, chunks))
            self._incoming += b"".join(chunks)
        return self._pinged_at_s is None

    @staticmethod
    def _next_frame(stream: Cursor) -> Optional[Cursor]:
        try:
            if (length := stream.number()) > MAX_FRAME_BYTES:
                raise Malformed(f"it sent a frame of {length} bytes")
            return Cursor(stream.take(length))
        except Truncated:
            return None

    def _watch(self, watched: socket.socket, events: int) -> None:
        self._socket = watched
        self._selector.register(watched, events, self)

    def _unwatch(self) -> socket.socket:
        assert self._socket
        watched, self._socket = self._socket, None
        self._selector.unregister(watched)
        return watched

    def _set_up(self, is_signalled: bool, now_s: float) -> None:
        if not self._socket:
            if self._dialling.done():
                self._watch(self._dialling.result(), selectors.EVENT_WRITE)
                self._heard_at_s = now_s
        elif is_signalled:
            self._heard_at_s = now_s
            self._shake_hands()
        elif now_s - self._heard_at_s > HANDSHAKE_STEP_S + self._packets_s:
            raise TimeoutError("it does not answer")

    def _shake_hands(self) -> None:
        assert self._socket
        if isinstance(self._socket, ssl.SSLSocket):
            secure = self._socket
        else:
            if code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                raise OSError(code, os.strerror(code))
            secure = self._context.wrap_socket(self._unwatch(), do_handshake_on_connect=False)
            self._watch(secure, selectors.EVENT_READ)
        try:
            secure.do_handshake()
        except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return
        if (peer := identity(secure)) != ("relay", self._address.name):
            raise ConnectionError(f"its certificate is that of {peer[0]} {peer[1]!r}")
        self.is_ready = True
