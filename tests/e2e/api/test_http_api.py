"""Reading results over HTTP and with `grove results`, held against exact fractions and the OpenAPI file."""
import csv
import io
import json
import socket
import struct
import subprocess
from contextlib import ExitStack
from datetime import datetime, timezone
from fractions import Fraction
from typing import Callable
from urllib.parse import urlsplit

import jsonschema  # type: ignore[import]
import pytest
import yaml  # type: ignore[import]

from api_calls import events, get_json, get_text, request
from clusters import Clusters
from harness import GROVE, ROOT, Cluster, Json, sensor_names, small_campus, wait_until

ROUNDS = 1000
BUILDINGS = {"1": "north", "2": "north", "3": '=HYPERLINK("x"),y'}
SPEC = yaml.safe_load((ROOT / "docs" / "openapi.yaml").read_text())


def campus() -> Json:
    made = small_campus()
    made["metrics"].append({"name": "humidity", "unit": "%RH", "min": 0, "max": 100, "resolution": 0.01})
    for segment in made["segments"]:
        floor = segment["tags"]["floor"]
        segment["tags"]["building"] = BUILDINGS[floor]
        segment["sensors"].append({"name": f"f{floor}-rh", "metric": "humidity"})
    return made


READINGS = [(number, name, Fraction((number * 37 + index * 1009) % 10000, 100))
            for number in range(ROUNDS) for index, name in enumerate(sensor_names(campus()))
            if (number + index) % 13 != 0]


@pytest.fixture(scope="module")
def filled(module_clusters: Clusters) -> Cluster:
    cluster = module_clusters.up(campus())
    cluster.send((number, name, float(value)) for number, name, value in READINGS)
    cluster.final_results(ROUNDS - 1)
    return cluster


@pytest.fixture
def url(filled: Cluster) -> str:
    return filled.api_urls()[0]


def expect_exact(row: Json, rounds: range, wanted: Callable[[str], bool]) -> None:
    values = [value for number, name, value in READINGS
              if number in rounds and wanted(name) and ("-t." in name) == (row["metric"] == "temperature")]
    mean = sum(values, Fraction()) / len(values)
    assert (row["count"], Fraction(row["sum"])) == (len(values), sum(values))
    assert Fraction(row["sum_squares"]) == sum(value * value for value in values)
    assert row["mean"] == float(mean)
    assert row["variance"] == float(sum((value - mean) ** 2 for value in values) / len(values))


def with_nulls(schema: Json) -> Json:
    """OpenAPI's `nullable` as JSON Schema, with fields that the file does not name forbidden."""
    if isinstance(schema, list):
        return [with_nulls(part) for part in schema]
    if not isinstance(schema, dict):
        return schema
    made = {key: with_nulls(value) for key, value in schema.items()}
    if made.get("nullable") is True:
        made["type"] = [made["type"], "null"]
    return {"additionalProperties": False, **made} if "properties" in made else made


@pytest.mark.parametrize("path, asked", [
    ("/v1/results", "/v1/results?limit=50"), ("/v1/results", "/v1/results?window=10s"),
    ("/v1/results", "/v1/latest"), ("/v1/status", "/v1/status?map=true"),
    ("/v1/silent", "/v1/silent"), ("/v1/ages", "/v1/ages"), ("/v1/sensors", "/v1/sensors"),
    ("/v1/zone", "/v1/zone?time_zone=Europe/Brussels"),
    ("/v1/rounds/{round}/missing", "/v1/rounds/0/missing")])
def test_answers_match_the_openapi_file(url: str, path: str, asked: str) -> None:
    schema = SPEC["paths"][path]["get"]["responses"]["200"]["content"]["application/json"]["schema"]
    validator = jsonschema.Draft7Validator(with_nulls({**schema, "components": SPEC["components"]}))
    validator.validate(get_json(url + asked))


def test_pages_of_every_replica_add_up_to_the_command(filled: Cluster) -> None:
    urls = filled.api_urls()
    rows: list[Json] = []
    start, pages = 0, 0
    while start is not None:
        page = get_json(f"{urls[pages % 3]}/v1/results?limit=700&from={start}")
        rows += page["results"]
        start, pages = page["next_from"], pages + 1
    assert (pages, len(rows)) == (9, ROUNDS * 6)
    assert rows == filled.results()
    assert get_json(f"{urls[1]}/v1/latest")["results"] == rows[-6:]


def test_filters_and_roll_ups(filled: Cluster, url: str) -> None:
    [row] = get_json(f"{url}/v1/results?from=5&to=6&metric=temperature&tag=floor=2")["results"]
    expect_exact(row, range(5, 6), lambda name: name.startswith("f2"))
    [row] = filled.results("--from", 5, "--to", 6, "--metric", "temperature", "--tag", "building=north",
                           "--group-by", "building")
    assert (row["group"], row["expected"]) == ({"building": "north"}, 4)
    expect_exact(row, range(5, 6), lambda name: not name.startswith("f3"))
    whole = filled.results("--group-by", "", "--window", "all", "--last", "10s")
    assert [(row["group"], row["expected"], row["status"]) for row in whole] == [({}, 2400, "final"),
                                                                                 ({}, 1200, "final")]
    for row in whole:
        expect_exact(row, range(ROUNDS - 400, ROUNDS), lambda name: True)


def test_windows_and_times(url: str) -> None:
    windows = get_json(f"{url}/v1/results?window=5s&group_by=&metric=humidity")["results"]
    assert [row["round"] for row in windows] + [ROUNDS] == [0] + [row["end_round"] for row in windows]
    for row in windows:
        expect_exact(row, range(row["round"], row["end_round"]), lambda name: True)
    opens = datetime.strptime(windows[1]["time"], "%Y-%m-%dT%H:%M:%S.%fZ").replace(tzinfo=timezone.utc)
    assert opens.timestamp() % 5 == 0
    rows = get_json(f"{url}/v1/results?since={windows[1]['time']}&until={opens.timestamp() + 5}")["results"]
    assert (rows[0]["round"], rows[-1]["round"] + 1) == (windows[1]["round"], windows[1]["end_round"])


def test_csv_is_the_same_everywhere_and_safe_for_spreadsheets(filled: Cluster, url: str) -> None:
    text = filled.run("results", "--format", "csv", "--to", 3, "--group-by", "building").stdout
    assert text == get_text(f"{url}/v1/results?format=csv&to=3&group_by=building")
    rows = list(csv.DictReader(io.StringIO(text)))
    assert {row["building"] for row in rows} == {"north", "'" + BUILDINGS["3"]}
    as_json = filled.results("--to", 3, "--group-by", "building")
    assert [row["sum"] for row in rows] == [row["sum"] for row in as_json]
    header, first = filled.run("results", "--to", 1).stdout.splitlines()[:2]
    assert header.index("metric") == first.index("temperature")


def test_missing_sensors(url: str) -> None:
    names = sensor_names(campus())
    assert get_json(f"{url}/v1/rounds/11/missing") == {
        "round": 11, "status": "final",
        "missing": [{"sensor": names[2], "segment": "bus1", "metric": "humidity"}]}
    assert get_json(f"{url}/v1/rounds/11/missing?tag=floor=2")["missing"] == []
    assert len(get_text(f"{url}/v1/rounds/{ROUNDS}/missing?format=csv").splitlines()) == 1 + len(names)


def test_the_event_stream_resumes_on_another_replica(filled: Cluster) -> None:
    first, second = filled.api_urls()[:2]
    with request(f"{first}/v1/events?from=990") as answer:
        event = next(events(answer))
    rows = json.loads(event["data"])
    with request(f"{second}/v1/events?from=990&to={ROUNDS}", {"Last-Event-ID": event["id"]}) as answer:
        *finals, end = events(answer)
    assert end["event"] == "end"
    rows += [row for event in finals for row in json.loads(event["data"])]
    assert rows == filled.results("--from", 990)


def test_the_binary_stream_is_as_documented(url: str) -> None:
    with request(f"{url}/v1/sums?from=3&to=4") as answer:
        frame = answer.read()
    length, first, rounds, series, cells, *widths = struct.unpack("<I8B", frame[:12])
    assert (length, first, rounds, series, cells) == (len(frame) - 4, 3, 1, 6, 6)
    count, steps = frame[12], int.from_bytes(frame[13:13 + widths[1]], "little")
    [row] = get_json(f"{url}/v1/results?from=3&to=4&metric=temperature&tag=floor=1")["results"]
    assert (count, Fraction(steps, 100) - 40 * count) == (row["count"], Fraction(row["sum"]))
    legend = get_json(f"{url}/v1/sums?legend=true")["series"]
    assert len(legend) == series
    assert legend[0] == {"min": "-40", "resolution": "0.01",
                         **{name: row[name] for name in ("metric", "unit", "group")}}


@pytest.mark.parametrize("path, status, words", [
    ("/v1/results?form=1", 400, "no parameter 'form'"), ("/v1/results?from=-1", 400, "whole number"),
    ("/v1/results?from=99999999999999999999", 400, "whole number"), ("/v1/results?limit=0", 400, "limit"),
    ("/v1/results?metric=%FF", 400, "humidity, temperature"), ("/v1/events?group_by=wing", 400, "wing"),
    ("/v1/results?window=5", 400, "length of time"), ("/v1/results?since=today", 400, "Unix time"),
    (f"/v1/rounds/{2**62}/missing", 400, f"from 0 to {2**62 - 1},"),
    ("/v1/rounds/x/missing", 400, "whole number"), ("/v1/nothing", 404, "no such path")])
def test_a_wrong_request_is_told_why(url: str, path: str, status: int, words: str) -> None:
    with request(url + path) as answer:
        assert answer.status == status
        assert words in json.load(answer)["error"]


def test_the_command_reports_mistakes_and_ends_quietly_with_its_reader(filled: Cluster) -> None:
    done = filled.run("results", "--metric", "tmp", check=False)
    assert done.returncode != 0 and "no metric 'tmp'" in done.stderr
    command = [str(GROVE), "results", "--dir", str(filled.dir), "--follow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout and process.stdout.readline()
        process.stdout.close()
        assert process.wait(timeout=30) == 0


def test_changes_need_the_token_and_no_other_site_is_served(filled: Cluster, url: str) -> None:
    token = {"Authorization": f"Bearer {filled.api_token()}"}
    assert request(f"{url}/v1/retire", {}, b"").status == 401
    assert request(f"{url}/v1/retire", {**token, "Origin": "http://other.example"}, b"").status == 403
    assert request(f"{url}/v1/results", {"Host": "rebound.example"}).status == 403
    assert request(f"{url}/v1/retire", token, b"[").status == 400
    assert request(f"{url}/v1/campus", token, b"rubbish").status == 400
    assert "default-src 'self'" in request(f"{url}/").headers["Content-Security-Policy"]


def test_readers_that_stall_are_capped_and_hold_up_nothing(cluster: Cluster) -> None:
    url = cluster.api_urls()[int(cluster.leader()[-1]) - 1]
    with ExitStack() as stalled:
        for _ in range(32):
            reader = stalled.enter_context(socket.socket())
            reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            reader.connect((urlsplit(url).hostname, urlsplit(url).port))
            reader.sendall(b"GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert reader.recv(12) == b"HTTP/1.1 200"
        assert request(f"{url}/v1/events").status == 503
        cluster.send_and_check(range(8000))
        assert get_json(f"{url}/v1/latest")["results"][0]["round"] == 7999
    wait_until(lambda: request(f"{url}/v1/events").status == 200, "the streams to be free again")
