"""Reads results through the HTTP API: docs/http-api.md."""
import json
import time
import warnings
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Iterable, Iterator, Optional, Sequence, Union

from .deployment import Deployment, PathLike, read_file
from .errors import GroveError, Unavailable
from .replicas import PASSING_FAILURES, Replicas
from .results import Missing, MissingSensor, Query, Row, Update, read_rows

if TYPE_CHECKING:
    from numpy.typing import NDArray

STREAM_SILENCE_S = 2.5
# For so long a stream asks the other replicas for what one has failed to read.
FAILURE_PATIENCE_S = 5
MAX_PAGE_ROWS = 100_000
# So few objects stay in the processor's cache, and are gone before the garbage collector looks at them.
ROWS_PER_PARSE = 100


class Reader:
    """Every call moves to another replica when one fails. Use a reader from one thread at a time."""

    def __init__(self, urls: Union[str, Sequence[str]], *, token: Optional[str] = None,
                 authority: Optional[PathLike] = None, timeout_s: float = 10) -> None:
        self._replicas = Replicas([urls] if isinstance(urls, str) else urls, token, authority, timeout_s)

    @classmethod
    def of(cls, deployment: Union[Deployment, PathLike], *, timeout_s: float = 10) -> "Reader":
        """A reader of a deployment's replicas, with its read-only token if they need one."""
        deployment = deployment if isinstance(deployment, Deployment) else Deployment(deployment)
        urls, keys = deployment.api_urls(), deployment.directory / "keys"
        needs_token = any(url.startswith("https:") for url in urls)
        token = read_file(keys / "read.token").decode() if needs_token else None
        return cls(urls, token=token, authority=keys / "authority.pem", timeout_s=timeout_s)

    def results(self, query: Query = Query(), *, page_rows: int = 10_000) -> Iterator[Row]:
        """The rows that exist now, in order of rounds, fetched a page at a time."""
        for page in self._pages(query, page_rows, "jsonl"):
            lines = page.splitlines()
            for first in range(0, len(lines), ROWS_PER_PARSE):
                yield from read_rows(json.loads(b"[%s]" % b",".join(lines[first:first + ROWS_PER_PARSE])))

    def arrays(self, query: Query = Query(), *, page_rows: int = MAX_PAGE_ROWS) -> dict[str, "NDArray[Any]"]:
        """The rows of `results`, as a NumPy array for each column. Sums are the nearest floats."""
        from .arrays import read_columns  # NumPy is optional.
        numbers, texts = read_columns(self._pages(query, page_rows, "packed"))
        return {**{name: labels.expanded() for name, labels in texts.items()}, **numbers}

    def frame(self, query: Query = Query(), *, page_rows: int = MAX_PAGE_ROWS) -> Any:
        """The columns of `arrays` as a pandas DataFrame, with categorical text and times in UTC."""
        import pandas  # type: ignore[import]

        from .arrays import read_columns
        numbers, texts = read_columns(self._pages(query, page_rows, "packed"))
        categories = {name: pandas.Categorical.from_codes(*labels) for name, labels in texts.items()}
        times = pandas.DatetimeIndex(numbers["time"], tz="UTC")
        return pandas.DataFrame({**categories, **numbers, "time": times}, copy=False)

    def latest(self, query: Query = Query()) -> list[Row]:
        """The newest final round, then the newest provisional. Takes the filters and `group_by`."""
        answer = self._replicas.get_json("/v1/latest", query.parameters())
        _warn(answer.get("hint", ""))
        return read_rows(answer["results"])

    def missing(self, round_number: int, query: Query = Query()) -> Missing:
        """The sensors with no reading in a round. Takes `metric` and `tags`."""
        found = self._replicas.get_json(f"/v1/rounds/{round_number:d}/missing", query.parameters())
        missing = Missing(found["round"], found["status"],
                          [MissingSensor(row["sensor"], row["segment"], row["metric"])
                           for row in found["missing"]])
        missing.unnamed = found.get("unnamed", 0)
        return missing

    def status(self, *, with_map: bool = False) -> dict[str, Any]:
        """Health as one replica sees it, with the fields of docs/openapi.yaml."""
        return dict(self._replicas.get_json("/v1/status", {"map": "true" if with_map else "false"}))

    def follow(self, query: Query = Query(), *, patience_s: Optional[float] = None) -> Iterator[Update]:
        """Each final round once and in order, and provisional ones as they come, until the query's end.

        With `complete_only`, each row once, as soon as it is complete.
        It waits out any outage, or raises Unavailable after `patience_s` of one.
        """
        parameters = query.parameters()
        position: Optional[str] = None
        heard_at_s = time.monotonic()
        failing_since_s: dict[str, float] = {}
        while True:
            if position is not None:
                parameters["from"] = position
            try:
                with self._replicas.open("/v1/events", *_split_id(parameters), STREAM_SILENCE_S) as body:
                    for event in _events(body):
                        kind, data = event.get(b"event", b"").decode(), event.get(b"data", b"")
                        position = event.get(b"position", event.get(b"id", b"")).decode() or position
                        if kind == "end":
                            return
                        if kind == "to":
                            parameters["to"] = int(data)
                        if kind == "hint":
                            _warn(data.decode(errors="replace"))
                        if kind == "failure":
                            place, now_s = (position or "").partition(":")[0], time.monotonic()
                            failing_since_s = {place: failing_since_s.get(place, now_s)}
                            if b"lasting" in event or now_s - failing_since_s[place] >= FAILURE_PATIENCE_S:
                                raise GroveError(f"the stream cannot go on: {data.decode()}")
                            raise ConnectionError(data.decode())
                        if kind in ("final", "provisional", "complete"):
                            yield _update(read_rows(json.loads(data)), position)
                        heard_at_s = time.monotonic()
                problem = "the stream was closed"
            except PASSING_FAILURES as error:
                problem = str(error)
            if patience_s is not None and time.monotonic() - heard_at_s > patience_s:
                raise Unavailable(f"no replica has streamed for {patience_s} s: {problem}")
            self._replicas.move_on()

    def _pages(self, query: Query, page_rows: int, page_format: str) -> Iterator[bytes]:
        for part in self._by_zone(query) if query.time_zone == "local" else [query]:
            yield from self._pages_in_one_zone(part, page_rows, page_format)

    def _by_zone(self, query: Query) -> list[Query]:
        if query.top is not None:
            raise ValueError("top ranks the rows of one window, so name a zone")
        filters = Query(metric=query.metric, tags=query.tags).parameters()
        zones = self._replicas.get_json("/v1/zones", filters)["zones"]
        if query.group_by is not None:
            names = [query.group_by] if isinstance(query.group_by, str) else query.group_by
            query = replace(query, group_by=[*filter(None, names), "time_zone"])
        return [replace(query, time_zone=zone, tags={**query.tags, "time_zone": zone})
                for zone in zones] or [replace(query, time_zone="UTC")]

    def _pages_in_one_zone(self, query: Query, page_rows: int, page_format: str) -> Iterator[bytes]:
        parameters: dict[str, object] = {**query.parameters(), "limit": page_rows, "format": page_format}
        while True:
            page, headers = self._replicas.get("/v1/results", parameters)
            _warn(headers.get("Grove-Hint", "").encode("latin-1").decode(errors="replace"))
            yield page
            if "Grove-Next-From" not in headers:
                return
            parameters["from"] = headers["Grove-Next-From"]
            if "Grove-Next-To" in headers:  # Or `last` would take in the rounds that came meanwhile.
                parameters["to"] = headers["Grove-Next-To"]


def _split_id(parameters: dict[str, object]) -> tuple[dict[str, object], Optional[str]]:
    """The id of a stream whose series differ in progress may be too long for a URL, so it is the body."""
    others = dict(parameters)
    start = str(others.pop("from", ""))
    return (others, start) if "." in start else (parameters, None)


def _update(rows: list[Row], position: Optional[str]) -> Update:
    # The round, if all series have reached the same one.
    common = (position or "").partition(":")[0].partition(".~~")[0]
    update = Update(all(row.status == "final" for row in rows), rows,
                    int(common) if common.isdigit() else None)
    update.position = position
    return update


def _warn(hint: str) -> None:
    if hint:
        warnings.warn(hint, stacklevel=3)


def _events(lines: Iterable[bytes]) -> Iterator[dict[bytes, bytes]]:
    """The fields of each whole server-sent event. One that is cut short is dropped."""
    fields: dict[bytes, bytes] = {}
    for line in lines:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.partition(b":")
            fields[name] = fields.get(name, b"") + value.strip()
