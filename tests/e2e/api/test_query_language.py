"""Grove's query API beside a real Prometheus that has the same samples.

GROVE_QUERY_SEEDS=FIRST:END tries other generated queries, and GROVE_SAMPLE_SEED other readings.
"""
import math
import os
from contextlib import ExitStack
from typing import Iterator, Mapping, NamedTuple, Optional

import pytest

import promql_samples
from clusters import Clusters
from harness import Json, wait_until
from promql_queries import QueryMaker
from promql_samples import END_S, LOOKBACK_S, ROUNDS, START_S
from query_api import data, settled_call, values

SEEDS = range(*map(int, os.environ.get("GROVE_QUERY_SEEDS", "0:1500").split(":")))
MIDDLE_S = START_S + 2000
# Grove's reasons for the few generated queries that Prometheus answers wrongly.
FAULTS_OF_PROMETHEUS = ["give count_values a label that comes after", "the subquery has no step in its range"]


class Servers(NamedTuple):
    grove: str
    prometheus: str


@pytest.fixture(scope="module")
def servers(module_clusters: Clusters, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Servers]:
    made = promql_samples.readings(int(os.environ.get("GROVE_SAMPLE_SEED", 1)))
    rows = sorted((number, sensor, float(value)) for rounds in made.values()
                  for number, own in rounds.items() for sensor, value in own)
    cluster = module_clusters.up(promql_samples.campus())
    cluster.send(row for row in rows if row[0] < ROUNDS * 2 // 3)
    # A stop writes the minutes and hours. The later rounds stay in memory.
    cluster.down()
    cluster.up()
    cluster.send(row for row in rows if row[0] >= ROUNDS * 2 // 3)
    url = cluster.api_urls()[0]
    counts = " + ".join(f"sum(sum_over_time({name}_count[1d]))" for name in promql_samples.SENSORS)
    wait_until(lambda: values(url, counts, END_S) == {"": len(rows)}, "all rounds to be complete", 120)
    with ExitStack() as cleanup:
        yield Servers(url, promql_samples.prometheus_with(made, cleanup, tmp_path_factory.mktemp("peer")).url)


def points_of(result: Json) -> dict[tuple[object, float], str]:
    """By labels and time."""
    if result["resultType"] in ("scalar", "string"):
        return {((), result["result"][0]): result["result"][1]}
    points = [((tuple(sorted(series["metric"].items())), time), value) for series in result["result"]
              for time, value in ([series["value"]] if "value" in series else series.get("values", []))]
    assert len(dict(points)) == len(points)
    return dict(points)


def is_close(one: str, other: str) -> bool:
    return one == other or math.isclose(float(one), float(other), rel_tol=1e-9, abs_tol=1e-11)


def compare(servers: Servers, parameters: Mapping[str, object]) -> tuple[Optional[str], int]:
    """How the two answers differ, and how many points Prometheus gave."""
    path = "query_range" if "step" in parameters else "query"
    status, ours = settled_call(servers.grove, path, {**parameters, "lookback_delta": LOOKBACK_S})
    their_status, theirs = settled_call(servers.prometheus, path, parameters)
    if "runtime error" in theirs.get("error", "") or (
            their_status == 200 and any(reason in ours.get("error", "") for reason in FAULTS_OF_PROMETHEUS)):
        return None, 0
    if (status, ours.get("errorType")) != (their_status, theirs.get("errorType")):
        return f"{parameters}: {status} {ours.get('error')}, not {their_status} {theirs.get('error')}", 0
    if status != 200:
        return None, 0
    if ours["data"]["resultType"] != theirs["data"]["resultType"]:
        return f"{parameters}: the types differ", 0
    got, wanted = points_of(ours["data"]), points_of(theirs["data"])
    for key in {**got, **wanted}:
        if key not in got or key not in wanted or not is_close(got[key], wanted[key]):
            return f"{parameters}: {key} is {got.get(key)}, not {wanted.get(key)}", len(wanted)
    if path == "query_range" and list(got) != list(wanted):
        return f"{parameters}: the order differs", len(wanted)
    return None, len(wanted)


def test_generated_queries_get_the_same_answers(servers: Servers) -> None:
    outcomes = {seed: compare(servers, QueryMaker(seed).request()) for seed in SEEDS}
    differences = [f"seed {seed}: {text}" for seed, (text, _) in outcomes.items() if text]
    assert not differences, "\n".join([f"{len(differences)} differ", *sorted(differences, key=len)[:20]])
    assert sum(points > 0 for _, points in outcomes.values()) > len(SEEDS) / 3


ODD_QUERIES = [
    "", " ", "1+1", "-1^2", "2^3^2", "2 ^ -1 * 3", "1 - -+-1", "1 < 2", "1 < bool 2", "1 + bool 2", "1 and 2",
    "5.", ".5e1", "1e", "1e400", "0x", "0X1f", "019", "1_000", "1 2", "1e21", "1e-7", "2^70", "-0", "0/0",
    "iNf", '"text"', "'a\\'\\n\\u00e9\\101\\x41'", "`a\\n\n`", '"\\q"', "\"\\'\"", '"open', '"a" + 1', '-"a"',
    "co2 # a comment\n + 1", "co2{}", 'co2{floor="1",}', "co2{,}", "co2{floor}", 'co2{floor=="1"}', "{}",
    '{floor=""}', '{floor=~".*"}', '{floor="1"}', 'co2{__name__="co2"}', '{__name__="co2",__name__!="co2"}',
    'co2{floor=~"("}', 'co2{1a="1"}', 'co2{on="", by=""}', "a:b", "sum", "offset", "bool", "on", "co2 co2",
    "co2[5m", "co2[5]", "co2[0s]", "co2[1.5m]", "co2[1m1h]", "co2[1m30s]", "co2[ 1m ]", "co2[300y]",
    "(co2)[1m]", "co2[1m][1m]", "co2[1m][5m:]", "co2[5m : 1m]", "1[5m:]", "co2 offset 1m[1m]",
    "co2 offset 1m[5m:]", "co2 offset 1m offset 1m", "co2 offset 0s", "co2 OFFSET -1m", "co2 offset +1m",
    "(co2) offset 1m", "sum(co2) offset 1m", "co2 @ 1 @ 2", "co2 @ -1", "co2 @ Inf", "co2 @ start",
    "co2[1m] + 1", "-co2[1m]", "rate(co2)", "rate((co2[1m]))", "RATE(co2[1m])", "rate(co2[1m],)",
    "rate(co2[1m]) by (floor)", "nothing(co2)", "abs()", "abs(1)", "round(co2, 1, 2)", "time(1)", "sum()",
    "sum(1)", "sum(co2, co2)", "sum by floor (co2)", "sum by (floor,) (co2)", "sum by () (co2)",
    "sum by (floor) (co2) by (floor)", "sum by (a:b) (co2)", "sum by (on, bool) (co2)", "topk(co2)",
    "topk(NaN, co2)", "topk(1e19, co2)", "topk(-1, co2)", 'topk("1", co2)', 'count_values("a b", co2)',
    "count_values(1, co2)", 'count_values("v", co2 * 1e25)', 'count_values without (v) ("v", co2)',
    "co2 + on (floor) 1", "co2 + on () 1", "co2 + group_left co2", "co2 and on () group_left co2",
    "co2 + on (floor) group_left (floor) co2", "co2 or 1", "co2 + on (building, floor) group_left energy",
    "co2 atan2 co2", "co2 == bool bool co2", 'label_replace(co2, "a b", "", "", "")',
    'label_replace(co2, "a", "", "", "(")', 'label_join(co2, "a", "")', 'label_join(co2, "a", "", "b c")',
    'label_replace(co2, ("a"), "b", "", "")', 'absent(a{b="1", b="2", c="3"})', 'absent(a{b=~"1", b="1"})',
    'absent((a{b="1"}))', 'absent_over_time(a{b="1"}[1m:])', "timestamp((co2))", "timestamp(+co2)",
    "clamp(co2, 2, 1)", "round(co2, 0)", "pi() * time()", "vector(1) or vector(2)"]


def test_odd_and_wrong_queries_get_the_same_answers(servers: Servers) -> None:
    times: list[dict[str, object]] = [{"time": MIDDLE_S}, {"start": MIDDLE_S, "end": MIDDLE_S + 9, "step": 3}]
    outcomes = [compare(servers, {"query": query, **time})[0] for query in ODD_QUERIES for time in times]
    assert not (differences := [text for text in outcomes if text]), "\n".join(differences)


@pytest.mark.parametrize("times", [
    {"time": "2024-02-29T00:50:00.5+01:00"}, {"time": f"{MIDDLE_S}.0006"}, {"time": "1.7091645e9"},
    {"time": "-1.5"}, {"time": "noon"}, {"start": MIDDLE_S, "end": MIDDLE_S + 200, "step": "1m1ms"},
    {"start": MIDDLE_S, "end": MIDDLE_S + 9, "step": 1.001}, {"start": 1, "end": 0, "step": 1},
    {"start": 0, "end": 1, "step": 0}, {"start": 0, "end": 1, "step": -1}, {"end": 1, "step": 1},
    {"start": 0, "end": 11000, "step": 1}, {"start": 0, "end": 11001, "step": 1}], ids=str)
def test_times_are_read_alike(servers: Servers, times: dict[str, object]) -> None:
    assert compare(servers, {"query": "timestamp(co2) or vector(time())", **times})[0] is None


@pytest.mark.parametrize("query", ["sort(co2_sum)", "sort_desc(co2_sum or vector(NaN))", "topk(3, co2_sum)",
                                   "bottomk by (building) (2, co2_sum)"])
def test_sorted_answers_have_the_same_order(servers: Servers, query: str) -> None:
    parameters = {"query": query, "time": MIDDLE_S, "lookback_delta": LOOKBACK_S}
    ours, theirs = ([series["value"][1] for series in data(url, "query", parameters)["result"]]
                    for url in servers)
    assert ours == theirs and len(ours) > 2


@pytest.mark.parametrize("path", ["series", "labels", "label/__name__/values", "label/tenant/values",
                                  "label/below/values", "label/desk/values"])
@pytest.mark.parametrize("parameters", [
    {}, {"match[]": "co2"}, {"match[]": ['{floor=~"1.*"}', 'temperature_band{from!="20"}', "co2"]},
    {"match[]": '{building="south"}', "start": START_S, "end": END_S}, {"match[]": "co2", "end": START_S - 1},
    {"match[]": "co2", "start": END_S + 9000}, {"match[]": "co2[1m]"}, {"match[]": '{floor=""}'}], ids=str)
def test_lists_are_the_same(servers: Servers, path: str, parameters: dict[str, object]) -> None:
    (status, ours), (their_status, theirs) = (settled_call(url, path, parameters, by_post=False)
                                              for url in servers)
    assert (status, ours.get("data")) == (their_status, theirs.get("data"))


@pytest.mark.parametrize("query, status, reason", [
    ("histogram_quantile(0.5, co2)", 400, "no histograms"),
    ("topk(scalar(co2 @ 1), co2)", 400, "parameter of an aggregation"),
    ("timestamp(co2 @ 1 offset 1m)", 400, "not both"),
    ("predict_linear(co2[1m] @ end(), 1)", 422, "predict_linear"),
    ('count_values by (building, floor, tenant) ("a", co2)', 422, "in the alphabet"),
    ("hour(vector(NaN))", 422, "no Unix time"),
    ("max_over_time(co2[1y:1s])", 422, "give it a longer step"),
    pytest.param("(" * 200 + "1" + ")" * 200, 400, "levels deep", id="deep")])
def test_other_queries_are_refused_with_the_reason(servers: Servers, query: str, status: int,
                                                   reason: str) -> None:
    got, answer = settled_call(servers.grove, "query_range",
                               {"query": query, "start": START_S, "end": END_S, "step": 600})
    assert got == status and reason in answer["error"]
