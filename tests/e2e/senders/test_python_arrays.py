"""The Python client sends NumPy arrays, and reads into arrays and data frames."""
import json
import math
import time
import unicodedata
from datetime import datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from typing import Any

import numpy
import pandas  # type: ignore[import]
import pytest

from clusters import Clusters
from grove_client import GroveError, Query, Reader, Sender
from grove_client.arrays import read_columns
from harness import Cluster, small_campus
from python_totals import PATIENCE_S, SENSORS, final_totals


def test_an_array_counts_as_the_decimals_that_it_prints(cluster: Cluster) -> None:
    floats = numpy.array([2.675, 2.665, 22.1, -40.005, 125.005, 0])
    rows: list[tuple[Any, str]] = [
        (floats, "112.44"), (floats.astype("float32"), "112.44"), (floats.astype(">f8"), "112.44"),
        (numpy.repeat(floats, 2)[::-2], "112.44"), (floats.astype(str), "112.44"),
        (floats.astype(object), "112.44"), (pandas.Series(floats), "112.44"),
        (list(floats.astype("float32")), "112.44"), (numpy.arange(-2, 4, dtype="int8"), "3"),
        (numpy.full(6, 0.1, "float16"), "0.6"),
        ([True, numpy.int64(2), Fraction(1, 3), Decimal("1e1"), " 5 ", Fraction(1, 200)], "18.33")]
    with Sender(cluster.dir, SENSORS) as sender:
        for number, (values, _) in enumerate(rows):
            sender.send(number, values)
    assert final_totals(cluster, len(rows)) == {
        number: (6, Decimal(total)) for number, (_, total) in enumerate(rows)}


def test_a_labelled_row_goes_by_its_labels(cluster: Cluster) -> None:
    values = {name: float(number) for number, name in enumerate(SENSORS)}
    row = pandas.Series(dict(reversed(values.items())))
    record = numpy.array([tuple(row)], dtype=[(name, "f8") for name in row.index])[0]
    with Sender(cluster.dir, SENSORS) as sender:
        for number, one in enumerate([values, row, row.astype("float32"), record]):
            assert sender.send(number, one).wait(PATIENCE_S).unsaved == {}
        with pytest.raises(GroveError, match="twice"):
            sender.send(4, pandas.Series(range(6), [SENSORS[0]] * 6))
    sums = [[row["sum"] for row in cluster.results() if row["round"] == number] for number in range(4)]
    assert len(set(sums[0])) == 3 and sums == [sums[0]] * 4


def test_a_pandas_time_is_local_like_any_other(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patch, Sender(cluster.dir, SENSORS) as sender:
        patch.setenv("TZ", "America/New_York")
        time.tzset()
        when = datetime.now() + timedelta(minutes=1)
        rounds = [sender.round_at(one) for one in (when, pandas.Timestamp(when))]
        queries = [Query(until=one).parameters() for one in (when, pandas.Timestamp(when))]
    time.tzset()
    assert rounds[0] == rounds[1] and queries[0] == queries[1]


def test_masked_values_skip_and_bad_ones_are_refused_alone(cluster: Cluster) -> None:
    odd: list[Any] = [10**5000, "\ud800", b"1", 1j, 2**53 + 1, 7]
    with Sender(cluster.dir, reversed(SENSORS)) as sender:
        values = numpy.array([1, 2, numpy.nan, 1e300, 5, 6])
        row = numpy.ma.array(values, mask=[1, 0, 0, 0, 1, 0])  # type: ignore[no-untyped-call]
        masked = sender.send(0, row)
        values[:] = 0
        wide = sender.send(1, numpy.array([2**63 - 1, 1, 1, 1, 1, 1]))
        others = sender.send(2, odd)
        for shape in ([5], [6, 2]):
            with pytest.raises(GroveError, match="sequence of 6 values"):
                sender.send(3, numpy.zeros(shape))
    assert masked.verdicts == {"f3-t.0": "saved", "f2-t.1": "refused:not_a_number",
                               "f2-t.0": "refused:out_of_range", "f1-t.0": "saved"}
    assert wide.unsaved == {"f3-t.1": "refused:out_of_range"}
    assert [others.verdicts[name].name for name in sender.sensors] == [
        "OUT_OF_RANGE", *["NOT_A_NUMBER"] * 3, "OUT_OF_RANGE", "SAVED"]
    assert final_totals(cluster, 3) == {0: (2, 8), 1: (5, 5), 2: (1, 7)}


def test_an_arrays_elements_mean_the_same_in_a_list_or_a_mapping(cluster: Cluster) -> None:
    row = numpy.ma.array([True, False] * 3, mask=[1, 0, 0, 0, 0, 0])  # type: ignore[no-untyped-call]
    with Sender(cluster.dir, SENSORS) as sender:
        forms: list[Any] = [row, list(row), dict(zip(SENSORS, row))]
        receipts = [sender.send(number, form) for number, form in enumerate(forms)]
    assert [receipt.verdicts for receipt in receipts] == [dict.fromkeys(SENSORS[1:], "saved")] * 3
    assert final_totals(cluster, 3) == dict.fromkeys(range(3), (5, 2))


def test_a_name_is_found_in_any_unicode_form(clusters: Clusters) -> None:
    composed, separate = (unicodedata.normalize(form, "Küche") for form in ("NFC", "NFD"))
    campus = small_campus(floors=1)
    campus["segments"][0]["sensors"] = [{"name": composed, "metric": "temperature"}]
    with Sender(clusters.up(campus).dir, [separate]) as sender:
        assert sender.send(0, {composed: 1}).wait(PATIENCE_S).verdicts == {separate: "saved"}
        assert sender.send(1, {composed: 1, separate: 2}).wait(PATIENCE_S).verdicts == {
            separate: "saved", composed: "refused:duplicate"}


def expect_arrays_to_hold_the_rows(reader: Reader, query: Query) -> None:
    rows, arrays = list(reader.results(query)), reader.arrays(query, page_rows=50)
    assert {len(column) for column in arrays.values()} == {len(rows)}
    for name in ("round", "metric", "count", "expected", "complete"):
        assert list(arrays[name]) == [getattr(row, name) for row in rows]
    for name in ("sum", "sum_squares", "mean", "variance", "sample_variance"):
        assert [None if math.isnan(number) else number for number in arrays[name]] == [
            None if getattr(row, name) is None else float(getattr(row, name)) for row in rows]
    assert list(arrays["final"]) == [row.status == "final" for row in rows]
    tags = {name.removeprefix("group."): column for name, column in arrays.items() if "." in name}
    assert [{tag: column[index] for tag, column in tags.items() if column[index] is not None}
            for index in range(len(rows))] == [row.group for row in rows]

    frame = reader.frame(query, page_rows=50)
    for name in arrays.keys() - {"time"}:
        assert frame[name].astype(arrays[name].dtype).equals(pandas.Series(arrays[name])), name
    if query.window:
        assert list(frame["time"].dt.floor("ms")) == [row.time for row in rows]
        assert list(frame["end_round"]) == [row.end_round for row in rows]


def test_arrays_and_frames_hold_the_rows_of_any_query(clusters: Clusters) -> None:
    campus = small_campus()
    campus["metrics"].append({"name": "huge", "min": 0, "max": 2**53, "resolution": 1})
    campus["segments"][0]["tags"]["floor"] = 'ünder "ground"'
    campus["segments"][0]["sensors"].append({"name": "meter", "metric": "huge"})
    cluster, chance = clusters.up(campus), numpy.random.default_rng(1)
    with Sender(cluster.dir, SENSORS) as sender, Sender(cluster.dir, ["meter"]) as meter:
        for number in range(300):
            values = chance.uniform(-60, 125, 6)
            sender.send(number, values)
            meter.send(min(number, 250), [2**53 - number])
        sender.flush(PATIENCE_S)
        meter.flush(PATIENCE_S)
        reader = Reader.of(cluster.dir)
        assert set(reader.arrays()["final"]) == {True, False}
        for query in (Query(), Query(window="1s"), Query(window="all", group_by=()), Query(from_round=999),
                      Query(last="2s", final_only=True, tags={"floor": "2"})):
            expect_arrays_to_hold_the_rows(reader, query)


def test_pages_from_both_sides_of_an_edit_join(cluster: Cluster) -> None:
    cluster.send_and_check(range(2))
    fetch = Reader.of(cluster.dir)._pages
    before = list(fetch(Query(), 100, "packed"))
    campus = cluster.campus()
    campus["segments"][0]["tags"]["floor"] = "0"
    cluster.campus_file.write_text(json.dumps(campus))
    cluster.run("apply", cluster.campus_file)
    with Sender(cluster.dir, SENSORS[:2]) as sender:
        sender.skip_to(10**6)
        sender.send(10**6, [1, 2])
    numbers, texts = read_columns([*before, *fetch(Query(from_round=10**6), 100, "packed")])
    assert list(texts["group.floor"].expanded()[numbers["count"] > 0]) == [*"123", *"123", "0"]


def test_rows_and_frames_have_bands(clusters: Clusters) -> None:
    campus = small_campus()
    campus["metrics"][0]["bands"] = [-0.5, 24]
    cluster = clusters.up(campus, "--replicas", 1)
    with Sender(cluster.dir, SENSORS) as sender:
        sender.send(0, [-1, -0.5, 3, 23.99, 24, 30])
    reader, query = Reader.of(cluster.dir), Query(group_by=[], quantile=0.9, hours="mon-sun")
    row, = reader.results(query)
    assert (row.bands, row.band_edges) == ([1, 3, 2], [-0.5, 24])
    assert (row.quantile_from, row.quantile_below) == (24, None)
    columns = ["bands.0", "bands.1", "bands.2", "band_edges.0", "band_edges.1", "quantile_from"]
    assert reader.frame(query)[columns].values.tolist() == [[1, 3, 2, -0.5, 24, 24]]
