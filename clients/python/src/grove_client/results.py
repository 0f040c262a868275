"""What to ask the HTTP API for, and what it answers."""
from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from typing import Any, Literal, Mapping, NamedTuple, Optional, Sequence, Union

Names = Union[str, Sequence[str]]
_BAND_FIELDS = "bands", "band_edges", "quantile_from", "quantile_below"


def _listed(names: Names) -> Sequence[str]:
    return [names] if isinstance(names, str) else names


@dataclass(frozen=True, kw_only=True)
class Query:
    """Which rows to read. docs/http-api.md#choosing-rows has the meanings."""
    from_round: Union[int, str, None] = None  # Or an update's `position`.
    to_round: Optional[int] = None  # The round after the last.
    since: Union[datetime, str, float, None] = None
    until: Union[datetime, str, float, None] = None
    last: Optional[str] = None
    metric: Names = ()
    tags: Mapping[str, Names] = field(default_factory=dict)
    group_by: Optional[Names] = None  # Empty is the whole campus.
    window: Optional[str] = None
    time_zone: Optional[str] = None  # Of days, weeks, and times without one, such as "Europe/Brussels".
    final_only: bool = False
    complete_only: bool = False
    top: Optional[int] = None  # Only so many rows of each metric, over the whole range or in each window.
    by: Optional[Literal["mean", "variance", "total", "peak", "integral", "increase"]] = None
    order: Optional[Literal["highest", "lowest"]] = None
    hours: Optional[str] = None  # Such as "mon-fri 08:00-18:00".
    quantile: Optional[float] = None
    sensor: Names = ()  # Only sensors that have a series of their own.
    demand: Optional[str] = None  # Such as "15m": `peak` is then the highest total of those intervals.
    meters: bool = True  # False leaves out `total`, `peak`, `integral`, `increase` and `coverage`.

    def _time_parameter(self, when: Union[datetime, str, float, None]) -> Union[str, float, None]:
        if not isinstance(when, datetime):
            return when
        is_in_given_zone = when.utcoffset() is None and self.time_zone is not None
        return when.isoformat() if is_in_given_zone else f"{datetime.timestamp(when):.6f}"

    def parameters(self) -> dict[str, object]:
        """A list stands for a repeated parameter."""
        for name, values in self.tags.items():
            if len(_listed(values)) == 0:  # The API would take it for no filter.
                raise ValueError(f"the tag {name!r} needs at least one value")
        since, until = map(self._time_parameter, (self.since, self.until))
        given = {
            "from": self.from_round, "to": self.to_round, "since": since, "until": until, "last": self.last,
            "metric": list(_listed(self.metric)),
            "tag": [f"{name}={value}" for name, values in self.tags.items() for value in _listed(values)],
            "group_by": None if self.group_by is None else ",".join(_listed(self.group_by)),
            "window": self.window, "time_zone": self.time_zone,
            "status": "final" if self.final_only else None,
            "complete": "true" if self.complete_only else None,
            "top": self.top, "by": self.by, "order": self.order, "hours": self.hours,
            "quantile": self.quantile, "sensor": list(_listed(self.sensor)) or None, "demand": self.demand,
            "meters": None if self.meters else "false"}
        return {name: value for name, value in given.items() if value is not None}


@dataclass(slots=True)
class Row:
    """One series in one round or window."""
    round: int
    status: str
    metric: str
    group: dict[str, str]
    count: int
    expected: int
    sum: Decimal
    sum_squares: Decimal
    mean: Optional[float]
    variance: Optional[float]
    sample_variance: Optional[float]
    end_round: Optional[int]
    time: Optional[datetime]
    complete: bool  # No reading can still be added.
    # For a metric with `extremes`, unless the count is 0.
    min: Optional[Decimal] = None
    max: Optional[Decimal] = None
    min_sensor: Optional[str] = None
    max_sensor: Optional[str] = None
    unit: str = ""
    # For a metric with `bands`: the counts below the first edge, between the edges, and from the last on.
    bands: Optional[list[int]] = None
    band_edges: Optional[list[float]] = None
    # The edges of the band that holds the query's `quantile`. An open end is None.
    quantile_from: Optional[float] = None
    quantile_below: Optional[float] = None
    # For an additive metric, unless the count is 0.
    total: Optional[float] = None
    peak: Optional[float] = None
    integral: Optional[float] = None
    increase: Optional[Decimal] = None  # For a counter.
    coverage: Optional[float] = None  # For both. Under 1, those figures may be too low.

    @property
    def missing(self) -> int:
        """How many of the expected readings it lacks."""
        return max(0, self.expected - self.count)


class _UpdateFields(NamedTuple):
    is_final: bool
    rows: list[Row]
    resume_from: Optional[int]  # Give it as `from_round` to carry on after this update.


class Update(_UpdateFields):
    """The rows of one round or window, from a stream. With `complete_only`, of any rounds or windows."""
    position: Optional[str] = None  # Like `resume_from`, and also there while some series are behind others.


class MissingSensor(NamedTuple):
    sensor: str
    segment: str
    metric: str


class _MissingFields(NamedTuple):
    round: int
    status: str
    sensors: list[MissingSensor]


class Missing(_MissingFields):
    """Unpacks as `round, status, sensors`."""
    unnamed = 0  # How many more skipped, whose names were dropped on a full link.


def _extremes(row: dict[str, Any]) -> tuple[Any, Any, Any, Any]:
    if not row.get("min"):
        return None, None, None, None
    return Decimal(row["min"]), Decimal(row["max"]), row["min_sensor"], row["max_sensor"]


def _later_fields(row: dict[str, Any]) -> tuple[Any, ...]:
    increase = row.get("increase")
    return (*map(row.get, (*_BAND_FIELDS, "total", "peak", "integral")), increase and Decimal(increase),
            row.get("coverage"))


def read_rows(objects: list[dict[str, Any]]) -> list[Row]:
    return [Row(row["round"], row["status"], row["metric"], row["group"], row["count"], row["expected"],
                Decimal(row["sum"]), Decimal(row["sum_squares"]), row["mean"], row["variance"],
                row["sample_variance"], row.get("end_round"),
                datetime.fromisoformat(row["time"].replace("Z", "+00:00")) if "time" in row else None,
                row["complete"], *_extremes(row), row.get("unit", ""),
                *(_later_fields(row) if "bands" in row or "coverage" in row else ()))
            for row in objects]
