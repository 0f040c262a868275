"""A serial gateway on loopback, with the faults that pymodbus's server cannot be given."""
import socket
import socketserver
import struct
import threading
import time
from contextlib import ExitStack, suppress
from typing import Callable, NamedTuple, Union


class Request(NamedTuple):
    unit: int
    address: int
    size: int


# Registers, an exception's code, or no answer.
Reply = Union[list[int], int, None]


class Bus:
    """Its units take turns, and `reply` may sleep. One that `relabels` sends each answer to whoever asked
    last, as the answer to that request."""

    def __init__(
        self,
        cleanup: ExitStack,
        reply: Callable[[Request], Reply],
        relabels: bool = False,
        deaf_s: float = 0,
    ) -> None:
        self.reply = reply
        self.relabels = relabels
        self.deaf_s = deaf_s
        self.requests: list[Request] = []
        self.connections = 0
        self.overlaps = 0
        self.wire = threading.Lock()
        bus = self

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(OSError):
                    bus.serve(self.request)

        server = cleanup.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        cleanup.callback(server.shutdown)
        self.host = f"127.0.0.1:{server.server_address[1]}"

    def serve(self, peer: socket.socket) -> None:
        self.connections += 1
        hears_from = time.monotonic() + self.deaf_s
        while frame := peer.recv(12, socket.MSG_WAITALL):
            self.requests.append(Request(*struct.unpack(">6xBxHH", frame)))
            if time.monotonic() >= hears_from:
                self.overlaps += self.wire.locked()
                self.latest = (peer, frame)
                threading.Thread(target=self.exchange, args=[self.requests[-1], peer, frame]).start()

    def exchange(self, request: Request, peer: socket.socket, frame: bytes) -> None:
        with self.wire:
            reply = self.reply(request)
        if reply is None:
            return
        if isinstance(reply, int):
            body = bytes([request.unit, frame[7] | 0x80, reply])
        else:
            body = bytes([request.unit, frame[7], 2 * len(reply)])
            body += b"".join(word.to_bytes(2, "big", signed=word < 0) for word in reply)
        peer, frame = self.latest if self.relabels else (peer, frame)
        with suppress(OSError):
            peer.sendall(frame[:4] + len(body).to_bytes(2, "big") + body)
