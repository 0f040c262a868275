"""A minimal source, written from docs/dev/protocol.md alone. A small device would be like it."""
import io
import random
import socket
import zlib
from decimal import Decimal
from pathlib import Path
from typing import Callable, NamedTuple, Sequence, TypeVar

Item = TypeVar("Item")

PING, RECEIVED, PADDING, HELLO, WELCOME, READINGS, PROGRESS = range(7)
WRONG_VERSION = 39
ACTIVE, LAPSED, RELEASED = range(3)
VERSION = 8


def encode(*numbers: int) -> bytes:
    encoded = bytearray()
    for number in numbers:
        while number > 0x7F:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


class Fields:
    def __init__(self, read: Callable[[int], bytes]) -> None:
        self._read = read

    def take(self, size: int) -> bytes:
        if len(taken := self._read(size)) < size:
            raise ConnectionError("the bytes have ended")
        return taken

    def number(self) -> int:
        byte = self.take(1)[0]
        return byte if byte < 0x80 else byte & 0x7F | self.number() << 7

    def numbers(self, count: int) -> list[int]:
        return [self.number() for _ in range(count)]

    def text(self) -> str:
        return self.take(self.number()).decode()

    def each(self, read: Callable[[], Item]) -> list[Item]:
        return [read() for _ in range(self.number())]

    def pairs(self) -> object:
        return self.each(lambda: (self.text(), self.text()))


class Sensor(NamedTuple):
    id: int
    name: str
    min: str
    resolution: str
    steps: int


def read_sensors(numbered: bytes, segment: str) -> list[Sensor]:
    """The segment's sensors in service, from a numbered campus of format 1."""
    stream = io.BytesIO(numbered)
    campus = Fields(stream.read)
    assert campus.number() == 1
    campus.text(), campus.numbers(4), campus.each(campus.text), campus.pairs()
    metrics = campus.each(lambda: (campus.text(), campus.text(), campus.text(), campus.text(),
                                   campus.number(), campus.each(campus.text), campus.text())[2:5])
    series = campus.each(lambda: (metrics[campus.number()], campus.pairs())[0])
    campus.each(campus.pairs), campus.each(lambda: (campus.text(), campus.number()))
    campus.each(lambda: campus.numbers(3))
    segments = campus.each(
        lambda: (campus.text(), campus.each(campus.number), campus.number(), campus.pairs())[0])
    sensors, next_id, id_count = [], 0, campus.number()
    while next_id < id_count:
        count, first, stem = campus.number(), campus.number(), campus.text()
        series_id, segment_id, _added_in, retired_in, _tags = campus.numbers(5)
        names = [f"{stem}{first + offset}" for offset in range(count)] or [stem]
        if not retired_in and segments[segment_id] == segment:
            sensors += [Sensor(next_id + at, name, *series[series_id]) for at, name in enumerate(names)]
        next_id += len(names)
    assert not stream.read()
    return sensors


class Welcome(NamedTuple):
    serial: int
    generation: int
    window: int
    credit_end: int
    state: int
    frontier: int


class WrongVersion(Exception):
    """Has the relay's words."""


class MinimalSource:
    """Speaks for a whole segment on an open connection, and waits for the answer to each frame."""

    def __init__(self, directory: Path, segment: str, connection: socket.socket,
                 binding: bool = False) -> None:
        self.sensors = read_sensors((directory / "campus.numbered").read_bytes(), segment)
        self._connection, self._binding, self._version = connection, binding, VERSION
        self._token, self._serial, self._unreported = random.getrandbits(62) + 1, 0, 0

    def reconnect(self, connection: socket.socket, version: int = VERSION) -> None:
        self._connection, self._version, self._unreported = connection, version, 0

    def hello(self, offered: range, goodbye: bool = False) -> Welcome:
        self._serial += 1
        first, count = self.sensors[0].id, len(self.sensors)
        assert self.sensors[-1].id == first + count - 1
        digest = zlib.crc32("".join(f"{one.name} {one.min} {one.resolution} {one.steps}\n"
                                    for one in self.sensors).encode())
        self._send(encode(HELLO, self._version, self._serial, self._token, self._serial > 1, goodbye, 1,
                          first, count, digest, offered.start, len(offered), 0, 0, self._binding))
        while (welcome := Welcome(*self._receive(WELCOME).numbers(6))).serial != self._serial:
            pass
        return welcome

    def save(self, generation: int, round_number: int, values: Sequence[str]) -> None:
        """Sends the next round, and returns once it is saved."""
        row = bits = 0
        for sensor, value in zip(self.sensors, values):
            row |= round((Decimal(value) - Decimal(sensor.min)) / Decimal(sensor.resolution)) << bits
            bits += sensor.steps.bit_length()
        self._send(encode(READINGS, generation, round_number, 1, 0) + row.to_bytes((bits + 7) // 8, "little"))
        while self._receive(PROGRESS).number() <= round_number:
            pass

    def _send(self, frame: bytes) -> None:
        self._connection.sendall(encode(len(frame)) + frame)

    def _read(self, size: int) -> bytes:
        data = b""
        while len(data) < size and (more := self._connection.recv(size - len(data))):
            data += more
        self._unreported += len(data)
        return data

    def _receive(self, wanted: int) -> Fields:
        stream = Fields(self._read)
        while True:
            frame = Fields(io.BytesIO(stream.take(stream.number())).read)
            if (kind := frame.number()) == wanted:
                return frame
            if kind == WRONG_VERSION:
                raise WrongVersion(frame.text())
            assert kind <= PROGRESS, f"a message of type {kind}"
            if kind == PING:
                self._send(encode(RECEIVED, self._unreported))
                self._unreported = 0
