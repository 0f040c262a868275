"""What a deployment's campus says of its sensors."""
import os
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import NamedTuple

from . import _native


@dataclass(frozen=True)
class Metric:
    name: str
    unit: str
    min: Decimal
    resolution: Decimal
    steps: int
    error_codes: tuple[Decimal, ...]
    bands: tuple[Decimal, ...] = ()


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


def read_sensors(directory: Path) -> list[Sensor]:
    """The sensors in service, in order of id."""
    metric_rows, segment_rows, sensor_rows = _native.read_campus(os.fsencode(directory))
    metrics = [Metric(name, unit, Decimal(lowest), Decimal(resolution), steps, tuple(map(Decimal, codes)),
                      tuple(map(Decimal, bands)))
               for name, unit, lowest, resolution, steps, codes, bands in metric_rows]
    segments = [Segment(name, tuple(relays), mbps) for name, relays, mbps in segment_rows]
    return [Sensor(sensor_id, name, metrics[metric], segments[segment])
            for sensor_id, name, metric, segment in sensor_rows]
