"""A broker that does what a test says, and a proxy that loses acknowledgments. Both are on loopback."""
import select
import socket
import struct
import threading
from contextlib import ExitStack, suppress
from typing import Callable, Optional

CONNECT, CONNACK, PUBLISH, PUBACK = 1, 2, 3, 4
SUBSCRIBE, SUBACK, UNSUBSCRIBE, UNSUBACK, PINGREQ, PINGRESP = 8, 9, 10, 11, 12, 13
NO_SUBSCRIPTION_IDS = b"\x29\x00"
NOT_AUTHORIZED = 0x87


def variable(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + variable(number >> 7)


def sized(content: bytes) -> bytes:
    return variable(len(content)) + content


def reset(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


class ScriptedBroker:
    """It reads only inside expect(), and there it answers pings and changes of subscriptions."""

    def __init__(self, cleanup: ExitStack, properties: bytes = b"", grant: int = 1) -> None:
        self.cleanup = cleanup
        self.listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.listener.settimeout(30)
        self.port: int = self.listener.getsockname()[1]
        self.url = f"mqtt://127.0.0.1:{self.port}"
        self.properties = properties
        self.grant = grant
        self.answers_pings = True
        self.subscriptions: dict[str, bytes] = {}  # The properties that each filter's messages get.

    def accept(self) -> None:
        self.connection = self.cleanup.enter_context(self.listener.accept()[0])
        self.connection.settimeout(30)

    def open_session(self, present: bool, requests: int = 2) -> None:
        self.accept()
        self.expect(CONNECT)
        self.send(CONNACK, bytes([present, 0]) + sized(self.properties))
        for _ in range(requests):
            self.expect(SUBSCRIBE, UNSUBSCRIBE)

    def send(self, kind: int, body: bytes = b"", flags: int = 0) -> None:
        self.connection.sendall(bytes([kind << 4 | flags]) + sized(body))

    def publish(
        self, packet_id: int, topic: str, payload: str, dup: bool = False, properties: bytes = b"",
        retain: bool = False,
    ) -> None:
        head = struct.pack(f"!H{len(topic)}sH", len(topic), topic.encode(), packet_id)
        self.send(PUBLISH, head + sized(properties) + payload.encode(), 2 | dup << 3 | retain)

    def expect(self, *kinds: int) -> bytes:
        """The body of the next packet of one of these kinds."""
        while True:
            kind, body = self.read(1)[0] >> 4, self.read(self.read_variable())
            if kind == PINGREQ and self.answers_pings:
                self.send(PINGRESP)
            elif kind in (SUBSCRIBE, UNSUBSCRIBE):
                self.answer_request(kind, body)
            if kind in kinds:
                return body

    def answer_request(self, kind: int, body: bytes) -> None:
        properties, rest = body[3:3 + body[2]], body[3 + body[2]:]
        size = int.from_bytes(rest[:2], "big")
        assert len(rest) == 2 + size + (kind == SUBSCRIBE), "AWS IoT limits the filters in a request"
        name = rest[2:2 + size].decode()
        if kind == SUBSCRIBE:
            self.subscriptions[name] = properties
            self.send(SUBACK, body[:2] + bytes([0, self.grant]))
        else:
            self.subscriptions.pop(name, None)
            self.send(UNSUBACK, body[:2] + bytes([0, 0]))

    def read(self, size: int) -> bytes:
        content = b""
        while len(content) < size:
            part = self.connection.recv(size - len(content))
            assert part, "the gateway closed the connection"
            content += part
        return content

    def read_variable(self) -> int:
        byte = self.read(1)[0]
        return byte if byte < 0x80 else byte & 0x7F | self.read_variable() << 7


class LossyProxy:
    """Passes one connection at a time. After lose_after(N), it lets N more bytes of the client through, loses
    the rest, and resets the connection once the client has nothing more to say."""

    def __init__(self, cleanup: ExitStack, broker_port: int) -> None:
        self.listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.url = f"mqtt://127.0.0.1:{self.listener.getsockname()[1]}"
        self.broker_port = broker_port
        self.allowance: Optional[int] = None
        self.lost_bytes = 0
        thread = threading.Thread(target=self.serve)
        thread.start()
        cleanup.callback(thread.join)
        cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)

    def lose_after(self, allowance: int, before_reset: Callable[[], None] = lambda: None) -> None:
        self.before_reset = before_reset
        self.allowance = allowance

    def serve(self) -> None:
        with suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                with client, socket.create_connection(("127.0.0.1", self.broker_port)) as broker:
                    with suppress(ConnectionError):
                        self.forward(client, broker)

    def forward(self, client: socket.socket, broker: socket.socket) -> None:
        while True:
            ready = select.select([client, broker], [], [], 0.5)[0]
            if not ready and self.allowance == 0 and self.lost_bytes > 0:
                self.before_reset()
                self.allowance = None
                reset(client)
                return
            for source in ready:
                data = source.recv(1 << 16)
                if not data:
                    return
                if source is client and self.allowance is not None:
                    self.lost_bytes += len(data[self.allowance:])
                    data = data[:self.allowance]
                    self.allowance -= len(data)
                (broker if source is client else client).sendall(data)
