"""What a source needs from the numbered campus: docs/protocol.md#the-numbered-campus."""
import struct
import zlib
from dataclasses import dataclass
from decimal import Decimal
from typing import Iterable, Iterator, NamedTuple

from .encoding import Cursor
from .errors import GroveError

FORMAT_VERSION = 2


@dataclass(frozen=True)
class Metric:
    name: str
    unit: str
    min: Decimal
    resolution: Decimal
    steps: int
    error_codes: tuple[Decimal, ...]


@dataclass(frozen=True)
class Segment:
    name: str
    relays: tuple[str, ...]
    mbps: float


class Sensor(NamedTuple):
    id: int
    name: str
    metric: Metric
    segment: Segment


def digest(sensors: Iterable[Sensor]) -> int:
    """Proves to the collector that a source converts values as the campus now says."""
    return zlib.crc32("".join(f"{name} {metric.min:f} {metric.resolution:f} {metric.steps}\n"
                              for _, name, metric, _ in sensors).encode())


class _CampusCursor(Cursor):
    def pairs(self) -> list[tuple[str, str]]:
        return self.list_of(lambda: (self.text(), self.text()))

    def decimal(self) -> Decimal:
        return Decimal(self.text())

    def rate(self) -> float:
        return float(struct.unpack(">d", self.number().to_bytes(8, "little"))[0])

    def metric(self) -> Metric:
        metric = Metric(self.text(), self.text(), self.decimal(), self.decimal(), self.number(),
                        tuple(self.list_of(self.decimal)))
        self.text()  # The maximum follows from the steps.
        return metric

    def segment(self, nodes: list[str]) -> Segment:
        segment = Segment(self.text(), tuple(nodes[node] for node in self.list_of(self.number)), self.rate())
        self.pairs()
        return segment


def read_sensors(numbered: bytes) -> Iterator[Sensor]:
    """The sensors in service, in order of id."""
    cursor = _CampusCursor(numbered)
    if not 1 <= (version := cursor.number()) <= FORMAT_VERSION:
        raise GroveError(f"campus.numbered has format {version}; this client reads 1 to {FORMAT_VERSION}")
    cursor.text()
    for _ in ("version", "grace", "period", "retention"):
        cursor.number()
    if version >= 2:
        cursor.number()  # outage_s
    cursor.list_of(cursor.text)
    cursor.pairs()
    metrics = cursor.list_of(cursor.metric)
    series_metrics = cursor.list_of(lambda: (metrics[cursor.number()], cursor.pairs())[0])
    cursor.list_of(cursor.pairs)
    nodes = cursor.list_of(lambda: (cursor.text(), cursor.number())[0])
    cursor.list_of(lambda: (cursor.number(), cursor.number(), cursor.rate()))
    segments = cursor.list_of(lambda: cursor.segment(nodes))

    next_id, id_count = 0, cursor.number()
    while next_id < id_count:
        count, first_suffix, stem = cursor.number(), cursor.number(), cursor.text()
        series, segment, _added_in, retired_in, _tags = (cursor.number() for _ in range(5))
        if not retired_in:
            names = [f"{stem}{first_suffix + offset}" for offset in range(count)] or [stem]
            for sensor_id, name in enumerate(names, next_id):
                yield Sensor(sensor_id, name, series_metrics[series], segments[segment])
        next_id += max(count, 1)
