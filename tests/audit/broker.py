"""A real Mosquitto, the devices' connection to it, and a tap on the wire between it and the gateways."""
import re
import socket
import struct
import threading
from contextlib import ExitStack, suppress
from io import BufferedReader
from pathlib import Path
from typing import Callable, Iterator, Optional

from acknowledgments import Message
from lab_commands import MOSQUITTO, Spawn, free_port, launch, wait_for
from readers import leb128

CONNECT, PUBLISH, PUBACK, SUBSCRIBE, SUBACK, PINGREQ, PINGRESP = 1, 3, 4, 8, 9, 12, 13
CORRELATION_DATA = 9  # The property that carries a message's number, so that payloads can be equal.
NUMBER = re.compile(rb"audit-(\d+);")
LEAST_ERROR = 0x80
STALL_ROUNDS = 28  # Of 0.1 s. After 3 s without a word from its broker, a gateway has been absent.
# By packet id: a message's number, when it was delivered, and when the queue had last been empty.
InFlight = dict[bytes, tuple[int, float, Optional[float]]]


def text(content: bytes) -> bytes:
    return struct.pack("!H", len(content)) + content


def packet(header: int, body: bytes) -> bytes:
    return bytes([header]) + leb128(len(body)) + body


def packets(stream: BufferedReader) -> Iterator[tuple[int, bytes]]:
    """The first byte and the body of each whole one."""
    while header := stream.read(1):
        size = shift = 0
        while byte := stream.read(1):
            size |= (byte[0] & 127) << shift
            shift += 7
            if byte[0] < 128:
                break
        body = stream.read(size)
        if not byte or len(body) < size:
            return
        yield header[0], body


def reset(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.shutdown(socket.SHUT_RD)  # Wakes its reader, whose close then sends the reset.


class Broker:
    def __init__(self, folder: Path, spawn: Spawn, cleanup: ExitStack) -> None:
        self.spawn = spawn
        self.cleanup = cleanup
        self.port = free_port()
        self.settings = folder / "mosquitto.conf"
        # Under root, it would otherwise change its user and lose access to the folder.
        self.settings.write_text(f"listener {self.port} 127.0.0.1\nallow_anonymous true\nuser root\n"
                                 f"persistence true\npersistence_location {folder}/\nautosave_interval 2\n"
                                 "max_queued_messages 0\nset_tcp_nodelay true\n")
        self.devices: Optional[socket.socket] = None
        self.start()

    def start(self) -> None:
        self.process = launch(self.cleanup, self.settings.with_suffix(".log"), MOSQUITTO, "-c", self.settings)
        wait_for(self.connect, "the broker").close()

    def connect(self) -> Optional[socket.socket]:
        try:
            connection = socket.create_connection(("127.0.0.1", self.port))
        except OSError:
            return None
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection

    def publish(self, number: int, topic: str, payload: bytes) -> bool:
        """At QoS 1, and never again: what the broker loses, no gateway has acknowledged."""
        if not self.devices:
            self.devices = self.connect()
            if not self.devices:
                return False
            self.spawn(self.discard_answers, self.devices)
            greeting = packet(CONNECT << 4, text(b"MQTT") + bytes([5, 2, 0, 0, 0]) + text(b"devices"))
        else:
            greeting = b""
        properties = bytes([CORRELATION_DATA]) + text(b"audit-%d;" % number)
        head = text(topic.encode()) + struct.pack("!HB", number % 65535 + 1, len(properties)) + properties
        try:
            self.devices.sendall(greeting + packet(PUBLISH << 4 | 2, head + payload))
        except OSError:
            self.devices = None
        return True

    @staticmethod
    def discard_answers(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            while connection.recv(1 << 16):
                pass


class Presence:
    """What one connection proves of the gateway's watch. A ping's answer with nothing else on its way shows
    it that the queue is empty, and it has stored that once it acknowledges a later message."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.unanswered_requests = self.answered_requests = self.deliveries = self.answers = 0
        self.read_until = 0.0  # When the last message that it has acknowledged was delivered.
        self.pings: list[tuple[Optional[int], float]] = []  # With the answers before each, and `read_until`.
        self.emptied_at: Optional[float] = None

    def note_request(self, kind: int) -> None:
        with self.lock:
            self.unanswered_requests += kind == SUBSCRIBE
            self.answers += kind == PUBACK
            if kind == PINGREQ:
                is_subscribed = self.answered_requests and not self.unanswered_requests
                self.pings.append((self.answers if is_subscribed else None, self.read_until))

    def note_reply(self, header: int) -> None:
        with self.lock:
            self.unanswered_requests -= header >> 4 == SUBACK
            self.answered_requests += header >> 4 == SUBACK
            self.deliveries += header >> 4 == PUBLISH and header & 6 > 0
            if header >> 4 == PINGRESP:
                answers, read_until = self.pings.pop(0)
                if answers == self.deliveries and read_until:
                    self.emptied_at = read_until


class Tap:
    """Gateways connect here. It notes each delivery, and each PUBACK even if the broker never gets it."""

    def __init__(self, broker: Broker, now: Callable[[], float]) -> None:
        self.broker = broker
        self.now = now
        self.messages: list[Message] = []  # By number, which is the order of publishing.
        self.answered_below = 0
        self.watched_until = 0.0  # By any connection, as far as its gateway has stored that.
        self.loses_answers = False
        self.connections: set[socket.socket] = set()
        self.listener = broker.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.url = f"mqtt://127.0.0.1:{self.listener.getsockname()[1]}"
        broker.cleanup.callback(self.listener.shutdown, socket.SHUT_RDWR)
        broker.spawn(self.accept)

    def accept(self) -> None:
        with suppress(OSError):
            while True:
                self.broker.spawn(self.serve, self.listener.accept()[0])

    def serve(self, gateway: socket.socket) -> None:
        with gateway:
            if not (broker := self.broker.connect()):
                return
            gateway.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.connections.add(gateway)
            in_flight: InFlight = {}
            presence = Presence()
            with broker:
                deliverer = self.broker.spawn(self.deliver, broker, gateway, in_flight, presence)
                self.answer(gateway, broker, in_flight, presence)
                with suppress(OSError):
                    broker.shutdown(socket.SHUT_RDWR)
                deliverer.join()
            self.connections.discard(gateway)

    def deliver(self, broker: socket.socket, gateway: socket.socket, in_flight: InFlight,
                presence: Presence) -> None:
        with suppress(OSError), broker.makefile("rb") as stream:
            for header, body in packets(stream):
                presence.note_reply(header)
                if header >> 4 == PUBLISH and (found := NUMBER.search(body)):
                    topic_end = 2 + int.from_bytes(body[:2], "big")
                    message = self.messages[int(found[1])]
                    in_flight[body[topic_end:topic_end + 2]] = int(found[1]), self.now(), presence.emptied_at
                    message.deliveries.append(self.now())
                    if len(message.deliveries) == 1:
                        message.absent_from = self.watched_until
                gateway.sendall(packet(header, body))
        with suppress(OSError):
            gateway.shutdown(socket.SHUT_WR)

    def answer(self, gateway: socket.socket, broker: socket.socket, in_flight: InFlight,
               presence: Presence) -> None:
        is_losing = False  # Once a packet is lost, TCP lets no later one through.
        with suppress(OSError), gateway.makefile("rb") as stream:
            for header, body in packets(stream):
                presence.note_request(header >> 4)
                if header >> 4 == PUBACK and body[:2] in in_flight:
                    number, presence.read_until, emptied_at = in_flight[body[:2]]
                    message = self.messages[number]
                    if emptied_at is not None:
                        self.watched_until = max(self.watched_until, emptied_at)
                        if len(message.deliveries) == 1 and self.now() < emptied_at + STALL_ROUNDS:
                            message.absent_from = None
                    is_error = len(body) > 2 and body[2] >= LEAST_ERROR
                    (message.refused if is_error else message.acknowledged).append(self.now())
                    self.answered_below = max(self.answered_below, number + 1)
                if not (is_losing := is_losing or self.loses_answers):
                    with suppress(OSError):
                        broker.sendall(packet(header, body))

    def reset_connections(self) -> None:
        self.loses_answers = False
        for connection in list(self.connections):
            reset(connection)
