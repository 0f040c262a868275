"""Holds a record against the promises. Each breach starts with its kind and a colon."""
import bisect
from collections import Counter, defaultdict
from fractions import Fraction
from functools import cache
from typing import Iterable, Iterator

from device_promises import first_at_risk, judge_device
from sender_promises import is_reopened, judge_sender
from tellings import (LASTING_EDGE, ROUND_MS, SENDERS, TENANT, TOP, Absence, Page, Ranking, Record, Row,
                      kind_of, values_of)

LONGEST_PAUSE_S = 10


@cache
def values_in(row: Row) -> list[int]:
    return sorted(values_of(*row.content() or (0, 0)))


def within(rows: list[Row], rounds: range) -> list[Row]:
    first, end = (bisect.bisect_left(rows, number, key=lambda row: row.round)
                  for number in (rounds.start, rounds.stop))
    return rows[first:end]


def judge_sum(whole: Row, parts: list[Row]) -> Iterator[str]:
    if [whole.readings, whole.total, whole.squares] != [
            sum(column) for column in zip(*((row.readings, row.total, row.squares) for row in parts))]:
        yield f"wrong-windows: {whole}"
    elif all(map(values_in, parts)):
        bands = [0] * (len(whole.edges) + 1)
        for row in parts:
            copies = kind_of(row.device).copies
            for value in values_in(row):
                bands[bisect.bisect(whole.edges, value)] += copies
        if whole.bands != tuple(bands) or LASTING_EDGE not in whole.edges:
            yield f"wrong-bands: {whole}, not {bands}"
        if whole.extremes != (min(values_in(row)[0] for row in parts),
                              max(values_in(row)[-1] for row in parts)):
            yield f"wrong-extremes: {whole}"


def are_shared(edges: tuple[int, ...], edits: list[tuple[int, ...]]) -> bool:
    """Segments follow an edit in different rounds, and a row of several has the edges that they share."""
    wider = [set(each) for each in edits if set(edges) <= set(each)]
    return bool(wider) and set.intersection(*wider) == set(edges)


def judge_windows(record: Record, final: list[Row]) -> Iterator[str]:
    series = defaultdict(list)
    for row in final:
        series[row.device, row.shade].append(row)
        yield from judge_sum(row, [row])
        edits = record.edges[-1:] if row.round in record.calm else record.edges
        if row.edges not in edits and not are_shared(row.edges, edits):
            yield f"wrong-edges: {row}"
    for windows in {tuple(rows) for rows in record.windows}:
        if sum(row.readings for row in windows) != sum(row.readings for row in final):
            yield f"wrong-windows: those like {windows[:1]} have another count than the rounds"
        for row in windows:
            yield from judge_sum(row, within(series[row.device, row.shade], range(row.round, row.end)))


def is_given_up(record: Record, row: Row) -> bool:
    """Whether a restore may have dropped it, and no journal was left to send it again."""
    if row.device in SENDERS:
        return is_reopened(record, row)
    return any((row.device[0] == loss.site or "mover" in row.device)
               and first_at_risk(record, loss) <= row.round <= loss.replaced_at
               and restore.backup_at < loss.replaced_at and restore.final_below <= row.round <= restore.at
               for loss in record.losses for restore in record.restores)


def tenants_rows(record: Record, final: list[Row]) -> list[Row]:
    """A gateway that lags a change of hands goes on in the former shade, with rows of another."""
    def is_let(row: Row) -> bool:
        edits = record.lettings.get(row.device, [])
        return next((has_sensor for first, has_sensor in reversed(edits) if first <= row.round), True)

    return [row for row in final if row.shade == TENANT and is_let(row)]


def judge_finality(record: Record, final: list[Row]) -> Iterator[str]:
    def changed(kind: str, rows: Iterable[Row]) -> Iterator[str]:
        return (f"{kind}: {row}" for row in sorted(rows) if not is_given_up(record, row))

    def differences(page: Page, rows: list[Row]) -> Counter[Row]:
        then, now = Counter(page.rows), Counter(within(rows, page.rounds))
        return (then - now) + (now - then)

    if [row.round for row in final] != sorted(row.round for row in final):
        yield "out-of-order: the final rows"
    for earlier, later in zip(record.progress, record.progress[1:]):
        if later < earlier:
            yield f"stale-answer: final below {later[1]} after {earlier[1]}"
    yield from changed("complete-changed", record.complete - set(final))
    for page in record.pages:
        yield from changed("final-changed", differences(page, final))
    for kind, rows in record.streams.items():
        yield from changed(f"wrong-{kind}-stream", differences(Page(range(final[-1].end), rows), final))
        newest: dict[object, int] = {}
        for row in rows:
            series = (row.device, row.shade) if kind == "complete" else None
            if row.round < newest.get(series, 0):
                yield f"out-of-order: the {kind} stream has {row} after round {newest[series]}"
            newest[series] = row.round
    for kind, page, ends in record.dropped:
        due = [row for row in final if kind == "final" or row.round < ends.get((row.device, row.shade), 0)]
        yield from changed(f"wrong-{kind}-stream", differences(page, due))
        if not differences(page, due):
            yield f"needless-end: no row of the {kind} stream has changed in {page.rounds}"
    own = tenants_rows(record, final)
    for page in record.tenant_pages:
        yield from changed("wrong-for-tenant", differences(page, own))
    counts = Counter({row[:3]: row.readings for row in final})
    yield from changed("read-but-lost", {row for row in record.sightings
                                         if "held" not in row.device and counts[row[:3]] < row.readings})


def judge_tokens(record: Record, final: list[Row]) -> Iterator[str]:
    own = tenants_rows(record, final)
    # Only a controller's sensors change hands one by one.
    first_split = min((edits[0][0] for device, edits in record.lettings.items() if "bacnet" in device),
                      default=None)
    yield from (f"refused-to-tenant: {rounds}" for rounds in record.mixed
                if first_split is None or rounds.start < first_split)
    for page in record.tenant_pages:
        yield from (f"shown-to-tenant: {row}" for row in page.rows if row.shade != TENANT)
    for page in record.tenant_totals:
        parts = within(own, page.rounds)
        if len(page.rows) != bool(parts) or any(any(judge_sum(row, parts)) for row in page.rows):
            yield f"wrong-for-tenant: {page}"
    # These devices are never the tenant's.
    yield from (f"shown-to-tenant: {word}" for word in record.tenant_words & {"punctual", "secret"})
    for access in record.accesses:
        if access.status not in (503, 200 if access.token == "valid" else 401):
            yield f"wrong-access: {access}"


def judge_ranking(ranking: Ranking) -> Iterator[str]:
    def scores(rows: list[Row]) -> dict[int, list[Fraction]]:
        by_window = defaultdict(list)
        for row in rows:
            mean = Fraction(row.total, row.readings)
            variance = Fraction(row.squares, row.readings) - mean**2
            by_window[row.round].append(mean if ranking.by == "mean" else variance)
        return by_window

    if strangers := Counter(ranking.rows) - Counter(ranking.candidates):
        yield f"wrong-ranking: it has {min(strangers)}"
    given = scores(ranking.rows)
    for window, each in scores(ranking.candidates).items():
        if given[window] != sorted(each, reverse=not ranking.is_lowest)[:TOP]:
            yield f"wrong-ranking: {ranking[:2]}, in the window of round {window}"


def pause_s(record: Record, absence: Absence) -> float:
    """The longest time without an acknowledgment."""
    times = sorted(one.answered_at for one in record.messages.get(absence.device, [])
                   if (one.is_acknowledged or one.saved) and absence.at < one.answered_at < absence.end)
    gaps = (later - earlier for earlier, later in zip([absence.at, *times], [*times, absence.end]))
    return max(gaps) * ROUND_MS / 1000


def breaches(record: Record) -> Iterator[str]:
    yield from record.troubles
    yield from (f"long-pause: {one}" for one in record.absences if pause_s(record, one) > LONGEST_PAUSE_S)
    if not record.finals:
        yield "unchecked: no final rows were read"
        return
    final = record.finals[0]
    for other in record.finals[1:]:
        if other != final:
            yield f"replicas-differ: {sorted(set(other) ^ set(final))[:2]}"
    for judge in judge_finality, judge_windows, judge_tokens:
        yield from judge(record, final)
    for ranking in record.rankings:
        yield from judge_ranking(ranking)
    for device in record.messages:
        judge_rows = judge_sender if device in SENDERS else judge_device
        for breach in judge_rows(record, device, [row for row in final if row.device == device]):
            yield f"{breach}, of {device}"
