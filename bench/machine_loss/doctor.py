"""Falsifies a clean record in one way after another, to show that each check can fail.
Usage: python3 bench/machine_loss/doctor.py FOLDER/record.pickle"""
import pickle
import sys
from dataclasses import replace
from pathlib import Path
from typing import Iterator

from promises import breaches, tenants_rows
from tellings import SENDERS, Absence, Access, Dropped, Message, Page, Record, Row

Forgeries = Iterator[tuple[str, Record]]  # Each with the kind of breach that it must give.


def of_rows(record: Record) -> Forgeries:
    def calm_row(kind: str) -> Row:
        return next(row for row in record.finals[0]
                    if row.device == f"c1-{kind}" and row.round in record.calm)

    def swap(old: Row, *new: Row) -> Record:
        return replace(record, finals=[sorted([*(row for row in record.finals[0] if row != old), *new])])

    for kind in "punctual", "untimed", "mover", "mqtt", "bulk":
        yield "acknowledged-but-lost", swap(calm_row(kind))
    row, untimed, polled, held = map(calm_row, ["punctual", "untimed", "bacnet", "held"])
    yield "counted-twice", swap(row, row, row._replace(shade="1"))
    yield "counted-twice", swap(untimed, untimed, untimed._replace(round=0))
    yield "in-another-round", swap(row, row._replace(round=0))
    yield "wrong-sums", swap(row, row._replace(squares=row.squares + 1))
    yield "wrong-extremes", swap(row, row._replace(extremes=(0, row.extremes[1])))
    yield "wrong-bands", swap(row, row._replace(bands=(row.bands[0] - 1, row.bands[1] + 1, *row.bands[2:])))
    yield "wrong-edges", swap(row, row._replace(edges=(1, *row.edges), bands=(0, *row.bands)))
    yield "wrong-hold", swap(held, held, held._replace(round=0))
    yield "wrong-hold", swap(held)
    yield "polled-at-another-time", swap(polled, polled._replace(round=0))
    yield "not-polled", swap(calm_row("bacnetheld"))


def of_answers(record: Record) -> Forgeries:
    final = record.finals[0]
    row = next(row for row in final if row.device == "a1-punctual")
    rounds, more = range(row.round, row.end), row._replace(readings=row.readings + 1)
    own = tenants_rows(record, final)[-1]
    for device in "a1-punctual", "a1-untimed", "a1-bacnet":
        refused = [Message(one.stamp, refusal="no") for one in record.messages[device]]
        yield "refused-but-counted", replace(record, messages={device: refused})
    yield "replicas-differ", replace(record, finals=[final, final[1:]])
    yield "out-of-order", replace(record, finals=[final[1:] + final[:1]])
    yield "stale-answer", replace(record, progress=[(0, 9), (0, 8)])
    yield "final-changed", replace(record, pages=[Page(rounds, [])])
    yield "complete-changed", replace(record, complete={more})
    yield "read-but-lost", replace(record, sightings={more})
    yield "wrong-windows", replace(record, windows=[record.windows[0][1:]])
    yield "wrong-bands", replace(record, windows=[[one._replace(bands=one.bands[::-1])
                                                   for one in record.windows[0]]])
    yield "shown-to-tenant", replace(record, tenant_pages=[Page(rounds, [row])])
    yield "shown-to-tenant", replace(record, tenant_words={"secret"})
    yield "wrong-for-tenant", replace(record, tenant_pages=[Page(range(own.round, own.end), [])])
    yield "wrong-for-tenant", replace(record, tenant_totals=[Page(range(own.round, own.end), [more])])
    yield "refused-to-tenant", replace(record, mixed={range(1)})
    for token, status in ("revoked", 200), ("suspended", 200), ("valid", 401):
        yield "wrong-access", replace(record, accesses=[Access(token, status, 0)])


def of_senders(record: Record) -> Forgeries:
    final = record.finals[0]
    for device in SENDERS:
        row = next(row for row in final if row.device == device and row.round in record.calm)
        messages = record.messages[device]
        saved = next(one for one in messages if one.stamp == row.round and one.saved)
        others = [one for one in messages if one.stamp != row.round]
        yield "saved-but-lost", replace(record, finals=[[one for one in final if one != row]])
        yield "counted-twice", replace(record, finals=[sorted([*final, row._replace(shade="2")])])
        yield "saved-twice", replace(record, messages={device: [*messages, saved]})
        for kind in "refused-but-counted", "not-saved":
            yield kind, replace(record, messages={device: [*others, Message(row.round, refused=1)]})
    bound = Message(final[-1].end, is_acknowledged=True)
    yield "acknowledged-but-lost", replace(record, messages={"d2-binding": [bound]})


def of_readers(record: Record) -> Forgeries:
    for kind, rows in record.streams.items():
        yield f"wrong-{kind}-stream", replace(record, streams={kind: rows[:-1]})
        yield f"wrong-{kind}-stream", replace(record, streams={kind: rows + rows[-1:]})
        yield "out-of-order", replace(record, streams={kind: rows[::-1]})
        first = min(row.round for row in rows)
        oldest = [row for row in rows if row.round == first]
        ends = {(row.device, row.shade): row.end for row in oldest}
        for breach, dropped in ("needless-end", oldest), (f"wrong-{kind}-stream", oldest * 2):
            yield breach, replace(record, dropped=[Dropped(kind, Page(range(first + 1), dropped), ends)])
    ranking = record.rankings[0]
    for rows in ranking.rows[1:], ranking.rows[::-1], [row._replace(shade="2") for row in ranking.rows]:
        yield "wrong-ranking", replace(record, rankings=[ranking._replace(rows=rows)])
    yield "long-pause", replace(record, absences=[Absence("kill", "a1-punctual", -101, 0)])


def main() -> int:
    record = pickle.loads(Path(sys.argv[1]).read_bytes())
    assert not any(breaches(record)), "the record must be clean"
    missed = 0
    for forge in of_rows, of_answers, of_senders, of_readers:
        for kind, forged in forge(record):
            is_found = any(breach.startswith(f"{kind}:") for breach in breaches(forged))
            print(kind, "found" if is_found else "MISSED", flush=True)
            missed += not is_found
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
